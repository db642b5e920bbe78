package fencing

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/knownbug"
)

func TestUploadThatGot507IsNotSavedAfterAMetadataRestart(t *testing.T) {
	for name, isReplicaDown := range map[string]bool{"all replicas run": false, "one replica is down": true} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
				c.saveFiles(1)
				id := c.assign()
				for _, s := range servers[:2] {
					s.mounts[0].Load().SetCapacity(1)
				}
				c.expect(http.StatusInsufficientStorage, http.MethodPut, servers[0], id, strings.Repeat("refused ", 4096))
				time.Sleep(time.Second)
				servers[1].mounts[0].Load().SetCapacity(1 << 40)
				if isReplicaDown {
					c.powerOff(servers[0])
				}
				c.restartMetadata()
				time.Sleep(10 * time.Second)
				statuses := c.listStatuses(id, c.listServers()...)
				require.Subset(c.t, []int{http.StatusOK, http.StatusNotFound}, statuses)
				checkStatuses := func(t require.TestingT) { require.Equal(t, []int{http.StatusNotFound}, statuses) }
				if isReplicaDown {
					knownbug.ExpectFailure(c.t, "An upload that got 507 can turn out saved", checkStatuses)
				} else {
					checkStatuses(c.t)
				}
			})
		})
	}
}
