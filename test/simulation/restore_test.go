package simulation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/backup/restore"
	"github.com/mosaic-lens/smalti/internal/backup/target/targettest"
	"github.com/mosaic-lens/smalti/test/simulation/harness"
)

// restoreFaults need no file of the simulation's own.
var restoreFaults = []string{"crash", "power loss", "power loss of many machines", "graceful shutdown", "pause", "partition", "connection reset", "full disk", "wiped disk", "restored disk", "move", "compaction"}

var (
	finishedRestore = rarePath{name: "a restore under faults"}
	restoredIndex   = rarePath{name: "the restore of a backup with a name index"}
)

var _ = register(&rarePaths, finishedRestore, restoredIndex)

// restoreLastBackup follows the end of the seed's cluster.
func (source *simulation) restoreLastBackup() {
	backup := source.backups.checked
	if backup == nil || source.hasFailed {
		return
	}
	// The restored cluster forwards reads to the same SeaweedFS, in which deletes have continued since the backup.
	backup.files = slices.DeleteFunc(backup.files, func(f backedUpFile) bool {
		return f.isImported && f.content != nil && f.mayBeDeleted && source.old.storedFiles[f.fileKey] == nil
	})
	if len(backup.files) == 0 {
		return
	}
	s := &simulation{t: source.t, seed: source.seed, random: source.random, trace: source.trace, cluster: cluster{firstVolumeID: 1 << 24}}
	s.monitor.counts, s.filesByKey = map[string]int{}, map[fileKey]*file{}
	s.startTask(func() {
		s.startCluster()
		if backup.hasIndex {
			s.addIndex(source.index.contentsByETag)
			s.waitForConvergence()
		}
		if s.restoreUnderFaults(backup) {
			source.monitor.addCount(refusedRestore.getCountName())
		}
		s.checkRestoredClassFiles(source, backup)
		if backup.hasIndex {
			s.checkRestoredObjects(backup)
			source.monitor.addCount(restoredIndex.getCountName())
		}
		source.monitor.addCount(finishedRestore.getCountName())
	})
	s.tasks.Wait()
	s.stopCluster()
}

// restoreUnderFaults damages one backup of two, and replaces the damaged object once the restore has reported it.
func (s *simulation) restoreUnderFaults(backup *checkedBackup) (hasFoundDamage bool) {
	stored, damagedName := backup.objects, ""
	if s.drawOneIn(2) {
		stored, damagedName = s.damageBackup(stored)
	}
	verifyErr := s.verifyBackup(stored)
	if verifyErr != nil && (damagedName == "" || !reportsDamage(verifyErr)) {
		s.failf("Restored: the verification of a complete backup returned %v", verifyErr)
	}
	objects := targettest.NewMemory(stored)
	source, err := openBackupSource(objects)
	if err != nil {
		s.failf("Restored: %v", err)
	}
	objects.CheckOperation = func(string, string) error {
		time.Sleep(rand.N(time.Second))
		return nil
	}
	s.round = &round{appliedRemedies: map[string]bool{}, severity: destructive, victims: slices.Concat(
		drawSubset(s, s.listMachines(metadataRole), len(s.metadataAddresses)/2), drawSubset(s, s.listMachines(volumeRole), 1),
	)}
	enabled := drawSubset(s, filterElements(faults, func(f fault) bool { return slices.Contains(restoreFaults, f.name) }), 4)
	isFinished, faultEndTime := false, harness.GetElapsed()+20*time.Second
	repeatUntil := func(isOver func() bool, maxInterval time.Duration, step func()) <-chan struct{} {
		return s.startTask(func() {
			for s.sleepUpTo(maxInterval); !isOver(); s.sleepUpTo(maxInterval) {
				step()
			}
		})
	}
	var tasks []<-chan struct{}
	for range 2 {
		tasks = append(tasks, repeatUntil(func() bool { return harness.GetElapsed() > faultEndTime }, 3*time.Second, func() { s.injectFault(drawElement(s, enabled)) }))
	}
	for range 4 {
		tasks = append(tasks, repeatUntil(func() bool { return isFinished }, 100*time.Millisecond, func() {
			_ = s.readRestoredFile(drawElement(s, backup.files), time.Second) // Any file may get 503 so far.
		}))
	}
	lastInterruptionTime := harness.GetElapsed() + convergenceTimeout*3/4
	s.waitUntilResolved(func() (err error) {
		timeout := drawElement(s, []time.Duration{s.drawDuration(10 * time.Second), time.Minute})
		if harness.GetElapsed() > lastInterruptionTime { // Otherwise a seed can interrupt every attempt.
			timeout = time.Minute
		}
		ctx, cancel := context.WithTimeout(context.Background(), timeout)
		defer cancel()
		var hasFinished bool
		s.runUnlocked(func() {
			hasFinished, err = restore.Run(ctx, restore.Config{Source: source, Cluster: s.goClient, Volumes: allVolumes})
		})
		s.logf("the restore returned %t, %v", hasFinished, err)
		if reportsDamage(err) {
			if verifyErr == nil || hasFoundDamage {
				s.failf("Restored: the backup is intact or has passed its verification, but the restore returned %v", err)
			}
			hasFoundDamage = true
			s.runUnlocked(func() {
				require.NoError(s.t, objects.Put(context.Background(), damagedName, backup.objects[damagedName]))
			})
		}
		if err == nil && !hasFinished {
			return errors.New("the restore has not finished")
		}
		return err
	})
	isFinished = true
	s.waitForTasks(tasks...)
	s.waitUntilResolved(func() error {
		for _, f := range backup.files {
			if err := s.readRestoredFile(f, 5*time.Second); err != nil && !f.isImported { // Its volume may not be cut over.
				return err
			}
		}
		return nil
	})
	s.waitForConvergence()
	return hasFoundDamage
}

// checkRestoredClassFiles requires that each file has kept its content, its privacy and its expiry.
func (s *simulation) checkRestoredClassFiles(source *simulation, backup *checkedBackup) {
	s.collections.wrongClockTimes, s.collections.wrongMajorityTime = source.collections.wrongClockTimes, source.collections.wrongMajorityTime
	for _, original := range backup.classFiles {
		f := *original
		f.isGone, f.mayBeLost = false, false
		s.readWithToken(&f, "", func() bool { return !f.isPrivate })
		s.collections.files = append(s.collections.files, &f)
	}
	s.waitUntilResolved(func() error { return visitInBatches(s, s.collections.files, s.checkClassFile) })
}

// checkRestoredObjects requires that each read of a restored object could have been one of the source during the backup.
func (s *simulation) checkRestoredObjects(backup *checkedBackup) {
	s.createAccessKey()
	// The history of any other prefix ends with a restore of the index.
	for _, original := range filterElements(backup.prefixes, func(p *objectPrefix) bool { return p.isChecked }) {
		p := &objectPrefix{text: original.text, contentETags: original.contentETags}
		for nameIndex := range namesPerPrefix {
			s.waitUntilResolved(func() error {
				if reply := s.getObject(p, nameIndex); !reply.isSuccess() && reply.status != http.StatusNotFound {
					return errors.New(reply.String())
				}
				return nil
			})
		}
		for index := range p.calls {
			p.calls[index].reply.startTime, p.calls[index].reply.endTime = backup.startTime, backup.endTime
		}
		p.calls = append(p.calls, original.calls...)
		if err := p.checkHistory(); err != nil {
			s.failf("Restored: with the reads of the restored objects first, %v", err)
		}
	}
	if report := s.auditIndex(); report.LostFileCount > 0 {
		s.failf("Restored: the audit reports %v", report)
	}
}

// readRestoredFile fails the seed after a wrong answer, and returns any other error.
func (s *simulation) readRestoredFile(f backedUpFile, timeout time.Duration) (err error) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	var data []byte
	s.runUnlocked(func() {
		var download *client.File
		if download, err = s.goClient.Get(ctx, f.id); err == nil {
			data, err = io.ReadAll(download)
			err = errors.Join(err, download.Close())
		}
	})
	switch isAbsent := errors.Is(err, client.ErrNotFound); {
	case isAbsent && f.content == nil:
		return nil
	case isAbsent, err == nil && (f.content == nil || !bytes.Equal(data, f.content.getBytes())):
		s.failf("Restored: the read of %s returned %d bytes and the error %v, expected %v", f.id, len(data), err, f.content)
	case err != nil:
		return fmt.Errorf("read %s: %w", f.id, err)
	}
	return nil
}
