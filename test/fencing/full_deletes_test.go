package fencing

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/knownbug"
)

func TestUnusedIDsAreDeletedOnTwoFullDisksWithoutTheThird(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		var unusedIDs []string // Their deletes use up the reserve of the catalogs.
		for range 10 {
			unusedIDs = append(unusedIDs, c.assignBatch(250)...)
		}
		savedID := c.saveFiles(1)[0]
		c.powerOff(servers[2])
		for _, s := range servers[:2] {
			s.mounts[0].Load().SetCapacity(1)
		}
		status, reply := http.StatusAccepted, ""
		for ; status == http.StatusAccepted && len(unusedIDs) > 0; unusedIDs = unusedIDs[1:] {
			status, reply = c.send(http.MethodDelete, servers[0].address, unusedIDs[0], "")
		}
		c.expect(http.StatusAccepted, http.MethodDelete, servers[0], savedID, "")
		knownbug.ExpectFailure(c.t, "A delete can get 503 on two completely full disks", `fewer than 2 replicas have recorded that`, func(t require.TestingT) {
			require.Equal(t, http.StatusAccepted, status, "%s, with %d ids left", reply, len(unusedIDs))
		})
	})
}
