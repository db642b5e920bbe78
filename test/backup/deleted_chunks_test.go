package backup

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/backup/target/targettest"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/command/cli"
	"github.com/mosaic-lens/smalti/test/cluster"
	"github.com/mosaic-lens/smalti/test/oldvolume"
)

const chunkContent = "chunk"

func putChunk(old *oldvolume.Volume, chunk fileid.Needle) {
	old.Put(oldvolume.File{Key: chunk.Key, Cookie: chunk.Cookie, Content: []byte(chunkContent)})
}

// putManifest writes a manifest that a pass refuses unless size is len(chunkContent).
func putManifest(old *oldvolume.Volume, chunked, chunk fileid.Needle, size int) {
	manifest := fmt.Appendf(nil, `{"size":%d,"chunks":[{"fid":%q,"offset":0,"size":%[1]d}]}`, size, chunk.String())
	old.Put(oldvolume.File{Key: chunked.Key, Cookie: chunked.Cookie, Content: manifest, IsManifest: true})
}

func TestPassKeepsTheChunkThatADeletedManifestSharesWithALiveOne(t *testing.T) {
	t.Parallel()
	s, directory, needles := startSite(t, cluster.Options{}, reservingFlag), t.TempDir(), listNeedles(3)
	chunk, refused, live := needles[0], needles[1], needles[2]
	old := oldvolume.Create(t, directory, importedVolume, oldvolume.Options{})
	putChunk(old, chunk)
	putManifest(old, refused, chunk, len(chunkContent)+1)
	s.runCommand(cli.ExitRefused, "import", directory)
	require.NoError(t, s.store.Delete(t.Context(), refused.String()))
	s.runCommand(0, "import", "--source-stopped", directory)
	s.requireNeedles(nil, chunk)

	putManifest(old, live, chunk, len(chunkContent))
	s.runCommand(0, "import", "--source-stopped", directory)
	s.requireNeedles(nil, chunk, live)
	s.requireNeedles(client.ErrNotFound, refused)
}

func TestDeleteAndExclusionSucceedAfterTheDropOfAChunkList(t *testing.T) {
	t.Parallel()
	s, directory, needles := startSite(t, cluster.Options{}, reservingFlag), t.TempDir(), listNeedles(3)
	chunk, chunked, kept := needles[0], needles[1], needles[2]
	old := oldvolume.Create(t, directory, importedVolume, oldvolume.Options{})
	putChunk(old, chunk)
	putManifest(old, chunked, chunk, len(chunkContent))
	s.runCommand(0, "import", "--source-stopped", directory)
	s.RunCommand("admin", "seal", fmt.Sprint(s.lookUpImport().Parts[0].Volume), "--immediate")
	putChunk(old, kept) // The map moves to a second import volume.
	s.runCommand(0, "import", "--source-stopped", directory)
	require.NoError(t, s.store.Delete(t.Context(), chunked.String()))
	cluster.WaitUntil(t, waitTimeout, "the empty import volume is dropped", func() bool { return len(s.lookUpImport().Parts) == 1 })
	cluster.WaitUntil(t, waitTimeout, "the repeated delete gets 202", func() bool {
		status, _ := cluster.SendRequest(http.MethodDelete, s.MetadataNodes[0].URL("/"+chunked.String()), nil, "")
		return status == http.StatusAccepted
	})

	restored := startSite(t, cluster.Options{}, restoreFlag)
	require.NoError(t, restored.restoreFrom(s.backUpTo(targettest.NewMemory(nil)), false, &savedFile{FileInfo: client.FileInfo{ID: chunked.String()}}))
	restored.requireNeedles(client.ErrNotFound, chunk, chunked)
	restored.requireNeedles(nil, kept)
}

// The map has no cookie for a key that SeaweedFS deleted before the first pass over its volume. The ids of chunks are resolved in the same way.
func TestExclusionAcceptsAnIDThatWasDeletedBeforeItsImport(t *testing.T) {
	t.Parallel()
	s, directory, needles := startSite(t, cluster.Options{}, reservingFlag), t.TempDir(), listNeedles(2)
	deleted, kept := needles[0], needles[1]
	old := oldvolume.Create(t, directory, importedVolume, oldvolume.Options{})
	putChunk(old, deleted)
	putChunk(old, kept)
	old.Delete(deleted.Key)
	s.runCommand(0, "import", "--source-stopped", directory)
	source, restored := s.backUpTo(targettest.NewMemory(nil)), startSite(t, cluster.Options{}, restoreFlag)

	mistyped := kept
	mistyped.Cookie++
	require.ErrorContains(t, restored.restoreFrom(source, false, &savedFile{FileInfo: client.FileInfo{ID: mistyped.String()}}), "never issued")
	require.NoError(t, restored.restoreFrom(source, false, &savedFile{FileInfo: client.FileInfo{ID: deleted.String()}}))
	restored.requireNeedles(client.ErrNotFound, deleted)
	restored.requireNeedles(nil, kept)
}
