package fencing

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// moveStarters start a move of volume that awaits the seal. Afterwards three servers run, and none opens the source.
var moveStarters = map[string]func(c *cluster, servers []*server, volume uint32){
	"replaced disk": func(c *cluster, servers []*server, _ uint32) { c.replaceDisk(servers[0]) },
	"two replicas on one server": func(c *cluster, servers []*server, _ uint32) {
		c.startReady(servers[1].address, append(c.powerOff(servers[1]), c.powerOff(servers[0])...)...)
		c.startReady(servers[0].address, newDisk())
		c.waitUntil("the moves have started", func() bool { return len(c.getStatus().Moves) > 0 })
		time.Sleep(2 * time.Second)
	},
	"source is down": func(c *cluster, servers []*server, volume uint32) {
		c.startMoveToNewServer(volume, servers[0])
		c.powerOff(servers[0])
	},
}

func (c *cluster) startMoveToNewServer(volume uint32, source *server) (target *server) {
	target = c.startReady(c.newAddress(), newDisk())
	time.Sleep(time.Second)
	_, err := protocol.MoveReplica.Call(c.t.Context(), c.admin, &protocol.MoveReplicaRequest{Volume: volume, Source: source.address, Target: target.address})
	require.NoError(c.t, err)
	time.Sleep(2 * time.Second)
	return target
}

// runWithoutSourceAndOneServer calls the test that prepare returns for each of moveStarters, and each server that can then be down.
func runWithoutSourceAndOneServer(t *testing.T, prepare func(c *cluster) (volume uint32, test func())) {
	for name, startMove := range moveStarters {
		for absentIndex := range 3 {
			t.Run(fmt.Sprintf("%s,absentIndex=%d", name, absentIndex), func(t *testing.T) {
				simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
					volume, test := prepare(c)
					startMove(c, servers, volume)
					require.NotZero(c.t, c.getStatus().MoveCount)
					c.powerOff(c.listServers()[absentIndex])
					test()
				})
			})
		}
	}
}

func TestTargetAcknowledgesDeletesForItsAbsentSource(t *testing.T) {
	runWithoutSourceAndOneServer(t, func(c *cluster) (uint32, func()) {
		ids := c.saveBatch(3)
		return c.parseVolume(ids[0]), func() {
			for index, s := range c.listServers() {
				c.expectWithinOneSecond(http.StatusAccepted, http.MethodDelete, s.address, ids[index], "")
			}
		}
	})
}

func TestTargetAcknowledgesRecordedDeletesForItsAbsentSource(t *testing.T) {
	runWithoutSourceAndOneServer(t, func(c *cluster) (uint32, func()) {
		c.startMigration()
		return c.getFirstPart(), func() {
			record := &protocol.ChangeImportRequest{Action: protocol.ChangeImportRequest_RECORD_DELETE, Source: sourceWithPart, NeedleKey: 2}
			_, err := protocol.ChangeImport.Call(c.t.Context(), c.admin, record)
			require.NoError(c.t, err)
		}
	})
}

func TestRestoreUndoesNoDeleteThatATargetAcknowledged(t *testing.T) {
	for _, test := range []struct{ hasMove, isWitnessDraining bool }{{false, false}, {true, false}, {true, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
				id := c.saveBatch(2)[0]
				backups := c.backUpMetadata()
				target := c.startMoveToNewServer(c.parseVolume(id), servers[0])
				if test.isWitnessDraining {
					spare := c.startReady(c.newAddress(), newDisk())
					c.powerOff(spare)
					time.Sleep(10 * time.Second) // The drain starts no move to an unreachable server.
					require.NoError(c.t, c.drainServer(servers[1]))
				}
				sourceDisks, otherDisks := c.powerOff(servers[0]), c.powerOff(servers[2])
				if test.hasMove {
					time.Sleep(time.Second)
					backups = c.backUpMetadata()
				}
				c.expect(http.StatusAccepted, http.MethodDelete, servers[1], id, "")
				c.powerOff(servers[1])
				targetDisks := c.powerOff(target)
				c.restoreMetadata(backups)
				running := []*server{c.start(servers[0].address, sourceDisks...), c.start(servers[2].address, otherDisks...)}
				for range 5 {
					time.Sleep(time.Second)
					require.Equal(c.t, []int{http.StatusServiceUnavailable}, c.listStatuses(id, running...))
				}
				if test.hasMove {
					target = c.start(target.address, targetDisks...)
					if !pollUntil(30*time.Second, func() bool { return target.checkReady() == nil }) {
						// The target has synced a position after the backup, so it reveals the restore.
						require.ErrorContains(c.t, c.metadata[0].CheckReady(c.t.Context()), "halted")
						require.Equal(c.t, []int{http.StatusServiceUnavailable}, c.listStatuses(id, running...))
						c.recoverMetadata()
						if test.isWitnessDraining { // The spare is a second absent server.
							require.Subset(c.t, []int{http.StatusNotFound, http.StatusServiceUnavailable}, c.listStatuses(id, c.listServers()...))
							c.acceptLoss(id)
						}
					}
					c.waitForOnlyStatus(http.StatusNotFound, id)
				}
			})
		})
	}
}

func TestTargetWithoutStorageDelaysNoConfirmation(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		id := c.saveFiles(1)[0]
		target := c.startReady(c.newAddress(), newDisk())
		c.powerOff(servers[2])
		c.restartMetadata()
		time.Sleep(5 * time.Second)
		failCatalogWrites([]*server{target})
		_, err := protocol.MoveReplica.Call(c.t.Context(), c.admin, &protocol.MoveReplicaRequest{Volume: c.parseVolume(id), Source: servers[0].address, Target: target.address})
		require.NoError(c.t, err)
		for range 20 {
			require.Equal(c.t, []int{http.StatusOK}, c.listStatuses(id, servers[:2]...))
			time.Sleep(50 * time.Millisecond)
		}
	})
}

func TestRestoreUndoesNoDeleteWhenTheDiskOfASourceReturns(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		id := c.saveBatch(2)[0]
		sourceDisks := c.powerOff(servers[0])
		// A second disk keeps the server's id.
		sourceDisks = c.powerOff(c.startReady(servers[0].address, sourceDisks[0], newDisk()))
		target := c.startReady(servers[0].address, sourceDisks[1], newDisk())
		c.waitUntil("the moves have started", func() bool { return len(c.getStatus().Moves) > 0 })
		time.Sleep(2 * time.Second)
		otherDisks := c.powerOff(servers[2])
		time.Sleep(time.Second)
		backups := c.backUpMetadata()
		c.expect(http.StatusAccepted, http.MethodDelete, servers[1], id, "")
		witnessDisks := c.powerOff(servers[1])
		c.powerOff(target)
		c.restoreMetadata(backups)
		running := []*server{c.start(servers[0].address, sourceDisks[0]), c.start(servers[2].address, otherDisks...)}
		for range 20 {
			time.Sleep(time.Second)
			require.Equal(c.t, []int{http.StatusServiceUnavailable}, c.listStatuses(id, running...))
		}
		c.startReady(servers[1].address, witnessDisks...)
		c.waitForOnlyStatus(http.StatusNotFound, id)
	})
}
