package fencing

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// repairTime is enough for a replica to compare itself with the metadata, and to fetch what it lacks.
const repairTime = 20 * time.Second

var threeServers = []int{1, 1, 1}

func (c *cluster) expect(expectedStatus int, method string, s *server, id, body string) string {
	c.t.Helper()
	status, reply := c.send(method, s.address, id, body)
	require.Equal(c.t, expectedStatus, status, "%s %s at %s: %s", method, id, s.address, reply)
	return reply
}

// sendToAny repeats a request at every server until one gives expectedStatus.
func (c *cluster) sendToAny(expectedStatus int, method, id, body string) {
	c.t.Helper()
	require.True(c.t, slices.ContainsFunc(c.listServers(), func(s *server) bool {
		status, _ := c.send(method, s.address, id, body)
		return status == expectedStatus
	}), "%s %s", method, id)
}

// saveFiles returns the ids of new files, each of which has its id as content.
func (c *cluster) saveFiles(count int) (ids []string) {
	c.t.Helper()
	for range count {
		id := c.assign()
		c.sendToAny(http.StatusCreated, http.MethodPut, id, id)
		ids = append(ids, id)
	}
	time.Sleep(time.Second)
	return ids
}

// saveFilesOnEachDisk is saveFiles for one file on each disk of s.
func (c *cluster) saveFilesOnEachDisk(s *server) (ids []string) {
	c.t.Helper()
	for _, device := range s.mounts.ListDisks() {
		var id string
		c.waitUntil("an id is assigned to the disk", func() bool {
			id = c.assign()
			parsed, err := fileid.Parse(id)
			require.NoError(c.t, err)
			names, _ := device.ReadDir("/data")
			if slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, fmt.Sprint(parsed.Volume, "-")) }) {
				return true
			}
			// An idle cluster assigns from a few volumes only.
			_, _ = protocol.SealVolume.Call(c.t.Context(), c.admin, &protocol.SealVolumeRequest{Volume: parsed.Volume})
			return false
		})
		c.sendToAny(http.StatusCreated, http.MethodPut, id, id)
		ids = append(ids, id)
	}
	time.Sleep(time.Second)
	return ids
}

func (c *cluster) listServedFiles(s *server, ids []string) []string {
	return slices.DeleteFunc(slices.Clone(ids), func(id string) bool {
		status, content := c.send(http.MethodGet, s.address, id, "")
		return status != http.StatusOK || content != id
	})
}

func (c *cluster) requireRefusal(s *server, reason string) {
	c.t.Helper()
	c.waitUntil("the status has the refusal", func() bool { return strings.Contains(c.metadata[0].ListRefusedServers()[s.address], reason) })
	require.ErrorContains(c.t, s.checkReady(), reason)
}

func TestMovedDiskKeepsItsReplicas(t *testing.T) {
	for name, movedDiskStartsFirst := range map[string]bool{"moved disk starts first": true, "kept disk starts first": false} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, []int{2, 1, 1}, func(c *cluster, servers []*server) {
				ids := c.saveFilesOnEachDisk(servers[0])
				disks, addresses := c.powerOff(servers[0]), []string{servers[0].address, c.newAddress()}
				if movedDiskStartsFirst {
					slices.Reverse(addresses)
				}
				first, second := c.startReady(addresses[0], disks[0]), c.startReady(addresses[1], disks[1])
				time.Sleep(repairTime)
				require.NotEqual(c.t, c.getServerID(first), c.getServerID(second))
				require.Len(c.t, c.getStatus().Servers, 4)
				c.powerOff(servers[1])
				c.powerOff(servers[2])
				served := [][]string{c.listServedFiles(first, ids), c.listServedFiles(second, ids)}
				require.NotEmpty(c.t, served[0])
				require.NotEmpty(c.t, served[1])
				require.ElementsMatch(c.t, ids, slices.Concat(served...))
				require.Zero(c.t, first.countFetchedFiles()+second.countFetchedFiles())
			})
		})
	}
}

func TestSwappedDisksKeepTheirReplicas(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		ids, firstID := c.saveFiles(10), c.getServerID(servers[0])
		firstDisks, secondDisks := c.powerOff(servers[0]), c.powerOff(servers[1])
		swapped := []*server{c.startReady(servers[0].address, secondDisks...), c.startReady(servers[1].address, firstDisks...)}
		require.Equal(c.t, firstID, c.getServerID(swapped[1]))
		ids = append(ids, c.saveFiles(10)...)
		for _, s := range swapped {
			require.Equal(c.t, ids, c.listServedFiles(s, ids))
			require.Zero(c.t, s.countFetchedFiles())
		}
	})
}

func TestDiskThatJoinsAnotherReplicaOfItsVolumesIsSeparated(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		ids := c.saveFiles(20)
		merged := c.startReady(servers[1].address, slices.Concat(c.powerOff(servers[0]), c.powerOff(servers[1]))...)
		require.Equal(c.t, ids, c.listServedFiles(merged, ids))
		c.waitUntil("one server has both disks", func() bool { return len(c.getStatus().Servers) == 2 })
		added := c.startReady(c.newAddress(), newDisk())
		c.waitUntil("the new server has every file", func() bool {
			time.Sleep(5 * time.Second)
			return len(c.getStatus().Moves) == 0 && int(added.countFetchedFiles()) == len(ids)
		})
		require.Equal(c.t, ids, c.listServedFiles(merged, ids))
	})
}

func TestDiskMovesToARunningServer(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		ids, emptyBay := c.saveFiles(20), newDisk()
		emptyBay.SetHook(func(vfs.Operation, string) error { return syscall.EIO })
		target := c.startReady(c.newAddress(), newDisk(), emptyBay)
		target.mounts[1].Store(c.powerOff(servers[0])[0])
		c.sendToAny(http.StatusAccepted, http.MethodDelete, ids[0], "")
		c.waitUntil("the stopped server has no disk left", func() bool { return len(c.getStatus().Servers) == 3 })
		time.Sleep(time.Second)
		require.Equal(c.t, ids[1:], c.listServedFiles(target, ids))
		require.Zero(c.t, target.countFetchedFiles())
	})
}

func TestServerThatLosesItsIDServesNoDeletedFile(t *testing.T) {
	simulate(t, 1, []int{2, 1, 1}, func(c *cluster, servers []*server) {
		ids, original := c.saveFilesOnEachDisk(servers[0]), servers[0]
		require.Equal(c.t, ids, c.listServedFiles(original, ids))
		c.network.cut(original.endpoint, c.metadataEndpoints...)
		c.startReady(c.newAddress(), original.copyDisks()[1])
		time.Sleep(2 * time.Minute) // The replicas on the other disk are replaced.
		c.network.restoreLinks()
		time.Sleep(time.Second)
		for _, id := range ids {
			c.expect(http.StatusAccepted, http.MethodDelete, servers[1], id, "")
		}
		require.Empty(c.t, c.listServedFiles(original, ids))
		c.requireRefusal(original, "superseded")
	})
}

func TestServerThatLosesOneDiskKeepsTheOthers(t *testing.T) {
	simulate(t, 1, []int{3, 1, 1}, func(c *cluster, servers []*server) {
		ids, original := c.saveFilesOnEachDisk(servers[0]), servers[0]
		require.Equal(c.t, ids, c.listServedFiles(original, ids))
		c.network.cut(original.endpoint, c.metadataEndpoints...)
		clone := c.startReady(c.newAddress(), original.copyDisks()[1])
		moved := c.listServedFiles(clone, ids)
		require.NotEmpty(c.t, moved)
		for _, id := range moved {
			c.expect(http.StatusAccepted, http.MethodDelete, clone, id, "")
		}
		c.network.restoreLinks()
		c.waitUntilReady(original)
		require.ElementsMatch(c.t, ids, append(c.listServedFiles(original, ids), moved...))
		c.powerOff(clone)
		time.Sleep(2 * time.Minute)
		require.Contains(c.t, c.expect(http.StatusOK, http.MethodGet, original, "status", ""), "another server has registered this disk")
	})
}

func TestEmptyServerAtAReusedAddressGetsItsOwnID(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		ids, originalID := c.saveFiles(10), c.getServerID(servers[0])
		disks := c.powerOff(servers[0])
		empty, returned := c.startReady(servers[0].address, newDisk()), c.startReady(c.newAddress(), disks...)
		for range 10 {
			require.Equal(c.t, originalID, c.getServerID(returned))
			require.Equal(c.t, uint32(4), c.getServerID(empty))
		}
		require.Equal(c.t, ids, c.listServedFiles(returned, ids))
	})
}

func TestWipedServerReplacesItsPredecessor(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		ids := c.saveFiles(10)
		c.powerOff(servers[0])
		wiped := c.startReady(servers[0].address, newDisk())
		c.waitUntil("the predecessor is removed", func() bool { return len(c.getStatus().Servers) == 3 })
		c.powerOff(servers[1])
		c.powerOff(servers[2])
		require.Equal(c.t, ids, c.listServedFiles(wiped, ids))
	})
}

func TestCloneIsRefusedWhileTheOriginalRuns(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		clone := c.start(c.newAddress(), servers[0].copyDisks()...)
		c.requireRefusal(clone, "in use by the running server at "+servers[0].address)
		c.expect(http.StatusServiceUnavailable, http.MethodPut, clone, c.assign(), "content")
		c.requireRefusal(clone, "restart this one")
		require.NoError(c.t, servers[0].checkReady())
		c.powerOff(servers[0])
		time.Sleep(5 * time.Second)
		require.Error(c.t, clone.checkReady())
		c.powerOff(clone)
		c.waitUntil("the status has no refusal", func() bool { return len(c.metadata[0].ListRefusedServers()) == 0 })
	})
}

func TestVoteOfASupersededProcessIsNotCommitted(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		c.saveFiles(1)
		original, id := servers[0], c.assign()
		// The original and one peer store the first content, and their commit is delayed.
		for _, s := range servers[:2] {
			c.network.cut(s.endpoint, append(slices.Clone(c.metadataEndpoints), servers[2].endpoint)...)
		}
		time.Sleep(time.Second)
		disks, firstStatus := original.copyDisks(), make(chan int, 1)
		go func() {
			status, _ := c.send(http.MethodPut, servers[1].address, id, "first")
			firstStatus <- status
		}()
		clone := c.start(c.newAddress(), disks...)
		c.waitUntilReady(clone)
		c.expect(http.StatusCreated, http.MethodPut, clone, id, "second")
		c.network.restoreLinks()
		require.Equal(c.t, http.StatusConflict, <-firstStatus)
		c.requireRefusal(original, "superseded")
		for _, s := range []*server{clone, servers[1], servers[2]} {
			require.Equal(c.t, "second", c.expect(http.StatusOK, http.MethodGet, s, id, ""))
		}
		// It does not register again, even once its successor has stopped.
		c.powerOff(clone)
		time.Sleep(repairTime)
		require.ErrorContains(c.t, original.checkReady(), "superseded")
	})
}

// restoreTwice returns a server whose disk has the content of a failed upload, while the metadata has its held bit.
func (c *cluster) restoreTwice(servers []*server) (restored *server, id string) {
	c.saveFiles(1)
	restored, id = servers[0], c.assign()
	older := restored.copyDisks()
	c.network.cut(restored.endpoint, servers[1].endpoint, servers[2].endpoint)
	c.expect(http.StatusCreated, http.MethodPut, servers[1], id, "saved")
	c.network.cut(restored.endpoint, c.metadataEndpoints...)
	c.expect(http.StatusServiceUnavailable, http.MethodPut, restored, id, "failed")
	newer := c.powerOff(restored)
	c.network.restoreLinks()
	restored = c.startReady(restored.address, older...)
	time.Sleep(repairTime)
	require.Equal(c.t, 1.0, restored.countFetchedFiles())
	c.powerOff(restored)
	return c.startReady(restored.address, newer...), id
}

func TestDiskThatIsRestoredTwiceServesTheSavedContent(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		restored, id := c.restoreTwice(servers)
		c.expect(http.StatusConflict, http.MethodPut, restored, id, "failed")
		require.Equal(c.t, "saved", c.expect(http.StatusOK, http.MethodGet, restored, id, ""))
	})
}

func TestOutdatedDiskDoesNotVoteForContentThatLost(t *testing.T) {
	for name, failedContent := range map[string]string{"one record": "failed", "streamed": strings.Repeat("f", 9<<20)} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
				c.saveFiles(1)
				id, older := c.assign(), servers[0].copyDisks()
				// Servers 0 and 2 store failedContent, and its commit is lost.
				c.network.cut(servers[0].endpoint, append(slices.Clone(c.metadataEndpoints), servers[1].endpoint)...)
				c.expect(http.StatusServiceUnavailable, http.MethodPut, servers[0], id, failedContent)
				newer, thirdDisks := c.powerOff(servers[0]), c.powerOff(servers[2])
				restored := c.startReady(servers[0].address, older...)
				c.expect(http.StatusCreated, http.MethodPut, restored, id, "saved")
				c.powerOff(restored)
				holderDisks := c.powerOff(servers[1]) // Repair has no source.

				c.startReady(servers[0].address, newer...)
				c.expect(http.StatusServiceUnavailable, http.MethodPut, c.startReady(servers[2].address, thirdDisks...), id, failedContent)
				c.startReady(servers[1].address, holderDisks...)
				time.Sleep(time.Second)
				for _, s := range c.listServers() {
					require.Equal(c.t, "saved", c.expect(http.StatusOK, http.MethodGet, s, id, ""))
				}
			})
		})
	}
}

func TestOutdatedDiskIsDistrustedUntilItIsCompared(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		restored, id := c.restoreTwice(servers)
		c.powerOff(servers[1])
		holderDisks := c.powerOff(servers[2])
		for _, uptime := range []time.Duration{0, repairTime} {
			time.Sleep(uptime)
			restored = c.startReady(restored.address, c.powerOff(restored)...)
			c.expect(http.StatusServiceUnavailable, http.MethodGet, restored, id, "")
		}
		holder := c.startReady(servers[2].address, holderDisks...)
		time.Sleep(2 * repairTime)
		c.powerOff(holder)
		restored = c.startReady(restored.address, c.powerOff(restored)...)
		require.Equal(c.t, "saved", c.expect(http.StatusOK, http.MethodGet, restored, id, ""))
	})
}

func TestFilesAreReadableAfterEveryDiskIsRestored(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		ids := c.saveFiles(10)
		var backups [][]disk
		for _, s := range servers {
			backups = append(backups, s.copyDisks())
			c.powerOff(c.startReady(s.address, c.powerOff(s)...))
		}
		for index, s := range servers {
			servers[index] = c.startReady(s.address, backups[index]...)
		}
		time.Sleep(time.Second)
		for _, s := range servers {
			require.Equal(c.t, ids, c.listServedFiles(s, ids))
		}
	})
}
