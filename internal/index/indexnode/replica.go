package indexnode

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/index/indexrpc"
	"github.com/mosaic-lens/smalti/internal/index/names"
	"github.com/mosaic-lens/smalti/internal/index/pebblestore"
	"github.com/mosaic-lens/smalti/internal/log/replog"
)

// replica is one run of the log and the applier on one state.
type replica struct {
	state
	node     *Node
	log      *replog.Log
	progress *progress
	digests  digestSamples
	// appended wakes the applier.
	appended              async.Signal
	writeBytes, readBytes *semaphore.Weighted
	transfers             []transfer // by requester, and then those of exports

	ownReport, majorityReport repeatedTask
	reportTimes               reportTimes
	// slowReports wakes requestReportsAhead.
	slowReports async.Signal
	// outageEndTime is when this node last tried to report after a gap. It is set before the first report.
	outageEndTime atomic.Pointer[time.Time]
	// garbageLagMs is how long the first file of the garbage queue has been due.
	garbageLagMs atomic.Int64
	// watermarks has immutable values. It is nil until recordWatermarks starts.
	watermarks    atomic.Pointer[[]*indexrpc.GarbageWatermark]
	archiveStatus archiveStatus
	auditMutex    sync.Mutex
	// historyProblem is why the last comparison with the archive failed, or nil.
	historyProblem atomic.Pointer[error]
	publisher      positionPublisher
}

// isFirstBootstrap is false after a restore or an empty start, which leave a waiver.
func (c Config) isFirstBootstrap() bool {
	waiver, err := c.readWaiver()
	return err == nil && waiver == nil
}

func (n *Node) runReplica(ctx context.Context, generation int) (err error) {
	opened, err := n.config.openState(generation)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(cmp.Or(opened.store.Err(), err), opened.close()) }()
	flushed, err := pebblestore.ReadFlushed(opened.store, names.ReadState)
	if err != nil {
		return err
	}
	r := &replica{
		state:       opened,
		node:        n,
		progress:    newProgress(flushed.Sequence),
		slowReports: async.NewSignal(),
		appended:    async.NewSignal(),
		writeBytes:  semaphore.NewWeighted(n.config.Limits.RequestBytes),
		readBytes:   semaphore.NewWeighted(n.config.Limits.RequestBytes),
		transfers:   make([]transfer, len(n.config.Addresses)+maxExportCount),
	}
	group, ctx := errgroup.WithContext(ctx)
	r.startPublisher(ctx)
	group.Go(func() error { return r.runApplier(ctx) })
	group.Go(func() error { return r.expireCheckpoints(ctx) })
	group.Go(func() (err error) {
		server := n.newServer()
		logConfig := n.config.newLogConfig(server)
		logConfig.IsFirstBootstrap = n.config.isFirstBootstrap()
		if r.log, err = replog.Open(logConfig, &machine{ctx: ctx, replica: r}); err != nil {
			return err
		}
		n.lastLog.Store(r.log)
		n.replica.Store(r)
		n.diskProblem.Store(nil)
		defer n.replica.Store(nil)
		n.server.Swap(server).Close()
		group.Go(func() error {
			// Only now does this state have every command that the log has dropped.
			_, err := n.config.selectGeneration(generation)
			return err
		})
		group.Go(func() error { return r.confirmHistory(ctx) })
		group.Go(func() error { return r.reportPeriodically(ctx) })
		group.Go(func() error { return r.requestReportsAhead(ctx) })
		group.Go(func() error { return r.raiseVersion(ctx) })
		group.Go(func() error { return r.markEarlierFiles(ctx) })
		group.Go(func() error { return r.repeatMaintenance(ctx, r.collectExpired) })
		group.Go(func() error { return r.applyLifecycleRules(ctx) })
		if n.config.Archive != nil {
			group.Go(func() error { return r.runArchiver(ctx) })
		}
		if n.config.Witnesses != nil {
			group.Go(func() error { return r.refreshWitnessesPeriodically(ctx) })
		}
		if n.config.Files != nil {
			group.Go(func() error { return r.repeatMaintenance(ctx, r.collectGarbage) })
			group.Go(func() error { return r.recordWatermarks(ctx) })
		}
		group.Go(func() error { return r.compareDigests(ctx) })
		return r.log.Run(ctx)
	})
	return group.Wait()
}
