package backup

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/backup/target/targettest"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/test/cluster"
	"github.com/mosaic-lens/smalti/test/oldvolume"
)

func TestPassCopiesTheFilesOfASkippedSegmentAgain(t *testing.T) {
	t.Parallel()
	s, objects, directory, needles := startSite(t, cluster.Options{}, reservingFlag), targettest.NewMemory(nil), t.TempDir(), listNeedles(5)
	kept, expiring, overwritten, deletedBeforeBackup, deletedAfterRestore := needles[0], needles[1], needles[2], needles[3], needles[4]
	old := oldvolume.Create(t, directory, importedVolume, oldvolume.Options{})
	putFile := func(needle fileid.Needle, content string, ttlMinutes byte) {
		old.Put(oldvolume.File{Key: needle.Key, Cookie: needle.Cookie, Content: []byte(content), TTLMinutes: ttlMinutes})
	}
	for _, needle := range []fileid.Needle{kept, overwritten, deletedBeforeBackup, deletedAfterRestore} {
		putFile(needle, "first", 0)
	}
	putFile(expiring, "expiring", 200)
	s.runCommand(0, "import", "--source-stopped", directory)
	firstPart := s.lookUpImport().Parts[0].Volume
	s.RunCommand("admin", "seal", fmt.Sprint(firstPart), "--immediate")
	putFile(overwritten, "second", 0) // Only its superseded file is in the skipped segment.
	s.runCommand(0, "import", "--source-stopped", directory)
	require.NoError(t, s.store.Delete(t.Context(), deletedBeforeBackup.String()))
	source := s.backUpTo(objects)
	volume, err := source.Repository.ReadVolume(t.Context(), source.Manifest.FindVolume(firstPart))
	require.NoError(t, err)
	failReads(objects, volume.Segments[0].Name)

	restored := startSite(t, cluster.Options{}, restoreFlag)
	require.NoError(t, restored.restoreFrom(source, true))
	for endTime := time.Now().Add(3 * time.Second); time.Now().Before(endTime); time.Sleep(100 * time.Millisecond) {
		require.Len(t, restored.lookUpImport().Parts, 2, "the drop of the empty import volume would count as the delete of its files")
	}
	restored.requireNeedles(client.ErrNotFound, needles...)
	require.NoError(t, restored.store.Delete(t.Context(), deletedAfterRestore.String()))
	for _, expectedSavedCount := range []int{2, 0} {
		output, _ := restored.runCommand(0, "import", "--source-stopped", "--json", directory)
		require.Contains(t, output, fmt.Sprintf(`"savedCount":%d,`, expectedSavedCount))
		require.Contains(t, output, `"isRemovable":true`)
		for needle, expected := range map[fileid.Needle]string{kept: "first", expiring: "expiring", overwritten: "second"} {
			content, _ := restored.runCommand(0, "get", needle.String())
			require.Equal(t, expected, content)
		}
		restored.requireNeedles(client.ErrNotFound, deletedBeforeBackup, deletedAfterRestore)
	}
}

func TestPassCopiesTheFilesOfAnImportVolumeThatWasDroppedBeforeTheCutover(t *testing.T) {
	t.Parallel()
	s, objects, directory, needles := startSite(t, cluster.Options{}, reservingFlag), targettest.NewMemory(nil), t.TempDir(), listNeedles(3)
	old := oldvolume.Create(t, directory, importedVolume, oldvolume.Options{})
	for _, batch := range [][]fileid.Needle{needles[:2], needles[2:]} {
		for _, needle := range batch {
			old.Put(oldvolume.File{Key: needle.Key, Cookie: needle.Cookie, Content: []byte("content")})
		}
		s.runCommand(6, "import", directory) // The volume is neither forwarded nor cut over.
		s.RunCommand("admin", "seal", fmt.Sprint(s.lookUpImport().Parts[0].Volume), "--immediate")
	}
	require.NoError(t, s.store.Delete(t.Context(), needles[0].String()))
	source := s.backUpTo(objects)
	volume, err := source.Repository.ReadVolume(t.Context(), source.Manifest.FindVolume(s.lookUpImport().Parts[0].Volume))
	require.NoError(t, err)
	failReads(objects, volume.Segments[0].Name)

	restored := startSite(t, cluster.Options{}, restoreFlag)
	require.NoError(t, restored.restoreFrom(source, true))
	restored.RunCommand("admin", "finish-import", "--yes")
	cluster.WaitUntil(t, waitTimeout, "the empty import volume is dropped", func() bool { return len(restored.lookUpImport().Parts) == 1 })
	restored.RunCommand("admin", "finish-import", "--undo")
	restored.RunCommand("admin", "accept-loss", "--imports", "--yes")
	restored.runCommand(0, "import", "--source-stopped", directory)
	restored.requireNeedles(client.ErrNotFound, needles[0])
	restored.requireNeedles(nil, needles[1:]...)
}
