package migration

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/command/cli"
	"github.com/mosaic-lens/smalti/internal/seaweed/importer"
	"github.com/mosaic-lens/smalti/test/cluster"
	"github.com/mosaic-lens/smalti/test/oldvolume"
)

// putWithTTL writes a file that expires after remainingTime. Its TTL is 10 minutes, which the import rounds up by at most 5 s.
func putWithTTL(replica oldReplica, key uint64, content string, remainingTime time.Duration) (id string) {
	return replica.Put(oldvolume.File{Key: key, Cookie: 7, Content: []byte(content), TTLMinutes: 10, AppendedAt: time.Now().Add(remainingTime - 10*time.Minute)})
}

func (s *site) waitForExpiry(t *testing.T, id string) {
	cluster.WaitUntil(t, time.Minute, id+" has expired", func() bool {
		status, _, _ := s.send(t, http.MethodGet, id)
		return status == http.StatusNotFound
	})
}

func testChangedExpiry(t *testing.T, s *site) {
	const remainingTime = 8 * time.Second
	renewing, dropping, switched := s.createReplicas(t, 1)[0], s.createReplicas(t, 1)[0], s.createReplicas(t, 1)[0]
	renewed := putWithTTL(renewing, 1, "renewed", remainingTime)
	s.runLiveImport(t, cli.ExitRefused, renewing.directory)
	putWithTTL(renewing, 1, "renewed", 10*time.Minute)
	renewing.Vacuum()
	require.Equal(t, 1, s.runImport(t, 0, renewing.directory).summary.SavedCount)
	require.Zero(t, s.runImport(t, 0, renewing.directory).summary.SavedCount)

	permanent := putWithTTL(dropping, 1, "permanent", remainingTime)
	s.runLiveImport(t, cli.ExitRefused, dropping.directory)
	require.Equal(t, 1, s.runImport(t, 0, dropping.directory, "--drop", "ttl").summary.SavedCount)

	// After the cutover, each change is refused, before and after the imported version expires.
	expiring := putWithTTL(switched, 1, "expiring", remainingTime)
	s.runImport(t, 0, switched.directory)
	require.Contains(t, s.runImport(t, cli.ExitRefused, switched.directory, "--drop", "ttl").refusals[0].Cause, "cannot remove after the cutover")
	putWithTTL(switched, 1, "expiring", 10*time.Minute)
	switched.Vacuum()
	require.Contains(t, s.runImport(t, cli.ExitRefused, switched.directory).refusals[0].Cause, "after the cutover")
	s.waitForExpiry(t, expiring)
	require.Contains(t, s.runImport(t, cli.ExitRefused, switched.directory).refusals[0].Cause, "after the cutover")
	s.requireFiles(t, map[string]string{renewed: "renewed", permanent: "permanent"})
}

func (s *site) listImportVolumes(t *testing.T, volumeID uint32) []uint32 {
	for _, summary := range decode[struct{ Imports []*protocol.ImportSummary }](t, string(s.RunCommand("admin", "imports", "--json"))).Imports {
		if summary.Volume == volumeID {
			return summary.Parts
		}
	}
	return nil
}

func testOverwriteAfterDroppedPart(t *testing.T, s *site) {
	a := s.createReplicas(t, 1)[0]
	overwritten := putWithTTL(a, 1, "old", 5*time.Second)
	s.runLiveImport(t, cli.ExitRefused, a.directory)
	firstPart := s.listImportVolumes(t, a.ID)[0]
	s.RunCommand("admin", "seal", fmt.Sprint(firstPart), "--immediate")
	put(2, "moves the map to another import volume", a)
	s.runLiveImport(t, cli.ExitRefused, a.directory)
	cluster.WaitUntil(t, time.Minute, "the first import volume is dropped", func() bool { return s.listImportVolumes(t, a.ID)[0] != firstPart })
	putWithTTL(a, 1, "new", 10*time.Minute)
	s.runImport(t, 0, a.directory)
	s.requireFiles(t, map[string]string{overwritten: "new"})
}

func testExpiryOfEmptyFile(t *testing.T, s *site) {
	directory := t.TempDir()
	a := oldReplica{oldvolume.Create(t, directory, s.lastVolumeID.Add(1), oldvolume.Options{TTLMinutes: 10}), directory}
	expiring, lasting := putWithTTL(a, 1, "", 5*time.Second), putWithTTL(a, 2, "", 10*time.Minute)
	s.runImport(t, 0, a.directory)
	s.waitForExpiry(t, expiring)
	s.requireFiles(t, map[string]string{lasting: ""})
}

func testPrivateChunks(t *testing.T, s *site) {
	s.RunCommand("admin", "collection", "create", "videos", "--private")
	createReplica := func() oldReplica {
		directory := t.TempDir()
		return oldReplica{oldvolume.Create(t, directory, s.lastVolumeID.Add(1), oldvolume.Options{Collection: "videos"}), directory}
	}
	manifests, switched := createReplica(), createReplica()
	joined := putManifest(manifests, 2, 3, put(1, "abc", switched), put(1, "def", manifests))
	s.runImport(t, 0, switched.directory)
	s.runImport(t, 0, manifests.directory, "--read-back")
	require.Equal(t, "abcdef", strings.TrimSpace(string(s.RunCommand("get", joined))))
}

func testReadOnlyVolumeThatTakesDeletes(t *testing.T, s *site) {
	a := s.createReplicas(t, 1)[0]
	deleted, kept := put(1, "deleted", a), put(2, "kept", a)
	require.NoError(t, os.WriteFile(a.BasePath+".vif", []byte(`{"readOnly": true, "readOnlyCanDelete": true}`), 0o644))
	require.Equal(t, importer.StateCopied, s.runLiveImport(t, cli.ExitRefused, a.directory).volumes[0].State)
	a.Delete(1)
	a.MarkReadOnly()
	require.True(t, s.runLiveImport(t, 0, a.directory).volumes[0].IsRemovable)
	s.requireFiles(t, map[string]string{deleted: notFound, kept: "kept"})
}
