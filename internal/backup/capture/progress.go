package capture

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/backup/repository"
	"github.com/mosaic-lens/smalti/internal/base/async"
)

// Progress is written at a twentieth of the time so far, within these limits. A kill loses as much work.
const (
	minProgressInterval = time.Second
	maxProgressInterval = time.Minute
	// lastProgressTimeout bounds the write after a failure or an interrupt.
	lastProgressTimeout = 5 * time.Second
)

// progressLog has what the repository stores of one range, and records additions for a later run. It is safe for concurrent use.
type progressLog struct {
	backup *backup
	// indexFiles has the files that a new point may use, by SourceId. It does not change after loadProgress.
	indexFiles map[string]*repository.IndexFile
	// previousParts has the import volumes of the previous manifest, by reserved id. It does not change either.
	previousParts map[uint32][]*repository.VolumeSummary

	mutex   sync.Mutex
	volumes map[uint32]*repository.VolumeSummary
	// segments are those of earlier runs that no summary has.
	segments  map[uint32][]*repository.PendingSegment
	unwritten *repository.Progress
	// isReduced has the volumes of markReduced.
	isReduced map[uint32]bool
}

// loadProgress starts from the previous manifest, and adds the work of the generation's earlier runs.
func (b *backup) loadProgress(ctx context.Context, runs *repository.RunListing) (*progressLog, error) {
	l := &progressLog{
		backup: b, indexFiles: map[string]*repository.IndexFile{}, unwritten: new(repository.Progress),
		volumes: map[uint32]*repository.VolumeSummary{}, segments: map[uint32][]*repository.PendingSegment{}, isReduced: map[uint32]bool{},
		previousParts: repository.GroupImportVolumes(b.previous.GetVolumes()),
	}
	add := func(progress *repository.Progress) {
		for _, summary := range progress.Volumes {
			if delete(l.segments, summary.Volume); b.Volumes.Contains(summary.GetRangeID()) {
				l.volumes[summary.Volume] = summary
			}
		}
		for _, segment := range progress.Segments {
			l.segments[segment.Volume] = append(l.segments[segment.Volume], segment)
		}
		for _, file := range progress.IndexFiles {
			if file.SupersededTimeMs == 0 {
				l.indexFiles[file.SourceId] = file
			}
		}
	}
	add(&repository.Progress{Volumes: b.previous.GetVolumes(), IndexFiles: b.previous.GetIndex().GetFiles()})
	err := runs.VisitProgress(ctx, add)
	if err != nil {
		return nil, err
	}
	if slices.Contains(b.RepairedVolumes, 0) {
		clear(l.indexFiles)
	}
	return l, l.discardMissingWork(ctx)
}

// discardMissingWork removes the work of earlier runs whose objects the target lacks, such as those that a mount now hides.
func (l *progressLog) discardMissingWork(ctx context.Context) error {
	b := l.backup
	work := &repository.Progress{Volumes: slices.Collect(maps.Values(l.volumes)), IndexFiles: slices.Collect(maps.Values(l.indexFiles))}
	for _, segments := range l.segments {
		work.Segments = append(work.Segments, segments...)
	}
	missing, err := b.repository.FindMissingWork(ctx, b.generation, work)
	if err != nil {
		return err
	}
	for _, summary := range missing.Volumes {
		delete(l.volumes, summary.Volume)
		if previous := b.previous.FindVolume(summary.Volume); previous != nil {
			l.volumes[summary.Volume] = previous
		}
	}
	for _, segment := range missing.Segments {
		l.segments[segment.Volume] = slices.DeleteFunc(l.segments[segment.Volume], func(other *repository.PendingSegment) bool { return other == segment })
	}
	for _, file := range missing.IndexFiles {
		delete(l.indexFiles, file.SourceId)
	}
	return nil
}

func (l *progressLog) getVolume(id uint32) *repository.VolumeSummary {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.volumes[id]
}

func (l *progressLog) takeSegments(volume uint32) []*repository.PendingSegment {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	segments := l.segments[volume]
	delete(l.segments, volume)
	return segments
}

// markReduced keeps the later summaries of volume from other runs. Its record gives up files by the options of this run,
// which take effect only with this run's commit. Another run starts from the previous summary, and the new segments.
func (l *progressLog) markReduced(volume uint32) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isReduced[volume] = true
}

func (l *progressLog) addVolume(summary *repository.VolumeSummary) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.volumes[summary.Volume] = summary; l.isReduced[summary.Volume] {
		return
	}
	l.unwritten.Volumes = append(l.unwritten.Volumes, summary)
	l.unwritten.Segments = slices.DeleteFunc(l.unwritten.Segments, func(segment *repository.PendingSegment) bool { return segment.Volume == summary.Volume })
}

func (l *progressLog) addSegment(segment *repository.PendingSegment) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.unwritten.Segments = append(l.unwritten.Segments, segment)
}

func (l *progressLog) addIndexFile(file *repository.IndexFile) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.unwritten.IndexFiles = append(l.unwritten.IndexFiles, file)
}

// writeProgress writes an object even if it is empty, which shows the other hosts that this one works.
func (l *progressLog) writeProgress(ctx context.Context) error {
	l.mutex.Lock()
	progress := l.unwritten
	l.unwritten = new(repository.Progress)
	l.mutex.Unlock()
	return l.backup.repository.WriteProgress(ctx, l.backup.generation, progress)
}

// writePeriodically runs until ctx ends, and then writes the rest.
func (l *progressLog) writePeriodically(ctx context.Context) error {
	writeCtx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(lastProgressTimeout, cancel) })()
	for startTime, isRunning := time.Now(), true; isRunning; {
		isRunning = async.Sleep(ctx, min(max(time.Since(startTime)/20, minProgressInterval), maxProgressInterval))
		if err := l.writeProgress(writeCtx); err != nil && ctx.Err() == nil {
			return err
		}
	}
	return nil
}
