package indexnode

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/internal/index/names"
	"github.com/mosaic-lens/smalti/internal/index/pebblestore"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

const (
	maxConcurrentDeletes = 128
	deleteTimeout        = 2 * time.Second
	// The shares of the garbage rotate after this many maintenance intervals, because a node may reach its peers but no volume server.
	rotationIntervalCount = 4
)

// collectGarbage deletes this node's share of the due files. A row is removed only after the cluster has
// committed the file's tombstone, which also refuses an upload that is still running.
//
// A file waits until a restore point has its due time, and so the command that made it garbage. Otherwise a
// restore would bring back its name.
func (r *replica) collectGarbage(ctx context.Context, _ *schema.State) error {
	var (
		last          *schema.Garbage
		failedVolumes sync.Map
	)
	for {
		entries, err := pebblestore.Read(r.store, func(reader names.Reader) ([]*schema.Garbage, error) {
			return names.ListDueGarbage(reader, last, schema.MaxItemCount)
		})
		if err != nil {
			return err
		}
		state, err := r.readState()
		if err != nil {
			return err
		}
		if last == nil {
			r.recordGarbageLag(state, entries)
		}
		if r.node.config.Archive != nil {
			maxDueTimeMs := r.archiveStatus.getMaxDueTimeMs()
			entries = slices.DeleteFunc(entries, func(entry *schema.Garbage) bool { return entry.DueTimeMs > maxDueTimeMs })
		}
		if len(entries) == 0 || ctx.Err() != nil {
			return nil
		}
		last = entries[len(entries)-1]
		deleted := r.deleteFiles(ctx, state, entries, &failedVolumes)
		if len(deleted) > 0 && !r.commitMaintenance(ctx, schema.NewCommand(&schema.Command_RemoveGarbage{RemoveGarbage: &schema.RemoveGarbage{Entries: deleted}})) {
			return nil
		}
	}
}

func (r *replica) recordGarbageLag(state *schema.State, firstEntries []*schema.Garbage) {
	var lagMs int64
	if len(firstEntries) > 0 {
		lagMs = state.TimeMs - firstEntries[0].DueTimeMs
	}
	r.garbageLagMs.Store(lagMs)
}

// deleteFiles skips the volumes in failedVolumes, and adds to them, so that an unavailable volume costs a pass one timeout.
func (r *replica) deleteFiles(ctx context.Context, state *schema.State, entries []*schema.Garbage, failedVolumes *sync.Map) (deleted []*schema.Garbage) {
	config := &r.node.config
	share := computeWorkShare(state, config.NodeIndex)
	rotation := uint64(state.TimeMs / (rotationIntervalCount * getMaintenanceInterval(state).Milliseconds()))
	var (
		mutex   sync.Mutex
		deletes errgroup.Group
	)
	deletes.SetLimit(maxConcurrentDeletes)
	for _, entry := range entries {
		id, _ := schema.DecodeFileID(entry.FileId) // The claim has validated it.
		if !share.includes(id.MAC + rotation) {
			continue
		}
		deletes.Go(func() error {
			if _, hasFailed := failedVolumes.Load(id.Volume); hasFailed {
				return nil
			}
			ctx, cancel := context.WithTimeout(ctx, deleteTimeout)
			defer cancel()
			if err := config.Files.DeleteFile(ctx, id); err != nil {
				failedVolumes.Store(id.Volume, nil)
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			deleted = append(deleted, entry)
			return nil
		})
	}
	if err := deletes.Wait(); err != nil && ctx.Err() == nil {
		config.Logger.Warn("deleting garbage of the index failed, and will be repeated", "error", err)
	}
	r.node.deletedFileCount.Add(uint64(len(deleted)))
	return deleted
}
