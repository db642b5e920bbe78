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
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/mosaic-lens/smalti/test/history"
)

const (
	// requestTimeout is well above the promised delays, so that a slow answer
	// is measured and not cut short.
	requestTimeout = 10 * time.Second
	// maxRunningScenarios bounds memory while the whole cluster is paused.
	maxRunningScenarios = 4096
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
	// The default is 200.
	Rate int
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

	config   Config
	files    *fileTable
	http     *httpDriver
	goClient *goClientDriver
	// scenarioCount seeds each scenario's random source.
	scenarioCount atomic.Uint64
}

// New returns an idle workload, which the caller must close.
func New(config Config) (*Workload, error) {
	if len(config.MetadataAddresses) == 0 || len(config.VolumeAddresses) == 0 {
		return nil, errors.New("workload: MetadataAddresses and VolumeAddresses must not be empty")
	}
	config.Rate = cmp.Or(config.Rate, 200)
	config.MaxLiveBytes = cmp.Or(config.MaxLiveBytes, 256<<20)
	config.MaxFileSize = cmp.Or(config.MaxFileSize, 1<<20)
	recorder := history.NewRecorder()
	goClient, err := newGoClientDriver(config, recorder)
	if err != nil {
		return nil, err
	}
	return &Workload{Recorder: recorder, config: config, files: newFileTable(), http: newHTTPDriver(config, recorder), goClient: goClient}, nil
}

// Close releases the workload's connections.
func (w *Workload) Close() error {
	w.http.client.CloseIdleConnections()
	return w.goClient.close()
}

// Run starts scenarios until ctx ends, and then waits for those in progress.
func (w *Workload) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	if w.config.AdminBinary != "" {
		running.Go(func() { w.runOperators(ctx) })
	}
	slots := make(chan struct{}, maxRunningScenarios)
	limiter := rate.NewLimiter(rate.Limit(w.config.Rate), 1+w.config.Rate/100)
	for limiter.Wait(ctx) == nil {
		slots <- struct{}{}
		running.Go(func() {
			defer func() { <-slots }()
			w.newScenario().runRandomScenario()
		})
	}
}

func (w *Workload) newScenario() *scenario {
	return &scenario{Workload: w, random: rand.New(rand.NewPCG(w.config.Seed, w.scenarioCount.Add(1)))}
}

// GetLiveBytes returns the size of the files that may be saved and are not
// known to be deleted.
func (w *Workload) GetLiveBytes() int64 { return w.files.getLiveBytes() }

// GetAbandonedCount returns the number of ids that were assigned and never used.
func (w *Workload) GetAbandonedCount() int64 { return w.files.abandonedCount.Load() }

// GetSavedCount returns the number of files whose upload was acknowledged.
func (w *Workload) GetSavedCount() int64 { return w.files.savedCount.Load() }
