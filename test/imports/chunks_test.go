package imports

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/command/cli"
	"github.com/mosaic-lens/smalti/test/cluster"
	"github.com/mosaic-lens/smalti/test/oldvolume"
)

const chunkContent = "chunk"

func putChunk(old *oldvolume.Volume, chunk fileid.Needle) {
	old.Put(oldvolume.File{Key: chunk.Key, Cookie: chunk.Cookie, Content: []byte(chunkContent)})
}

func putManifest(old *oldvolume.Volume, chunked, chunk fileid.Needle) {
	manifest := fmt.Appendf(nil, `{"size":%d,"chunks":[{"fid":%q,"offset":0,"size":%[1]d}]}`, len(chunkContent), chunk.String())
	old.Put(oldvolume.File{Key: chunked.Key, Cookie: chunked.Cookie, Content: manifest, IsManifest: true})
}

func TestPassDeletesTheChunksOfRecordedDeletes(t *testing.T) {
	s, directory := startSite(t), t.TempDir()
	chunks, manifests := oldvolume.Create(t, directory, 1, oldvolume.Options{}), oldvolume.Create(t, directory, 2, oldvolume.Options{})
	const copiedKey, uncopiedKey, keptKey = 1, 2, 3
	for _, key := range []uint64{copiedKey, uncopiedKey, keptKey} {
		putChunk(chunks, newNeedle(1, key))
	}
	putManifest(manifests, newNeedle(2, copiedKey), newNeedle(1, copiedKey))
	putManifest(manifests, newNeedle(2, keptKey), newNeedle(1, keptKey))
	s.RunCommand("import", "--source-stopped", "--volumes", "1", directory)
	command := s.NewCommand("import", "--volumes", "2", directory)
	require.Error(t, command.Run())
	require.Equal(t, cli.ExitRefused, command.ProcessState.ExitCode(), "the volume is neither forwarded nor cut over")
	putManifest(manifests, newNeedle(2, uncopiedKey), newNeedle(1, uncopiedKey))

	wrongCookie := newNeedle(2, keptKey)
	wrongCookie.Cookie++
	for _, needle := range []fileid.Needle{newNeedle(2, copiedKey), newNeedle(2, uncopiedKey), wrongCookie} {
		s.requireStatus(http.StatusAccepted, http.MethodDelete, "/"+needle.String())
	}
	require.Contains(t, string(s.RunCommand("import", "--source-stopped", "--json", "--volumes", "2", directory)), `"isRemovable":true`)
	for _, volume := range []uint32{1, 2} {
		s.requireAbsent(newNeedle(volume, copiedKey))
		s.requireAbsent(newNeedle(volume, uncopiedKey))
		s.requireContent(newNeedle(volume, keptKey), chunkContent)
	}
}

// The import volume with two chunked files is waived. The one with their chunks is lost too, and a pass copies it again.
func TestCopyOfALostImportVolumeServesNoChunkOfADeletedFile(t *testing.T) {
	s, directory := startSiteWithServers(t, 6, "--racks=3"), t.TempDir()
	old, absent, present := oldvolume.Create(t, directory, 1, oldvolume.Options{}), s.VolumeServers[:3], s.VolumeServers[3:]
	deletedChunk, keptChunk, deleted, lost := newNeedle(1, 1), newNeedle(1, 2), newNeedle(1, 3), newNeedle(1, 4)
	importTo := func(servers []*cluster.Node) (part uint32) {
		s.RunCommand("import", "--source-stopped", directory)
		s.sealParts(1)
		parts := s.lookUpImport(1).Parts
		s.movePart(parts[len(parts)-1].Volume, servers)
		return parts[len(parts)-1].Volume
	}
	putChunk(old, deletedChunk)
	putChunk(old, keptChunk)
	chunkPart := importTo(absent)
	putManifest(old, deleted, deletedChunk)
	putManifest(old, lost, keptChunk)
	listPart := importTo(absent)
	for key := range uint64(5) { // The import volume with the most files takes the requests.
		putChunk(old, newNeedle(1, 10+key))
	}
	importTo(present)
	s.stopServers(absent...)
	s.declareLoss()
	s.acceptLoss(listPart)

	s.requireRefusal(http.MethodDelete, deleted, "chunk list is missing")
	s.RunCommand("import", "--source-stopped", directory)
	s.acceptLoss(chunkPart)
	s.requireStatus(http.StatusAccepted, http.MethodDelete, "/"+deleted.String())
	s.requireAbsent(deletedChunk)
	s.requireContent(keptChunk, chunkContent)
}
