package indexnode

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/index/schema"
	"github.com/mosaic-lens/smalti/test/knownbug"
)

func TestReleaseOfAReissuedIDKeepsTheFileOfItsFirstOwner(t *testing.T) {
	runArchivedSimulation(t, func(t *testing.T, s *archivedSimulation) {
		id, put := schema.EncodeFileID(garbageID), newPut(s.client.createBucket(t), "photo", 1)
		put.GetPutObject().Content.FileId, put.GetPutObject().Content.Size = id, 1
		results, err := s.client.openSession(t).submitBatch(t.Context(),
			&schema.Operation{Kind: &schema.Operation_ClaimFiles{ClaimFiles: &schema.ClaimFiles{FileIds: [][]byte{id}}}}, put)
		require.NoError(t, err)
		require.Equal(t, schema.Status_OK, results[1].Status)
		s.makeGarbage()
		time.Sleep(3 * archiveDelay)
		knownbug.ExpectFailure(t, "An undetected restore of the metadata answers wrongly", "the file of an object was deleted", func(t require.TestingT) {
			require.Zero(t, s.storage.countDeletedFiles(), "the file of an object was deleted")
		})
	})
}
