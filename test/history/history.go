// Package history records what clients sent to a cluster and got back, and
// checks the record against Smalti's promises. It knows nothing of the
// implementation. docs/testing.md maps each promise to its check.
//
// All times in a history come from one monotonic clock, so an operation that
// ended before another started really preceded it.
package history

import (
	"fmt"
	"math"
	"slices"
	"time"
)

// Never is later than any time in a history.
const Never = time.Duration(math.MaxInt64)

// Segment is a part of the record of one run: the operations that ended since
// the previous segment, and the faults and names as known at EndTime.
type Segment struct {
	// StartTime is the wall-clock time from which all other times count.
	StartTime  time.Time
	EndTime    time.Duration
	Operations []Operation
	Faults     []Fault
	// NodeNames is indexed by NodeID.
	NodeNames []string
	// Details is indexed by Operation.Detail.
	Details []string
}

// NodeID identifies the receiver of a request.
type NodeID uint16

// GoClient is the NodeID of calls to the Go client, which picks its own nodes.
const GoClient NodeID = 0

// Kind is what an operation asked for.
type Kind uint8

// The kinds of operation.
const (
	Assign Kind = iota
	Upload
	Read
	Delete
	LookupFile
	LookupVolume
	Move
	// CheckStatus is `smalti status --check` and, if that passes, an upload. It is
	// Refused if the check does not pass, and Failed if only the upload fails.
	CheckStatus
	// CountCopies lasts from the start of a CheckStatus that passed to the end of a
	// scan of the disks. Each scan has one that is OK, and one that is Failed for each
	// content that is on too few servers.
	CountCopies
	// FindFailedDisk is NotFound if the status did not name a failed disk in time.
	FindFailedDisk
	// ProbeAccess is a request without the permission for it. It is OK if it was served.
	ProbeAccess
	// ReadOrphan reads a listed file whose id no client got. Key also holds its volume.
	ReadOrphan
	kindCount
)

func (k Kind) String() string {
	return [...]string{
		"assign", "upload", "read", "delete", "lookup-file", "lookup-volume", "move",
		"check-status", "count-copies", "find-disk", "probe-access", "read-orphan",
	}[k]
}

// Outcome is what an operation's answer means.
type Outcome uint8

// After Failed, Refused and Unexpected, a write may take effect at any later
// time, or never.
const (
	Failed     Outcome = iota // no answer, or an error that the request may get
	Refused                   // 503
	Unexpected                // an answer that the interface does not allow
	Redirected                // the request belongs on another node
	OK
	NotFound
	Conflict // the file has other content
	Gone     // the file is deleted
	outcomeCount
)

func (o Outcome) String() string {
	return [...]string{"failed", "refused", "unexpected", "redirected", "ok", "not-found", "conflict", "gone"}[o]
}

// IsDefinite reports whether the outcome states something about the store.
func (o Outcome) IsDefinite() bool { return o >= OK }

// Flags select the promises of availability that apply to an operation.
type Flags uint8

// The flags of an operation.
const (
	// ViaGateway marks a request to a gateway, which hides failures as the Go client does.
	ViaGateway Flags = 1 << iota
	// LongTransfer marks the transfer of a video, or one of a slow client. It has no
	// bound on its delay, but the failure of another node must not end it.
	LongTransfer
	// Excused marks an upload that was told to assign another id, a download that was cut
	// short after the delete of its file had begun, and an orphan that nobody had to delete.
	Excused
	// AtOldCluster marks a write that went straight to the SeaweedFS cluster that is being imported.
	// It says nothing about Smalti's availability.
	AtOldCluster
)

// ReplicaSet lists the servers of a volume, padded with zeros. Each of the
// three replicas can have a second server while it is being moved.
type ReplicaSet [6]NodeID

func (s ReplicaSet) contains(node NodeID) bool { return node != 0 && slices.Contains(s[:], node) }

// Operation is one request and its answer. It holds no pointers, so that the
// garbage collector need not scan a long history.
type Operation struct {
	Start, End time.Duration
	// TransferTime is allowed for the bytes of a photo, and does not count as a delay.
	TransferTime time.Duration
	// Key is the part of the file id that is unique within Volume. It leaves
	// out the signature and the size of the batch, which would hide a repeated key.
	Key uint64
	// Content is a digest of the bytes uploaded or read; 0 if none were seen.
	Content uint64
	// Replicas is the answer to an assign or a lookup. For a move, it holds
	// the source and the destination.
	Replicas ReplicaSet
	// Volume is 0 if the operation failed before it had a file id.
	Volume uint32
	// Count is the number of consecutive keys that an assign granted, or of the
	// servers that hold a content.
	Count   uint16
	Node    NodeID
	Detail  uint16
	Kind    Kind
	Outcome Outcome
	Flags   Flags
}

// isRetried reports whether o's receiver retries it until its caller's timeout.
func (o *Operation) isRetried() bool { return o.Node == GoClient || o.Flags&ViaGateway != 0 }

// Fault is a period in which some nodes are impaired. It covers the injection,
// and lasts until those nodes are ready again. An end that is yet to come is Never.
type Fault struct {
	Kind       string
	Start, End time.Duration
	// Nodes need not answer during the fault. All others must, unless the
	// fault is an Outage.
	Nodes []NodeID
	// Outage marks a fault beyond what the cluster promises to serve through.
	// The safety promises still apply.
	Outage bool
	// CausesRepair marks a fault after which the cluster moves replicas by itself.
	CausesRepair bool
	// ImpairsStorage marks a fault of a volume server or its disks, of which the status
	// need not know yet.
	ImpairsStorage bool
	// From CutStart to CutEnd, Nodes were certainly unable to reach a metadata
	// majority; in an Outage, all nodes were. Both are 0 for other faults.
	CutStart, CutEnd time.Duration
}

func (f *Fault) affects(node NodeID) bool { return f.Outage || slices.Contains(f.Nodes, node) }

func (f *Fault) overlaps(o *Operation) bool { return f.Start <= o.End && o.Start <= f.End }

func (s *Segment) formatOperation(o *Operation) string {
	text := fmt.Sprintf("[%.6f, %.6f] %s %d/%x on %s: %s", o.Start.Seconds(), o.End.Seconds(),
		o.Kind, o.Volume, o.Key, s.NodeNames[o.Node], o.Outcome)
	if o.Count > 1 || o.Kind == CountCopies {
		text += fmt.Sprintf(" count=%d", o.Count)
	}
	if o.Content != 0 {
		text += fmt.Sprintf(" content=%016x", o.Content)
	}
	if o.Replicas != (ReplicaSet{}) {
		text += fmt.Sprintf(" replicas=%v", s.listNodeNames(o.Replicas[:]))
	}
	if o.Flags&LongTransfer != 0 {
		text += " long"
	}
	if o.Detail != 0 {
		text += " (" + s.Details[o.Detail] + ")"
	}
	return text
}

func (s *Segment) formatFault(f *Fault) string {
	return fmt.Sprintf("[%.6f, %.6f] fault %s %v", f.Start.Seconds(), f.End.Seconds(), f.Kind, s.listNodeNames(f.Nodes))
}

func (s *Segment) listNodeNames(nodes []NodeID) []string {
	var names []string
	for _, node := range nodes {
		if node != GoClient {
			names = append(names, s.NodeNames[node])
		}
	}
	return names
}
