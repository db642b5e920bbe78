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
	"github.com/mosaic-lens/smalti/test/knownbug"
)

// simulateUnmarkedRetiredCopy encodes a volume with one file, while a server that has stored it, but not its commit mark, is down.
// It corrupts one row in more shards than the code has parity, and then starts that server.
func simulateUnmarkedRetiredCopy(t *testing.T, blockIndex int, test func(v *sealedVolume)) {
	simulateWith(t, 1, slices.Repeat([]int{1}, smallCodeServerCount+1), options{editMetadataConfig: enableEncoding}, func(c *cluster, _ []*server) {
		id := c.assignBatch(2)[0]
		v := &sealedVolume{cluster: c, ids: []string{id}, contents: map[string]string{id: getMarker(id) + strings.Repeat("content ", 50_000)}}
		servers := v.listReplicaServers()
		time.Sleep(2 * time.Second) // Each replica opens the volume.
		failCatalogWrites(servers[:1])
		c.expect(http.StatusCreated, http.MethodPut, servers[1], id, v.contents[id])
		time.Sleep(100 * time.Millisecond)
		disks := c.powerOff(servers[0])
		disks[0].SetHook(nil)
		require.NoError(c.t, c.drainServer(servers[0]))
		c.sealImmediately(id)
		v.waitUntil("the volume has only index replicas", v.hasOnlyIndexReplicas)
		time.Sleep(repairTime)
		for _, s := range v.listShards()[:3] {
			v.editFile(s.getDevice(), s.path, func(content []byte) []byte {
				content[blockIndex*shard.BlockSize]++
				return content
			})
		}
		status, _ := v.send(http.MethodGet, v.listReplicaServers()[0].address, id, "")
		require.NotEqual(c.t, http.StatusOK, status)
		c.startReady(servers[0].address, disks...)
		require.Equal(c.t, 1, v.countFullCopies())
		time.Sleep(2 * time.Minute)
		test(v)
	})
}

func TestRetiredCopyWithoutAMarkRepairsAStripeThatHasItsHeader(t *testing.T) {
	simulateUnmarkedRetiredCopy(t, 1, func(v *sealedVolume) {
		v.requireFiles()
		require.Greater(v.t, v.getState().Stripe.Number, uint32(1))
		require.Zero(v.t, v.getStatus().Encoding.UnavailableShardCount)
	})
}

func TestRetiredCopyWithoutAMarkRepairsAStripeThatHasLostItsHeader(t *testing.T) {
	simulateUnmarkedRetiredCopy(t, 0, func(v *sealedVolume) {
		require.Equal(v.t, 1, v.countFullCopies())
		status, _ := v.send(http.MethodGet, v.listReplicaServers()[0].address, v.ids[0], "")
		knownbug.ExpectFailure(v.t, "A retired copy without a commit mark does not repair its volume's stripe", `actual +: 503`, func(t require.TestingT) {
			require.Equal(t, http.StatusOK, status)
		})
	})
}

// Each shard's server has confirmed it to the metadata nodes, and the scrub has not seen the damage yet.
func TestLastFullReplicaOutlastsShardsThatWereTruncatedAfterTheVerification(t *testing.T) {
	stallScrub := func(config *volumeserver.Config) { config.Maintenance.ScrubRate = 1 }
	simulateSealedVolumeWith(t, smallCodeServerCount, stallScrub, func(v *sealedVolume) {
		v.requestEncoding()
		v.waitUntil("one full replica remains", func() bool { return v.countFullCopies() == 1 })
		require.False(v.t, v.hasOnlyIndexReplicas())
		for _, s := range v.listShards()[:3] {
			v.editFile(s.getDevice(), s.path, func([]byte) []byte { return nil })
		}
		time.Sleep(2 * time.Minute)
		v.requireFiles()
	})
}
