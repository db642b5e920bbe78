package history

import (
	"math"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"
)

// chunkLength bounds the copying that one Record call does under the lock.
const chunkLength = 1 << 12

// Recorder collects a history from concurrent clients.
type Recorder struct {
	startTime time.Time

	mutex       sync.Mutex
	chunks      [][]Operation
	faults      []Fault
	nodeNames   []string
	nodeIDs     map[string]NodeID
	details     []string
	detailIndex map[string]uint16
}

// NewRecorder starts an empty history at time 0.
func NewRecorder() *Recorder {
	return &Recorder{
		startTime:   time.Now(),
		chunks:      [][]Operation{nil},
		nodeNames:   []string{GoClient: "go-client"},
		nodeIDs:     map[string]NodeID{},
		details:     []string{""},
		detailIndex: map[string]uint16{"": 0},
	}
}

// Now returns the current time on the history's clock.
func (r *Recorder) Now() time.Duration { return time.Since(r.startTime) }

// IdentifyNode returns the NodeID of an HTTP address.
func (r *Recorder) IdentifyNode(address string) NodeID {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	id, known := r.nodeIDs[address]
	if !known {
		id = NodeID(len(r.nodeNames))
		r.nodeIDs[address] = id
		r.nodeNames = append(r.nodeNames, address)
	}
	return id
}

// NameNode sets the name that reports use for the node at address.
func (r *Recorder) NameNode(address, name string) {
	id := r.IdentifyNode(address)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.nodeNames[id] = name
}

// variablePattern matches the times, ids, addresses and sizes in an error message.
var variablePattern = regexp.MustCompile(`\d{4}-\d\d-\d\dT\S+Z|\b\d+,[0-9a-f_]+|\b[0-9a-f]*\d[0-9a-f.:]*\b`)

// Record adds an operation that ends now. detail describes an error, and is
// stored without the numbers that follow its first word.
func (r *Recorder) Record(operation Operation, detail string) {
	operation.End = r.Now()
	if status, message, found := strings.Cut(detail, " "); found {
		detail = status + " " + variablePattern.ReplaceAllString(message, "N")
	}

	r.mutex.Lock()
	defer r.mutex.Unlock()
	index, known := r.detailIndex[detail]
	if !known && len(r.details) <= math.MaxUint16 {
		index = uint16(len(r.details))
		r.detailIndex[detail] = index
		r.details = append(r.details, detail)
	}
	operation.Detail = index
	if len(r.chunks[len(r.chunks)-1]) == chunkLength {
		r.chunks = append(r.chunks, make([]Operation, 0, chunkLength))
	}
	last := &r.chunks[len(r.chunks)-1]
	*last = append(*last, operation)
}

// BeginFault adds a fault, and returns the index for UpdateFault.
func (r *Recorder) BeginFault(fault Fault) (index int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.faults = append(r.faults, fault)
	return len(r.faults) - 1
}

// UpdateFault replaces the fault at index.
func (r *Recorder) UpdateFault(index int, fault Fault) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.faults[index] = fault
}

// takeSegment removes and returns the operations recorded so far.
func (r *Recorder) takeSegment() *Segment {
	r.mutex.Lock()
	segment := &Segment{
		StartTime: r.startTime,
		EndTime:   r.Now(),
		Faults:    slices.Clone(r.faults),
		NodeNames: slices.Clone(r.nodeNames),
		Details:   slices.Clone(r.details),
	}
	chunks := r.chunks
	r.chunks = [][]Operation{nil}
	r.mutex.Unlock()
	segment.Operations = slices.Concat(chunks...)
	return segment
}
