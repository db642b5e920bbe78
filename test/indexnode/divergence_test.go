package indexnode

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/index/journal"
	"github.com/mosaic-lens/smalti/internal/index/names"
)

func TestDivergentNodeStops(t *testing.T) {
	runSimulation(t, 1, 3, smallLimits, func(t *testing.T, s *simulation) {
		h, bucketID, session := s.hosts[0], s.client.createBucket(t), s.client.selectNode(1).openSession(t)
		h.crashNode(vfs.KeepUnsynced)
		commands, err := journal.Open(h.disk, "/index/state-1/journal", smallLimits.SegmentBytes)
		require.NoError(t, err)
		uncommitted, err := names.NewNodeReport(0, 3, time.Now().Add(time.Hour)).MarshalVT()
		require.NoError(t, err)
		_, lastSequence := commands.GetRange()
		require.NoError(t, commands.Append(journal.Record{Sequence: lastSequence + 1, Command: uncommitted}))
		require.NoError(t, commands.Sync())

		h.startNode()
		for value := range uint64(300) {
			_, err := session.submitBatch(t.Context(), newPut(bucketID, "name", value))
			require.NoError(t, err)
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(6 * time.Second)
		require.ErrorContains(t, h.stopNode(), "differs from that of a majority; move /index away")
		h.restartOnDisk(vfs.NewMemory(1))
		require.Equal(t, map[string]uint64{"name": 299}, s.client.selectNode(0).listValues(t, bucketID, ""))
	})
}
