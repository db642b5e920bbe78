// Package replog replicates a StateMachine over a leaderless log. It runs the consensus protocol
// over a write-ahead log, snapshots and a transport.
package replog

import (
	"context"
	"errors"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"
)

// Config describes one node of a log.
type Config struct {
	ClusterID string
	// Directory holds the node's write-ahead log and snapshots.
	Directory string
	// Addresses lists the nodes in lane order. A node that replaces another takes over its index,
	// and its peers adopt the address that it lists for itself.
	Addresses []string
	NodeIndex int
	// Window is the largest distance between a command's slot and the applied index at which it
	// was validated. It is fixed at bootstrap. 0 means DefaultWindow.
	Window uint64

	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// Bootstrap initializes config.Directory as a founding node of a new cluster.
func Bootstrap(config Config) error { return errors.ErrUnsupported }

// Log is a running node. Its methods are safe for concurrent use. Callbacks run exactly once, on
// the log's goroutine or before the call returns, and must not block.
type Log struct{}

// Open restores machine from config.Directory. If the directory is empty or corrupt, Run recovers
// the node from its peers.
func Open(config Config, machine StateMachine) (*Log, error) { return nil, errors.ErrUnsupported }

// Run serves the log until ctx ends or the disk fails.
func (l *Log) Run(ctx context.Context) error { return errors.ErrUnsupported }

// ProcessID returns the id that ApplyOrdered receives with the commands of this process.
func (l *Log) ProcessID() ProcessID { return ProcessID{} }

// StartProposal submits proposal and calls done with its outcome.
func (l *Log) StartProposal(proposal Proposal, done func(Result, error)) {}

// Propose is the blocking form of StartProposal.
func (l *Log) Propose(ctx context.Context, proposal Proposal) (Result, error) {
	return Result{}, errors.ErrUnsupported
}

// StartRead calls done with a read round that starts after this call.
func (l *Log) StartRead(done func(*ReadRound, error)) {}

// Read is the blocking form of StartRead.
func (l *Log) Read(ctx context.Context) (*ReadRound, error) { return nil, errors.ErrUnsupported }

// AppliedIndex returns the slot up to which all slots are applied.
func (l *Log) AppliedIndex() uint64 { return 0 }

// StartWait calls done once index is applied, or with ErrUnavailable after RequestTimeout.
func (l *Log) StartWait(index uint64, done func(error)) {}

// WaitApplied is the blocking form of StartWait.
func (l *Log) WaitApplied(ctx context.Context, index uint64) error { return errors.ErrUnsupported }

// Status returns the node's view of the log.
func (l *Log) Status() Status { return Status{} }
