package imports

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/test/cluster"
	"github.com/mosaic-lens/smalti/test/knownbug"
	"github.com/mosaic-lens/smalti/test/oldvolume"
)

func TestFilesOfAWaivedImportVolumeKeepTheirSourceUntilTheyAreDeleted(t *testing.T) {
	s, directory := startSiteWithServers(t, 6, "--racks=3"), t.TempDir()
	old, absent := oldvolume.Create(t, directory, 1, oldvolume.Options{}), s.VolumeServers[:3]
	lost, overwritten := newNeedle(1, 1), newNeedle(1, 2)
	old.Put(oldvolume.File{Key: lost.Key, Cookie: lost.Cookie, Content: []byte("lost")})
	for index, servers := range [][]*cluster.Node{absent, s.VolumeServers[3:]} {
		old.Put(oldvolume.File{Key: overwritten.Key, Cookie: overwritten.Cookie, Content: []byte{byte(index)}})
		s.RunCommand("import", "--source-stopped", directory)
		s.sealParts(1)
		s.movePart(s.lookUpImport(1).Parts[index].Volume, servers)
	}
	lostPart := s.lookUpImport(1).Parts[0].Volume
	s.stopServers(absent...)
	s.declareLoss()
	s.acceptLoss(lostPart)

	runPass := func() string { return string(s.RunCommand("import", "--source-stopped", "--json", directory)) }
	for _, needle := range []fileid.Needle{lost, overwritten} {
		output := runPass()
		require.NotContains(t, output, `"isRemovable":true`)
		require.Contains(t, output, needle.String())
		s.requireStatus(http.StatusAccepted, http.MethodDelete, "/"+needle.String())
	}
	require.Contains(t, runPass(), `"isRemovable":true`)
	s.requireAbsent(lost)
}

func TestSourceIsRemovableAfterDeletesHaveEmptiedAnImportVolume(t *testing.T) {
	s, directory := startSite(t), t.TempDir()
	old, deleted := oldvolume.Create(t, directory, 1, oldvolume.Options{}), newNeedle(1, 1)
	runPass := func() string { return string(s.RunCommand("import", "--source-stopped", "--json", directory)) }
	for _, needle := range []fileid.Needle{deleted, newNeedle(1, 2)} {
		old.Put(oldvolume.File{Key: needle.Key, Cookie: needle.Cookie, Content: []byte("content")})
		require.Contains(t, runPass(), `"isRemovable":true`)
		s.sealParts(1)
	}
	s.requireStatus(http.StatusAccepted, http.MethodDelete, "/"+deleted.String())
	cluster.WaitUntil(t, waitTimeout, "the empty import volume is dropped", func() bool { return len(s.lookUpImport(1).Parts) == 1 })

	output := runPass()
	const title = "A pass cannot tell a lost import volume from one whose files were all deleted"
	knownbug.ExpectFailure(t, title, "does not contain", func(t require.TestingT) {
		require.Contains(t, output, `"isRemovable":true`)
	})
	require.Contains(t, output, deleted.String())
	s.requireStatus(http.StatusAccepted, http.MethodDelete, "/"+deleted.String())
	require.Contains(t, runPass(), `"isRemovable":true`)
}

func TestPassCopiesTheFilesOfALostImportVolumeAgain(t *testing.T) {
	s, directory := startSiteWithServers(t, 6, "--racks=3"), t.TempDir()
	old, absent, present := oldvolume.Create(t, directory, 1, oldvolume.Options{}), s.VolumeServers[:3], s.VolumeServers[3:]
	putFile := func(key uint64, content string, ttlMinutes byte) {
		old.Put(oldvolume.File{Key: key, Cookie: newNeedle(1, key).Cookie, Content: []byte(content), TTLMinutes: ttlMinutes})
	}
	importTo := func(servers []*cluster.Node) (part uint32) {
		s.RunCommand("import", "--source-stopped", directory)
		s.sealParts(1)
		parts := s.lookUpImport(1).Parts
		s.movePart(parts[len(parts)-1].Volume, servers)
		return parts[len(parts)-1].Volume
	}
	const keptKey, deletedKey, overwrittenKey, expiringKey = 1, 2, 3, 4
	putFile(keptKey, "kept", 0)
	putFile(deletedKey, "deleted", 0)
	putFile(overwrittenKey, "first", 0)
	putFile(expiringKey, "expiring", 200)
	lostPart := importTo(absent)
	putFile(overwrittenKey, "second", 0)
	importTo(present)
	s.requireStatus(http.StatusAccepted, http.MethodDelete, "/"+newNeedle(1, deletedKey).String())

	s.stopServers(absent...)
	s.declareLoss()
	s.RunCommand("import", "--source-stopped", directory)
	requireFiles := func() {
		for key, content := range map[uint64]string{keptKey: "kept", overwrittenKey: "second", expiringKey: "expiring"} {
			s.requireContent(newNeedle(1, key), content)
		}
	}
	requireFiles()
	s.acceptLoss(lostPart)
	require.False(t, s.lookUpImport(1).Settings.IsSuspended)
	s.RunCommand("import", "--source-stopped", directory)
	requireFiles()
	s.requireAbsent(newNeedle(1, deletedKey))
	s.requireStatus(http.StatusAccepted, http.MethodDelete, "/"+newNeedle(1, keptKey).String())
	s.requireAbsent(newNeedle(1, keptKey))
}
