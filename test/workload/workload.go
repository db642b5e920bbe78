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
	// MaxLiveBytes is the stored size above which each upload is followed by
	// deletes. The default is 256 MiB.
	MaxLiveBytes int64
	// MaxFileSize caps the file size; the default is 1 MiB. The mean is 5 KiB.
	MaxFileSize int
	// AdminBinary is the path of the smalti binary. If it is set, the load
	// includes moves, seals and compactions; the binary takes its credentials
	// from the environment.
	AdminBinary string
}

// Workload is the load on one cluster and the record of it.
type Workload struct {
	Recorder *history.Recorder

	config    Config
	files     *fileTable
	bulk      *bulkTable
	http      *httpDriver
	goClients []*goClientDriver
	// scenarioCount seeds each scenario's random source.
	scenarioCount atomic.Uint64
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
	w := &Workload{Recorder: recorder, config: config, files: newFileTable(), bulk: newBulkTable(config.BulkRate), http: newHTTPDriver(config, recorder)}
	for range 1 + config.BulkRate/maxBulkRatePerClient {
		goClient, err := newGoClientDriver(config, recorder)
		if err != nil {
			return nil, errors.Join(err, w.Close())
		}
		w.goClients = append(w.goClients, goClient)
	}
	return w, nil
}

// Close releases the workload's connections.
func (w *Workload) Close() (err error) {
	w.http.client.CloseIdleConnections()
	for _, goClient := range w.goClients {
		err = errors.Join(err, goClient.close())
	}
	return err
}

// Run starts scenarios until ctx ends, and then waits for those in progress.
func (w *Workload) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	if w.config.AdminBinary != "" {
		running.Go(func() { w.runOperators(ctx) })
	}
	running.Go(func() { w.runOpenLoop(ctx, w.config.Rate, (*scenario).runRandomScenario) })
	w.runOpenLoop(ctx, w.config.BulkRate, (*scenario).replaceBulkFile)
	for _, packed := range w.bulk.takeLiveFiles() {
		w.files.addFile(packed.unpack())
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
	return &scenario{Workload: w, random: random, goClient: w.goClients[random.IntN(len(w.goClients))]}
}

// GetLiveBytes returns the size of the files that may be saved and are not
// known to be deleted.
func (w *Workload) GetLiveBytes() int64 { return w.files.getLiveBytes() }

// GetSavedCount returns the number of files whose upload was acknowledged.
func (w *Workload) GetSavedCount() int64 { return w.files.savedCount.Load() }
