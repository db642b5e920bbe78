package history

import (
	"math"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"
)

// shardCount keeps the clients from queueing for one mutex at peak rate.
const shardCount = 64

// Recorder collects a history from concurrent clients.
type Recorder struct {
	startTime time.Time
	shards    [shardCount]shard
	// nodeIDs maps an address to its NodeID, and detailIndexes a detail to its
	// index. They are read without the mutex.
	nodeIDs, detailIndexes sync.Map

	mutex     sync.Mutex
	faults    []Fault
	nodeNames []string
	details   []string
}

type shard struct {
	mutex      sync.Mutex
	operations []Operation
}

// NewRecorder starts an empty history at time 0.
func NewRecorder() *Recorder {
	r := &Recorder{startTime: time.Now(), nodeNames: []string{GoClient: "go-client"}, details: []string{""}}
	r.detailIndexes.Store("", uint16(0))
	return r
}

// Now returns the current time on the history's clock.
func (r *Recorder) Now() time.Duration { return time.Since(r.startTime) }

// IdentifyNode returns the NodeID of an HTTP address.
func (r *Recorder) IdentifyNode(address string) NodeID {
	return NodeID(r.internName(&r.nodeIDs, &r.nodeNames, address))
}

// internName returns the index of name in names, adding it if it is new. It
// returns 0 if names is full.
func (r *Recorder) internName(indexes *sync.Map, names *[]string, name string) uint16 {
	if index, known := indexes.Load(name); known {
		return index.(uint16)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(*names) > math.MaxUint16 {
		return 0
	}
	index, known := indexes.LoadOrStore(name, uint16(len(*names)))
	if !known {
		*names = append(*names, name)
	}
	return index.(uint16)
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

// Record adds an operation. The caller sets End as soon as it has the answer, so
// that recording adds nothing to a delay. detail describes an error, and is
// stored without the numbers that follow its first word.
func (r *Recorder) Record(operation Operation, detail string) {
	if status, message, found := strings.Cut(detail, " "); found {
		detail = status + " " + variablePattern.ReplaceAllString(message, "N")
	}
	operation.Detail = r.internName(&r.detailIndexes, &r.details, detail)
	shard := &r.shards[rand.IntN(shardCount)]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	shard.operations = append(shard.operations, operation)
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
	segment := &Segment{StartTime: r.startTime, EndTime: r.Now()}
	var parts [shardCount][]Operation
	for i := range r.shards {
		shard := &r.shards[i]
		shard.mutex.Lock()
		parts[i], shard.operations = shard.operations, nil
		shard.mutex.Unlock()
	}
	segment.Operations = slices.Concat(parts[:]...)

	// The names are copied last, so that they cover those operations.
	r.mutex.Lock()
	defer r.mutex.Unlock()
	segment.Faults, segment.NodeNames, segment.Details = slices.Clone(r.faults), slices.Clone(r.nodeNames), slices.Clone(r.details)
	return segment
}
