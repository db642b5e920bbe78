// Package importer copies SeaweedFS volumes from local directories into a cluster, under their ids.
//
// The unit of work is a pass over one volume. It compares the index of each local replica with the map that the cluster
// has of the volume, and reads only the needles that may be newer or that no pass has verified.
// So one mechanism resumes after a kill, picks up later changes, and merges replicas from any number of hosts.
// The importer keeps no state of its own. docs/migration.md is the guide.
package importer

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/seaweed/format"
	"github.com/mosaic-lens/smalti/internal/seaweed/importclient"
	"github.com/mosaic-lens/smalti/internal/seaweed/proxy"
)

// These limits bound the memory of an import.
const (
	// A volume goes to three disks. Several at once keep a source disk busy that is faster than those.
	volumesPerDisk = 4
	// maxVolumeBytes and maxLoadedBytes bound the needles in memory, of one volume and of all.
	maxVolumeBytes = 32 << 20
	maxLoadedBytes = 256 << 20
	// maxExpandedBytes bounds the content that was decompressed or joined from chunks.
	maxExpandedBytes = 128 << 20
	// maxIndexBytes bounds the .idx files of the open volumes. A volume with more is open alone.
	maxIndexBytes = 32 << 20
	// slotCount lets files of a few KB share each sync of a hard disk with enough others (journal/importer.md).
	// A file in flight takes one slot, and one more for each slotSize that the client copies into a frame.
	slotCount, slotSize = 8192, 8 << 10
)

const (
	roundDelay = 500 * time.Millisecond
	// chunkTimeout is how long manifests wait for another host to import their chunks, once no other work is left.
	chunkTimeout = 10 * time.Second
	// maxRepeatCount bounds the passes that are repeated because the volume changed meanwhile.
	maxRepeatCount = 3
)

// ErrSourceInUse refuses Options.IsSourceStopped.
var ErrSourceInUse = errors.New(`--source-stopped contradicts the forwarding of requests to SeaweedFS: mark the replicas read-only instead, or run "smalti admin forward --stop"`)

// Options configure an import.
type Options struct {
	// ForcesSwitch switches a volume although a replica is writable or has not been imported, or a file was refused.
	ForcesSwitch bool
	// IsSourceStopped states that no SeaweedFS process changes the replicas any more, so they count as read-only.
	IsSourceStopped bool
	// DropsTTL and DropsHeaders import a file without that property. Otherwise it keeps its expiry, or is refused for its headers.
	DropsTTL, DropsHeaders bool
	// LiveIDs decides whether a file exists that some replicas lack after a vacuum. New sorts its slices.
	LiveIDs LiveIDs
	// PreferredReplicas decides among conflicting contents. Each element is HOST or HOST:DIRECTORY, and the first takes precedence.
	PreferredReplicas []string
	// ReadsBack reads every file of a switched volume by its id, and compares its checksum.
	ReadsBack bool
	// DiskRate, unless 0, limits the bytes a second that are read from each disk.
	DiskRate int64
	// Report is called for each event, one at a time.
	Report func(Event)
}

// Importer runs one import.
type Importer struct {
	options Options
	// store and cluster are nil in a dry run.
	store       *client.Client
	cluster     *importclient.Cluster
	settings    importclient.Settings
	old         *proxy.Client
	openSession func(context.Context, *job) (session, error)
	host        string
	jobs        []*job

	loadedBytes, expandedBytes, indexBytes, fileSlots *semaphore.Weighted

	// passedVolumes has those with a pass in an earlier round. It and awaitsChunks change only between rounds.
	passedVolumes map[uint32]bool
	awaitsChunks  bool

	reportMutex sync.Mutex
	summary     Summary
}

// New returns an importer of the replicas. With a nil store it makes a dry run, which reads and checks them.
func New(store *client.Client, locations []format.Location, options Options) (*Importer, error) {
	host, err := os.Hostname()
	if err != nil {
		return nil, fmt.Errorf("get the host name: %w", err)
	}
	for _, ids := range options.LiveIDs {
		slices.SortFunc(ids, compareNeedles)
	}
	im := &Importer{
		options: options, store: store, old: proxy.New(), host: host, jobs: planJobs(locations, options.DiskRate), passedVolumes: map[uint32]bool{}, awaitsChunks: true,
		loadedBytes: semaphore.NewWeighted(maxLoadedBytes), expandedBytes: semaphore.NewWeighted(maxExpandedBytes),
		indexBytes: semaphore.NewWeighted(maxIndexBytes), fileSlots: semaphore.NewWeighted(slotCount),
	}
	if im.openSession = openDrySession; store != nil {
		im.cluster, im.openSession = importclient.New(store), im.openClusterSession
	}
	return im, nil
}

func (im *Importer) isDryRun() bool     { return im.store == nil }
func (im *Importer) isForwarding() bool { return len(im.settings.OldMasters) > 0 }

// Run imports every volume. What is refused is reported and counted, and is no error.
//
// It works in rounds. A volume moves to the next round if another host has it open, if its manifests wait for
// chunks, or if it changed during a pass that depended on that.
func (im *Importer) Run(ctx context.Context) (_ Summary, err error) {
	defer im.old.Close()
	if !im.isDryRun() {
		// A wrong address should fail sooner than a running import in an outage.
		startCtx, cancel := context.WithTimeout(ctx, client.DefaultRetryTimeout)
		defer cancel()
		if im.settings, err = im.cluster.GetSettings(startCtx); err != nil {
			return Summary{}, err
		} else if im.options.IsSourceStopped && im.isForwarding() {
			return Summary{}, ErrSourceInUse
		}
	}
	lastProgressAt := time.Now()
	for jobs := im.jobs; len(jobs) > 0 && err == nil; {
		err = im.runRound(ctx, jobs)
		var remaining []*job
		for _, j := range jobs {
			if j.outcome != lacksChunks || !im.passedVolumes[j.volumeID] {
				lastProgressAt = time.Now()
			}
			if j.outcome != finished {
				remaining = append(remaining, j)
			}
			im.passedVolumes[j.volumeID] = im.passedVolumes[j.volumeID] || j.outcome != busy
		}
		im.awaitsChunks = time.Since(lastProgressAt) < chunkTimeout
		if jobs = remaining; len(jobs) > 0 && err == nil && !async.Sleep(ctx, roundDelay) {
			err = ctx.Err()
		}
	}
	return im.summary, err
}

// CountUnservedVolumes returns, after Run, the number of volumes that were copied and are neither forwarded nor cut over.
func (im *Importer) CountUnservedVolumes() int {
	if im.isDryRun() || im.isForwarding() {
		return 0
	}
	return im.summary.VolumeCount - im.summary.SwitchedVolumeCount - im.summary.RefusedVolumeCount
}

// runRound makes one pass over each job, and reads all disks at once.
func (im *Importer) runRound(ctx context.Context, jobs []*job) error {
	queues := map[*disk]chan *job{}
	for _, j := range jobs {
		if queues[j.getDisk()] == nil {
			queues[j.getDisk()] = make(chan *job, len(jobs))
		}
		queues[j.getDisk()] <- j
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, queue := range queues {
		close(queue)
		for range volumesPerDisk {
			group.Go(func() error {
				for j := range queue {
					if err := im.runJob(ctx, j); err != nil {
						return fmt.Errorf("import volume %d: %w", j.volumeID, err)
					}
				}
				return nil
			})
		}
	}
	return group.Wait()
}

// runJob makes one pass, and sets j.outcome.
func (im *Importer) runJob(ctx context.Context, j *job) error {
	release, err := acquire(ctx, im.indexBytes, min(j.indexSize, maxIndexBytes))
	if err != nil {
		return err
	}
	defer release()
	switch j.outcome, err = im.runPass(ctx, j); {
	case errors.Is(err, importclient.ErrSuperseded):
		// A second process on these directories has the same owner name, and would lose the lease in turn.
		j.outcome, j.ownerSuffix = busy, fmt.Sprintf(" (process %d)", os.Getpid())
	case errors.Is(err, importclient.ErrBusy):
		j.outcome = busy
	case errors.Is(err, importclient.ErrNotReserved) || errors.Is(err, importclient.ErrPartUnavailable):
		im.refuseVolume(j, err)
		j.outcome = finished
	case err != nil:
		return err
	}
	if j.outcome == finished {
		j.doneBytes.Store(j.size)
		im.Report(j.result)
	}
	return nil
}

func acquire(ctx context.Context, budget *semaphore.Weighted, weight int64) (release func(), err error) {
	return func() { budget.Release(weight) }, budget.Acquire(ctx, weight)
}

// GetProgress returns how much of the volumes' size is done. It may be called during Run.
func (im *Importer) GetProgress() (progress Progress) {
	for _, j := range im.jobs {
		progress.DoneBytes += min(j.doneBytes.Load(), j.size)
		progress.TotalBytes += j.size
	}
	return progress
}
