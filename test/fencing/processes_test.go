package fencing

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/test/knownbug"
)

func TestCloneIsRefusedWhileTheOriginalCannotBeCalled(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		original := c.start(servers[0].address, c.powerOff(servers[0])...)
		require.NoError(c.t, c.network.listen(original.address).Close())
		c.waitUntilReady(original)
		c.waitUntil("the server is unreachable", func() bool { return c.getServerID(original) == 0 })
		c.requireRefusal(c.start(c.newAddress(), original.copyDisks()...), "in use by the running server at "+original.address)
	})
}

// startDuplicateVoter takes the address of s. A test cannot copy the memory of a process. The
// duplicate here only votes, as one does that has the original's token and lacks the key.
func (c *cluster) startDuplicateVoter(s *server, id string) {
	parsed, err := fileid.Parse(id)
	require.NoError(c.t, err)
	listing, err := protocol.ListVolumes.Call(c.t.Context(), c.admin, &protocol.ListVolumesRequest{Volumes: []uint32{parsed.Volume}})
	require.NoError(c.t, err)
	duplicate := rpc.NewServer(clusterID, func(*http.Request) (rpc.Grant, error) { return rpc.Grant{Role: rpc.RoleNode}, nil })
	protocol.Replicate.Handle(duplicate, func(_ context.Context, request *protocol.ReplicateRequest) (*protocol.ReplicateResponse, error) {
		return &protocol.ReplicateResponse{Vote: protocol.Vote_VOTE_STORED, Token: listing.Volumes[0].FindMember(request.Replica).Token}, nil
	})
	listener := c.network.listen(s.address)
	c.t.Cleanup(func() {
		_ = listener.Close()
		duplicate.Close()
	})
	go func() { _ = http.Serve(listener, duplicate) }()
}

func TestDuplicatedProcessDoesNotSaveASecondContent(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		c.saveFiles(1)
		id := c.assign()
		time.Sleep(time.Second)
		c.network.cut(servers[2].endpoint, servers[0].endpoint)
		c.expect(http.StatusCreated, http.MethodPut, servers[0], id, "first")
		c.powerOff(servers[0])
		c.network.restoreLinks()
		c.network.cut(servers[2].endpoint, servers[1].endpoint)
		c.startDuplicateVoter(servers[0], id)
		time.Sleep(100 * time.Millisecond)
		c.expect(http.StatusServiceUnavailable, http.MethodPut, servers[2], id, "second")
		c.network.restoreLinks()
		time.Sleep(time.Second)
		c.expectEverywhere(http.StatusOK, id, "first")
	})
}

func TestTwoDuplicatedProcessesDoNotSaveASecondContent(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		c.saveFiles(1)
		id := c.assign()
		c.network.cut(servers[2].endpoint, servers[0].endpoint, servers[1].endpoint)
		c.expect(http.StatusServiceUnavailable, http.MethodPut, servers[2], id, "third") // So that only the duplicates vote.
		c.expect(http.StatusCreated, http.MethodPut, servers[0], id, "first")
		for _, s := range servers[:2] {
			c.powerOff(s)
			c.startDuplicateVoter(s, id)
		}
		c.network.restoreLinks()
		time.Sleep(time.Second)
		status, reply := c.send(http.MethodPut, servers[2].address, id, "second")
		require.NotZero(c.t, status, reply)
		knownbug.ExpectFailure(c.t, "A duplicated process can save two contents under one id", `Should not be: 201`, func(t require.TestingT) {
			require.NotEqual(t, http.StatusCreated, status)
		})
	})
}

// The test sends the heartbeat of the other copy, which has either run ahead or kept pace.
func TestDuplicatedProcessStopsServing(t *testing.T) {
	for name, sequenceLead := range map[string]uint64{"resumed": 100, "cloned": 1} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
				id, serverID := c.saveFiles(1)[0], c.getServerID(servers[0])
				c.network.cut(servers[0].endpoint, c.metadataEndpoints...)
				time.Sleep(time.Second)
				logged, err := protocol.Sync.Call(c.t.Context(), c.admin, &protocol.SyncRequest{Server: serverID})
				require.NoError(c.t, err)
				_, err = protocol.Heartbeat.Call(c.t.Context(), c.admin, &protocol.HeartbeatRequest{
					Server: serverID, Registration: logged.HeartbeatRegistration, Sequence: logged.HeartbeatSequence + sequenceLead, Nonce: 1,
				})
				require.NoError(c.t, err)
				c.network.restoreLinks()
				require.Contains(c.t, c.expect(http.StatusServiceUnavailable, http.MethodGet, servers[0], id, ""), "snapshot of its memory")

				time.Sleep(10 * time.Millisecond)
				restarted := c.startReady(servers[0].address, c.powerOff(servers[0])...)
				listing, err := protocol.ListVolumes.Call(c.t.Context(), c.admin, &protocol.ListVolumesRequest{Server: serverID})
				require.NoError(c.t, err)
				for _, member := range listing.Volumes[0].Replicas {
					require.Equal(c.t, member.Server == serverID, member.DivergenceSlot != 0, "only the duplicate's disk is outdated")
				}
				require.Equal(c.t, id, c.expect(http.StatusOK, http.MethodGet, restarted, id, ""))
			})
		})
	}
}

// The node that is cut off stands for the snapshot, and a process on a copy of its disk for what ran after it.
func TestResumedMetadataNodeIssuesNoKeyFromItsMemory(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		resumed := c.metadataNodes[0]
		c.network.cut(resumed.endpoint, c.metadataEndpoints[1], c.metadataEndpoints[2], servers[0].endpoint, servers[1].endpoint, servers[2].endpoint)
		time.Sleep(time.Second)
		c.startMetadataNode(0, copyDisks(resumed.disk)[0])
		c.network.closeConnections(resumed.endpoint)
		c.saveFiles(1)
		time.Sleep(2 * time.Second)
		c.powerOffMetadataNode(0)
		c.network.restoreListener(resumed.endpoint)
		c.network.restoreLinks()
		require.False(c.t, pollUntil(5*time.Second, func() bool { return c.tryAssign(resumed.address) != "" }))
		resumed.stop()
		c.startMetadataNode(0, copyDisks(resumed.disk)[0])
		c.saveFiles(1)
	})
}
