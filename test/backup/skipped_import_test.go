package backup

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/backup/restore"
	"github.com/mosaic-lens/smalti/internal/backup/target/targettest"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/test/cluster"
	"github.com/mosaic-lens/smalti/test/knownbug"
	"github.com/mosaic-lens/smalti/test/oldvolume"
)

func TestFilesOfASkippedSegmentDoNotCountAsImported(t *testing.T) {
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
	output, _ := restored.runCommand(0, "import", "--source-stopped", "--json", directory)
	require.Contains(t, output, "3 imported files are in a lost stripe")
	require.NotContains(t, output, `"isRemovable":true`)
	restored.requireNeedles(client.ErrNotFound, deletedBeforeBackup, deletedAfterRestore)
	const title = "No pass copies imported files again after a lost stripe or a skipped segment"
	knownbug.ExpectFailure(t, title, "the skipped file is absent", func(check require.TestingT) {
		_, err := restored.store.Stat(t.Context(), kept.String())
		require.NotErrorIs(check, err, client.ErrNotFound, "the skipped file is absent")
	})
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

// backUpDamagedChunkedFile returns a backup whose segment with chunk, chunked and its chunk list is unreadable, and the source directory of the import.
func backUpDamagedChunkedFile(t *testing.T) (_ restore.Source, _ string, chunk, chunked fileid.Needle) {
	s, objects, directory, needles := startSite(t, cluster.Options{}, reservingFlag), targettest.NewMemory(nil), t.TempDir(), listNeedles(3)
	chunk, chunked, later := needles[0], needles[1], needles[2]
	old := oldvolume.Create(t, directory, importedVolume, oldvolume.Options{})
	old.Put(oldvolume.File{Key: chunk.Key, Cookie: chunk.Cookie, Content: []byte("chunk")})
	s.runCommand(0, "import", "--source-stopped", directory)
	manifest := fmt.Appendf(nil, `{"size":5,"chunks":[{"fid":%q,"offset":0,"size":5}]}`, chunk.String())
	old.Put(oldvolume.File{Key: chunked.Key, Cookie: chunked.Cookie, Content: manifest, IsManifest: true})
	s.runCommand(0, "import", "--source-stopped", directory)
	s.requireNeedles(nil, chunk, chunked)
	firstPart := s.lookUpImport().Parts[0].Volume
	s.RunCommand("admin", "seal", fmt.Sprint(firstPart), "--immediate")
	old.Put(oldvolume.File{Key: later.Key, Cookie: later.Cookie, Content: []byte("later")}) // The map moves to a second import volume.
	s.runCommand(0, "import", "--source-stopped", directory)
	source := s.backUpTo(objects)
	volume, err := source.Repository.ReadVolume(t.Context(), source.Manifest.FindVolume(firstPart))
	require.NoError(t, err)
	failReads(objects, volume.Segments[0].Name)
	return source, directory, chunk, chunked
}

func TestPassDoesNotServeTheChunksOfADeletedFileAgain(t *testing.T) {
	t.Parallel()
	source, directory, chunk, chunked := backUpDamagedChunkedFile(t)
	restored := startSite(t, cluster.Options{}, restoreFlag)
	require.NoError(t, restored.restoreFrom(source, true))
	require.NoError(t, restored.store.Delete(t.Context(), chunked.String()))
	restored.runCommand(0, "import", "--source-stopped", directory)
	restored.requireNeedles(client.ErrNotFound, chunk, chunked)
}

func TestExclusionTakesTheChunksOfADamagedChunkList(t *testing.T) {
	t.Parallel()
	source, directory, chunk, chunked := backUpDamagedChunkedFile(t)
	restored := startSite(t, cluster.Options{}, restoreFlag)
	require.NoError(t, restored.restoreFrom(source, true, &savedFile{FileInfo: client.FileInfo{ID: chunked.String()}}))
	restored.RunCommand("admin", "accept-loss", "--imports", "--yes")
	restored.runCommand(0, "import", "--source-stopped", directory)
	restored.requireNeedles(client.ErrNotFound, chunked)
	_, err := restored.store.Stat(t.Context(), chunk.String())
	const title = "The chunks of an excluded chunked file stay readable if its chunk list is damaged"
	knownbug.ExpectFailure(t, title, "in chain but got nil", func(t require.TestingT) { require.ErrorIs(t, err, client.ErrNotFound) })
}
