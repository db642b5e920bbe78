package fencing

import (
	"errors"
	"io/fs"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

const (
	savedContent = "content of the saved file"
	// headerByteOffset is relative to the start of a record's content.
	headerByteOffset = -20
)

func (c *cluster) saveContent(s *server) string {
	id := c.assign()
	c.expect(http.StatusCreated, http.MethodPut, s, id, savedContent)
	return id
}

// loseMetadataAndHeaders wipes the metadata nodes, and restarts the running servers after a power loss that corrupts the record header of savedContent.
func (c *cluster) loseMetadataAndHeaders(removesIndex bool) {
	running, disks := c.powerOffAll()
	for _, devices := range disks {
		c.flipByte(devices[0], savedContent, headerByteOffset)
		if removesIndex {
			replica, _, _ := strings.Cut(c.findDataFile(devices[0], savedContent), ".")
			if err := devices[0].Remove("/data/" + replica + ".index"); !errors.Is(err, fs.ErrNotExist) {
				require.NoError(c.t, errors.Join(err, devices[0].SyncDir("/data")))
			}
		}
	}
	c.wipeMetadataNodes(0, 1, 2)
	c.restartAll(running, disks)
}

// waitUntilCopiesAreRepaired returns once a server has fetched a file, and three serve savedContent under id.
func (c *cluster) waitUntilCopiesAreRepaired(id string) {
	c.waitUntil("the corrupt copies are repaired", func() bool {
		time.Sleep(time.Second)
		servingCount, fetchedCount := 0, 0.0
		for _, s := range c.listServers() {
			if _, reply := c.send(http.MethodGet, s.address, id, ""); reply == savedContent {
				servingCount++
			}
			fetchedCount += s.countFetchedFiles()
		}
		return servingCount >= len(threeServers) && fetchedCount > 0
	})
}

func TestRecoveryCommitsAFileWithTwoCorruptHeadersAndAnAbsentReplica(t *testing.T) {
	for name, test := range map[string]struct {
		uptime   time.Duration // Of the absent replica, after the upload.
		isSealed bool
	}{
		"open volume":                    {uptime: 6 * time.Second},
		"sealed volume":                  {uptime: 6 * time.Second, isSealed: true},
		"the absent replica has no mark": {uptime: 50 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
				c.saveFiles(1)
				c.sleepPastTick()
				id := c.saveContent(servers[0])
				if test.isSealed {
					c.sealImmediately(id)
				}
				time.Sleep(test.uptime)
				intact := c.powerOff(servers[2])
				require.NotEmpty(c.t, listFilesWith(intact[0], savedContent))
				time.Sleep(6 * time.Second)
				c.loseMetadataAndHeaders(false)
				require.EqualValues(c.t, 2, c.recoverMetadata().LiveFileCount)
				c.recoverWith(servers[2].address, intact)
				c.waitUntilCopiesAreRepaired(id)
			})
		})
	}
}

func TestRetiredTargetSuppliesAFileWithCorruptHeadersAfterARecovery(t *testing.T) {
	for name, isPresent := range map[string]bool{"present": true, "absent": false} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
				// The failed upload pins the key, so the recovery compares its copies.
				c.saveFiles(1)
				id := c.assign()
				c.network.cut(servers[0].endpoint, servers[1].endpoint, servers[2].endpoint)
				c.expect(http.StatusServiceUnavailable, http.MethodPut, servers[0], id, "wrong")
				c.expect(http.StatusCreated, http.MethodPut, servers[1], id, savedContent)
				c.network.restoreLinks()
				time.Sleep(repairTime)
				address, intact := c.rollBackMove(servers, id, savedContent)
				c.loseMetadataAndHeaders(false)
				if isPresent {
					c.start(address, intact...)
					require.Zero(c.t, c.recoverMetadata().UndecidedFileCount)
				} else {
					require.EqualValues(c.t, 1, c.recoverMetadata().UndecidedFileCount)
					c.recoverWith(address, intact)
				}
				c.waitUntilCopiesAreRepaired(id)
			})
		})
	}
}

func TestFileThatARecoveryMissedIsNoFailedUpload(t *testing.T) {
	for name, isRetired := range map[string]bool{"member": false, "retired source": true} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
				id := c.saveContent(servers[0])
				c.sealImmediately(id)
				time.Sleep(repairTime)
				intact := c.powerOff(servers[2])
				if isRetired {
					c.moveReplica(id, servers[2], c.startReady(c.newAddress(), newDisk()))
				}
				c.loseMetadataAndHeaders(true)
				c.recoverMetadata()
				time.Sleep(5 * time.Second)
				require.Equal(c.t, []int{http.StatusServiceUnavailable}, c.listStatuses(id, c.listServers()...))

				listed, err := protocol.ListUncommittedFiles.Call(c.t.Context(), c.admin, new(protocol.ListFilesRequest))
				require.NoError(c.t, err)
				require.Empty(c.t, listed.Volumes)
				require.Equal(c.t, []string{servers[2].address}, listed.AbsentServers)
				require.Contains(c.t, c.metadata[0].ListWaitingVolumes()["incomplete"], c.parseVolume(id))

				require.EqualValues(c.t, 1, c.recoverWith(servers[2].address, intact).LiveFileCount)
				c.waitUntilCopiesAreRepaired(id)
			})
		})
	}
}
