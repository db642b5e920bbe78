package repository

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/mosaic-lens/smalti/internal/backup/target"
)

const (
	manifestDirectory = "manifests/"
	runDirectory      = "runs/"
	dataDirectory     = "data/"
)

// ErrSuperseded means that another process has committed the generation, or one after the generation that is being read.
var ErrSuperseded = errors.New("another backup to this target has completed meanwhile")

// ErrContested means that another process may still replace the manifest of the generation, so that both need their objects.
var ErrContested = errors.New("another run has tried to commit it too, and the store ignores If-None-Match, so either may be the backup")

// commitPrefix starts the name of the object with which a run announces its commit.
const commitPrefix = "commit-"

func formatCommitName(manifest *Manifest) string {
	return fmt.Sprintf("%s%s%016x", formatRunDirectory(manifest.Generation), commitPrefix, manifest.RunId)
}

func formatManifestName(generation uint64) string {
	return fmt.Sprintf("%s%010d", manifestDirectory, generation)
}
func formatRunDirectory(generation uint64) string {
	return fmt.Sprintf("%s%010d/", runDirectory, generation)
}
func formatDataDirectory(generation uint64) string {
	return fmt.Sprintf("%s%010d/", dataDirectory, generation)
}

func formatVolumeDirectory(generation uint64, volume uint32) string {
	return fmt.Sprintf("%s%010d/", formatDataDirectory(generation), volume)
}

// NewDataName returns an unused name for an object of a volume. The index has the volume 0.
func NewDataName(generation uint64, volume uint32) string {
	return formatVolumeDirectory(generation, volume) + rand.Text()
}

func (r *Repository) listNames(ctx context.Context, directory string) (names []string, err error) {
	err = r.target.List(ctx, directory, func(name string) error {
		names = append(names, name)
		return nil
	})
	return names, err
}

// FindLastGeneration returns the highest committed generation, or 0.
func (r *Repository) FindLastGeneration(ctx context.Context) (last uint64, err error) {
	names, err := r.listNames(ctx, manifestDirectory)
	for _, name := range names {
		if generation, err := strconv.ParseUint(strings.TrimPrefix(name, manifestDirectory), 10, 64); err == nil && name == formatManifestName(generation) {
			last = max(last, generation)
		}
	}
	return last, err
}

// ReadLastManifest fails with ErrNoBackup if no generation is committed.
func (r *Repository) ReadLastManifest(ctx context.Context) (*Manifest, error) {
	generation, err := r.FindLastGeneration(ctx)
	if err != nil || generation == 0 {
		return nil, cmp.Or(err, ErrNoBackup)
	}
	r.readGeneration.Store(generation)
	manifest := new(Manifest)
	return manifest, r.readMessage(ctx, formatManifestName(generation), manifest)
}

// Commit makes manifest the last one, or fails with ErrSuperseded.
func (r *Repository) Commit(ctx context.Context, manifest *Manifest) error {
	name := formatManifestName(manifest.Generation)
	data, err := manifest.MarshalVT()
	if err == nil {
		data, err = r.encrypt(nil, name, data)
	}
	if err != nil {
		return err
	}
	// Either the check below sees the manifest of another run, or the cleanup of that run sees this object.
	if err := r.target.Put(ctx, formatCommitName(manifest), nil); err != nil {
		return err
	}
	// The manifest of an earlier generation is deleted, so its name alone excludes no process that has paused for long.
	if last, err := r.FindLastGeneration(ctx); err != nil || last >= manifest.Generation {
		return cmp.Or(err, ErrSuperseded)
	}
	if err := r.checkHeader(ctx); err != nil {
		return err
	}
	if err := r.target.Create(ctx, name, data); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	if committed, err := r.ReadLastManifest(ctx); err != nil || committed.RunId != manifest.RunId {
		return cmp.Or(err, ErrSuperseded)
	}
	return nil
}

// checkHeader fails if a simultaneous first run has replaced the header, and thereby the key, in a store that ignores If-None-Match.
func (r *Repository) checkHeader(ctx context.Context) error {
	var stored header
	encoded, err := r.target.Get(ctx, headerName)
	if err == nil && (json.Unmarshal(encoded, &stored) != nil || stored.ID != r.header.ID) {
		return fmt.Errorf("%s has changed during the backup", headerName)
	}
	return err
}

// checkUncontested fails with ErrContested if another run can overwrite manifest. runNames was listed after its commit.
func (r *Repository) checkUncontested(ctx context.Context, manifest *Manifest, runNames []string) error {
	for _, name := range runNames {
		isCommit := strings.HasPrefix(name, formatRunDirectory(manifest.Generation)+commitPrefix) && !strings.HasSuffix(name, target.TemporarySuffix)
		if isCommit && name != formatCommitName(manifest) {
			if err := r.target.Create(ctx, name, nil); !errors.Is(err, fs.ErrExist) {
				return cmp.Or(err, ErrContested)
			}
		}
	}
	return nil
}

// FindVolume returns the summary of a volume, or nil. The receiver may be nil.
func (m *Manifest) FindVolume(id uint32) *VolumeSummary {
	index, found := slices.BinarySearchFunc(m.GetVolumes(), id, func(summary *VolumeSummary, id uint32) int { return cmp.Compare(summary.Volume, id) })
	if !found {
		return nil
	}
	return m.Volumes[index]
}

// GetStartTime returns StartTimeMs.
func (m *Manifest) GetStartTime() time.Time { return time.UnixMilli(m.GetStartTimeMs()).UTC() }

// GetDeletesTime returns a time before which the backup has every delete.
func (m *Manifest) GetDeletesTime() time.Time {
	if m.GetOutdatedSinceMs() == 0 && m.MayLackDeletes() {
		return time.UnixMilli(1).UTC() // The time of the loss is unknown.
	}
	return time.UnixMilli(cmp.Or(m.GetOutdatedSinceMs(), m.GetStartTimeMs())).UTC()
}

// CountMissingFiles returns the number of live files that the cluster had neither saved nor deleted.
func (m *Manifest) CountMissingFiles() (missingCount uint64) {
	for _, summary := range m.GetVolumes() {
		missingCount += summary.MissingCount
	}
	return missingCount
}

// MayLackDeletes reports whether a live file or object may have been deleted before the backup began.
func (m *Manifest) MayLackDeletes() bool {
	return m.GetOutdatedSinceMs() != 0 || m.CountMissingFiles() > 0 // Release 0.4.0 sets no OutdatedSinceMs.
}

// GetRangeID returns the id that decides which host of a shared backup or restore has the volume. The parts of an import share one.
func (s *VolumeSummary) GetRangeID() uint32 { return cmp.Or(s.ImportSource, s.Volume) }

// RunListing has the names of the objects with which the hosts of one generation communicate.
type RunListing struct {
	repository *Repository
	directory  string
	names      []string
}

// ListRuns lists the objects of an uncommitted generation.
func (r *Repository) ListRuns(ctx context.Context, generation uint64) (*RunListing, error) {
	names, err := r.listNames(ctx, formatRunDirectory(generation))
	names = slices.DeleteFunc(names, func(name string) bool { return strings.HasSuffix(name, target.TemporarySuffix) })
	return &RunListing{r, formatRunDirectory(generation), names}, err
}

// CountObjects grows while any host works.
func (l *RunListing) CountObjects() int { return len(l.names) }

func (l *RunListing) selectNames(prefix string) []string {
	return slices.DeleteFunc(slices.Clone(l.names), func(name string) bool { return !strings.HasPrefix(name, l.directory+prefix) })
}

// AddRun writes a run that follows those of the listing.
func (l *RunListing) AddRun(ctx context.Context, run *Run) error {
	_, err := l.repository.writeMessage(ctx, fmt.Sprintf("%srun-%06d-%016x", l.directory, len(l.selectNames("run-")), run.Id), run)
	return err
}

// ReadLastRun returns nil if there is none.
func (l *RunListing) ReadLastRun(ctx context.Context) (*Run, error) {
	names := l.selectNames("run-")
	if len(names) == 0 {
		return nil, nil
	}
	run := new(Run)
	return run, l.repository.readMessage(ctx, names[len(names)-1], run)
}

// VisitProgress calls visit in about the order of the writes. It omits damaged and unreadable objects, whose work is then repeated.
func (l *RunListing) VisitProgress(ctx context.Context, visit func(*Progress)) error {
	for _, name := range l.selectNames("progress-") {
		progress := new(Progress)
		if err := l.repository.readMessage(ctx, name, progress); err == nil {
			visit(progress)
		} else if !IsObjectFailure(err) {
			return err
		}
	}
	return nil
}

// ReadRangeResults adds the results of a run that results lacks. Its keys are the names of the objects.
func (l *RunListing) ReadRangeResults(ctx context.Context, runID uint64, results map[string]*RangeResult) error {
	for _, name := range l.selectNames(fmt.Sprintf("range-%016x-", runID)) {
		if results[name] == nil {
			results[name] = new(RangeResult)
			if err := l.repository.readMessage(ctx, name, results[name]); err != nil {
				return err
			}
		}
	}
	return nil
}

// WriteProgress adds an object for VisitProgress.
func (r *Repository) WriteProgress(ctx context.Context, generation uint64, progress *Progress) error {
	_, err := r.writeMessage(ctx, fmt.Sprintf("%sprogress-%020d-%s", formatRunDirectory(generation), time.Now().UnixNano(), rand.Text()), progress)
	return err
}

// WriteRangeResult adds an object for ReadRangeResults.
func (r *Repository) WriteRangeResult(ctx context.Context, generation, runID uint64, result *RangeResult) error {
	_, err := r.writeMessage(ctx, fmt.Sprintf("%srange-%016x-%010d-%010d", formatRunDirectory(generation), runID, result.Range.First, result.Range.Last), result)
	return err
}
