package fencing

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// dropWithFullCatalogs returns a check that servers[0] has erased its replica.
func (c *cluster) dropWithFullCatalogs(servers []*server) (checkErasure func(require.TestingT)) {
	id := c.saveFiles(1)[0]
	c.sealAndCompact(id)
	failCatalogWrites(servers)
	c.expect(http.StatusAccepted, http.MethodDelete, servers[0], id, "")
	time.Sleep(time.Minute)
	require.Contains(c.t, c.expect(http.StatusNotFound, http.MethodGet, servers[0], id, ""), "was dropped")
	names, err := servers[0].mounts[0].Load().ReadDir("/data")
	require.NoError(c.t, err)
	volumeID, _, _ := strings.Cut(id, ",")
	return func(t require.TestingT) {
		for _, name := range names {
			require.False(t, strings.HasPrefix(name, volumeID+"-"), name)
		}
	}
}

func TestDroppedVolumeIsErasedWithAFullCatalog(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) { c.dropWithFullCatalogs(servers)(c.t) })
}
