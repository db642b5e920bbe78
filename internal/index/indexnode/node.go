package indexnode

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/index/pebblestore"
	"github.com/mosaic-lens/smalti/internal/log/replog"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// reopenDelay is the time between two attempts to open a state whose disk is full or cannot be read.
const reopenDelay = 2 * time.Second

// Node is one member of the name index. It runs one replica at a time, and replaces that after it has copied a checkpoint.
type Node struct {
	config Config
	// server is replaced with each replica, because a log registers its procedures when it opens.
	server  atomic.Pointer[rpc.Server]
	replica atomic.Pointer[replica] // nil unless a log runs
	// lastLog knows the addresses of replaced peers, also after it has stopped.
	lastLog   atomic.Pointer[replog.Log]
	isCopying atomic.Bool
	// diskProblem is why the node waits to open its state again, or nil.
	diskProblem atomic.Pointer[error]

	// reportMutex is held during createReport.
	reportMutex sync.Mutex
	// startTime is the origin of the monotonic clock.
	startTime       time.Time
	clock           clockGuard
	majorityClock   majorityClock
	continuousClock continuousClock
	// clockProblem is why the node cannot report its clock, or nil.
	clockProblem atomic.Pointer[error]

	fetchedCommandCount, copiedCheckpointCount, deletedFileCount atomic.Uint64
}

// New returns a node that refuses requests until Run has started it.
func New(config Config) *Node {
	n := &Node{config: config.withDefaults(), startTime: time.Now()}
	n.server.Store(n.newServer())
	return n
}

// ServeHTTP serves rpc.Path. The node needs a port of its own, since all logs use the same procedure numbers.
func (n *Node) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	n.server.Load().ServeHTTP(writer, request)
}

// Run serves until ctx ends, when it returns nil. It waits while the disk is full, and fails if a write fails otherwise, or if a command cannot be applied.
func (n *Node) Run(ctx context.Context) error {
	defer func() { n.server.Load().Close() }()
	lock, err := n.config.lockDirectory()
	if err != nil {
		return err
	}
	defer lock.Close()
	for ctx.Err() == nil {
		if err := n.runGeneration(ctx); vfs.ClassifyError(err) == vfs.ClassNoSpace {
			n.waitForDisk(ctx, err)
		} else if err != nil && ctx.Err() == nil {
			return err
		}
	}
	return nil
}

// waitForDisk reports cause until the next replica runs. Opening the state again discards what a failed write has left.
func (n *Node) waitForDisk(ctx context.Context, cause error) {
	problem := rpc.Errorf(rpc.Unavailable, "this index node cannot use its disk: %v; it continues by itself once the cause is removed", cause)
	if n.diskProblem.Swap(&problem) == nil {
		n.config.Logger.Warn("the index node waits for its disk", "error", cause)
	}
	async.Sleep(ctx, reopenDelay)
}

// runGeneration serves from the newest state for as long as that is usable, and then creates the next.
func (n *Node) runGeneration(ctx context.Context) error {
	generation, err := n.config.selectGeneration(0)
	if err != nil {
		return err
	}
	if generation == 0 {
		return n.config.createState(1, func(*pebblestore.Store) error { return nil })
	}
	if err = n.runReplica(ctx, generation); errors.Is(err, replog.ErrRolledBack) {
		n.config.Logger.Warn("discarding the state in memory", "reason", err)
		return nil
	} else if !needsCheckpoint(err) {
		return err
	}
	if len(n.config.Addresses) == 1 {
		return fmt.Errorf("%w; the index has no other node to copy it from", err)
	}
	if isReadFault(err) && len(n.listPeers(ctx)) == 0 { // If all nodes waited for a checkpoint, none would supply one.
		n.waitForDisk(ctx, err)
		return nil
	}
	n.config.Logger.Warn("replacing the index state with a peer's checkpoint", "error", err)
	return n.copyCheckpoint(ctx, generation+1)
}
