package fencing

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/fileid"
	"github.com/mosaic-lens/smalti/internal/protocol"
	"github.com/mosaic-lens/smalti/internal/rpc"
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

// A test cannot copy the memory of a process. The duplicate here only votes, as one does that has the original's token and lacks the key.
func TestDuplicatedProcessDoesNotSaveASecondContent(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		c.saveFiles(1)
		id, serverID := c.assign(), c.getServerID(servers[0])
		parsed, err := fileid.Parse(id)
		require.NoError(c.t, err)
		listing, err := protocol.ListVolumes.Call(c.t.Context(), c.admin, &protocol.ListVolumesRequest{Server: serverID, Volumes: []uint32{parsed.Volume}})
		require.NoError(c.t, err)
		duplicate := rpc.NewServer(clusterID, func(*http.Request) (rpc.Grant, error) { return rpc.Grant{Role: rpc.RoleNode}, nil })
		defer duplicate.Close()
		protocol.Replicate.Handle(duplicate, func(_ context.Context, request *protocol.ReplicateRequest) (*protocol.ReplicateResponse, error) {
			return &protocol.ReplicateResponse{Vote: protocol.Vote_VOTE_STORED, Token: listing.Volumes[0].FindMember(request.Replica).Token}, nil
		})

		c.network.cut(servers[2].endpoint, servers[0].endpoint)
		c.expect(http.StatusCreated, http.MethodPut, servers[0], id, "first")
		c.powerOff(servers[0])
		c.network.restoreLinks()
		c.network.cut(servers[2].endpoint, servers[1].endpoint)
		listener := c.network.listen(servers[0].address)
		defer listener.Close()
		go func() { _ = http.Serve(listener, duplicate) }()
		time.Sleep(100 * time.Millisecond)
		status, reply := c.send(http.MethodPut, servers[2].address, id, "second")
		require.NotZero(c.t, status, reply)
		knownbug.ExpectFailure(c.t, "A duplicated process can save two contents under one id", func(t require.TestingT) {
			require.NotEqual(t, http.StatusCreated, status)
		})
	})
}
