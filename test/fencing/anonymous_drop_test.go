package fencing

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/catalog"
	"github.com/mosaic-lens/smalti/internal/diskguard"
	"github.com/mosaic-lens/smalti/internal/fileid"
	"github.com/mosaic-lens/smalti/internal/history"
	"github.com/mosaic-lens/smalti/internal/metadata"
	"github.com/mosaic-lens/smalti/internal/protocol"
	"github.com/mosaic-lens/smalti/test/knownbug"
)

// removeSecretOfDrop leaves the entry that a rewrite by release 0.2.0 does.
func (c *cluster) removeSecretOfDrop(device disk, volume uint32) {
	opened, positions, err := catalog.Open(diskguard.New(device, "/data"), "/data")
	require.NoError(c.t, err)
	require.True(c.t, opened.GetVolume(volume).IsDropped())
	opened.PutVolume(&protocol.Volume{Id: volume, Epoch: 1, Replicas: []*protocol.VolumeMember{{}}})
	opened.PutVolume(metadata.EncodeDroppedVolume(volume))
	require.NoError(c.t, opened.SyncNow(func() *history.Position { return positions[0] }))
}

func TestReturningReplicaEndsTheReadsOfAVolumeThatItSawDropped(t *testing.T) {
	for _, hasSecret := range []bool{true, false} {
		simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
			id := c.saveFiles(1)[0]
			parsed, err := fileid.Parse(id)
			require.NoError(c.t, err)
			c.sealAndCompact(id)
			outdated := [][]disk{servers[0].copyDisks(), servers[1].copyDisks()}
			c.sendToAny(http.StatusAccepted, http.MethodDelete, id, "")
			time.Sleep(5 * time.Second)
			_, disks := c.powerOffAll()
			if !hasSecret {
				c.removeSecretOfDrop(disks[2][0], parsed.Volume)
			}
			c.wipeMetadataNodes(0, 1, 2)
			c.restartAll(servers[:2], outdated)
			c.recoverMetadata()
			c.startReady(servers[2].address, disks[2]...)
			time.Sleep(5 * time.Second)
			status, _ := c.send(http.MethodGet, servers[0].address, id, "")
			if hasSecret {
				require.Equal(c.t, http.StatusNotFound, status)
				return
			}
			knownbug.ExpectFailure(c.t, "A rebuild that sees only replicas which missed the deletes of a volume can serve its files again", func(t require.TestingT) {
				require.NotEqual(t, http.StatusOK, status)
			})
		})
	}
}
