package fencing

import (
	"net/http"
	"testing"
	"time"
)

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
				c.requireRefusedEverywhere(savedID)
				c.requireRefusedEverywhere(deletedID)

				c.send(http.MethodDelete, running.address, deletedID, "") // It takes effect, whatever its status.
				c.acceptLoss(savedID, deletedID)
				c.expectEverywhere(http.StatusNotFound, deletedID, "deleted")
				c.expectEverywhere(http.StatusNotFound, savedID, "never saved")
			})
		})
	}
}

func TestUploadWhoseRepeatsFailUntilTheSealIsNotDenied(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		c.saveFiles(1)
		id := c.assign()
		time.Sleep(10 * time.Second) // The creation of further volumes would sync the commit mark.
		disks := c.loseLastCommands(func() { c.expect(http.StatusCreated, http.MethodPut, servers[0], id, "saved") })
		running := c.listServers()
		c.network.cut(running[0].endpoint, running[1].endpoint)
		time.Sleep(70 * time.Second)
		c.requireSealed(id)
		c.requireRefusedEverywhere(id)

		c.network.restoreLinks()
		c.recoverWith(servers[0].address, disks)
		c.expectEverywhere(http.StatusOK, id, "saved")
	})
}
