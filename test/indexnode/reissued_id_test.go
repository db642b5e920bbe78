package indexnode

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/index/archive"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

// putFileObject makes an object the owner of garbageID.
func (s *archivedSimulation) putFileObject() {
	id, put := schema.EncodeFileID(garbageID), newPut(s.client.createBucket(s.t), "photo", 1)
	put.GetPutObject().Content.FileId, put.GetPutObject().Content.Size = id, 1
	results, err := s.client.openSession(s.t).submitBatch(s.t.Context(),
		&schema.Operation{Kind: &schema.Operation_ClaimFiles{ClaimFiles: &schema.ClaimFiles{FileIds: [][]byte{id}}}}, put)
	require.NoError(s.t, err)
	require.Equal(s.t, schema.Status_OK, results[1].Status)
}

func (s *archivedSimulation) requireHarmlessSecondClaim() {
	require.ErrorContains(s.t, s.startGateway(s.t).ClaimFiles(s.t.Context(), garbageID), "already owns")
	s.makeGarbage()
	time.Sleep(3 * archiveDelay)
	require.Zero(s.t, s.storage.countDeletedFiles(), "the file of an object was deleted")
}

func TestReleaseOfAReissuedIDKeepsTheFileOfItsFirstOwner(t *testing.T) {
	runArchivedSimulation(t, func(_ *testing.T, s *archivedSimulation) {
		time.Sleep(archiveDelay) // The index raises its version.
		s.putFileObject()
		s.requireHarmlessSecondClaim()
	})
}

func TestIDFromBeforeTheFinalizeGetsNoSecondOwner(t *testing.T) {
	runArchivedSimulation(t, func(t *testing.T, s *archivedSimulation) {
		var isFinalized atomic.Bool
		for _, h := range s.hosts {
			h.crashNode(vfs.KeepUnsynced)
			h.config.IsFinalized = func(context.Context) bool { return isFinalized.Load() }
		}
		s.restoreNodes(archive.Point{}, s.hosts)
		s.putFileObject()
		time.Sleep(archiveDelay)
		isFinalized.Store(true)
		time.Sleep(2 * archiveDelay)
		s.requireHarmlessSecondClaim()
	})
}
