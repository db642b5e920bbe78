package imports

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/cluster"
	"github.com/mosaic-lens/smalti/test/oldvolume"
)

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
