package replog

import (
	"errors"
	"sync/atomic"

	"github.com/mosaic-lens/smalti/internal/log/consensus"
)

// ErrRolledBack is the result of Log.Run once a node for which WasRolledBack holds has recovered its disk.
var ErrRolledBack = errors.New("a peer knows a later version of this running node's disk, so the process may have resumed from a snapshot of its memory")

// rollbackState belongs to the goroutine of Run, except for isDetected.
type rollbackState struct {
	isDetected atomic.Bool
	// initialCount has the rollbacks that were detected before the node first served.
	initialCount uint64
}

// WasRolledBack reports whether another copy of this process may have used the results of its proposals. If a
// peer in a read round has seen that copy write, it holds before the round ends.
func (l *Log) WasRolledBack() bool { return l.rollback.isDetected.Load() }

// checkRollback runs between the delivery of messages and the next Flush.
func (l *Log) checkRollback() error {
	count := l.node.core.CountRollbacks()
	if !l.node.comparisons.wasConfirmed {
		l.rollback.initialCount = count
	}
	if count == l.rollback.initialCount {
		return nil
	}
	l.rollback.isDetected.Store(true)
	if status := l.node.Status(); status.Consensus.Phase == consensus.PhaseVoting && status.HaltReason == nil {
		return ErrRolledBack
	}
	return nil
}
