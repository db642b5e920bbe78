package indexnode

import (
	"slices"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/index/indexrpc"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

// maxStateSamples bounds the memory of an archive that stands still.
const maxStateSamples = 64

// stateSample is a state that the store had at sampleTime.
type stateSample struct {
	sequence   uint64
	logTimeMs  int64
	sampleTime time.Time
}

// archiveStatus is what a node knows about the archive. It is safe for concurrent use.
type archiveStatus struct {
	mutex sync.Mutex
	// unarchived has the sampled states that no restore point is known to cover, oldest first.
	unarchived []stateSample
	// archivedTimeMs is the log time of the newest sample that one covers.
	archivedTimeMs int64

	// These are zero while another node archives.
	successTime      time.Time
	archivedSequence uint64
	err              error
}

func (s *archiveStatus) addSample(state *schema.State) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unarchived = append(s.unarchived[:min(len(s.unarchived), maxStateSamples-1)], stateSample{state.Sequence, state.TimeMs, time.Now()})
}

// recordArchived notes that a restore point has every change up to sequence.
func (s *archiveStatus) recordArchived(sequence uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unarchived = slices.DeleteFunc(s.unarchived, func(sample stateSample) bool {
		if sample.sequence > sequence {
			return false
		}
		s.archivedTimeMs = sample.logTimeMs
		return true
	})
}

// recordSuccess is recordArchived for the progress of this node, which its peers read.
func (s *archiveStatus) recordSuccess(sequence uint64) {
	s.recordArchived(sequence)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.successTime, s.archivedSequence = time.Now(), sequence
}

func (s *archiveStatus) recordError(err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.err = err
}

func (s *archiveStatus) recordStandby() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.successTime, s.archivedSequence = time.Time{}, 0
}

// getMaxDueTimeMs returns the latest due time of garbage that may be deleted.
func (s *archiveStatus) getMaxDueTimeMs() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.archivedTimeMs
}

func (s *archiveStatus) fillStatus(status *indexrpc.NodeStatus) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.unarchived) > 0 {
		status.ArchiveLagMs = time.Since(s.unarchived[0].sampleTime).Milliseconds()
	}
	if s.err != nil {
		status.ArchiveProblem = s.err.Error()
	}
	if !s.successTime.IsZero() {
		status.Archiver = &indexrpc.ArchiverStatus{ArchivedSequence: s.archivedSequence, SuccessAgeMs: time.Since(s.successTime).Milliseconds()}
	}
}
