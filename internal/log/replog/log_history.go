package replog

import "github.com/mosaic-lens/smalti/internal/log/history"

// History returns the history of the applied prefix.
func (l *Log) History() *history.Chain { return l.node.History() }

// StartHistoryCheck is Node.CheckHistory.
func (l *Log) StartHistoryCheck(check HistoryCheck, done func(error)) {
	if err := l.startTask(func() { l.node.CheckHistory(check, done) }); err != nil {
		done(err)
	}
}

// Halt is Node.Halt. It does not wait for the effect.
func (l *Log) Halt(cause string) error { return l.startTask(func() { l.node.Halt(cause) }) }

// IsHalted reports whether the node has halted.
func (l *Log) IsHalted() bool { return l.status.Load().HaltReason != nil }

// Confirm is Node.Confirm. It does not wait for the effect.
func (l *Log) Confirm() error { return l.startTask(l.node.Confirm) }

// confirmation is the time from a start or a lapse to the next lapse.
type confirmation struct {
	confirmed, lapsed chan struct{}
	followsLapse      bool
}

func newConfirmation(followsLapse bool) *confirmation {
	return &confirmation{make(chan struct{}), make(chan struct{}), followsLapse}
}

func (l *Log) publishConfirmation(isConfirmed bool) {
	if isConfirmed {
		close(l.confirmation.Load().confirmed)
	} else {
		close(l.confirmation.Swap(newConfirmation(true)).lapsed)
	}
}

// Confirmed is closed once Confirm was called here, or at a peer whose history this node has applied. A lapse replaces the channel.
func (l *Log) Confirmed() <-chan struct{} { return l.confirmation.Load().confirmed }

// Lapsed is closed when the node next loses its confirmation.
func (l *Log) Lapsed() <-chan struct{} { return l.confirmation.Load().lapsed }

// HasEverLapsed reports whether the node has lost a confirmation since its start.
func (l *Log) HasEverLapsed() bool { return l.confirmation.Load().followsLapse }

// DoAllPeersAgree reports whether every peer is in contact, and has presented a position that the history contains.
func (l *Log) DoAllPeersAgree() bool { return l.status.Load().DoAllPeersAgree }

// HaveAllNodesJoined is false while an absent node may have the log of an earlier bootstrap.
func (l *Log) HaveAllNodesJoined() bool { return l.status.Load().HaveAllNodesJoined }

// startTask runs task on the goroutine of Run.
func (l *Log) startTask(task func()) error { return push(&l.inbox, &l.inbox.tasks, task) }
