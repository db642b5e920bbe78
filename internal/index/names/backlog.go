package names

import (
	"cmp"

	"github.com/mosaic-lens/smalti/internal/index/schema"
)

// LifecyclePassesPerDay is the number of passes of PlanLifecycle in a lifecycle day.
const LifecyclePassesPerDay = 8

// findGarbageBacklog reads every timer and the name of every open multipart upload.
func (s *snapshot) findGarbageBacklog() *schema.GarbageBacklog {
	backlog, settings := new(schema.GarbageBacklog), s.state.Settings
	var lastEnqueueTimeMs int64
	addEndedUpload := func(upload *schema.Upload, enqueueTimeMs int64) {
		createTimeMs := max(upload.CreateTimeMs, 1)
		backlog.OldestEndedUploadMs = min(cmp.Or(backlog.OldestEndedUploadMs, createTimeMs), createTimeMs)
		lastEnqueueTimeMs = max(lastEnqueueTimeMs, enqueueTimeMs)
	}
	for row := range s.scanPrefix([]byte{timerTable}, nil) {
		_, id := splitNumberedKey(row.key)
		switch upload := s.readRequiredUpload(id); {
		case !s.hasCollectableParts(upload):
		case upload.Phase == schema.Upload_UNLINKED:
			backlog.FirstRetentionEndMs, backlog.LastRetentionEndMs = cmp.Or(backlog.FirstRetentionEndMs, upload.CollectTimeMs), upload.CollectTimeMs
			lastEnqueueTimeMs = max(lastEnqueueTimeMs, upload.CollectTimeMs, s.state.TimeMs)
		case hasObsoleteParts(upload) || !s.isUploadVisible(upload):
			addEndedUpload(upload, s.state.TimeMs)
		}
	}
	// The uploads of a deleted bucket have no timer.
	for row := range s.scanPrefix([]byte{uploadNameTable}, nil) {
		if bucketID, _ := splitNumberedKey(row.key); s.hasRow(makeBucketKey(bucketID)) {
			row.seekKey = makeUploadNamePrefix(bucketID+1, nil)
			continue
		}
		_, id := splitUploadNameKey(row.key)
		if upload := s.readRequiredUpload(id); s.hasCollectableParts(upload) {
			addEndedUpload(upload, s.state.TimeMs+settings.LifecycleDayMs/LifecyclePassesPerDay)
		}
	}
	for row := range s.scanPrefix([]byte{garbageTable}, nil) {
		dueTimeMs, _ := splitNumberedKey(row.key)
		backlog.FirstDueTimeMs = cmp.Or(backlog.FirstDueTimeMs, int64(dueTimeMs))
		// Only a file from before a reduction of the delay is due later than a new one would be.
		backlog.LastDueTimeMs = max(int64(dueTimeMs), s.state.TimeMs+settings.GarbageDelayMs)
		row.seekKey = makeGarbageKey(backlog.LastDueTimeMs+1, nil)
	}
	if backlog.CompletionTimeMs = backlog.LastDueTimeMs; lastEnqueueTimeMs != 0 {
		backlog.CompletionTimeMs = max(backlog.CompletionTimeMs, lastEnqueueTimeMs+settings.GarbageDelayMs)
	}
	return backlog
}

// hasCollectableParts reports whether the end of upload, which may be nil, adds files to the garbage queue.
func (v *view) hasCollectableParts(upload *schema.Upload) bool {
	return len(upload.GetPartBitmap()) > 0 && !v.isUploadAbandoned(upload)
}
