package indexnode

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/index/indexrpc"
	"github.com/mosaic-lens/smalti/internal/index/names"
	"github.com/mosaic-lens/smalti/internal/index/pebblestore"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

// The disks know up to when they have erased deleted files. This file records by when the index had deleted the files of which
// objects, so that the status can translate that time. A watermark stays true, so a stale or incomplete list only claims less.

const (
	watermarkFileName     = "garbage-watermarks.json"
	watermarkSaveInterval = time.Minute
	// watermarkAgePerGap is the least ratio of a watermark's age to the gap that the removal of its predecessor leaves.
	watermarkAgePerGap = 8
	// backlogPauseFactor limits the scans for the backlog to a twentieth of a core.
	backlogPauseFactor = 19
)

// garbageBarrier follows the files that were in the backlog at startTimeMs, until the index has deleted them.
type garbageBarrier struct {
	startTimeMs, lastRetentionEndMs int64
	// isEnqueued is set once all of them have entered the queue, where they are due up to lastDueTimeMs.
	isEnqueued    bool
	lastDueTimeMs int64
}

// applyBacklog reports whether the files of the barrier are deleted.
func (b *garbageBarrier) applyBacklog(backlog *schema.GarbageBacklog) (isPassed bool) {
	isAbsentOrLater := func(timeMs, limitMs int64) bool { return timeMs == 0 || timeMs > limitMs }
	hasLeftUploads := isAbsentOrLater(backlog.FirstRetentionEndMs, b.lastRetentionEndMs) && isAbsentOrLater(backlog.OldestEndedUploadMs, b.startTimeMs)
	if !b.isEnqueued && hasLeftUploads {
		b.isEnqueued, b.lastDueTimeMs = true, backlog.LastDueTimeMs
	}
	return b.isEnqueued && isAbsentOrLater(backlog.FirstDueTimeMs, b.lastDueTimeMs)
}

// appendWatermark returns a new list, whose length grows with the logarithm of its age. It omits the watermarks that added implies,
// and those that a fast clock has dated after it.
func appendWatermark(watermarks []*indexrpc.GarbageWatermark, added *indexrpc.GarbageWatermark) (kept []*indexrpc.GarbageWatermark) {
	earlier := slices.DeleteFunc(slices.Clone(watermarks), func(watermark *indexrpc.GarbageWatermark) bool {
		return watermark.GetCollectedBeforeMs() >= added.CollectedBeforeMs || watermark.GetEndedBeforeMs() > added.EndedBeforeMs
	})
	for _, next := range append(earlier, added) {
		if count := len(kept); count >= 2 {
			gapMs, ageMs := next.GetCollectedBeforeMs()-kept[count-2].GetCollectedBeforeMs(), added.CollectedBeforeMs-next.GetCollectedBeforeMs()
			if gapMs < ageMs/watermarkAgePerGap {
				kept = kept[:count-1]
			}
		}
		kept = append(kept, next)
	}
	return kept
}

// recordWatermarks maintains r.watermarks and their file. A failure of the file only loses watermarks.
func (r *replica) recordWatermarks(ctx context.Context) error {
	config := &r.node.config
	var (
		path       = filepath.Join(config.Directory, watermarkFileName)
		watermarks = config.readWatermarks(path)
		barrier    *garbageBarrier
		saveTime   time.Time
	)
	r.watermarks.Store(new(watermarks))
	query := &schema.Query{Kind: &schema.Query_GetState{GetState: &schema.GetState{HasGarbageBacklog: true}}}
	return r.repeatMaintenance(ctx, func(ctx context.Context, _ *schema.State) error {
		startTime := time.Now()
		result, err := pebblestore.Read(r.store, func(reader names.Reader) (*schema.QueryResult, error) { return names.RunQuery(reader, query) })
		if err != nil {
			return err
		}
		scanDuration := time.Since(startTime)
		defer async.Sleep(ctx, backlogPauseFactor*scanDuration)
		nowMs := config.ReadWallClock().UnixMilli()
		if barrier == nil {
			barrier = &garbageBarrier{startTimeMs: min(result.TimeMs, nowMs), lastRetentionEndMs: result.GarbageBacklog.LastRetentionEndMs}
		}
		if !barrier.applyBacklog(result.GarbageBacklog) {
			return nil
		}
		added := &indexrpc.GarbageWatermark{EndedBeforeMs: barrier.startTimeMs}
		if hasHistory(result.State) || slices.ContainsFunc(watermarks, func(w *indexrpc.GarbageWatermark) bool { return w.GetCollectedBeforeMs() != 0 }) {
			added.CollectedBeforeMs = max(result.TimeMs, nowMs) + 1
		}
		barrier, watermarks = nil, appendWatermark(watermarks, added)
		r.watermarks.Store(new(watermarks))
		if time.Since(saveTime) >= watermarkSaveInterval {
			saveTime = time.Now()
			config.writeWatermarks(path, watermarks)
		}
		return nil
	})
}

func (c Config) readWatermarks(path string) (watermarks []*indexrpc.GarbageWatermark) {
	encoded, err := vfs.ReadFile(c.FS, path)
	if err == nil {
		err = json.Unmarshal(encoded, &watermarks)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		c.Logger.Warn("reading the garbage watermarks failed, so this node starts new ones", "path", path, "error", err)
		return nil
	}
	return watermarks
}

func (c Config) writeWatermarks(path string, watermarks []*indexrpc.GarbageWatermark) {
	encoded, err := json.Marshal(watermarks)
	if err == nil {
		err = vfs.WriteFileAtomic(c.FS, path, encoded)
	}
	if err != nil {
		c.Logger.Warn("writing the garbage watermarks failed, and will be repeated", "path", path, "error", err)
	}
}
