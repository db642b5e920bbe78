package fencing

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/knownbug"
)

// expectWrongStatus marks wrongStatus among statuses as the known issue of restored metadata.
func (c *cluster) expectWrongStatus(wrongStatus int, statuses []int) {
	c.t.Helper()
	knownbug.ExpectFailure(c.t, "An undetected restore of the metadata answers wrongly", func(t require.TestingT) {
		require.NotContains(t, statuses, wrongStatus)
	})
}

// restoreWithoutWitnesses restores the metadata to before an upload and a delete, and starts only the server that missed both.
func (c *cluster) restoreWithoutWitnesses(servers []*server) (savedID, deletedID string, running *server) {
	deletedID, savedID = c.saveFiles(1)[0], c.assign()
	disks, backups := c.powerOff(servers[2]), c.backUpMetadata()
	c.expect(http.StatusCreated, http.MethodPut, servers[0], savedID, "saved")
	c.expect(http.StatusAccepted, http.MethodDelete, servers[0], deletedID, "")
	c.powerOffAll()
	c.restoreMetadata(backups)
	return savedID, deletedID, c.startReady(servers[2].address, disks...)
}

func TestRestoredMetadataAnswersCorrectlyAfterItsWitnessesAreGivenUp(t *testing.T) {
	for name, isDeclared := range map[string]bool{"by a declared loss": true, "by empty servers": false} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
				savedID, deletedID, running := c.restoreWithoutWitnesses(servers)
				time.Sleep(2 * time.Second)
				if isDeclared {
					c.declareLoss()
				} else {
					c.waitUntilReady(c.start(servers[0].address, newDisk()), c.start(servers[1].address, newDisk()))
				}
				time.Sleep(time.Second)
				if !isDeclared {
					c.requireRefusedEverywhere(savedID)
					c.requireRefusedEverywhere(deletedID)
					return
				}
				c.expectWrongStatus(http.StatusNotFound, c.listStatuses(savedID, running))
				c.expectWrongStatus(http.StatusOK, c.listStatuses(deletedID, running))
			})
		})
	}
}

func TestUploadWhoseRepeatsFailUntilTheSealIsNotDenied(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		c.saveFiles(1)
		id := c.assign()
		time.Sleep(10 * time.Second) // The creation of further volumes would sync the commit mark.
		c.loseLastCommands(func() { c.expect(http.StatusCreated, http.MethodPut, servers[0], id, "saved") })
		running := c.listServers()
		c.network.cut(running[0].endpoint, running[1].endpoint)
		time.Sleep(70 * time.Second)
		c.requireSealed(id)
		c.requireRefusedEverywhere(id)
	})
}
