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

func TestWaiverOfAStripeGivesUpOnlyALostMap(t *testing.T) {
	for name, test := range map[string]struct {
		keepsMap   bool
		lostShards []int
	}{
		"lost map":   {lostShards: []int{0, 3, 4}},
		"intact map": {keepsMap: true, lostShards: []int{0, 1, 4}},
	} {
		t.Run(name, func(t *testing.T) {
			simulateWith(t, 1, slices.Repeat([]int{1}, spareServerCount), options{editMetadataConfig: enableEncoding}, func(c *cluster, _ []*server) {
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
				shards := v.listShards()
				require.Len(c.t, shards, 6)
				for _, index := range test.lostShards {
					c.powerOff(shards[index].server)
					c.start(shards[index].address, newDisk())
				}
				time.Sleep(repairTime)
				c.declareLoss()
				time.Sleep(repairTime)
				require.NoError(c.t, c.tryAcceptLoss(v.ids[0]))

				imported, readKey := c.lookUpFirstNeedle(sourceWithPart), uint64(8)
				require.Equal(c.t, test.keepsMap, imported.State.MapFile != 0)
				require.Equal(c.t, !test.keepsMap, imported.Settings.IsSuspended)
				if !test.keepsMap {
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
