package replog

import (
	"encoding/binary"
	"iter"
	"maps"
	"sync"
)

// testMachine is a set of keys, which commutative commands add to, and a sequence, which ordered
// commands append to. A command is a nonzero key, followed by padding that snapshots include.
type testMachine struct {
	mutex sync.Mutex
	testState
}

type testState struct {
	set      map[uint64][]byte
	changed  map[uint64][]byte
	sequence []byte
}

const sequenceKey = 0

func newTestState() testState {
	return testState{set: map[uint64][]byte{}, changed: map[uint64][]byte{}}
}

func encodeCommand(key uint64, paddingSize int) []byte {
	return append(binary.LittleEndian.AppendUint64(nil, key), make([]byte, paddingSize)...)
}

func (s *testState) add(command []byte) {
	key := binary.LittleEndian.Uint64(command)
	s.set[key] = append([]byte{}, command[8:]...)
	s.changed[key] = s.set[key]
}

func (m *testMachine) contains(key uint64) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.set[key] != nil
}

func (m *testMachine) copyState() testState {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return testState{set: maps.Clone(m.set), sequence: append([]byte{}, m.sequence...)}
}

func (m *testMachine) AppendConflictKeys(keys []uint64, command []byte) []uint64 {
	return append(keys, binary.LittleEndian.Uint64(command))
}

func (m *testMachine) ApplyCommutative(_ uint64, command []byte) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.add(command)
}

// ApplyOrdered returns the length of the sequence.
func (m *testMachine) ApplyOrdered(_ uint64, _ ProcessID, command []byte) any {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.sequence = append(m.sequence, command[:8]...)
	return len(m.sequence) / 8
}

func (m *testMachine) Err() error { return nil }

func (m *testMachine) Advance(uint64) uint64 { return 0 }

func (m *testMachine) CaptureChanges() Changes {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	changes := m.changed
	changes[sequenceKey] = m.sequence
	m.changed = map[uint64][]byte{}
	return testChanges(changes)
}

type testChanges map[uint64][]byte

func (c testChanges) WriteTo(writer RecordWriter) error {
	for key, value := range c {
		if err := writer.Put(key, value); err != nil {
			return err
		}
	}
	return nil
}

func (m *testMachine) NewRestorer() Restorer { return &testRestorer{m, newTestState()} }

type testRestorer struct {
	machine *testMachine
	state   testState
}

func (r *testRestorer) Put(key uint64, value []byte) error {
	if key == sequenceKey {
		r.state.sequence = append([]byte{}, value...)
	} else {
		r.state.set[key] = append([]byte{}, value...)
	}
	return nil
}

func (r *testRestorer) Install(_ uint64, commutative iter.Seq2[uint64, []byte]) {
	for _, command := range commutative {
		r.state.add(command)
	}
	r.machine.mutex.Lock()
	defer r.machine.mutex.Unlock()
	r.machine.testState = r.state
}
