package indexnode

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/index/schema"
)

func TestReleaseOfAReissuedIDKeepsTheFileOfItsFirstOwner(t *testing.T) {
	runArchivedSimulation(t, func(t *testing.T, s *archivedSimulation) {
		time.Sleep(time.Second) // The index raises its version.
		id, put := schema.EncodeFileID(garbageID), newPut(s.client.createBucket(t), "photo", 1)
		put.GetPutObject().Content.FileId, put.GetPutObject().Content.Size = id, 1
		results, err := s.client.openSession(t).submitBatch(t.Context(),
			&schema.Operation{Kind: &schema.Operation_ClaimFiles{ClaimFiles: &schema.ClaimFiles{FileIds: [][]byte{id}}}}, put)
		require.NoError(t, err)
		require.Equal(t, schema.Status_OK, results[1].Status)
		require.ErrorContains(t, s.startGateway(t).ClaimFiles(t.Context(), garbageID), "already owns")
		s.makeGarbage()
		time.Sleep(3 * archiveDelay)
		require.Zero(t, s.storage.countDeletedFiles(), "the file of an object was deleted")
	})
}
