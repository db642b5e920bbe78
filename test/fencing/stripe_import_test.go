package fencing

import (
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/seaweed/importclient"
)

// importLargeFiles saves the keys from 1 to 8 of sourceWithPart, two in each data shard. The map follows them, in the last one.
func (c *cluster) importLargeFiles() (savedCount int) {
	host := c.network.listen(c.newAddress())
	defer host.Close()
	store, err := client.New(client.Config{Addresses: c.metadataAddresses, LocalAddress: host.Endpoint, SpoolLimit: -1})
	require.NoError(c.t, err)
	defer store.Close()
	session, err := importclient.New(store).Open(c.t.Context(), sourceWithPart, importclient.Options{Owner: "test"})
	require.NoError(c.t, err)
	defer session.Close()
	content := strings.Repeat("x", 50_000)
	for key := uint64(1); key <= 8; key++ {
		if _, isImported := session.Find(key); !isImported {
			reader := io.NewSectionReader(strings.NewReader(content), 0, int64(len(content)))
			_, err := session.Save(c.t.Context(), key, 1, importclient.Stamp{1}, reader, importclient.Attributes{}, nil)
			require.NoError(c.t, err)
			savedCount++
		}
	}
	require.NoError(c.t, session.Commit(c.t.Context(), importclient.CommitOptions{Switch: true}))
	return savedCount
}

// encodeImportVolume returns the import volume of importLargeFiles, once it has only index replicas.
func (c *cluster) encodeImportVolume() *sealedVolume {
	require.NoError(c.t, c.reserveVolumeIDs())
	c.importLargeFiles()
	part := c.lookUpFirstNeedle(sourceWithPart).Parts[0]
	v := &sealedVolume{cluster: c, ids: []string{fileid.NewSigner(part.Volume, part.Secret).Sign(0, 1).String()}}
	time.Sleep(time.Second)
	c.sealImmediately(v.ids[0])
	time.Sleep(3 * time.Second)
	v.requestEncoding()
	v.waitUntil("the volume has only index replicas", v.hasOnlyIndexReplicas)
	v.waitUntil("the full replicas are erased", func() bool {
		return !slices.ContainsFunc(v.listPaths("xxxxxxxx"), func(path string) bool { return strings.HasSuffix(path, ".data") })
	})
	return v
}

func (c *cluster) setRepairPaused(isPaused bool) {
	_, err := protocol.Pause.Call(c.t.Context(), c.admin, &protocol.PauseRequest{Repair: &isPaused})
	require.NoError(c.t, err)
}

// loseIndexReplicas declares the loss of all replicas of the volume, and leaves repair paused.
func (v *sealedVolume) loseIndexReplicas() {
	v.setRepairPaused(true)
	for _, s := range v.listReplicaServers() {
		v.powerOff(s)
	}
	v.restartMetadata()
	time.Sleep(repairTime)
	v.declareLoss()
}

func TestStripeWithoutReplicasHoldsItsFiles(t *testing.T) {
	simulateLargeStripe(t, func(v *sealedVolume) {
		lost := v.getState()
		v.loseIndexReplicas()
		require.NoError(v.t, v.tryAcceptLoss(v.ids[0]))
		require.Empty(v.t, v.listFilesWithoutHolder())
		v.setRepairPaused(false)
		v.waitUntilReplicasAreRecreated(lost)
		v.requireFiles()
	})
}

func TestWaiverOfAllIndexReplicasKeepsTheMapInTheStripe(t *testing.T) {
	simulateWith(t, 1, slices.Repeat([]int{1}, 14), options{editMetadataConfig: enableEncoding}, func(c *cluster, _ []*server) {
		v := c.encodeImportVolume()
		v.loseIndexReplicas()
		require.NoError(c.t, c.tryAcceptLoss(v.ids[0]))
		c.setRepairPaused(false)
		id := fileid.Needle{Volume: sourceWithPart, Key: 1, Cookie: 1}.String()
		c.waitUntil(id+" is served", func() bool { return slices.Contains(c.listStatuses(id, c.listServers()...), http.StatusOK) })
		require.False(c.t, c.lookUpFirstNeedle(sourceWithPart).Settings.IsSuspended)
	})
}

func TestWaiverOfAStripeGivesUpOnlyALostMap(t *testing.T) {
	for name, test := range map[string]struct {
		losesReplicas bool
		lostShards    []int
	}{
		"lost map":                  {lostShards: []int{0, 3, 4}},
		"intact map":                {lostShards: []int{0, 1, 4}},
		"lost map and replicas":     {losesReplicas: true, lostShards: []int{0, 3, 4}},
		"other shards and replicas": {losesReplicas: true, lostShards: []int{0, 1, 4}},
	} {
		t.Run(name, func(t *testing.T) {
			simulateWith(t, 1, slices.Repeat([]int{1}, spareServerCount), options{editMetadataConfig: enableEncoding}, func(c *cluster, _ []*server) {
				v := c.encodeImportVolume()
				shards := v.listShards()
				require.Len(c.t, shards, 6)
				var lostServers []*server
				if test.losesReplicas {
					lostServers = v.listReplicaServers()
				}
				for _, index := range test.lostShards {
					if !slices.Contains(lostServers, shards[index].server) {
						lostServers = append(lostServers, shards[index].server)
					}
				}
				keepsMap := !slices.Contains(lostServers, shards[3].server)
				for _, s := range lostServers {
					c.powerOff(s)
					c.start(s.address, newDisk())
				}
				time.Sleep(repairTime)
				c.declareLoss()
				time.Sleep(repairTime)
				require.NoError(c.t, c.tryAcceptLoss(v.ids[0]))

				imported, readKey := c.lookUpFirstNeedle(sourceWithPart), uint64(8)
				require.Equal(c.t, keepsMap, imported.State.MapFile != 0)
				require.Equal(c.t, !keepsMap, imported.Settings.IsSuspended)
				if !keepsMap {
					require.NoError(c.t, c.resumeImport())
					require.Equal(c.t, 8, c.importLargeFiles())
					readKey = 1
				}
				id := fileid.Needle{Volume: sourceWithPart, Key: readKey, Cookie: 1}.String()
				c.waitUntil(id+" is served", func() bool { return slices.Contains(c.listStatuses(id, c.listServers()...), http.StatusOK) })
			})
		})
	}
}
