package backup

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/backup/repository"
	"github.com/mosaic-lens/smalti/internal/backup/restore"
	"github.com/mosaic-lens/smalti/internal/backup/target/targettest"
	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/seaweed/importclient"
	"github.com/mosaic-lens/smalti/test/cluster"
)

const (
	importedVolume = 7
	reservingFlag  = "--first-volume-id=1000"
)

func listNeedles(count uint64) (needles []fileid.Needle) {
	for key := range count {
		needles = append(needles, fileid.Needle{Volume: importedVolume, Key: key + 1, Cookie: 0x12345678})
	}
	return needles
}

func (s *site) lookUpImport() *protocol.LookupImportResponse {
	response, err := protocol.LookupImport.CallAny(s.t.Context(), s.store.MetadataNodes(), &protocol.LookupImportRequest{Source: importedVolume})
	require.NoError(s.t, err)
	return response
}

// requireNeedles requires that a read of each of needles fails with expected, or succeeds if that is nil.
func (s *site) requireNeedles(expected error, needles ...fileid.Needle) {
	s.t.Helper()
	for _, needle := range needles {
		_, err := s.store.Stat(s.t.Context(), needle.String())
		require.ErrorIs(s.t, err, expected, needle)
	}
}

// loseImportVolume replaces all disks, drops the only import volume, and resumes the import.
func (s *site) loseImportVolume() {
	part := s.lookUpImport().Parts[0].Volume
	cluster.Kill(s.VolumeServers...)
	for _, server := range s.VolumeServers {
		server.WipeDisk()
	}
	cluster.Restart(s.VolumeServers...)
	declaration := []string{"recover", "--declare-loss", "--absent", strings.Join(cluster.ListAddresses(s.VolumeServers), ",")}
	for _, arguments := range [][]string{declaration, {"accept-loss", fmt.Sprint(part)}, {"accept-loss", "--imports"}} {
		cluster.WaitUntil(s.t, waitTimeout, fmt.Sprint(arguments, " succeeds"), func() bool {
			output, err := s.NewCommand(slices.Concat([]string{"admin"}, arguments, []string{"--yes"})...).CombinedOutput()
			s.t.Logf("%s", output)
			return err == nil
		})
	}
}

// backUpAfterLoss returns a backup that keeps the files which the cluster has lost.
func (s *site) backUpAfterLoss(objects *targettest.Memory) restore.Source {
	source := s.backUpTo(objects)
	require.Contains(s.t, source.Manifest.ErasureRefusal, "neither saved nor deleted")
	return source
}

// delayRecord makes a restore create the other volumes before volume.
func delayRecord(objects *targettest.Memory, volume *repository.VolumeSummary) {
	objects.CheckOperation = func(_, name string) error {
		if name == volume.Record.Name {
			time.Sleep(100 * time.Millisecond)
		}
		return nil
	}
}

func TestRestoreTakesTheImportStateFromAfterALoss(t *testing.T) {
	t.Parallel()
	s, objects, needles := startSite(t, cluster.Options{}, reservingFlag), targettest.NewMemory(nil), listNeedles(4)
	// The lost import gets the higher map version.
	s.importNeedles(false, needles[0])
	s.importNeedles(true, needles[1:3]...)
	s.backUpTo(objects)
	s.loseImportVolume()
	s.importNeedles(true, needles...)
	require.NoError(t, s.store.Delete(t.Context(), needles[0].String()))
	source := s.backUpAfterLoss(objects)
	delayRecord(objects, source.Manifest.FindVolume(s.lookUpImport().Parts[0].Volume))

	restored := startSite(t, cluster.Options{}, restoreFlag)
	require.NoError(t, restored.restoreWithLostDeletes(source, &savedFile{FileInfo: client.FileInfo{ID: needles[1].String()}}))
	restored.requireNeedles(client.ErrNotFound, needles[:2]...)
	restored.requireNeedles(nil, needles[2:]...)
}

func TestRestoreKeepsALostCutoverThatNoImportHasReplaced(t *testing.T) {
	t.Parallel()
	s, objects, needles := startSite(t, cluster.Options{}, reservingFlag), targettest.NewMemory(nil), listNeedles(2)
	s.importNeedles(true, needles...)
	s.backUpTo(objects)
	s.loseImportVolume()
	// The record of this delete creates an import volume without a map.
	_, err := protocol.ChangeImport.CallAny(t.Context(), s.store.MetadataNodes(), &protocol.ChangeImportRequest{
		Action: protocol.ChangeImportRequest_RECORD_DELETE, Source: importedVolume, NeedleKey: needles[0].Key, Cookie: needles[0].Cookie,
	})
	require.NoError(t, err)
	require.Len(t, s.lookUpImport().Parts, 1)
	source := s.backUpAfterLoss(objects)

	restored := startSite(t, cluster.Options{}, restoreFlag)
	require.NoError(t, restored.restoreWithLostDeletes(source))
	restored.requireNeedles(client.ErrNotFound, needles[0])
	restored.requireNeedles(nil, needles[1])
}

func TestSkippedMapOrImportVolumeCanBeImportedAgain(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ isSwitched, damagesRecord, isSuspended bool }{
		"map before the cutover": {},
		"map of the cutover":     {isSwitched: true, isSuspended: true},
		"record":                 {isSwitched: true, damagesRecord: true, isSuspended: true},
	} {
		t.Run(name, func(t *testing.T) {
			s, objects, needles := startSite(t, cluster.Options{}, reservingFlag), targettest.NewMemory(nil), listNeedles(2)
			s.importNeedles(test.isSwitched, needles...)
			source := s.backUpTo(objects)
			summary := source.Manifest.FindVolume(s.lookUpImport().Parts[0].Volume)
			volume, err := source.Repository.ReadVolume(t.Context(), summary)
			require.NoError(t, err)
			if failReads(objects, volume.Segments[0].Name); test.damagesRecord {
				failReads(objects, summary.Record.Name)
			}

			restored := startSite(t, cluster.Options{}, restoreFlag)
			require.ErrorIs(t, restored.restoreFrom(source, false), repository.ErrDamaged)
			require.NoError(t, restored.restoreFrom(source, true))
			require.Equal(t, test.isSuspended, restored.lookUpImport().Settings.IsSuspended)
			if test.isSuspended {
				restored.RunCommand("admin", "accept-loss", "--imports", "--yes")
			}
			state := restored.lookUpImport().State
			require.False(t, state.GetIsSwitched())
			require.Zero(t, state.GetMapFile())
			restored.importNeedles(true, needles...)
			restored.requireNeedles(nil, needles...)
		})
	}
}

func TestStatusReportsTheSkippedMapOfAFinishedImport(t *testing.T) {
	t.Parallel()
	s, objects := startSite(t, cluster.Options{}, reservingFlag), targettest.NewMemory(nil)
	s.importNeedles(true, listNeedles(1)...)
	s.RunCommand("admin", "finish-import", "--yes")
	source := s.backUpTo(objects)
	volume, err := source.Repository.ReadVolume(t.Context(), source.Manifest.FindVolume(s.lookUpImport().Parts[0].Volume))
	require.NoError(t, err)
	failReads(objects, volume.Segments[0].Name)

	restored := startSite(t, cluster.Options{}, restoreFlag)
	require.NoError(t, restored.restoreFrom(source, true))
	cluster.WaitUntil(t, waitTimeout, "the status reports the suspension", func() bool {
		output, err := restored.NewCommand("status", "--check").CombinedOutput()
		return err != nil && strings.Contains(string(output), "the import is suspended")
	})
	restored.RunCommand("admin", "accept-loss", "--imports", "--yes")
	restored.requireNeedles(client.ErrNotFound, listNeedles(1)...)
	// The replicas of a volume that got no upload confirm it only with their next report.
	cluster.WaitUntil(t, waitTimeout, "the listing is complete", func() bool { return restored.NewCommand("ls").Run() == nil })
}

func TestTruncatedImportedIDIsRefused(t *testing.T) {
	t.Parallel()
	s, objects := startSite(t, cluster.Options{}, reservingFlag), targettest.NewMemory(nil)
	needle := fileid.Needle{Volume: importedVolume, Key: 0xabcd, Cookie: 0x12345678}
	s.importNeedles(true, needle)
	source, restored := s.backUpTo(objects), startSite(t, cluster.Options{}, restoreFlag)
	for _, id := range []string{"7,abcd1234567", "7,abcd12345"} {
		require.ErrorContains(t, restored.restoreFrom(source, false, &savedFile{FileInfo: client.FileInfo{ID: id}}), "is the list truncated?")
	}
	require.NoError(t, restored.restoreFrom(source, false, &savedFile{FileInfo: client.FileInfo{ID: "7,0abcd1234568"}}), "the id of a file that was never imported")
	restored.requireNeedles(nil, needle)
}

func TestPassAfterARestoreDeletesOnlyUsedKeys(t *testing.T) {
	t.Parallel()
	s, objects, needles := startSite(t, cluster.Options{}, reservingFlag), targettest.NewMemory(nil), listNeedles(2)
	s.importNeedles(false, needles[0])
	restored := startSite(t, cluster.Options{}, restoreFlag)
	require.NoError(t, restored.restoreFrom(s.backUpTo(objects), false))
	restored.importNeedles(true, needles[1])
	request := &protocol.ExportVolumeRequest{Volume: s.lookUpImport().Parts[0].Volume}
	export, err := protocol.ExportVolume.CallAny(t.Context(), restored.store.MetadataNodes(), request)
	require.NoError(t, err)
	require.Equal(t, 1, bitmap.Bitmap(export.Deleted).Count(), "the first map")
	restored.requireNeedles(nil, needles...)
}

func TestOnlyFilesWithAnIDCountTowardAMassDelete(t *testing.T) {
	t.Parallel()
	s, objects, needles := startSite(t, cluster.Options{}, reservingFlag), targettest.NewMemory(nil), listNeedles(6)
	s.importNeedles(true, needles[:3]...)
	// An interrupted pass leaves files that no map names.
	session, err := importclient.New(s.store).Open(t.Context(), importedVolume, importclient.Options{Owner: "test"})
	require.NoError(t, err)
	_, err = session.Save(t.Context(), 100, 1, importclient.Stamp{}, io.NewSectionReader(strings.NewReader("old"), 0, 3), importclient.Attributes{}, nil)
	require.NoError(t, errors.Join(err, session.Close()))
	s.backUpTo(objects)
	s.importNeedles(true, needles[3:]...)
	require.NoError(t, s.store.Delete(t.Context(), needles[0].String()))
	counts := s.backUpTo(objects).Manifest.RecentDeletes
	require.Len(t, counts, 1)
	require.EqualValues(t, 1, counts[0].FileCount)
}

func TestDeletesCountIfThePreviousBackupHasNoMap(t *testing.T) {
	t.Parallel()
	s, objects, needles := startSite(t, cluster.Options{}, reservingFlag), targettest.NewMemory(nil), listNeedles(3)
	session, err := importclient.New(s.store).Open(t.Context(), importedVolume, importclient.Options{Owner: "test"})
	require.NoError(t, err)
	for _, needle := range needles {
		content := io.NewSectionReader(strings.NewReader("old"), 0, 3)
		_, err = session.Save(t.Context(), needle.Key, needle.Cookie, importclient.Stamp{}, content, importclient.Attributes{}, nil)
		require.NoError(t, err)
	}
	s.backUpTo(objects)
	require.NoError(t, errors.Join(session.Commit(t.Context(), importclient.CommitOptions{Switch: true}), session.Close()))
	for _, needle := range needles[:2] {
		require.NoError(t, s.store.Delete(t.Context(), needle.String()))
	}
	counts := s.backUpTo(objects).Manifest.RecentDeletes
	require.Len(t, counts, 1)
	require.EqualValues(t, 2, counts[0].FileCount)
}

func TestTruncatedIDOfAFileThatWasNeverImportedIsRefused(t *testing.T) {
	t.Parallel()
	s, directory, listPath := startSite(t, cluster.Options{}, reservingFlag), t.TempDir(), filepath.Join(t.TempDir(), "ids.txt")
	s.runCommand(0, "backup", directory)
	restored := startSite(t, cluster.Options{}, restoreFlag)
	require.NoError(t, os.WriteFile(listPath, []byte("7,abcd12345678\n7,abce123456"), 0o600))
	restored.requireFailure(2, `line 2: "7,abce123456" may be a truncated file id`, "restore", directory, "--accept-loss", "--exclude", listPath)
	restored.runCommand(0, "restore", directory, "--accept-loss", "--exclude", writeLines(t, "7,abcd12345678", "7,abce12345678"))
	require.Len(t, restored.lookUpImport().State.DeletedKeys, 2)
}

func TestMapThatIsDamagedDuringARestoreIsNotReferenced(t *testing.T) {
	t.Parallel()
	s, objects := startSite(t, cluster.Options{}, reservingFlag), targettest.NewMemory(nil)
	s.importNeedles(true, listNeedles(2)...)
	source := s.backUpTo(objects)
	volume, err := source.Repository.ReadVolume(t.Context(), source.Manifest.FindVolume(s.lookUpImport().Parts[0].Volume))
	require.NoError(t, err)
	require.Len(t, volume.Segments, 1)
	restored := startSite(t, cluster.Options{}, restoreFlag)
	var isDamaged atomic.Bool
	objects.CheckOperation = func(operation, name string) error {
		if operation != "get" || !strings.HasPrefix(name, volume.Segments[0].Name) {
			return nil
		}
		// The damage starts once the restore has created the import volume.
		imported, err := protocol.LookupImport.CallAny(t.Context(), restored.store.MetadataNodes(), &protocol.LookupImportRequest{Source: importedVolume})
		if err == nil && len(imported.Parts) > 0 {
			isDamaged.Store(true)
			return syscall.EIO
		}
		return err
	}
	require.NoError(t, restored.restoreFrom(source, true))
	require.True(t, isDamaged.Load())
	imported := restored.lookUpImport()
	require.Zero(t, imported.State.GetMapFile())
	require.True(t, imported.Settings.IsSuspended)
	restored.RunCommand("admin", "accept-loss", "--imports", "--yes")
	restored.importNeedles(true, listNeedles(2)...)
	restored.requireNeedles(nil, listNeedles(2)...)
}
