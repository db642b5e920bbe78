package imports

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/seaweed/importclient"
	"github.com/mosaic-lens/smalti/test/cluster"
	"github.com/mosaic-lens/smalti/test/knownbug"
)

// loseSecondPass switches volume 1 with needles, and declares the loss of a pass that deletes the file of the first and saves it again.
// It returns the stopped servers that have that pass.
func loseSecondPass(t *testing.T, needles ...fileid.Needle) (s *site, absent []*cluster.Node) {
	s = newSite(t, cluster.Start(t, cluster.Options{MetadataNodeCount: 3, VolumeServerCount: 6, ExtraArguments: []string{fmt.Sprint("--first-volume-id=", firstVolumeID)}}))
	absent, outdated, spares := s.VolumeServers[:3], s.VolumeServers[3], s.VolumeServers[4:]
	stopServers := func(servers ...*cluster.Node) {
		cluster.Stop(servers...)
		time.Sleep(3 * time.Second) // The placement of the next part must omit them.
	}
	stopServers(absent[2], spares[0], spares[1])
	contents := map[fileid.Needle]string{}
	for _, needle := range needles {
		contents[needle] = "first"
	}
	s.importFiles(1, contents)
	time.Sleep(3 * time.Second) // No interface reports that a replica has stored its commit marks.
	cluster.Restart(absent[2])
	stopServers(outdated)
	lost := s.open(1)
	lost.Delete(needles[0].Key, importclient.Stamp{})
	s.commit(lost, true)
	s.save(lost, needles[0], "second")
	s.commit(lost, true)
	require.NoError(t, lost.Close())
	s.rebuildWithout(absent, outdated)
	cluster.Restart(spares...)
	cluster.WaitUntilReady(s.listRunningNodes()...)
	s.RunCommand("admin", "recover", "--declare-loss")
	return s, absent
}

func TestGarbageOfALostPassDeletesNoFileOfTheNext(t *testing.T) {
	t.Parallel()
	overwritten := newNeedle(1, 1)
	s, absent := loseSecondPass(t, overwritten, newNeedle(1, 2))
	s.importFiles(1, map[fileid.Needle]string{overwritten: "second"})
	cluster.Restart(absent...)
	s.rebuildMetadata("--accept-loss")
	s.requireContent(newNeedle(1, 2), "first")
	_, err := s.store.Stat(t.Context(), overwritten.String())
	knownbug.ExpectFailure(t, "Lost disks that return can delete an id that a later pass imports", func(t require.TestingT) { require.NoError(t, err) })
}

func TestGuardFromBeforeARebuildKeepsAConcurrentDelete(t *testing.T) {
	s, overwritten, deleted := startSite(t), newNeedle(1, 1), newNeedle(1, 2)
	s.importFiles(1, map[fileid.Needle]string{overwritten: "first", deleted: "first"})
	s.rebuildMetadata()
	next := s.open(1)
	s.save(next, overwritten, "second")
	s.save(next, deleted, "second")
	require.NoError(t, s.store.Delete(t.Context(), deleted.String())) // Only the guard gets this tombstone.
	s.commit(next, true)
	require.NoError(t, next.Close())
	s.requireContent(overwritten, "second")
	s.requireAbsent(deleted)
}

func TestReturnOfALostPassKeepsItsVolumeReadable(t *testing.T) {
	t.Parallel()
	overwritten, kept := newNeedle(1, 1), newNeedle(1, 2)
	s, absent := loseSecondPass(t, overwritten, kept)
	s.requireContent(kept, "first")
	s.restartLostServers(absent)
	status, _ := cluster.SendRequest(http.MethodGet, s.VolumeServers[3].URL("/"+kept.String()), nil, "")
	knownbug.ExpectFailure(t, "A switched volume gets 503 when a lost pass returns", func(t require.TestingT) { require.Equal(t, http.StatusOK, status) })
	s.rebuildMetadata("--accept-loss")
	s.requireContent(overwritten, "second")
	s.requireContent(kept, "first")
}

func TestReturnOfALostPassDuringTheNextDeletesNoFile(t *testing.T) {
	t.Parallel()
	overwritten := newNeedle(1, 1)
	s, absent := loseSecondPass(t, overwritten, newNeedle(1, 2))
	s.importFiles(1, map[fileid.Needle]string{newNeedle(1, 3): "a checkpoint"})
	s.requireContent(overwritten, "first")
	s.restartLostServers(absent)
	err := s.trySave(s.open(1), overwritten, "second")
	knownbug.ExpectFailure(t, "Lost disks that return can delete an id that a later pass imports", func(t require.TestingT) {
		require.NotErrorIs(t, err, importclient.ErrDeleted)
	})
}

func (s *site) restartLostServers(absent []*cluster.Node) {
	previous := s.lookUpImport(1).Parts[0].Deleted
	cluster.Restart(absent...)
	cluster.WaitUntil(s.t, 30*time.Second, "the tombstones of the lost pass are repeated", func() bool { return !slices.Equal(previous, s.lookUpImport(1).Parts[0].Deleted) })
}
