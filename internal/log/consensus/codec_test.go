package consensus

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// listSampleMessages returns a message for each kind of payload.
func listSampleMessages() []Message {
	ballot := Ballot{Round: 7, Node: 2, Process: ProcessID{1, 2, 3}}
	entries := []Entry{
		{First: 3, Last: 300, Ballot: ballot},
		{First: 303, Last: 303, Ballot: ballot, Batch: &Batch{ProcessID{9}, true, []uint64{1, 1 << 63}, []byte("data")}},
	}
	lanes := []promise{{ballot, 3, entries, 306}, {firstUnchosen: 1}, {firstUnchosen: 2}}
	var messages []Message
	for _, p := range []payload{
		prepare{ballot, 3}, lanes[0], accept{entries[1]}, accepted{ballot, 3}, reject{1, ballot}, commit{ballot, 306, true},
		skipRequest{ballot, 3, 9}, skipVote{ballot, 3, 9}, skipConsent{ballot, 6, 9}, skipCommit{ballot, 6, 9},
		fetch{4}, fetchReply{306, 2, entries}, probe{1 << 63, time.Hour},
		probeReply{probe{5, 6}, PhaseVoting, time.Second, []laneReport{{ballot, 3, 1}, {ballot, 4, 2}, {ballot, 5, 3}}},
		readRequest{8, []Slot{3, 1, 2}}, readReply{8, 9, []PendingBatch{{10, []uint64{11}}, {12, nil}}},
		recoveryRequest{13, []Slot{3, 1, 2}}, recoveryReply{13, lanes},
	} {
		messages = append(messages, Message{
			From: 1, To: 0, window: testWindow, frontier: 303, awaited: 300,
			disks: []DiskVersion{{1, 1}, {2, 20}, {1, 30}}, payloads: []payload{p},
		})
	}
	return messages
}

func TestMessagesRoundTrip(t *testing.T) {
	for _, message := range listSampleMessages() {
		data := message.AppendTo(nil)
		decoded, err := DecodeMessage(data)
		require.NoError(t, err)
		require.Equal(t, message, decoded)
		require.LessOrEqual(t, len(data), estimateSize(message.payloads[0]))

		for length := range data {
			_, err := DecodeMessage(data[:length])
			require.Error(t, err, "%T cut to %d bytes", message.payloads[0], length)
		}
		_, err = DecodeMessage(append(data, 0))
		require.ErrorContains(t, err, "trailing")
	}
}

func TestInvalidMessagesAreRefused(t *testing.T) {
	core := newTestCluster(t, 3).nodes[0].core
	for expected, change := range map[string]func(*Message){
		"node id is 3":             func(m *Message) { m.From = 3 },
		"node count of 5":          func(m *Message) { m.disks = make([]DiskVersion, 5) },
		"window of 8 slots":        func(m *Message) { m.window = 8 },
		"to node 2":                func(m *Message) { m.To = 2 },
		"slot is 2305843009213693": func(m *Message) { m.frontier = 1 << 61 },
		"slot 4 is outside lane 0": func(m *Message) { m.payloads = []payload{accept{Entry{First: 3, Last: 4}}} },
		"spans slots 3 to 6":       func(m *Message) { m.payloads = []payload{accept{Entry{First: 3, Last: 6, Batch: &Batch{}}}} },
		"skip spans slots 6 to 3":  func(m *Message) { m.payloads = []payload{skipRequest{first: 6, last: 3}} },
		"jump from slot 3 to slot 9": func(m *Message) {
			m.payloads = []payload{fetchReply{entries: []Entry{{First: 3, Last: 3}, {First: 9, Last: 9}}}}
		},
	} {
		message := listSampleMessages()[0]
		change(&message)
		decoded, err := DecodeMessage(message.AppendTo(nil))
		if err == nil {
			err = core.Receive(decoded)
		}
		require.ErrorContains(t, err, expected)
	}
	_, err := DecodeMessage([]byte{messageVersion + 1})
	require.ErrorContains(t, err, "format version is 3, expected 2")
	_, err = core.ReplayRecord(NewBootstrapWrite(5, 0).AppendTo(nil))
	require.ErrorContains(t, err, "cluster of 5 nodes, expected 3")
}

func TestLargeOutputIsSplit(t *testing.T) {
	core := newTestCluster(t, 3).nodes[0].core
	large := accept{Entry{First: 3, Last: 3, Batch: &Batch{Data: make([]byte, MaxBatchBytes)}}}
	for range 20 {
		core.send(1, large)
	}
	messages := core.TakeOutput().Messages
	require.Len(t, messages, 2)
	require.Len(t, slices.Concat(messages[0].payloads, messages[1].payloads), 20)
	require.LessOrEqual(t, len(messages[0].AppendTo(nil)), MaxMessageBytes)
}

func TestInvalidConfigIsRefused(t *testing.T) {
	for expected, config := range map[string]Config{
		"node count is 4":           {NodeCount: 4},
		"node count is 11":          {NodeCount: 11},
		"node id is 3":              {NodeCount: 3, Self: 3},
		"process id is zero":        {NodeCount: 3},
		"window is 23 slots":        {NodeCount: 3, Process: ProcessID{1}, Window: 23},
		"revocation timeout is 1ns": {NodeCount: 3, Process: ProcessID{1}, RevocationTimeout: 1},
	} {
		_, err := New(config)
		require.ErrorContains(t, err, expected)
	}
}

// newFuzzCore returns node 0 of three, voting, with a Prepare and a read under way.
func newFuzzCore(t *testing.T) *Core {
	core, err := New(Config{NodeCount: 3, Process: ProcessID{1}, Window: testWindow})
	require.NoError(t, err)
	_, err = core.ReplayRecord(NewBootstrapWrite(3, 0).AppendTo(nil))
	require.NoError(t, err)
	require.NoError(t, core.Start(0))
	core.enterPhase(PhaseVoting)
	core.startPrepare(core.lanes[0])
	core.StartRead()
	runCore(core)
	return core
}

func runCore(core *Core) {
	for range 3 {
		core.SetTime(core.TakeOutput().Deadline)
		if write := core.TakeWrite(); write != nil {
			core.MarkDurable()
		}
	}
}

// FuzzMessage requires that a message that parses survives a round trip, and
// cannot make a core panic.
func FuzzMessage(f *testing.F) {
	combined := listSampleMessages()[0]
	for _, message := range listSampleMessages() {
		f.Add(message.AppendTo(nil))
		combined.payloads = append(combined.payloads, message.payloads...)
	}
	f.Add(combined.AppendTo(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		message, err := DecodeMessage(data)
		if err != nil {
			return
		}
		again, err := DecodeMessage(message.AppendTo(nil))
		if err != nil || !reflect.DeepEqual(message, again) {
			t.Fatalf("%+v became %+v, error %v", message, again, err)
		}
		if core := newFuzzCore(t); core.Receive(message) == nil {
			runCore(core)
		}
	})
}

// FuzzRecord requires that no record makes a restart panic.
func FuzzRecord(f *testing.F) {
	c := newTestCluster(f, 3)
	c.commitOrdered(0, "x")
	c.commitOrdered(1, "y")
	for _, record := range c.nodes[0].disk.records {
		f.Add(record, uint16(2))
	}
	f.Fuzz(func(t *testing.T, record []byte, snapshotIndex uint16) {
		core, err := New(Config{NodeCount: 3, Process: ProcessID{1}, SnapshotIndex: Slot(snapshotIndex)})
		require.NoError(t, err)
		if _, err := core.ReplayRecord(record); err == nil && core.Start(0) == nil {
			runCore(core)
		}
	})
}
