package fencing

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/erasure/shard"
	"github.com/mosaic-lens/smalti/internal/volume/volumeserver"
)

func TestLastIntactCopyOnARetiredTargetDoesNotWaitForOtherFiles(t *testing.T) {
	const bytesPerSecond, otherFileSize, marker = 1 << 10, 90 << 10, "start of the content"
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		id, otherID := c.assign(), c.assign()
		for c.parseVolume(otherID) != c.parseVolume(id) {
			otherID = c.assign()
		}
		c.expect(http.StatusCreated, http.MethodPut, servers[0], id, marker)
		c.expect(http.StatusCreated, http.MethodPut, servers[0], otherID, strings.Repeat("x", otherFileSize))
		address, disks := c.rollBackMove(servers, id, marker)
		for _, s := range servers {
			c.flipByte(s.mounts[0].Load(), marker, 0)
		}
		c.expect(http.StatusServiceUnavailable, http.MethodGet, servers[0], id, "")
		c.options.editServerConfig = func(config *volumeserver.Config) { config.Maintenance.RepairRate = bytesPerSecond }
		startTime := time.Now()
		c.startReady(address, disks...)
		require.True(c.t, pollUntil(3*time.Minute, func() bool {
			time.Sleep(5 * time.Second)
			_, reply := c.send(http.MethodGet, servers[0].address, id, "")
			return reply == marker
		}))
		require.Less(c.t, time.Since(startTime), time.Minute, "the repair has waited for the comparison of otherID")
	})
}

func TestRetiredReplicaRepairsAStripeDuringItsComparison(t *testing.T) {
	const bytesPerSecond = 1 << 10
	simulateWith(t, 1, slices.Repeat([]int{1}, smallCodeServerCount+1), options{editMetadataConfig: enableEncoding}, func(c *cluster, _ []*server) {
		id := c.assignBatch(2)[0]
		v := &sealedVolume{cluster: c, ids: []string{id}, contents: map[string]string{id: getMarker(id) + strings.Repeat("content ", 50_000)}}
		retired := v.listReplicaServers()[0]
		c.expect(http.StatusCreated, http.MethodPut, retired, id, v.contents[id])
		time.Sleep(2 * time.Second)
		disks := c.powerOff(retired)
		require.NoError(c.t, c.drainServer(retired))
		c.sealImmediately(id)
		v.waitUntil("the volume has only index replicas", v.hasOnlyIndexReplicas)
		time.Sleep(repairTime)
		c.options.editServerConfig = func(config *volumeserver.Config) { config.Maintenance.RepairRate = bytesPerSecond }
		c.startReady(retired.address, disks...)
		time.Sleep(5 * time.Second) // The comparison now waits for 400 s.
		for _, s := range v.listShards()[:3] {
			v.editFile(s.getDevice(), s.path, func(content []byte) []byte {
				content[shard.BlockSize]++
				return content
			})
		}
		isReadable := func() bool {
			_, reply := v.send(http.MethodGet, v.listReplicaServers()[0].address, id, "")
			return reply == v.contents[id]
		}
		require.False(c.t, isReadable())
		require.True(c.t, pollUntil(time.Minute, func() bool {
			time.Sleep(5 * time.Second)
			return isReadable()
		}))
	})
}
