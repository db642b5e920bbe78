// Package replog replicates a StateMachine over a leaderless log.
//
// [Node] joins the consensus core to a write-ahead log, snapshots and their transfer, and is
// deterministic. [Log] runs a Node on one goroutine, over real disks and sockets.
package replog

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/base/stagetrace"
	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// Config describes one node of a log.
type Config struct {
	ClusterID string
	// Directory holds the node's write-ahead log and snapshots.
	Directory string
	// Addresses lists the nodes in lane order. A node that replaces another takes over its index,
	// and its peers switch to the address that it lists for itself.
	Addresses []string
	NodeIndex int
	// Window is the largest distance between a command's slot and the applied index at which it
	// was validated. It is fixed at bootstrap. 0 means DefaultWindow.
	Window uint64
	Limits Limits
	// Service is zero for the metadata.
	Service Service
	// FS is nil for the operating system's.
	FS vfs.FS
	// InitialState, unless nil, is the snapshot that Bootstrap starts the log from. It must be the same on every node.
	InitialState Changes
	// KeepsHistory, unless nil, reports whether the nodes keep and compare their histories. It may depend
	// only on ordered state, and must stay true once it is.
	KeepsHistory func() bool
	// SeparatesIncarnations drops the messages of nodes from another bootstrap, and halts only those whose
	// history is not confirmed. Otherwise both sides halt. It requires KeepsHistory.
	SeparatesIncarnations bool
	// IsFirstBootstrap says that no bootstrap precedes that of this directory. A founding node then adopts the incarnation of any peer.
	IsFirstBootstrap bool

	// Bootstrap does not use the remaining fields. Logger and Metrics may be nil.
	RPC     *rpc.Server
	Peers   *rpc.Pool
	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

func (c Config) newNodeConfig() NodeConfig {
	config := NodeConfig{
		ClusterID: c.ClusterID,
		NodeIndex: c.NodeIndex,
		NodeCount: len(c.Addresses),
		Window:    c.Window,
		FS:        c.FS,
		Directory: c.Directory,
		Limits:    c.Limits,
		Logger:    c.Logger,

		Service:       c.Service,
		InitialState:  c.InitialState,
		KeepsHistory:  c.KeepsHistory,
		PaceSnapshots: true,
	}
	if c.FS == nil {
		config.FS = vfs.OS{}
	}
	rand.Read(config.Process[:])
	return config.withDefaults()
}

// Bootstrap initializes config.Directory as a founding node of a new cluster.
func Bootstrap(config Config) error { return BootstrapNode(config.newNodeConfig()) }

// Log is a running node. Its methods are safe for concurrent use. Callbacks run exactly once, on
// the log's goroutine or before the call returns. They may call the Log, but must not block.
type Log struct {
	node *Node // belongs to the goroutine of Run
	*transport
	inbox     inbox
	fs        *retryingFS
	jobs      sync.WaitGroup // disk jobs and log records
	metrics   *metrics
	startTime time.Time

	appliedIndex atomic.Uint64
	status       atomic.Pointer[publishedStatus]
	rollback     rollbackState
	confirmation atomic.Pointer[confirmation]
}

// publishingMachine makes the applied index visible before the callbacks that depend on it run.
type publishingMachine struct {
	StateMachine
	appliedIndex *atomic.Uint64
}

func (m publishingMachine) Advance(index uint64) uint64 {
	defer m.appliedIndex.Store(index)
	return m.StateMachine.Advance(index)
}

// Open restores machine from config.Directory. If the directory is empty or corrupt, Run recovers
// the node from its peers. The directory stays locked until Run returns.
func Open(config Config, machine StateMachine) (*Log, error) {
	nodeConfig := config.newNodeConfig()
	l := &Log{inbox: inbox{wake: async.NewSignal()}, metrics: newMetrics()}
	l.confirmation.Store(newConfirmation(false))
	nodeConfig.Logger = newAsyncLogger(nodeConfig.Logger, &l.jobs)
	l.fs = &retryingFS{FS: nodeConfig.FS, logger: nodeConfig.Logger}
	nodeConfig.FS = l.fs
	var err error
	if l.node, err = OpenNode(nodeConfig, publishingMachine{machine, &l.appliedIndex}, driver{l}, 0); err != nil {
		return nil, err
	}
	l.transport = newTransport(config, nodeConfig, &l.inbox, l.node)
	l.publishStatus()
	if config.Metrics != nil {
		l.metrics.register(config.Metrics, l)
	}
	return l, nil
}

// AppliedIndex returns the slot up to which all slots are applied.
func (l *Log) AppliedIndex() uint64 { return l.appliedIndex.Load() }

// StartProposal submits proposal and calls done with its outcome.
func (l *Log) StartProposal(proposal Proposal, done func(Result, error)) {
	if err := push(&l.inbox, &l.inbox.proposals, request{Proposal: proposal, done: done}); err != nil {
		done(Result{}, err)
	}
}

// StartRead calls done with a read round that starts after this call.
func (l *Log) StartRead(done func(*ReadRound, error)) {
	if err := push(&l.inbox, &l.inbox.reads, done); err != nil {
		done(nil, err)
	}
}

// Propose is the blocking form of StartProposal. The end of ctx does not withdraw proposal.
func (l *Log) Propose(ctx context.Context, proposal Proposal) (Result, error) {
	defer stagetrace.StartSpan(ctx, stagetrace.Log).End()
	return async.Await(ctx, func(done func(Result, error)) { l.StartProposal(proposal, done) })
}

// Read is the blocking form of StartRead. It ends after RequestTimeout even while the log's
// goroutine is busy, as with a backlog of commands or the installation of a snapshot.
func (l *Log) Read(parent context.Context) (*ReadRound, error) {
	defer stagetrace.StartSpan(parent, stagetrace.Log).End()
	ctx, cancel := context.WithTimeout(parent, RequestTimeout)
	defer cancel()
	round, err := async.Await(ctx, l.StartRead)
	if errors.Is(err, context.DeadlineExceeded) && parent.Err() == nil {
		return nil, ErrUnavailable
	}
	return round, err
}

// WaitApplied returns once all slots up to index are applied, or with ErrUnavailable after
// RequestTimeout.
func (l *Log) WaitApplied(ctx context.Context, index uint64) error {
	return l.wait(ctx, index, nil)
}

// WaitSlots is like WaitApplied for slots alone. A slot without ordered commands is applied as
// soon as it is chosen, so this wait does not depend on the lanes of silent nodes.
func (l *Log) WaitSlots(ctx context.Context, slots []uint64) error {
	return l.wait(ctx, findHighestSlot(slots), slots)
}

func (l *Log) wait(ctx context.Context, index uint64, slots []uint64) error {
	if index <= l.AppliedIndex() {
		return nil
	}
	defer stagetrace.StartSpan(ctx, stagetrace.Log).End()
	_, err := async.Await(ctx, func(done func(struct{}, error)) {
		wait := waitRequest{index: index, slots: slots, done: func(err error) { done(struct{}{}, err) }}
		if err := push(&l.inbox, &l.inbox.waits, wait); err != nil {
			wait.done(err)
		}
	})
	return err
}
