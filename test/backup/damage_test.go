package backup

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/backup/capture"
	"github.com/mosaic-lens/smalti/internal/backup/clusterclient"
	"github.com/mosaic-lens/smalti/internal/backup/indexcopy"
	"github.com/mosaic-lens/smalti/internal/backup/repository"
	"github.com/mosaic-lens/smalti/internal/backup/restore"
	"github.com/mosaic-lens/smalti/internal/backup/target"
	"github.com/mosaic-lens/smalti/internal/backup/target/targettest"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/index/schema"
	"github.com/mosaic-lens/smalti/test/cluster"
)

var allVolumes = &protocol.VolumeIDRange{First: 1, Last: math.MaxUint32}

func decodeKey() [repository.KeySize]byte {
	key, _ := hex.DecodeString(keyText) // It is a constant.
	return [repository.KeySize]byte(key)
}

// newBackupConfig describes a backup in the test's process, which erases deleted files in the next generation.
func (s *site) newBackupConfig(objects target.Target) capture.Config {
	return capture.Config{
		Cluster: s.store, Target: objects, Key: decodeKey(), Volumes: allVolumes, MassDeletePercent: 100, SegmentConcurrency: 2, PeerTimeout: waitTimeout,
		MaxBytesPerSecond: math.MaxInt32, Counters: new(clusterclient.Counters),
	}
}

func openSource(ctx context.Context, objects target.Target) (source restore.Source, err error) {
	source = restore.Source{SegmentConcurrency: 2, Counters: new(clusterclient.Counters)}
	if source.Repository, err = repository.Open(ctx, objects, decodeKey()); err == nil {
		source.Manifest, err = source.Repository.ReadLastManifest(ctx)
	}
	return source, err
}

// requireVerified verifies the last backup, and returns it. Counters has the number of its stored files.
func requireVerified(t *testing.T, objects target.Target) restore.Source {
	t.Helper()
	source, err := openSource(t.Context(), objects)
	require.NoError(t, err)
	require.NoError(t, restore.Verify(t.Context(), source, allVolumes))
	return source
}

// isStored reports whether the backup has the content of file, whether or not it is deleted.
func isStored(t *testing.T, source restore.Source, file *savedFile) bool {
	id, err := fileid.Parse(file.ID)
	require.NoError(t, err)
	summary := source.Manifest.FindVolume(id.Volume)
	if summary == nil {
		return false
	}
	volume, err := source.Repository.ReadVolume(t.Context(), summary)
	require.NoError(t, err)
	content, err := source.Repository.ReadFile(t.Context(), volume, id.Key())
	require.NoError(t, err)
	return content != nil && bytes.Equal(content, generateContent(file.seed, file.Size))
}

func TestFailureAtAnyStepLeavesAUsableBackup(t *testing.T) {
	t.Parallel()
	s := startSite(t, cluster.Options{})
	earlier, base := saveFiles(t, s.store, 12, 1000), targettest.NewMemory(nil)
	for _, deleted := range [][]*savedFile{nil, earlier[:4]} {
		s.deleteFiles(deleted...)
		_, err := capture.Run(t.Context(), s.newBackupConfig(base))
		require.NoError(t, err)
	}
	// The third generation erases, finds a delete, and copies.
	s.deleteFiles(earlier[4])
	later := saveFiles(t, s.store, 6, 1000)
	var objectCounts []int
	for stepCount, hasFailed := int64(0), true; hasFailed; stepCount++ {
		objects, remainingSteps := targettest.NewMemory(base.CopyObjects()), new(atomic.Int64)
		remainingSteps.Store(stepCount)
		objects.CheckOperation = func(string, string) error {
			if remainingSteps.Add(-1) < 0 {
				return target.ErrFull
			}
			return nil
		}
		_, err := capture.Run(t.Context(), s.newBackupConfig(objects))
		if hasFailed = err != nil; hasFailed {
			require.ErrorIs(t, err, target.ErrFull)
		}
		objects = targettest.NewMemory(objects.CopyObjects())
		source := requireVerified(t, objects)
		for _, file := range earlier[4:] {
			require.True(t, isStored(t, source, file), "after %d steps", stepCount)
		}
		for source.Manifest.Generation < 4 {
			_, err = capture.Run(t.Context(), s.newBackupConfig(objects))
			require.NoError(t, err)
			source = requireVerified(t, objects)
		}
		for _, file := range slices.Concat(earlier, later) {
			require.Equal(t, !file.isDeleted, isStored(t, source, file), "after %d steps", stepCount)
		}
		expectedCount := 2 // The header and the manifest.
		for _, summary := range source.Manifest.Volumes {
			volume, err := source.Repository.ReadVolume(t.Context(), summary)
			require.NoError(t, err)
			expectedCount += 1 + len(volume.Segments)
		}
		require.Len(t, objects.CopyObjects(), expectedCount, "no other object has the erased files, after %d steps", stepCount)
		objectCounts = append(objectCounts, expectedCount)
	}
	require.Greater(t, len(objectCounts), 20)
}

func TestInterruptedBackupKeepsItsSegments(t *testing.T) {
	t.Parallel()
	s := startSite(t, cluster.Options{})
	files, objects := saveFiles(t, s.store, 40, 1000), targettest.NewMemory(nil)
	objects.CheckOperation = func(operation, name string) error {
		if operation == "put" && strings.HasPrefix(name, "data/") && !strings.Contains(name, ".") {
			return errors.New("the record of a volume is refused")
		}
		return nil
	}
	interrupted := s.newBackupConfig(objects)
	interrupted.SegmentConcurrency = 16
	_, err := capture.Run(t.Context(), interrupted)
	require.Error(t, err)
	objects.CheckOperation = func(string, string) error { return nil }
	segmentCount := 0
	for name := range objects.CopyObjects() {
		segmentCount += strings.Count(name, ".0")
	}
	resumed := s.newBackupConfig(objects)
	_, err = capture.Run(t.Context(), resumed)
	require.NoError(t, err)
	require.LessOrEqual(t, resumed.Counters.FileCount.Load(), int64(len(files)-segmentCount))
	require.EqualValues(t, len(files), requireVerified(t, objects).Counters.FileCount.Load())

	unchanged := s.newBackupConfig(objects)
	objects.CheckOperation = func(operation, name string) error {
		if strings.HasPrefix(name, "data/") && operation != "list" {
			return errors.New("a backup with nothing new needs no volume")
		}
		return nil
	}
	_, err = capture.Run(t.Context(), unchanged)
	require.NoError(t, err)
	require.Zero(t, unchanged.Counters.VolumeCount.Load())
}

func TestLapsedHoldFailsTheBackup(t *testing.T) {
	t.Parallel()
	s := startSite(t, cluster.Options{HasIndex: true})
	saveFiles(t, s.store, 1, 10)
	index, err := indexcopy.Connect(t.Context(), s.store)
	require.NoError(t, err)
	defer index.Close()
	objects := targettest.NewMemory(nil)
	objects.CheckOperation = func(_, name string) error {
		state, err := index.ReadState(t.Context())
		if err == nil && len(state.Holds) > 0 && strings.HasPrefix(name, "data/") {
			_, err = index.ApplyOperation(t.Context(), &schema.Operation{Kind: &schema.Operation_ReleaseHold{ReleaseHold: &schema.ReleaseHold{Id: state.Holds[0].Id}}})
		}
		return err
	}
	_, err = capture.Run(t.Context(), s.newBackupConfig(objects))
	require.ErrorIs(t, err, indexcopy.ErrHoldLapsed)
	_, err = openSource(t.Context(), objects)
	require.ErrorIs(t, err, repository.ErrNoBackup)
}

func TestDamageIsNamedAndNeverRestored(t *testing.T) {
	t.Parallel()
	s, directory := startSite(t, cluster.Options{HasIndex: true}), t.TempDir()
	files := saveFiles(t, s.store, 10, 1000)
	s.connectToS3(s).requireStatus(200, "PUT", "/photos", nil)
	s.runCommand(0, "backup", directory)
	s.requireFailure(1, "the encryption key is not", "backup", directory, "--encryption-key-file", writeLines(t, strings.Repeat("f", 64)))
	s.requireFailure(2, "64 hex digits", "backup", "verify", directory, "--encryption-key-file", writeLines(t, "password"))
	s.requireFailure(1, "--first-volume-id 16777216", "restore", directory, "--accept-loss")

	contents := map[string][]byte{}
	require.NoError(t, target.Directory(directory).List(t.Context(), "", func(name string) (err error) {
		contents[name], err = os.ReadFile(filepath.Join(directory, name))
		return err
	}))
	for name, content := range contents {
		middle := len(content) / 2
		for cause, damaged := range map[string][]byte{"truncated": content[:middle], "corrupt": slices.Concat(content[:middle], []byte{^content[middle]}, content[middle+1:])} {
			objects := targettest.NewMemory(contents)
			require.NoError(t, objects.Put(t.Context(), name, damaged))
			source, err := openSource(t.Context(), objects)
			if err == nil {
				err = restore.Verify(t.Context(), source, allVolumes)
			}
			require.ErrorIs(t, err, repository.ErrDamaged, name)
			require.Regexp(t, name+" is .*"+cause, err.Error())
		}
	}

	id, err := fileid.Parse(files[0].ID)
	require.NoError(t, err)
	names := slices.Sorted(maps.Keys(contents))
	for _, volume := range []uint32{0, id.Volume} {
		index := slices.IndexFunc(names, func(name string) bool {
			return strings.HasPrefix(name, fmt.Sprintf("data/0000000001/%010d/", volume)) && (volume == 0 || strings.HasSuffix(name, ".0"))
		})
		require.NoError(t, os.Truncate(filepath.Join(directory, names[index]), 100))
		s.requireFailure(1, fmt.Sprintf("the volumes %d are damaged", volume), "backup", "verify", directory)
		if volume != 0 {
			restoreDamagedBackup(t, directory, files, volume)
		}
		s.runCommand(0, "backup", directory, "--repair", fmt.Sprint(volume), "--retention=0")
		s.runCommand(0, "backup", directory, "--retention=0") // It erases the superseded states of the index.
		source := requireVerified(t, target.Directory(directory))
		for _, file := range files {
			require.True(t, isStored(t, source, file))
		}
	}
}

func restoreDamagedBackup(t *testing.T, directory string, files []*savedFile, damagedVolume uint32) {
	restored := startSite(t, cluster.Options{HasIndex: true}, restoreFlag)
	shortTimeoutClient, err := client.New(client.Config{Addresses: cluster.ListAddresses(restored.MetadataNodes), RetryTimeout: time.Millisecond})
	require.NoError(t, err)
	defer shortTimeoutClient.Close()
	requireDamagedFiles := func(expected error) {
		for _, file := range files {
			if strings.HasPrefix(file.ID, fmt.Sprint(damagedVolume, ",")) {
				require.ErrorIs(t, checkFile(t.Context(), shortTimeoutClient, file), expected)
			} else {
				restored.requireFiles([]*savedFile{file})
			}
		}
	}
	restored.requireFailure(1, "is truncated", "restore", directory, "--accept-loss")
	requireDamagedFiles(client.ErrUnavailable)
	restored.runCommand(0, "restore", directory, "--accept-loss", "--skip-damaged")
	cluster.WaitUntil(t, waitTimeout, "the replicas learn of the seal", func() bool {
		return errors.Is(checkFile(t.Context(), shortTimeoutClient, files[0]), client.ErrNotFound)
	})
}
