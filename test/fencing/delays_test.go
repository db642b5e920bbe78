package fencing

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// metadataFaults take one metadata node away. To the other nodes, a partition is the same as a pause.
var metadataFaults = map[string]func(c *cluster, index int){
	"crash": func(c *cluster, index int) { c.powerOffMetadataNode(index) },
	"partition": func(c *cluster, index int) {
		c.network.cut(c.metadataEndpoints[index], c.metadataEndpoints...)
		for _, s := range c.listServers() {
			c.network.cut(c.metadataEndpoints[index], s.endpoint)
		}
	},
}

func (c *cluster) expectWithinOneSecond(expectedStatus int, method, address, path, body string) {
	c.t.Helper()
	startTime := time.Now()
	status, reply := c.send(method, address, path, body)
	require.Equal(c.t, expectedStatus, status, "%s %s: %s", method, path, reply)
	require.Less(c.t, time.Since(startTime), time.Second, "%s %s", method, path)
}

// Each request starts at the simulated instant of the fault.
func TestMinorityRefusesWritesWithinOneSecond(t *testing.T) {
	for faultName, injectFault := range metadataFaults {
		for _, requestName := range []string{"assign", "upload", "delete"} {
			t.Run(faultName+", "+requestName, func(t *testing.T) {
				simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
					request := map[string]struct{ method, address, path, body string }{
						"assign": {http.MethodGet, c.metadataAddresses[0], "dir/assign", ""},
						"upload": {http.MethodPut, servers[0].address, c.assign(), "refused"},
						"delete": {http.MethodDelete, servers[0].address, c.saveFiles(1)[0], ""},
					}[requestName]
					injectFault(c, 1)
					injectFault(c, 2)
					for range 3 {
						c.expectWithinOneSecond(http.StatusServiceUnavailable, request.method, request.address, request.path, request.body)
					}
				})
			})
		}
	}
}

func TestFaultyMetadataNodeDelaysCommitsByUnderOneSecond(t *testing.T) {
	for faultName, injectFault := range metadataFaults {
		for faultyIndex := range 3 {
			t.Run(fmt.Sprint(faultName, " of node ", faultyIndex), func(t *testing.T) {
				simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
					ids := []string{c.assign(), c.assign(), c.assign()}
					injectFault(c, faultyIndex)
					for index, s := range servers {
						c.expectWithinOneSecond(http.StatusCreated, http.MethodPut, s.address, ids[index], "saved")
						c.expectWithinOneSecond(http.StatusAccepted, http.MethodDelete, s.address, ids[index], "")
						c.expectWithinOneSecond(http.StatusOK, http.MethodGet, c.metadataAddresses[(faultyIndex+1)%3], "dir/assign", "")
					}
				})
			})
		}
	}
}
