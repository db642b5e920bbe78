package faults

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/cluster"
	"github.com/mosaic-lens/smalti/test/history"
	"github.com/mosaic-lens/smalti/test/oldvolume"
	"github.com/mosaic-lens/smalti/test/workload"
)

var migrationRateFlag = flag.Int("migration-rate", 100, "further scenarios per second on the files of a SeaweedFS cluster that is being imported; 0 for release 0.1.0")

const (
	// The old volumes have ids above any that the cluster has issued before the migration.
	firstOldVolumeID, endOldVolumeID = 100_000, 200_000
	// maxMigrationStepDuration bounds how long an old volume stays in each of its states.
	maxMigrationStepDuration = 4 * time.Second
	// maxImportLifetime bounds the time after which an import is killed.
	maxImportLifetime = time.Second
)

// migration imports one old volume after another, whatever faults are in progress.
type migration struct {
	run    *Run
	old    *oldCluster
	random *rand.Rand
}

// startMigration follows docs/migration.md in the background. finish imports what is left
// and ends the forwarding, so that the audit reads only imported files.
func (s *schedule) startMigration(seed uint64) (finish func()) {
	if *migrationRateFlag == 0 {
		return func() {}
	}
	m := &migration{run: s.run, old: startOldCluster(s.run.t), random: rand.New(rand.NewPCG(seed, 1))}
	s.repeatCommand("admin", "reserve", fmt.Sprint(endOldVolumeID))
	s.repeatCommand("admin", "forward", m.old.address)

	ctx, cancel := context.WithCancel(s.run.t.Context())
	var running sync.WaitGroup
	s.run.t.Cleanup(running.Wait)
	volume := m.old.addVolume(firstOldVolumeID)
	running.Go(func() { s.run.RunMigration(ctx, m.old, *migrationRateFlag) })
	running.Go(func() {
		for ctx.Err() == nil {
			m.importWritableVolume(volume)
			fullVolume := volume
			volume = m.old.addVolume(volume.ID + 1)
			m.switchVolume(fullVolume)
		}
	})
	return func() {
		cancel()
		running.Wait()
		m.switchVolume(volume)
		s.repeatCommand("admin", "forward", "--stop", "--force") // The reserved ids below firstOldVolumeID never existed.
		s.repeatCommand("admin", "finish-import", "--yes")
		s.run.t.Logf("imported %d volumes", volume.ID-firstOldVolumeID+1)
	}
}

func (m *migration) sleep() {
	time.Sleep(time.Duration(m.random.Int64N(int64(maxMigrationStepDuration))))
}

// importWritableVolume copies files that are then deleted at the old cluster, at times
// with a vacuum that leaves no trace of those deletes.
func (m *migration) importWritableVolume(volume *oldVolume) {
	for range 2 {
		m.sleep()
		m.runInterruptedImport(volume)
	}
	m.sleep()
	if m.random.IntN(2) == 0 {
		m.old.vacuumVolume(volume)
	}
}

// runInterruptedImport kills the command at a random time, unless it has ended.
func (m *migration) runInterruptedImport(volume *oldVolume) {
	command := m.run.Cluster.NewCommand("import", volume.getDirectory())
	if assert.NoError(m.run.t, command.Start()) {
		defer time.AfterFunc(time.Duration(m.random.Int64N(int64(maxImportLifetime))), func() { _ = command.Process.Kill() }).Stop()
		_ = command.Wait()
	}
}

// switchVolume makes the last pass, and then frees the old disk.
func (m *migration) switchVolume(volume *oldVolume) {
	m.old.markReadOnly(volume)
	m.sleep()
	m.runInterruptedImport(volume)
	for start := time.Now(); m.run.t.Context().Err() == nil; time.Sleep(healthPollInterval) {
		output, err := m.run.Cluster.NewCommand("import", volume.getDirectory()).CombinedOutput()
		if err == nil {
			m.run.MarkImported(volume.ID)
			m.old.removeVolume(volume)
			return
		}
		if time.Since(start) > repairTimeout {
			m.run.t.Errorf("smalti import of volume %d still fails after %v: %v\n%s", volume.ID, repairTimeout, err, output)
			return
		}
	}
}

func TestMigrationReportsPlantedViolations(t *testing.T) {
	const fileCount = 40
	c := cluster.Start(t, cluster.Options{
		MetadataNodeCount: 3, VolumeServerCount: 3, ExtraArguments: []string{"--first-volume-id", fmt.Sprint(endOldVolumeID)},
	})
	old := startOldCluster(t)
	c.RunCommand("admin", "forward", old.address)
	// Each plant changes the volume files, and not the old cluster's answers.
	for i, test := range []struct {
		expected []history.ViolationKind
		plant    func(volume *oldVolume, file oldvolume.File, isLive bool)
	}{
		{nil, func(*oldVolume, oldvolume.File, bool) {}},
		{[]history.ViolationKind{history.LostFile}, func(volume *oldVolume, file oldvolume.File, _ bool) { volume.Delete(file.Key) }},
		{[]history.ViolationKind{history.ReappearedFile}, func(volume *oldVolume, file oldvolume.File, _ bool) { volume.Put(file) }},
		{[]history.ViolationKind{history.WrongContent}, func(volume *oldVolume, file oldvolume.File, isLive bool) {
			if file.Content = []byte("other content"); isLive {
				volume.Put(file)
			}
		}},
	} {
		volume := old.addVolume(firstOldVolumeID + uint32(i))
		load, err := workload.New(workload.Config{MetadataAddresses: cluster.ListAddresses(c.MetadataNodes), VolumeAddresses: cluster.ListAddresses(c.VolumeServers)})
		require.NoError(t, err)
		monitor, err := history.StartMonitor(load.Recorder, filepath.Join(t.TempDir(), "history"), t.Logf)
		require.NoError(t, err)
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() { load.RunMigration(ctx, old, 500) })
		cluster.WaitUntil(t, progressTimeout, "the old volume has live and deleted files", func() bool {
			old.mutex.Lock()
			defer old.mutex.Unlock()
			return len(volume.liveFiles) >= fileCount && len(volume.deletedFiles) > 0
		})
		cancel()
		running.Wait()

		for _, file := range volume.liveFiles {
			test.plant(volume, file, true)
		}
		for _, file := range volume.deletedFiles {
			test.plant(volume, file, false)
		}
		old.markReadOnly(volume)
		c.RunCommand("import", volume.getDirectory())
		old.removeVolume(volume)
		require.NoError(t, load.Audit())
		report, err := monitor.Finish()
		require.NoError(t, errors.Join(err, load.Close()))
		assert.ElementsMatch(t, test.expected, report.ListSafetyViolations(), "%v", report)
	}
}
