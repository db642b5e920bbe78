package fencing

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/meta/metaserver"
	"github.com/mosaic-lens/smalti/test/knownbug"
)

func bootstrapClusterVersion1(config metaserver.Config) error { return bootstrapLog(config, nil) }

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
				c.expectWrongStatus(http.StatusNotFound, c.listStatuses(savedID, running))
				c.expectWrongStatus(http.StatusOK, c.listStatuses(deletedID, running))
			})
		})
	}
}

func TestRestoreBeforeTheFinalizeServesNoDeletedFileWhileItsWitnessesAreDown(t *testing.T) {
	simulateBootstrap(t, 1, threeServers, bootstrapClusterVersion2, func(c *cluster, servers []*server) {
		_, deletedID, running := c.restoreWithoutWitnesses(servers)
		c.expectWrongStatus(http.StatusOK, c.listStatuses(deletedID, running))
	})
}

func TestRestoreUnderClusterVersion1DeniesNoFile(t *testing.T) {
	simulateBootstrap(t, 1, threeServers, bootstrapClusterVersion1, func(c *cluster, servers []*server) {
		c.saveFiles(1)
		id, backups := c.assign(), c.backUpMetadata()
		c.expect(http.StatusCreated, http.MethodPut, servers[0], id, "saved")
		time.Sleep(10 * time.Second) // Under a later version, every disk would sync a position that includes the commit.
		servers, disks := c.powerOffAll()
		c.restoreMetadata(backups)
		c.restartAll(servers, disks)
		time.Sleep(5 * time.Second)
		c.expectWrongStatus(http.StatusNotFound, c.listStatuses(id, c.listServers()...))
	})
}

func TestEarlierVolumeRefutesOlderDataFilesBeforeTheFinalize(t *testing.T) {
	for name, isRunning := range map[string]bool{"under a running process": true, "beside a later catalog": false} {
		t.Run(name, func(t *testing.T) {
			simulateBootstrap(t, 1, threeServers, bootstrapClusterVersion2, func(c *cluster, servers []*server) {
				holder, id, backup := c.repairAfterFailedUpload(servers)
				c.restoreDataFiles(holder, backup, isRunning)
				status, content := c.send(http.MethodGet, holder.address, id, "")
				require.NotZero(c.t, status, content)
				knownbug.ExpectFailure(c.t, "Backups without commit marks can bring back a failed upload", func(t require.TestingT) {
					require.NotEqual(t, "wrong", content)
				})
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
		c.expectWrongStatus(http.StatusNotFound, c.listStatuses(id, running...))
	})
}
