package simulator

import (
	"bytes"
	"errors"
	"iter"
	"maps"
	"slices"

	"github.com/mosaic-lens/smalti/internal/log/replog"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// oracle collects the commands that any node applies at each slot. It requires
// that every node applies all of them, and executes them in slot order on a
// reference state.
type oracle struct {
	*simulation
	slots     map[uint64]*slotCommands
	lastSlot  uint64 // the highest key of slots
	reference *metadata.State
}

// slotCommands holds the commands of one slot. Commutative ones may be applied
// repeatedly, and so form a set.
type slotCommands struct {
	commutative, ordered []string
}

func (c *slotCommands) equals(other *slotCommands) bool {
	if c == nil || other == nil {
		return c == other
	}
	return slices.Equal(c.commutative, other.commutative) && slices.Equal(c.ordered, other.ordered)
}

func newOracle(s *simulation) *oracle {
	return &oracle{simulation: s, slots: map[uint64]*slotCommands{}, reference: metadata.New(s.window)}
}

func getOrAddSlot(slots map[uint64]*slotCommands, slot uint64) *slotCommands {
	if slots[slot] == nil {
		slots[slot] = &slotCommands{}
	}
	return slots[slot]
}

// recordCommand notes that a node has applied command at a position of a slot.
func (o *oracle) recordCommand(node int, slot uint64, class replog.Class, position int, command string) {
	commands := getOrAddSlot(o.slots, slot)
	list := &commands.ordered
	if class == replog.Commutative {
		list = &commands.commutative
	}
	if position == len(*list) && slot > o.reference.Index() {
		*list = append(*list, command)
		o.lastSlot = max(o.lastSlot, slot)
	}
	if position >= len(*list) || (*list)[position] != command {
		o.failf("agreement: node %d applied a command at slot %d that another node did not", node, slot)
	}
}

// checkAcknowledged requires that an acknowledged command is in its slot, and final
// if it was meant to be.
func (o *oracle) checkAcknowledged(node int, slot uint64, proposal replog.Proposal) {
	if o.hasLostHistory {
		return
	}
	commands := o.slots[slot]
	if commands == nil || !slices.Contains(commands.commutative, string(proposal.Command)) &&
		!slices.Contains(commands.ordered, string(proposal.Command)) {
		o.failf("agreement: node %d acknowledged a command that is not in slot %d", node, slot)
	}
	if proposal.AwaitFinality && o.reference.Index() < slot+o.window {
		o.failf("window rule: node %d acknowledged slot %d as final at index %d", node, slot, o.reference.Index())
	}
}

// advanceReference executes the log up to index.
func (o *oracle) advanceReference(index uint64) {
	for slot := o.reference.Index() + 1; slot <= index; slot++ {
		if commands := o.slots[slot]; commands != nil {
			for _, command := range commands.commutative {
				o.checkWindowRule(slot, []byte(command))
				o.reference.ApplyCommutative(slot, []byte(command))
			}
			for _, command := range commands.ordered {
				o.reference.ApplyOrdered(slot, replog.ProcessID{}, []byte(command))
			}
		}
		o.reference.Advance(slot)
	}
}

// checkWindowRule requires that no file is committed after its volume's seal is final.
func (o *oracle) checkWindowRule(slot uint64, encoded []byte) {
	var command metadata.Command
	if err := command.UnmarshalVT(encoded); err != nil {
		o.failf("decode the command at slot %d: %w", slot, err)
	}
	for _, id := range command.GetCommitFiles().GetVolumes() {
		volume, err := o.reference.LookUpVolume(id)
		if errors.Is(err, metadata.ErrVolumeDropped) || err == nil && volume.State == metadata.Sealed {
			o.failf("window rule: slot %d commits a file to volume %d, whose seal is final", slot, id)
		}
		if err == nil && volume.State == metadata.Sealing {
			o.counters["commits between a seal and its finality"]++
		}
	}
}

// isComparable reports whether machine must equal the reference state: it is at
// the same index, and no node has applied a command beyond it.
func (o *oracle) isComparable(machine *checkedMachine) bool {
	return machine.Index() == o.reference.Index() && o.lastSlot <= machine.Index()
}

// checkState compares machine with the reference state, if they are comparable.
func (o *oracle) checkState(machine *checkedMachine) {
	if !o.isComparable(machine) {
		return
	}
	actual, expected := records{}, records{}
	if err := errors.Join(machine.WriteAll(actual), o.reference.WriteAll(expected)); err != nil {
		o.failf("encode the state of node %d: %w", machine.node, err)
	}
	if !maps.EqualFunc(actual, expected, bytes.Equal) {
		o.failf("state: node %d differs from sequential execution at index %d", machine.node, machine.Index())
	}
	o.counters["states compared with sequential execution"]++
}

// records implements replog.RecordWriter.
type records map[uint64][]byte

func (r records) Put(key uint64, value []byte) error {
	r[key] = slices.Clone(value)
	return nil
}

func (r records) Delete(key uint64) error {
	delete(r, key)
	return nil
}

// checkedMachine is the production state machine, reporting to the oracle.
type checkedMachine struct {
	*metadata.State
	oracle *oracle
	node   int
	// unadvanced holds the commands that were applied above the machine's index.
	unadvanced map[uint64]*slotCommands
}

func (o *oracle) newMachine(node int) *checkedMachine {
	return &checkedMachine{State: metadata.New(o.window), oracle: o, node: node, unadvanced: map[uint64]*slotCommands{}}
}

func (m *checkedMachine) ApplyCommutative(slot uint64, command []byte) {
	if commands := m.getUnadvanced(slot); !slices.Contains(commands.commutative, string(command)) {
		m.oracle.recordCommand(m.node, slot, replog.Commutative, len(commands.commutative), string(command))
		commands.commutative = append(commands.commutative, string(command))
	}
	m.State.ApplyCommutative(slot, command)
}

func (m *checkedMachine) ApplyOrdered(slot uint64, proposer replog.ProcessID, command []byte) any {
	commands := m.getUnadvanced(slot)
	m.oracle.recordCommand(m.node, slot, replog.Ordered, len(commands.ordered), string(command))
	commands.ordered = append(commands.ordered, string(command))
	return m.State.ApplyOrdered(slot, proposer, command)
}

func (m *checkedMachine) getUnadvanced(slot uint64) *slotCommands {
	if slot <= m.Index() {
		m.oracle.failf("order: node %d applied a command at slot %d after index %d", m.node, slot, m.Index())
	}
	return getOrAddSlot(m.unadvanced, slot)
}

func (m *checkedMachine) Advance(index uint64) uint64 {
	for slot := m.Index() + 1; slot <= index; slot++ {
		if !m.unadvanced[slot].equals(m.oracle.slots[slot]) {
			m.oracle.failf("agreement: node %d passed slot %d without the commands that another node applied", m.node, slot)
		}
		delete(m.unadvanced, slot)
	}
	m.oracle.advanceReference(index)
	return m.State.Advance(index)
}

func (m *checkedMachine) NewRestorer() replog.Restorer {
	return checkedRestorer{m.State.NewRestorer(), m}
}

type checkedRestorer struct {
	replog.Restorer
	machine *checkedMachine
}

// Install requires that no reader could see an applied command undone.
func (r checkedRestorer) Install(index uint64, commutative iter.Seq2[uint64, []byte]) {
	m := r.machine
	if index < m.Index() || index > m.oracle.reference.Index() {
		m.oracle.failf("order: node %d installed a snapshot with index %d at index %d", m.node, index, m.Index())
	}
	for slot := range commutative {
		delete(m.unadvanced, slot)
		m.oracle.counters["commands repeated above a snapshot"]++
	}
	if slots := slices.Collect(maps.Keys(m.unadvanced)); len(slots) > 0 && slices.Max(slots) > index {
		m.oracle.failf("state: a snapshot with index %d undoes slot %d at node %d", index, slices.Max(slots), m.node)
	}
	clear(m.unadvanced)
	r.Restorer.Install(index, commutative)
}
