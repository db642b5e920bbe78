package indexnode

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/index/indexnode"
	"github.com/mosaic-lens/smalti/internal/index/indexrpc"
	"github.com/mosaic-lens/smalti/internal/index/schema"
	"github.com/mosaic-lens/smalti/internal/log/replog"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// delayApplier delays each read of the journal.
func (h *host) delayApplier(delay time.Duration) {
	h.disk.SetHook(func(operation vfs.Operation, name string) error {
		if operation == vfs.OperationRead && strings.HasSuffix(name, ".journal") {
			time.Sleep(delay)
		}
		return nil
	})
}

func TestLaggingNodeRefusesRequestsButVotes(t *testing.T) {
	runSimulation(t, 1, 3, smallLimits, func(t *testing.T, s *simulation) {
		w := startWorkload(t, s.client, 30*time.Millisecond)
		session := s.client.openSession(t)
		s.hosts[2].crashNode(vfs.DropUnsynced)
		s.hosts[0].delayApplier(3 * time.Second)
		s.hosts[0].waitForPhase(indexrpc.NodeStatus_LAGGING)

		start := time.Now()
		_, err := indexrpc.Query.Call(t.Context(), s.client.nodes[0], newListing(w.bucketID, "", nil))
		require.ErrorContains(t, err, "has not applied")
		_, err = indexrpc.Submit.Call(t.Context(), s.client.nodes[0], session.newBatch())
		require.Equal(t, rpc.Unavailable, rpc.CodeOf(err))
		_, err = indexrpc.Submit.Call(t.Context(), s.client.nodes[1], session.newBatch())
		require.NoError(t, err)
		require.Less(t, time.Since(start), timeouts.Ping)

		s.hosts[0].disk.SetHook(nil)
		s.hosts[2].startNode()
		w.stopAndVerify()
	})
}

func TestRequestsInProgressAreBounded(t *testing.T) {
	runSimulation(t, 1, 1, indexnode.Limits{RequestBytes: 100 << 10}, func(t *testing.T, s *simulation) {
		session, codes := s.client.openSession(t), make(chan rpc.Code, 50)
		s.hosts[0].delayApplier(100 * time.Millisecond)
		for range cap(codes) {
			indexrpc.Submit.Start(s.client.nodes[0], session.newBatch(), func(_ *schema.Result, err error) { codes <- rpc.CodeOf(err) })
		}
		counts := map[rpc.Code]int{}
		for range cap(codes) {
			counts[<-codes]++
		}
		require.Equal(t, map[rpc.Code]int{0: 12, rpc.Overloaded: 38}, counts)
		_, err := indexrpc.Submit.Call(t.Context(), s.client.nodes[0], session.newBatch())
		require.NoError(t, err)
	})
}

func TestInvalidRequestsAreRefused(t *testing.T) {
	runSimulation(t, 1, 1, smallLimits, func(t *testing.T, s *simulation) {
		node, bucketID, session := s.client.nodes[0], s.client.createBucket(t), s.client.openSession(t)
		for command, expected := range map[*schema.Command]rpc.Code{
			{}: rpc.InvalidArgument,
			schema.NewCommand(&schema.Command_RecordRestore{RecordRestore: &schema.RecordRestore{}}): rpc.InvalidArgument,
			session.newBatch(newPut(bucketID, "", 1)):                                                rpc.InvalidArgument,
			session.newBatch(newPut(bucketID, strings.Repeat("n", 1<<20), 1)):                        rpc.TooLarge,
		} {
			_, err := indexrpc.Submit.Call(t.Context(), node, command)
			require.Equal(t, expected, rpc.CodeOf(err), err)
		}
		_, err := indexrpc.Query.Call(t.Context(), node, &schema.Query{})
		require.Equal(t, rpc.InvalidArgument, rpc.CodeOf(err))
		for _, requester := range []*indexrpc.Requester{nil, {ClusterId: "other"}, {ClusterId: clusterID, NodeIndex: 1}} {
			_, err = indexrpc.ReadJournal.Call(t.Context(), node, &indexrpc.ReadJournalRequest{Requester: requester, FirstSequence: 1})
			require.Equal(t, rpc.InvalidArgument, rpc.CodeOf(err))
		}
		_, err = indexrpc.ReadCheckpoint.Call(t.Context(), node, &indexrpc.ReadCheckpointRequest{Requester: &indexrpc.Requester{ClusterId: clusterID}, StartKey: []byte("a")})
		require.Equal(t, rpc.Gone, rpc.CodeOf(err))
		require.Empty(t, s.client.listValues(t, bucketID, ""))
	})
}

func TestUsedDirectoryIsRefused(t *testing.T) {
	runSimulation(t, 1, 1, smallLimits, func(t *testing.T, s *simulation) {
		h, bucketID := s.hosts[0], s.client.createBucket(t)
		require.ErrorIs(t, indexnode.New(h.config).Run(t.Context()), vfs.ErrLocked)
		require.NoError(t, h.stopNode())
		require.ErrorIs(t, indexnode.Bootstrap(t.Context(), h.config), replog.ErrBootstrapped)
		foreign := h.config
		foreign.ClusterID = "other"
		require.ErrorContains(t, indexnode.New(foreign).Run(t.Context()), `expected "format 1 of cluster other"`)
		h.startNode()
		require.Empty(t, s.client.listValues(t, bucketID, ""))
	})
}
