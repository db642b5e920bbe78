package fencing

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/volume/volumeserver"
	"github.com/mosaic-lens/smalti/test/knownbug"
)

// supersedingDeletes each call deleteAt with a copy of the disks of originals, which keep running without the log.
var supersedingDeletes = map[string]func(c *cluster, originals []*server, deleteAt func(*server)){
	"copies at the same addresses": func(c *cluster, originals []*server, deleteAt func(*server)) {
		var clones []*server
		for _, original := range originals {
			clones = append(clones, c.startReady(original.address, original.copyDisks()...))
			c.network.closeConnections(original.endpoint)
		}
		deleteAt(clones[0])
		for index, original := range originals {
			c.powerOff(clones[index])
			c.network.restoreListener(original.endpoint)
		}
	},
	"a false confirm-stopped": func(c *cluster, originals []*server, deleteAt func(*server)) {
		var clones []*server
		for _, original := range originals {
			clones = append(clones, c.startReady(c.newAddress(), original.copyDisks()...))
		}
		_, err := protocol.ConfirmStopped.Call(c.t.Context(), c.admin, &protocol.ServerAddresses{Addresses: []string{originals[0].address}})
		require.NoError(c.t, err)
		deleteAt(clones[0])
	},
}

// checkSupersededReads calls check with the distinct statuses of the lookup of a deleted file, and of its reads at the superseded servers.
func checkSupersededReads(t *testing.T, options options, check func(t *testing.T, statuses []int)) {
	for name, deleteFile := range supersedingDeletes {
		t.Run(name, func(t *testing.T) {
			simulateWith(t, 1, threeServers, options, func(c *cluster, originals []*server) {
				id := c.saveFiles(1)[0]
				c.cutFromMetadata(originals...)
				time.Sleep(time.Minute)
				deleteFile(c, originals, func(s *server) { c.expect(http.StatusAccepted, http.MethodDelete, s, id, "") })
				time.Sleep(5 * time.Second)
				check(c.t, c.listStatuses(id, originals...))
			})
		})
	}
}

func TestSupersededServersServeNoDeletedFile(t *testing.T) {
	checkSupersededReads(t, options{hasDefaultReads: true}, func(t *testing.T, statuses []int) {
		require.Equal(t, []int{http.StatusNotFound, http.StatusServiceUnavailable}, statuses)
	})
}

func TestSupersededServersWithoutALeaseServeNoDeletedFile(t *testing.T) {
	skipWithDefaultReads(t)
	checkSupersededReads(t, options{}, func(t *testing.T, statuses []int) {
		knownbug.ExpectFailure(t, "With `outage-reads`, superseded servers can serve deleted files", `should not contain 200`, func(t require.TestingT) {
			require.NotContains(t, statuses, http.StatusOK)
		})
	})
}

func TestOutageReadsNeedTheSettingAtEveryReplica(t *testing.T) {
	editConfig := func(config *volumeserver.Config) { config.OutageReads = config.Address != "v3:1" }
	simulateWith(t, 1, threeServers, options{editServerConfig: editConfig}, func(c *cluster, servers []*server) {
		id := c.saveFiles(1)[0]
		c.cutFromMetadata(servers...)
		require.Contains(c.t, c.expect(http.StatusServiceUnavailable, http.MethodGet, servers[0], id, ""), "v3:1 may lack a tombstone, or has outage-reads off")
		c.expectWithinOneSecond(http.StatusServiceUnavailable, http.MethodGet, servers[2].address, id, "")
	})
}
