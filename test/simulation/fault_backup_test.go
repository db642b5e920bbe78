package simulation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/mosaic-lens/smalti/internal/backup/capture"
	"github.com/mosaic-lens/smalti/internal/backup/clusterclient"
	"github.com/mosaic-lens/smalti/internal/backup/repository"
	"github.com/mosaic-lens/smalti/internal/backup/restore"
	"github.com/mosaic-lens/smalti/internal/backup/target/targettest"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

var allVolumes = &protocol.VolumeIDRange{First: 1, Last: math.MaxUint32}

// backupSet has the target of a seed's backups, and the last one that was checked.
type backupSet struct {
	target  *targettest.Memory
	checked *checkedBackup
}

// checkedBackup is a copy of the target, with the files whose state in it is certain.
type checkedBackup struct {
	objects  map[string][]byte
	files    []backedUpFile
	hasIndex bool
}

type backedUpFile struct {
	*file
	// content is nil if the file is deleted.
	content *content
}

// Each injection runs a backup, which it may interrupt. Backups may overlap, and each erases what the one before has found deleted.
var _ = register(&faults, fault{name: "backup", severity: tolerated, needsDeterminism: true, inject: func(s *simulation, _ *machine) bool {
	if s.backups.target == nil {
		s.backups.target = targettest.NewMemory(nil)
		s.backups.target.CheckOperation = func(string, string) error {
			time.Sleep(10 * time.Millisecond)
			return nil
		}
	}
	var expected []backedUpFile
	for _, f := range s.files {
		if f.isDeleted {
			expected = append(expected, backedUpFile{f, nil})
		} else if f.savedContent != nil {
			expected = append(expected, backedUpFile{f, f.savedContent})
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), drawElement(s, []time.Duration{s.drawDuration(time.Second), 20 * time.Second, 20 * time.Second}))
	defer cancel()
	config := capture.Config{
		Cluster: s.goClient, Target: s.backups.target, Volumes: allVolumes, MassDeletePercent: 100, SegmentConcurrency: 2, PeerTimeout: time.Minute,
		Counters: new(clusterclient.Counters),
	}
	var manifest *repository.Manifest
	var err error
	s.runUnlocked(func() { manifest, err = capture.Run(ctx, config) })
	s.logf("backup %d returned %v", manifest.GetGeneration(), err)
	if err == nil && s.maxSeverity < disaster {
		expected = filterElements(expected, func(f backedUpFile) bool { return !f.isDeletedAtSource && (f.content == nil || !f.mayBeDeleted) })
		checked := &checkedBackup{s.backups.target.CopyObjects(), expected, s.index != nil}
		if err := checked.checkFiles(); err != nil {
			s.failf("Backed up: generation %d: %v", manifest.Generation, err)
		}
		s.backups.checked = checked
	}
	return err == nil
}})

func (b *checkedBackup) openSource(objects *targettest.Memory) (source restore.Source, err error) {
	source = restore.Source{SegmentConcurrency: 1, Counters: new(clusterclient.Counters)}
	if source.Repository, err = repository.Open(context.Background(), objects, [repository.KeySize]byte{}); err == nil {
		source.Manifest, err = source.Repository.ReadLastManifest(context.Background())
	}
	return source, err
}

// checkFiles does not block. Only a restore checks the imported files.
func (b *checkedBackup) checkFiles() error {
	source, err := b.openSource(targettest.NewMemory(b.objects))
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
	for _, f := range b.files {
		if data, isLive := live[f.fileKey]; !f.isImported && (isLive != (f.content != nil) || isLive && !bytes.Equal(data, f.content.getBytes())) {
			failures = append(failures, fmt.Errorf("%s is live: %t, with %d bytes; expected %v", f.id, isLive, len(data), f.content))
		}
	}
	return errors.Join(failures...)
}
