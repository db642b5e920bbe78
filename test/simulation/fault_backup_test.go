package simulation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/backup/capture"
	"github.com/mosaic-lens/smalti/internal/backup/clusterclient"
	"github.com/mosaic-lens/smalti/internal/backup/repository"
	"github.com/mosaic-lens/smalti/internal/backup/restore"
	"github.com/mosaic-lens/smalti/internal/backup/target/targettest"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/test/simulation/harness"
)

var allVolumes = &protocol.VolumeIDRange{First: 1, Last: math.MaxUint32}

// backupSet has the target of a seed's backups, and the last one that was checked.
type backupSet struct {
	target  *targettest.Memory
	checked *checkedBackup
	// savedFiles are those of the last complete backup, which may follow a disaster.
	savedFiles []backedUpFile
	// hasRepair is set once a repair has started.
	hasRepair bool
}

// checkedBackup is a copy of the target, with the files whose state in it is certain.
type checkedBackup struct {
	objects map[string][]byte
	files   []backedUpFile
	// classFiles were saved before the backup, and had not expired at its end.
	classFiles []*classFile
	// prefixes has those of the name index at its end. hasIndex is false if it began without one.
	prefixes           []*objectPrefix
	hasIndex           bool
	startTime, endTime time.Duration
}

type backedUpFile struct {
	*file
	// content is nil if the file is deleted.
	content *content
}

// Each injection runs a backup, which it may interrupt. Backups may overlap, and each erases what the one before has found deleted.
var _ = register(&faults, fault{name: "backup", severity: tolerated, needsDeterminism: true, inject: func(s *simulation, _ *machine) bool {
	isComplete := s.updateBackup(drawElement(s, []time.Duration{s.drawDuration(time.Second), backupTimeout, backupTimeout}))
	if isComplete && s.maxSeverity < disaster && !s.backups.hasRepair && s.drawOneIn(4) {
		s.backups.hasRepair = true
		s.repairDamagedBackup()
	}
	return isComplete
}})

const backupTimeout = 20 * time.Second

func newBackupTarget(objects map[string][]byte) *targettest.Memory {
	target := targettest.NewMemory(objects)
	target.CheckOperation = func(string, string) error {
		time.Sleep(10 * time.Millisecond)
		return nil
	}
	return target
}

// updateBackup reports whether a backup to the seed's target exits with 0.
func (s *simulation) updateBackup(timeout time.Duration) bool {
	if s.backups.target == nil {
		s.backups.target = newBackupTarget(nil)
	}
	checked := s.runBackup(s.backups.target, timeout, nil)
	if checked != nil && s.maxSeverity < disaster {
		s.backups.checked = checked
	}
	if checked != nil {
		s.backups.savedFiles = checked.files
	}
	return checked != nil
}

// runBackup checks every generation that it commits. It returns nil unless the backup exits with 0.
func (s *simulation) runBackup(target *targettest.Memory, timeout time.Duration, repairedVolumes []uint32) *checkedBackup {
	backup := &checkedBackup{classFiles: slices.Clone(s.collections.files), hasIndex: s.index != nil, startTime: harness.GetElapsed()}
	for _, f := range s.files {
		if f.isDeleted {
			backup.files = append(backup.files, backedUpFile{f, nil})
		} else if f.savedContent != nil {
			backup.files = append(backup.files, backedUpFile{f, f.savedContent})
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	config := capture.Config{
		Cluster: s.goClient, Target: target, Volumes: allVolumes, MassDeletePercent: 100, SegmentConcurrency: 2, PeerTimeout: time.Minute,
		RepairedVolumes: repairedVolumes, Counters: new(clusterclient.Counters),
	}
	var manifest *repository.Manifest
	var err error
	s.runUnlocked(func() { manifest, err = capture.Run(ctx, config) })
	s.logf("backup %d returned %v", manifest.GetGeneration(), err)
	backup.objects, backup.endTime = target.CopyObjects(), harness.GetElapsed()
	if err != nil {
		if manifest != nil && repairedVolumes == nil {
			s.checkRetainedFiles(backup.objects)
		}
		return nil
	}
	backup.files = filterElements(backup.files, s.isCertainInBackup)
	backup.classFiles = filterElements(backup.classFiles, func(f *classFile) bool { return !f.mayBeLost && !s.mayHaveExpired(f) })
	if backup.hasIndex {
		backup.prefixes = slices.Clone(s.index.prefixes)
	}
	if err := s.checkBackup(backup); err != nil {
		s.failf("Backed up: generation %d: %v", manifest.Generation, err)
	}
	return backup
}

// isCertainInBackup reports whether f still has the state that it had before a backup.
func (s *simulation) isCertainInBackup(f backedUpFile) bool {
	if f.content == nil { // A backup keeps the files that the cluster has lost, even if the application has deleted them since.
		return !f.isDeletedAtSource && s.maxSeverity < disaster
	}
	// A rebuild cannot tell which of competing contents was saved, if the outage preceded the commit mark.
	mayBeUndecided := s.round.severity == disaster && f.savedRound == s.round && len(f.contents) > 1
	return !f.mayBeDeleted && f.savedContent == f.content && !mayBeUndecided
}

// checkRetainedFiles fails the seed if an incomplete backup has given up a file of the last complete one without its delete.
func (s *simulation) checkRetainedFiles(objects map[string][]byte) {
	if err := s.checkBackup(&checkedBackup{objects: objects, files: filterElements(s.backups.savedFiles, func(f backedUpFile) bool {
		return f.content != nil && s.isCertainInBackup(f)
	})}); err != nil {
		s.failf("Retained: an incomplete backup: %v", err)
	}
}

func openBackupSource(objects *targettest.Memory) (source restore.Source, err error) {
	source = restore.Source{SegmentConcurrency: 1, Counters: new(clusterclient.Counters)}
	if source.Repository, err = repository.Open(context.Background(), objects, [repository.KeySize]byte{}); err == nil {
		source.Manifest, err = source.Repository.ReadLastManifest(context.Background())
	}
	return source, err
}

// checkBackup does not block. Only a restore checks the imported files, the S3 objects, privacy and expiry.
func (s *simulation) checkBackup(b *checkedBackup) error {
	source, err := openBackupSource(targettest.NewMemory(b.objects))
	if err != nil {
		return err
	}
	live := map[fileKey][]byte{}
	for _, summary := range source.Manifest.Volumes {
		volume, err := source.Repository.ReadVolume(context.Background(), summary)
		for index := 0; err == nil && index < len(volume.Segments); index++ {
			err = source.Repository.VisitFiles(context.Background(), volume.Segments[index], volume.ListLiveKeys(), func(file repository.File) error {
				var data bytes.Buffer
				_, err := data.ReadFrom(file.Content)
				live[fileKey{summary.Volume, file.Key}] = data.Bytes()
				return err
			})
		}
		if err != nil {
			return err
		}
	}
	var failures []error
	expected := slices.Clone(b.files)
	for _, f := range b.classFiles {
		expected = append(expected, backedUpFile{s.describeClassFile(f), f.content})
	}
	for _, f := range expected {
		if data, isLive := live[f.fileKey]; !f.isImported && (isLive != (f.content != nil) || isLive && !bytes.Equal(data, f.content.getBytes())) {
			failures = append(failures, fmt.Errorf("%s is live: %t, with %d bytes; expected %v", f.id, isLive, len(data), f.content))
		}
	}
	return errors.Join(failures...)
}
