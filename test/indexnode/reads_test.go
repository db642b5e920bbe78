package indexnode

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/index/indexrpc"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

func TestReadsWaitForSlowAppliers(t *testing.T) {
	runSimulation(t, 1, 5, smallLimits, func(t *testing.T, s *simulation) {
		w := startWorkload(t, s.client, time.Millisecond)
		s.hosts[0].delayApplier(5 * time.Millisecond)
		s.hosts[1].delayApplier(50 * time.Millisecond)
		s.hosts[2].endpoint.AddLatency(3 * time.Millisecond)
		time.Sleep(3 * time.Second)
		w.stopAndVerify()
	})
}

func TestReadsWaitForSlotsThatTheNodeHasMissed(t *testing.T) {
	runSimulation(t, 1, 5, smallLimits, func(t *testing.T, s *simulation) {
		bucketID, writer, reader := s.client.createBucket(t), s.client.selectNode(0).openSession(t), s.client.selectNode(1)
		query := &schema.Query{Kind: &schema.Query_GetObject{GetObject: &schema.GetObject{BucketId: bucketID, Name: "name"}}}
		for value := uint64(1); value <= 20; value++ {
			restoreLink := s.network.CutOneWay(s.hosts[0].endpoint, s.hosts[1].endpoint)
			_, err := writer.submitBatch(t.Context(), newPut(bucketID, "name", value))
			require.NoError(t, err)
			if value%2 == 0 {
				require.Equal(t, value, reader.listValues(t, bucketID, "")["name"])
			} else {
				result, err := callWithRetries(t.Context(), reader, indexrpc.Query, query)
				require.NoError(t, err)
				require.Equal(t, value, decodeValue(result.Object))
			}
			restoreLink()
			time.Sleep(100 * time.Millisecond)
		}
	})
}
