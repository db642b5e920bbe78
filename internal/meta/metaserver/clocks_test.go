package metaserver

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/collection"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

func TestIDsExpireByTheClocksOfAMajority(t *testing.T) {
	c := startTestCluster(t, 3)
	c.clockOffsets[1].Store(int64(-4 * time.Minute))
	c.clockOffsets[2].Store(int64(-4 * time.Minute))
	c.waitUntil("expiresAt follows the other clocks", func() bool {
		return call(c, 0, protocol.Assign, &protocol.AssignRequest{IdCount: 1}).ExpiresAtUnix < time.Now().Add(-2*time.Minute).Unix()
	})
}

// assignPrivateID returns the key of a new private collection, and a request for a token of 90 s for an id in it.
func (c *testCluster) assignPrivateID() (string, *protocol.IssueReadTokenRequest) {
	readKey := collection.GenerateReadKey()
	call(c, 0, protocol.ConfigureCollection, &protocol.ConfigureCollectionRequest{Name: "private", Creates: true, IsPrivate: true, ReadKey: readKey})
	run := call(c, 0, protocol.Assign, &protocol.AssignRequest{IdCount: 1, Collection: "private"}).Runs[0]
	id := fileid.ID{Volume: run.Volume, BaseKey: run.FirstKey, BatchCount: 1, MAC: run.Macs[0]}
	return readKey, &protocol.IssueReadTokenRequest{FileId: id.String(), LifetimeSeconds: 90}
}

func TestSmallClockSpreadIssuesReadTokensFromTheLatestBound(t *testing.T) {
	c := startTestCluster(t, 3)
	readKey, request := c.assignPrivateID()
	c.nodes[2].stop()
	c.clockOffsets[0].Store(int64(5 * time.Second))
	c.clockOffsets[1].Store(int64(25 * time.Second))
	latest := time.Now().Add(25 * time.Second)

	token := call(c, 0, protocol.IssueReadToken, request).Token // No volume server reports its clock.
	_, err := collection.VerifyReadToken(readKey, token, latest.Add(89*time.Second))
	require.NoError(t, err)
	_, err = collection.VerifyReadToken(readKey, token, time.Now().Add((25+92)*time.Second))
	require.Error(t, err)
}

func TestUncertainTimeExtendsAMaintenanceAndRefusesReadTokens(t *testing.T) {
	c := startTestCluster(t, 3)
	readKey, request := c.assignPrivateID()
	c.nodes[2].stop()
	// The last precise time is below both clocks, and so leaves the bounds 4 minutes apart.
	c.clockOffsets[0].Store(int64(time.Minute))
	c.clockOffsets[1].Store(int64(5 * time.Minute))
	latest := time.Now().Add(5 * time.Minute)

	_, err := protocol.IssueReadToken.Call(t.Context(), c.nodes[0].client, request) // No volume server reports its clock.
	require.Equal(t, rpc.Unavailable, rpc.CodeOf(err))
	require.ErrorContains(t, err, "the clocks of the metadata nodes that answer differ")
	selector := &protocol.ServerSelector{Server: c.servers[0].request.Location.Address}
	call(c, 0, protocol.SetMaintenance, &protocol.MaintenanceRequest{Selector: selector, DurationSeconds: 90})
	require.GreaterOrEqual(t, c.nodes[0].state.Server(c.servers[0].Server).MaintenanceEndUnix, latest.Unix()+90)

	c.clockOffsets[1].Store(int64(time.Hour))
	c.waitUntil("a fast clock extends no token", func() bool {
		_, err := protocol.IssueReadToken.Call(t.Context(), c.nodes[0].client, request)
		return err != nil && strings.Contains(err.Error(), "differ by 59m")
	})

	c.clockOffsets[1].Store(int64(time.Minute))
	startTime := time.Now().Add(time.Minute)
	var issued *protocol.IssueReadTokenResponse
	c.waitUntil("equal clocks issue a token", func() bool {
		issued, err = protocol.IssueReadToken.Call(t.Context(), c.nodes[0].client, request)
		return err == nil
	})
	_, err = collection.VerifyReadToken(readKey, issued.Token, startTime.Add(89*time.Second))
	require.NoError(t, err)
}
