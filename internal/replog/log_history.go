package replog

import "github.com/mosaic-lens/smalti/internal/history"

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

// Confirm is Node.Confirm. It does not wait for the effect.
func (l *Log) Confirm() error { return l.startTask(l.node.Confirm) }

// Confirmed is closed once Confirm was called here, or at a peer whose history this node has applied.
func (l *Log) Confirmed() <-chan struct{} { return l.confirmed }

// startTask runs task on the goroutine of Run.
func (l *Log) startTask(task func()) error { return push(&l.inbox, &l.inbox.tasks, task) }
