package consensus

import (
	"fmt"
	"time"
)

// A message is encoded with the primitives of encoding.go:
//
//	version | disks | from | to | window | frontier | awaited | count | count × (kind | fields)
//
// The fields of a payload are in the order of its declaration. Lists with one
// element for each lane have no length.
const messageVersion = 2

const (
	kindPrepare = iota + 1
	kindPromise
	kindAccept
	kindAccepted
	kindReject
	kindCommit
	kindFetch
	kindFetchReply
	kindProbe
	kindProbeReply
	kindReadRequest
	kindReadReply
	kindRecoveryRequest
	kindRecoveryReply
	kindSkipRequest
	kindSkipVote
	kindSkipConsent
	kindSkipCommit
)

// AppendTo appends the encoding of m to buffer.
func (m *Message) AppendTo(buffer []byte) []byte {
	e := &encoder{buffer}
	e.putUint(messageVersion)
	e.putDisks(m.disks)
	e.putUint(uint64(m.From))
	e.putUint(uint64(m.To))
	e.putSlot(m.window)
	e.putSlot(m.frontier)
	e.putSlot(m.awaited)
	e.putCount(len(m.payloads))
	for _, p := range m.payloads {
		p.encode(e)
	}
	return e.buffer
}

// DecodeMessage parses data. The message aliases data, and a Core retains it.
func DecodeMessage(data []byte) (Message, error) {
	d := decoder{data: data}
	d.readVersion(messageVersion)
	message := Message{
		disks:    d.readDisks(),
		From:     d.readNode(),
		To:       d.readNode(),
		window:   d.readSlot(),
		frontier: d.readSlot(),
		awaited:  d.readSlot(),
	}
	count := d.readCount(2)
	message.payloads = make([]payload, 0, count)
	for d.err == nil && len(message.payloads) < count {
		message.payloads = append(message.payloads, d.readPayload())
	}
	if err := d.finish(); err != nil {
		return Message{}, fmt.Errorf("decode consensus message: %w", err)
	}
	return message, nil
}

func (d *decoder) readPayload() payload {
	switch kind := d.readUint(); kind {
	case kindPrepare:
		return prepare{d.readBallot(), d.readSlot()}
	case kindPromise:
		return d.readPromise()
	case kindAccept:
		return accept{d.readEntry()}
	case kindAccepted:
		return accepted{d.readBallot(), d.readSlot()}
	case kindReject:
		return reject{d.readNode(), d.readBallot()}
	case kindCommit:
		return commit{d.readBallot(), d.readSlot(), d.readFlag("open flag")}
	case kindFetch:
		return fetch{d.readSlot()}
	case kindFetchReply:
		return d.readFetchReply()
	case kindProbe:
		return d.readProbe()
	case kindProbeReply:
		return d.readProbeReply()
	case kindReadRequest:
		return readRequest{ReadID(d.readUint()), d.readStarts()}
	case kindReadReply:
		return d.readReadReply()
	case kindRecoveryRequest:
		return recoveryRequest{d.readUint(), d.readStarts()}
	case kindRecoveryReply:
		return d.readRecoveryReply()
	case kindSkipRequest:
		return skipRequest(d.readSkipRange())
	case kindSkipVote:
		return skipVote(d.readSkipRange())
	case kindSkipConsent:
		return skipConsent(d.readSkipRange())
	case kindSkipCommit:
		return skipCommit(d.readSkipRange())
	default:
		d.fail("unknown payload kind %d", kind)
		return nil
	}
}

func (p prepare) encode(e *encoder) {
	e.putUint(kindPrepare)
	e.putBallot(p.ballot)
	e.putSlot(p.start)
}

func (p promise) encode(e *encoder) {
	e.putUint(kindPromise)
	e.putPromise(p)
}

func (e *encoder) putPromise(p promise) {
	e.putBallot(p.ballot)
	e.putSlot(p.firstUnchosen)
	e.putEntries(p.entries)
	e.putSlot(p.limit)
}

func (d *decoder) readPromise() promise {
	p := promise{ballot: d.readBallot(), firstUnchosen: d.readSlot()}
	p.entries = d.readLaneEntries(p.firstUnchosen)
	if p.limit = d.readSlot(); p.limit != 0 {
		d.checkLane(p.limit, p.firstUnchosen)
	}
	return p
}

func (p accept) encode(e *encoder) {
	e.putUint(kindAccept)
	e.putEntry(p.entry)
}

func (p accepted) encode(e *encoder) {
	e.putUint(kindAccepted)
	e.putBallot(p.ballot)
	e.putSlot(p.first)
}

func (p reject) encode(e *encoder) {
	e.putUint(kindReject)
	e.putUint(uint64(p.lane))
	e.putBallot(p.promised)
}

func (p commit) encode(e *encoder) {
	e.putUint(kindCommit)
	e.putBallot(p.ballot)
	e.putSlot(p.end)
	e.putFlag(p.isOpen)
}

func (p skipRequest) encode(e *encoder) { e.putSkipRange(kindSkipRequest, skipRange(p)) }
func (p skipVote) encode(e *encoder)    { e.putSkipRange(kindSkipVote, skipRange(p)) }
func (p skipConsent) encode(e *encoder) { e.putSkipRange(kindSkipConsent, skipRange(p)) }
func (p skipCommit) encode(e *encoder)  { e.putSkipRange(kindSkipCommit, skipRange(p)) }

func (e *encoder) putSkipRange(kind uint64, skip skipRange) {
	e.putUint(kind)
	e.putBallot(skip.ballot)
	e.putSlot(skip.first)
	e.putSlot(skip.last)
}

func (d *decoder) readSkipRange() skipRange {
	skip := skipRange{ballot: d.readBallot(), first: d.readSlot()}
	if skip.last = d.readLaneSlot(skip.first); skip.last < skip.first {
		d.fail("skip spans slots %d to %d", skip.first, skip.last)
	}
	return skip
}

func (p fetch) encode(e *encoder) {
	e.putUint(kindFetch)
	e.putSlot(p.start)
}

func (p fetchReply) encode(e *encoder) {
	e.putUint(kindFetchReply)
	e.putSlot(p.firstUnchosen)
	e.putSlot(p.truncated)
	e.putEntries(p.entries)
}

func (d *decoder) readFetchReply() fetchReply {
	p := fetchReply{firstUnchosen: d.readSlot(), truncated: d.readSlot()}
	p.entries = d.readLaneEntries(p.firstUnchosen)
	for index := 1; index < len(p.entries); index++ {
		if last, first := p.entries[index-1].Last, p.entries[index].First; first != last+d.nodeCount {
			d.fail("fetched entries jump from slot %d to slot %d", last, first)
		}
	}
	return p
}

func (p probe) encode(e *encoder) {
	e.putUint(kindProbe)
	e.putProbe(p)
}

func (e *encoder) putProbe(p probe) {
	e.putUint(p.nonce)
	e.putDuration(p.sentAt)
}

func (d *decoder) readProbe() probe {
	return probe{d.readUint(), time.Duration(d.readUint())}
}

func (p probeReply) encode(e *encoder) {
	e.putUint(kindProbeReply)
	e.putProbe(p.probe)
	e.putUint(uint64(p.phase))
	e.putDuration(p.writeLatency)
	for _, lane := range p.lanes {
		e.putBallot(lane.promised)
		e.putSlot(lane.firstUnchosen)
		e.putDuration(lane.stalledFor)
	}
}

func (d *decoder) readProbeReply() probeReply {
	p := probeReply{
		probe:        d.readProbe(),
		phase:        Phase(d.readBounded("phase", uint64(PhaseVoting))),
		writeLatency: d.readDuration(),
		lanes:        make([]laneReport, d.nodeCount),
	}
	for lane := range d.nodeCount {
		p.lanes[lane] = laneReport{d.readBallot(), d.readLaneSlot(lane), d.readDuration()}
	}
	return p
}

func (p readRequest) encode(e *encoder) {
	e.putUint(kindReadRequest)
	e.putUint(uint64(p.id))
	e.putStarts(p.starts)
}

func (e *encoder) putStarts(starts []Slot) {
	for _, start := range starts {
		e.putSlot(start)
	}
}

func (d *decoder) readStarts() []Slot {
	starts := make([]Slot, d.nodeCount)
	for lane := range d.nodeCount {
		starts[lane] = d.readLaneSlot(lane)
	}
	return starts
}

func (p readReply) encode(e *encoder) {
	e.putUint(kindReadReply)
	e.putUint(uint64(p.id))
	e.putSlot(p.barrier)
	e.putCount(len(p.pending))
	for _, batch := range p.pending {
		e.putSlot(batch.Slot)
		e.putKeys(batch.ConflictKeys)
	}
}

func (d *decoder) readReadReply() readReply {
	p := readReply{id: ReadID(d.readUint()), barrier: d.readSlot()}
	for range d.readCount(2) {
		p.pending = append(p.pending, PendingBatch{d.readSlot(), d.readKeys()})
	}
	return p
}

func (p recoveryRequest) encode(e *encoder) {
	e.putUint(kindRecoveryRequest)
	e.putUint(p.id)
	e.putStarts(p.starts)
}

func (p recoveryReply) encode(e *encoder) {
	e.putUint(kindRecoveryReply)
	e.putUint(p.id)
	for _, lane := range p.lanes {
		e.putPromise(lane)
	}
}

func (d *decoder) readRecoveryReply() recoveryReply {
	p := recoveryReply{id: d.readUint(), lanes: make([]promise, d.nodeCount)}
	for lane := range d.nodeCount {
		p.lanes[lane] = d.readPromise()
		d.checkLane(p.lanes[lane].firstUnchosen, lane)
	}
	return p
}
