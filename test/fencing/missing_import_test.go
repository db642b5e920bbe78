package fencing

import (
	"context"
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

func formatImportedID(key uint64) string {
	return fileid.Needle{Volume: sourceWithPart, Key: key, Cookie: 1}.String()
}

// runImportSession commits the changes of change.
func (c *cluster) runImportSession(change func(*importclient.Session)) {
	host := c.network.listen(c.newAddress())
	defer host.Close()
	store, err := client.New(client.Config{Addresses: c.metadataAddresses, LocalAddress: host.Endpoint, SpoolLimit: -1})
	require.NoError(c.t, err)
	defer store.Close()
	session, err := importclient.New(store).Open(c.t.Context(), sourceWithPart, importclient.Options{Owner: "test"})
	require.NoError(c.t, err)
	defer session.Close()
	change(session)
	require.NoError(c.t, session.Commit(c.t.Context(), importclient.CommitOptions{Switch: true}))
}

func saveImportedFile(ctx context.Context, session *importclient.Session, key uint64, content string) error {
	reader := io.NewSectionReader(strings.NewReader(content), 0, int64(len(content)))
	_, err := session.Save(ctx, key, 1, importclient.Stamp{1}, reader, importclient.Attributes{}, nil)
	return err
}

func TestLostStripeKeepsTheSourceOfItsImportedFiles(t *testing.T) {
	for name, isWaived := range map[string]bool{"before the waiver": false, "after the waiver": true} {
		t.Run(name, func(t *testing.T) {
			simulateWith(t, 1, slices.Repeat([]int{1}, spareServerCount), options{editMetadataConfig: enableEncoding}, func(c *cluster, _ []*server) {
				v := c.encodeImportVolume()
				shards := v.listShards()
				for _, index := range []int{0, 1, 4} { // They have the keys from 1 to 4.
					c.powerOff(shards[index].server)
					c.start(shards[index].address, newDisk())
				}
				time.Sleep(repairTime)
				c.declareLoss()
				time.Sleep(repairTime)
				if isWaived {
					require.NoError(c.t, c.tryAcceptLoss(v.ids[0]))
					time.Sleep(repairTime)
				}
				const deletedKey, liveKey = 1, 2
				c.sendToAny(http.StatusServiceUnavailable, http.MethodGet, formatImportedID(liveKey), "")
				c.sendToAny(http.StatusAccepted, http.MethodDelete, formatImportedID(deletedKey), "")
				c.runImportSession(func(session *importclient.Session) {
					require.Equal(c.t, 7, session.CountMissingFiles())
				})
				c.sendToAny(http.StatusNotFound, http.MethodGet, formatImportedID(deletedKey), "")
			})
		})
	}
}

func TestImportedFileWhoseHoldersAreLostIsMissing(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		const keptKey, lostKey = 1, 2
		require.NoError(c.t, c.reserveVolumeIDs())
		var survivor *server
		c.runImportSession(func(session *importclient.Session) {
			require.NoError(c.t, saveImportedFile(c.t.Context(), session, keptKey, "saved"))
			time.Sleep(time.Second)
			disks := c.powerOff(servers[2])
			require.NoError(c.t, saveImportedFile(c.t.Context(), session, lostKey, "saved"))
			survivor = c.start(servers[2].address, disks...)
			for _, holder := range servers[:2] {
				c.network.blockCalls(survivor.endpoint, holder.endpoint) // It receives the map, and cannot fetch lostKey.
			}
			c.waitUntilReady(survivor)
			time.Sleep(2 * time.Second)
		})
		time.Sleep(2 * time.Second)
		c.powerOff(servers[0])
		c.powerOff(servers[1])
		c.acceptLoss(fileid.ID{Volume: c.getFirstPart(), BaseKey: 1, BatchCount: 1}.String())
		c.startReady(c.newAddress(), newDisk())
		c.startReady(c.newAddress(), newDisk())
		time.Sleep(repairTime)
		c.expect(http.StatusServiceUnavailable, http.MethodGet, survivor, formatImportedID(lostKey), "")

		c.runImportSession(func(session *importclient.Session) {
			require.Equal(c.t, 1, session.CountMissingFiles())
		})
	})
}
