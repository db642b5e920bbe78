package fencing

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// A node that lacks only its link to the proposer still completes read rounds, which report the move before the node has fetched it.
func TestNodeThatMissedAMoveNeverNamesItsSource(t *testing.T) {
	const laggingIndex = 2
	cutFrom := func(peerIndex int) func(c *cluster) func() {
		return func(c *cluster) func() {
			c.network.cut(c.metadataEndpoints[laggingIndex], c.metadataEndpoints[peerIndex])
			return func() {}
		}
	}
	for name, inject := range map[string]func(c *cluster) (restart func()){
		"cut from node 0": cutFrom(0), "cut from node 1": cutFrom(1),
		"power loss": func(c *cluster) func() {
			device := c.powerOffMetadataNode(laggingIndex)
			return func() { c.startMetadataNode(laggingIndex, device) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
				id, err := fileid.Parse(c.saveFiles(1)[0])
				require.NoError(c.t, err)
				c.sealAndCompact(id.String())
				source, target := servers[0], c.startReady(c.newAddress(), newDisk())
				time.Sleep(time.Second) // The target sends a heartbeat.
				lookUp := func(nodeIndex int) (reply string) {
					c.waitUntil("the lookup succeeds", func() bool {
						var status int
						status, reply = c.send(http.MethodGet, c.metadataAddresses[nodeIndex], fmt.Sprint("dir/lookup?volumeId=", id.Volume), "")
						return status == http.StatusOK
					})
					return reply
				}
				require.Contains(c.t, lookUp(laggingIndex), source.address)

				restart := inject(c)
				_, err = protocol.MoveReplica.Call(c.t.Context(), c.admin, &protocol.MoveReplicaRequest{Volume: id.Volume, Source: source.address, Target: target.address})
				require.NoError(c.t, err)
				for startTime := time.Now(); strings.Contains(lookUp(0), source.address) && strings.Contains(lookUp(1), source.address); time.Sleep(time.Millisecond) {
					require.Less(c.t, time.Since(startTime), time.Minute, "the move has not ended")
				}
				restart()
				reply := lookUp(laggingIndex)
				require.NotContains(c.t, reply, source.address)
				require.Contains(c.t, reply, target.address)
			})
		})
	}
}
