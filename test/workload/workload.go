// Package workload drives a cluster as its users do, over HTTP and through the
// Go client, and records every request in a history.
//
// The load is an open loop of short scenarios, so an unresponsive node does not
// reduce the load on the others. Reads are skewed towards a few files and race
// with the uploads and deletes of those files.
package workload

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/test/history"
)

const (
	// requestTimeout is well above the promised delays, so that a slow answer
	// is measured and not cut short.
	requestTimeout = 10 * time.Second
	// longRequestTimeout is for videos and slow clients.
	longRequestTimeout = 30 * time.Second
	// Content beyond maxInstantSize may take the time that it needs at minBytesPerSecond.
	maxInstantSize, minBytesPerSecond = 1 << 20, 10_000_000
	// maxRunningScenarios bounds memory while the whole cluster is paused.
	maxRunningScenarios = 4096
	// A site spreads its peak load over several clients.
	maxBulkRatePerClient = 12_000
	// bulkGCPercent makes collections rare, since each one delays the requests.
	bulkGCPercent = 400
	// Scenarios start in bursts, one each startInterval.
	startInterval = time.Millisecond
	// maxStartDelay bounds the burst that makes up for a late start.
	maxStartDelay = 100 * time.Millisecond
)

// Config describes the cluster and the load.
type Config struct {
	// The HTTP addresses (host:port) of the nodes.
	MetadataAddresses, VolumeAddresses []string
	// GatewayAddresses are gateways on loopback, which get half of the HTTP scenarios.
	GatewayAddresses []string
	// TLS and Token are the credentials of a cluster that has them. The token
	// needs the api scope.
	TLS   *tls.Config
	Token string
	// Seed fixes each scenario's choices, though not their interleaving.
	Seed uint64
	// Rate is the number of scenarios per second, of about 3 requests each.
	// The default is 200, or 0 with a BulkRate.
	Rate int
	// BulkRate is the number of further small files per second that the Go client
	// uploads, reads and later deletes. The default is 0; any other rate also
	// sets the process's GC percent.
	BulkRate int
	// BulkHTTPPercent is the share of BulkRate that uses HTTP instead of the Go client.
	BulkHTTPPercent int
	// MediaRate is the number of further scenarios per second on photos and videos, a
	// quarter of them from slow clients. Any rate but 0 also adds an archive of
	// such files, which are read throughout the run and never deleted.
	MediaRate int
	// MaxLiveBytes is the stored size above which each upload is followed by
	// deletes. Small files, media and the archive each have that much. The default is 256 MiB.
	MaxLiveBytes int64
	// MayRunOutOfSpace allows 507 as the answer to an assign.
	MayRunOutOfSpace bool
	// MaxFileSize caps the file size; the default is 1 MiB. The mean is 5 KiB.
	MaxFileSize int
	// AdminBinary is the path of the smalti binary. If it is set, the load
	// includes moves, seals and compactions; the binary takes its credentials
	// from the environment, to which AdminEnvironment adds KEY=value settings.
	AdminBinary      string
	AdminEnvironment []string
}

// Workload is the load on one cluster and the record of it.
type Workload struct {
	Recorder *history.Recorder

	config Config
	// smallFiles also holds the files that the bulk load leaves to the scenarios.
	smallFiles, mediaFiles, archivedFiles, oldFiles *fileTable
	bulk                                            *bulkTable
	directHTTP                                      httpDriver
	goClients                                       []*goClientDriver
	// scenarioCount seeds each scenario's random source.
	scenarioCount atomic.Uint64
	savedCount    atomic.Int64
	hasProbes     atomic.Bool
	// importTimes maps an old volume's id to the end of its import.
	importTimes sync.Map
	// suspensionEnd is the time on the Recorder at which the import was last resumed.
	suspensionEnd atomic.Int64
	// allowsUndecidedFiles is set by AllowUndecidedFiles.
	allowsUndecidedFiles atomic.Bool
}

// New returns an idle workload, which the caller must close.
func New(config Config) (*Workload, error) {
	if len(config.MetadataAddresses) == 0 || len(config.VolumeAddresses) == 0 {
		return nil, errors.New("workload: MetadataAddresses and VolumeAddresses must not be empty")
	}
	config.MaxLiveBytes = cmp.Or(config.MaxLiveBytes, 256<<20)
	config.MaxFileSize = cmp.Or(config.MaxFileSize, 1<<20)
	if config.BulkRate > 0 {
		debug.SetGCPercent(bulkGCPercent)
	} else {
		config.Rate = cmp.Or(config.Rate, 200)
	}
	recorder := history.NewRecorder()
	w := &Workload{
		Recorder: recorder, config: config, bulk: newBulkTable(config.BulkRate), directHTTP: newHTTPDriver(config, recorder),
		smallFiles: newFileTable(func(random *rand.Rand) content { return pickContent(random, config.MaxFileSize) }),
		mediaFiles: newFileTable(pickMediaContent), archivedFiles: newFileTable(pickMediaContent), oldFiles: newFileTable(pickOldContent),
	}
	for range 1 + config.BulkRate/maxBulkRatePerClient {
		goClient, err := newGoClientDriver(config, recorder, &w.directHTTP.orphanedDigests)
		if err != nil {
			return nil, errors.Join(err, w.Close())
		}
		w.goClients = append(w.goClients, goClient)
	}
	return w, nil
}

// Close releases the workload's connections.
func (w *Workload) Close() (err error) {
	for _, client := range w.directHTTP.clients {
		client.CloseIdleConnections()
	}
	w.directHTTP.slowClient.CloseIdleConnections()
	for _, goClient := range w.goClients {
		err = errors.Join(err, goClient.close())
	}
	return err
}

// Run starts scenarios until ctx ends, and then waits for those in progress.
func (w *Workload) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	context.AfterFunc(ctx, func() { w.directHTTP.isStopping.Store(true) })
	if w.config.AdminBinary != "" {
		running.Go(func() { w.runOperators(ctx) })
	}
	running.Go(func() { w.runOpenLoop(ctx, w.config.Rate, (*scenario).runRandomScenario) })
	running.Go(func() { w.runOpenLoop(ctx, w.config.MediaRate, (*scenario).runMediaScenario) })
	running.Go(func() { w.runOpenLoop(ctx, (w.config.MediaRate+1)/2, (*scenario).runArchiveScenario) })
	running.Go(func() { w.runOpenLoop(ctx, probeRate, (*scenario).runProbes) })
	w.runOpenLoop(ctx, w.config.BulkRate, (*scenario).replaceBulkFile)
	for _, f := range w.bulk.takeLiveFiles() {
		w.smallFiles.addFile(f)
	}
}

// runOpenLoop starts rate scenarios a second until ctx ends, and waits for them.
func (w *Workload) runOpenLoop(ctx context.Context, rate int, run func(*scenario)) {
	var running sync.WaitGroup
	defer running.Wait()
	// With a second of peak load queued after an outage, new requests would be
	// late on any machine that has no cores to spare.
	slots := make(chan struct{}, max(maxRunningScenarios, rate/2))
	for nextStart := time.Now(); rate > 0 && ctx.Err() == nil; time.Sleep(max(startInterval, time.Until(nextStart))) {
		now := time.Now()
		if earliestStart := now.Add(-maxStartDelay); nextStart.Before(earliestStart) {
			nextStart = earliestStart
		}
		for ; nextStart.Before(now); nextStart = nextStart.Add(time.Second / time.Duration(rate)) {
			slots <- struct{}{}
			running.Go(func() {
				defer func() { <-slots }()
				run(w.newScenario())
			})
		}
	}
}

func (w *Workload) newScenario() *scenario {
	random := rand.New(rand.NewPCG(w.config.Seed, w.scenarioCount.Add(1)))
	return &scenario{Workload: w, random: random, files: w.smallFiles, http: w.directHTTP, goClient: w.goClients[random.IntN(len(w.goClients))]}
}

func (w *Workload) listTables() []*fileTable {
	return []*fileTable{w.smallFiles, w.mediaFiles, w.archivedFiles, w.oldFiles}
}

// newRequestContext returns the context of operation's request, and sets how long it may take.
func newRequestContext(operation *history.Operation, transferSize int, isSlow bool) (context.Context, context.CancelFunc) {
	if transferSize == 0 || transferSize <= maxPhotoSize && !isSlow {
		operation.TransferTime = time.Duration(max(0, transferSize-maxInstantSize)) * time.Second / minBytesPerSecond
		return context.WithTimeout(context.Background(), requestTimeout)
	}
	operation.Flags |= history.LongTransfer
	return context.WithTimeout(context.Background(), longRequestTimeout)
}

// limitTransferTime keeps the allowance for a fast transfer from hiding a late answer.
func limitTransferTime(operation *history.Operation, measured time.Duration) {
	operation.TransferTime = min(operation.TransferTime, measured)
}

// ShareRequests sends half of the HTTP requests for address to otherAddress, as a
// load balancer or a name with two records would, until stop is called.
func (w *Workload) ShareRequests(address, otherAddress string) (stop func()) {
	w.directHTTP.aliases.Store(address, otherAddress)
	return func() { w.directHTTP.aliases.Delete(address) }
}

// GetLiveBytes returns the size of the files that may be saved and are not
// known to be deleted.
func (w *Workload) GetLiveBytes() (liveBytes int64) {
	for _, table := range w.listTables() {
		liveBytes += table.getLiveBytes()
	}
	return liveBytes
}

// GetSavedCount returns the number of files whose upload was acknowledged.
func (w *Workload) GetSavedCount() int64 { return w.savedCount.Load() }
