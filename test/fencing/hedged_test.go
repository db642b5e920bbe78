package fencing

import (
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/mosaic-lens/smalti/internal/base/timeouts"
)

func TestSlowUploadSucceedsAfterItsHedgeWasSaved(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		c.saveFiles(1)
		c.expect(http.StatusCreated, http.MethodPut, servers[2], c.assign(), "opens the connections")
		id := c.assign()
		time.Sleep(time.Second)
		c.network.cut(servers[2].endpoint, servers[0].endpoint, servers[1].endpoint)
		var upload sync.WaitGroup
		upload.Go(func() {
			status, reply := c.send(http.MethodPut, servers[2].address, id, "content")
			assert.Equal(c.t, http.StatusCreated, status, reply)
		})
		time.Sleep(timeouts.Request - timeouts.LastStep/2) // The lookup that would explain a failure has ended.
		c.expect(http.StatusCreated, http.MethodPut, servers[0], id, "content")
		c.network.restoreLinks()
		c.network.cut(servers[2].endpoint, servers[0].endpoint)
		upload.Wait()
	})
}
