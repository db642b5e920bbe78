package fencing

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEachCopyIsServedIfTheOthersAreLostSoonAfterTheUpload(t *testing.T) {
	for survivorIndex := range threeServers {
		simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
			c.saveFiles(1)
			id := c.assign()
			c.expect(http.StatusCreated, http.MethodPut, servers[0], id, id)
			time.Sleep(100 * time.Millisecond)
			for index, s := range servers {
				if index != survivorIndex {
					c.powerOff(s)
				}
			}
			require.Equal(c.t, id, c.expect(http.StatusOK, http.MethodGet, servers[survivorIndex], id, ""))
		})
	}
}

func TestReplicaThatCannotReachTheHoldersRefusesWithinASecond(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		c.saveFiles(1)
		c.network.cut(servers[0].endpoint, servers[1].endpoint, servers[2].endpoint)
		id := c.assign()
		c.expect(http.StatusCreated, http.MethodPut, servers[1], id, id)
		startTime := time.Now()
		c.expect(http.StatusServiceUnavailable, http.MethodGet, servers[0], id, "")
		require.Less(c.t, time.Since(startTime), time.Second)
	})
}
