package fencing

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUploadThatGot507IsNotSavedAfterAMetadataRestart(t *testing.T) {
	for name, isReplicaDown := range map[string]bool{"all replicas run": false, "one replica is down": true} {
		// getLaterStatuses returns the statuses of reads after a refused upload and the restart.
		getLaterStatuses := func(c *cluster, fullServers []*server, expectedStatus int) []int {
			c.saveFiles(1)
			id := c.assign()
			for _, s := range fullServers {
				s.mounts[0].Load().SetCapacity(1)
			}
			c.expect(expectedStatus, http.MethodPut, fullServers[0], id, strings.Repeat("refused ", 4096))
			time.Sleep(time.Second)
			for _, s := range fullServers[1:] {
				s.mounts[0].Load().SetCapacity(1 << 40)
			}
			if isReplicaDown {
				c.powerOff(fullServers[0])
			}
			c.restartMetadata()
			time.Sleep(10 * time.Second)
			return c.listStatuses(id, c.listServers()...)
		}
		t.Run(name+"/three full disks", func(t *testing.T) {
			simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
				require.Equal(c.t, []int{http.StatusNotFound}, getLaterStatuses(c, servers, http.StatusInsufficientStorage))
			})
		})
		t.Run(name+"/two full disks", func(t *testing.T) {
			simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
				// The third replica has stored the content, so the outcome is open.
				statuses := getLaterStatuses(c, servers[:2], http.StatusServiceUnavailable)
				if isReplicaDown {
					require.Contains(c.t, [][]int{{http.StatusOK}, {http.StatusNotFound}}, statuses)
				} else {
					require.Equal(c.t, []int{http.StatusNotFound}, statuses)
				}
			})
		})
	}
}
