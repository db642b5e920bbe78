package fencing

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/catalog"
	"github.com/mosaic-lens/smalti/internal/disk/diskguard"
	"github.com/mosaic-lens/smalti/internal/log/history"
)

var fourServers = []int{1, 1, 1, 1}

func (c *cluster) planLoss(absent ...*server) (*protocol.LossPlan, *protocol.ApplyLossRequest) {
	c.t.Helper()
	request := new(protocol.PlanLossRequest)
	for _, s := range absent {
		request.AbsentServers = append(request.AbsentServers, s.address)
	}
	plan, err := protocol.PlanLoss.Call(c.t.Context(), c.admin, request)
	require.NoError(c.t, err)
	return plan, &protocol.ApplyLossRequest{Plan: request, ExpectedDisks: plan.ListDiskIDs()}
}

func (c *cluster) applyLoss(_ *protocol.LossPlan, request *protocol.ApplyLossRequest) error {
	_, err := protocol.ApplyLoss.Call(c.t.Context(), c.admin, request)
	return err
}

// startFenced starts a server, all of whose disks must be fenced for reason.
func (c *cluster) startFenced(reason protocol.FenceReason, address string, disks ...disk) *server {
	c.t.Helper()
	s := c.start(address, disks...)
	c.waitUntil(address+" is refused", func() bool { return strings.Contains(fmt.Sprint(s.checkReady()), reason.Explain()) })
	c.requireRefusal(s, reason.Explain())
	return s
}

// describeStoredState returns the newest position of a disk, and the names of its replicas' files.
func (c *cluster) describeStoredState(device disk) string {
	_, positions, err := catalog.Open(diskguard.New(device, "/data"), "/data")
	require.NoError(c.t, err)
	names, err := device.ReadDir("/data")
	require.NoError(c.t, err)
	return fmt.Sprint(slices.MaxFunc(positions, history.ComparePositions), slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".data") }))
}

func (c *cluster) listDiskReasons() (reasons []string) {
	for _, described := range c.getStatus().Servers {
		for _, device := range described.Disks {
			reasons = append(reasons, device.Reason)
		}
	}
	return reasons
}

func TestDiskThatMissedARebuildIsFencedUntilTheNext(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		ids := c.saveFiles(2)
		outdated := c.powerOff(servers[2])
		c.expect(http.StatusAccepted, http.MethodDelete, servers[0], ids[0], "")
		absent, disks := c.powerOffAll()
		c.wipeMetadataNodes(0, 1, 2)
		c.start(servers[2].address, outdated...)
		c.recoverMetadata()
		for index, s := range absent {
			c.startFenced(protocol.MissedRebuild, s.address, disks[index]...)
		}
		c.expectEverywhere(http.StatusServiceUnavailable, ids[0], "")

		c.wipeMetadataNodes(0, 1) // The fenced servers keep running.
		c.recoverMetadata()
		time.Sleep(repairTime)
		c.expectEverywhere(http.StatusNotFound, ids[0], "")
		c.expectEverywhere(http.StatusOK, ids[1], ids[1])
	})
}

func TestFencedDiskStaysUnchangedWhileItsServerServes(t *testing.T) {
	for _, reason := range []protocol.FenceReason{protocol.MissedRebuild, protocol.DeclaredLost} {
		simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
			id := c.saveFiles(1)[0]
			fenced := c.powerOff(servers[2])[0]
			if reason == protocol.MissedRebuild {
				c.recoverAfterPowerLoss()
			} else {
				require.NoError(c.t, c.applyLoss(c.planLoss(servers[2])))
			}
			expected := c.describeStoredState(fenced)
			mixed := c.startReady(servers[2].address, fenced, newDisk())
			c.waitUntil("the status has the remedy", func() bool { return slices.Contains(c.listDiskReasons(), reason.Explain()) })
			c.waitUntilRepaired()
			c.expect(http.StatusOK, http.MethodGet, mixed, id, "")
			c.expect(http.StatusAccepted, http.MethodDelete, mixed, id, "")
			added := c.saveFiles(3)

			peer := c.metadataNodes[0].environment.Peers.Client(mixed.address)
			source, err := protocol.DescribeSource.Call(c.t.Context(), peer, new(protocol.Empty))
			require.NoError(c.t, err)
			fencedID := source.Disks[0].Disk
			named, err := protocol.ListEvidence.Call(c.t.Context(), peer, &protocol.ListEvidenceRequest{EndVolume: 1000, Disks: []uint64{fencedID}})
			require.NoError(c.t, err)
			request := &protocol.ListStoredDigestsRequest{Disk: fencedID, Volume: named.Evidence[0].VolumeId, Replica: named.Evidence[0].Replicas[0].Id}
			_, err = protocol.ListStoredDigests.Call(c.t.Context(), peer, request)
			require.ErrorContains(c.t, err, "no working disk")
			listed, err := protocol.ListEvidence.Call(c.t.Context(), peer, &protocol.ListEvidenceRequest{EndVolume: 1000})
			require.NoError(c.t, err)
			require.False(c.t, slices.ContainsFunc(listed.Evidence, func(evidence *protocol.Evidence) bool { return evidence.Disk == fencedID }))

			time.Sleep(time.Minute)
			disks := c.shutDown(mixed)
			require.Equal(c.t, expected, c.describeStoredState(disks[0]))
			require.NotEmpty(c.t, listFilesWith(disks[0], id))
			c.startFenced(reason, c.newAddress(), disks[0])
			require.Equal(c.t, added, c.listServedFiles(c.startReady(mixed.address, disks[1]), added))
		})
	}
}

func TestDeclaredLossOutlastsRebuilds(t *testing.T) {
	simulate(t, 1, fourServers, func(c *cluster, servers []*server) {
		ids := c.saveFiles(5)
		oldLogs, oldBackup := c.backUpMetadata(), servers[0].copyDisks()
		lost := c.powerOff(servers[3])
		require.NoError(c.t, c.applyLoss(c.planLoss(servers[3])))
		c.waitUntil("the metadata has forgotten the lost server", func() bool { return len(c.getStatus().Servers) == 3 })
		c.startFenced(protocol.DeclaredLost, servers[3].address, lost...)
		c.startFenced(protocol.DeclaredLost, c.newAddress(), oldBackup...)

		require.Len(c.t, c.recoverAfterPowerLoss().ExcludedSources, 2)
		c.restoreMetadata(oldLogs)
		time.Sleep(5 * time.Second)
		require.Len(c.t, c.recoverMetadata().ExcludedSources, 2+len(oldLogs))
		c.requireRefusal(c.listServers()[3], protocol.DeclaredLost.Explain())
		require.Equal(c.t, ids, c.listServedFiles(c.listServers()[0], ids))
	})
}

func TestPowerLossAtEachSyncOfADeclarationFencesNoSurvivor(t *testing.T) {
	type snapshot struct {
		logs, disks []disk
		isComplete  bool
	}
	simulate(t, 1, fourServers, func(c *cluster, servers []*server) {
		ids, survivors, lost := c.saveFiles(3), servers[:3], c.powerOff(servers[3])
		var logs, disks []disk
		for index, s := range survivors {
			logs, disks = append(logs, c.metadataNodes[index].disk), append(disks, s.mounts.ListDisks()...)
		}
		var mutex sync.Mutex
		var snapshots []snapshot
		var lastState string
		takeSnapshot := func(isComplete bool) {
			mutex.Lock()
			defer mutex.Unlock()
			current, state := snapshot{copyDisks(logs...), copyDisks(disks...), isComplete}, fmt.Sprint(isComplete)
			for _, device := range current.disks {
				_, positions, _ := catalog.Open(diskguard.New(device, "/data"), "/data")
				newest := slices.MaxFunc(positions, history.ComparePositions)
				state += fmt.Sprintln(newest.LossEpoch, newest.MinLossEpoch)
			}
			// Of the snapshots with equal epochs on the disks, the last has the longest log.
			if state == lastState {
				snapshots = snapshots[:len(snapshots)-1]
			}
			snapshots, lastState = append(snapshots, current), state
		}
		plan, request := c.planLoss(servers[3])
		for _, device := range disks {
			device.SetHook(func(operation vfs.Operation, _ string) error {
				if operation == vfs.OperationSync {
					takeSnapshot(false)
				}
				return nil
			})
		}
		require.NoError(c.t, c.applyLoss(plan, request))
		for _, device := range disks {
			device.SetHook(nil)
		}
		takeSnapshot(true)
		require.GreaterOrEqual(c.t, len(snapshots), 3)

		for _, crash := range snapshots {
			for _, losesMetadata := range []bool{false, true} {
				c.powerOffAll()
				c.restoreMetadata(copyDisks(crash.logs...))
				if losesMetadata {
					c.wipeMetadataNodes(0, 1, 2)
				}
				for index, s := range survivors {
					c.start(s.address, copyDisks(crash.disks[index])...)
				}
				if crash.isComplete {
					c.start(servers[3].address, copyDisks(lost...)...)
				}
				if losesMetadata {
					c.recoverMetadata()
				}
				c.waitUntilReady(c.listServers()[:3]...)
				if !crash.isComplete {
					require.NoError(c.t, c.applyLoss(c.planLoss(servers[3])))
					c.start(servers[3].address, copyDisks(lost...)...)
				}
				c.requireRefusal(c.listServers()[3], protocol.DeclaredLost.Explain())
				for _, id := range ids {
					statuses := c.listStatuses(id, c.listServers()[:3]...)
					require.Contains(c.t, statuses, http.StatusOK)
					require.Subset(c.t, []int{http.StatusOK, http.StatusTemporaryRedirect}, statuses)
				}
			}
		}
	})
}

func TestDeclarationRefusesAServerThatMayBeRestarting(t *testing.T) {
	simulate(t, 1, fourServers, func(c *cluster, servers []*server) {
		c.saveFiles(1)
		disks := c.powerOff(servers[3])
		time.Sleep(time.Minute)
		require.ErrorContains(c.t, c.applyLoss(c.planLoss()), "--absent "+servers[3].address)

		plan, request := c.planLoss(servers[3])
		c.startReady(servers[3].address, disks...)
		require.Error(c.t, c.applyLoss(plan, request))
		require.NoError(c.t, c.applyLoss(c.planLoss()))
		c.restartAll(c.powerOffAll())
		c.waitUntilReady(c.listServers()...)
	})
}

func TestServerThatWasPartitionedDuringADeclarationStopsServing(t *testing.T) {
	simulate(t, 1, fourServers, func(c *cluster, servers []*server) {
		id := c.saveFilesOnEachDisk(servers[3])[0]
		c.network.cut(servers[3].endpoint, c.metadataEndpoints...)
		time.Sleep(2 * time.Second)
		require.NoError(c.t, c.applyLoss(c.planLoss(servers[3])))
		c.network.restoreLinks()
		time.Sleep(10 * time.Second)
		c.expect(http.StatusServiceUnavailable, http.MethodGet, servers[3], id, "")
		c.startFenced(protocol.DeclaredLost, servers[3].address, c.powerOff(servers[3])...)
	})
}

func TestLostWitnessesOfARestoreHaltNoMetadataNode(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		c.saveFiles(1)
		outdated, backups := c.powerOff(servers[2]), c.backUpMetadata()
		time.Sleep(10 * time.Second)
		witnesses, disks := c.powerOffAll()
		c.restoreMetadata(backups)
		survivor := c.startReady(servers[2].address, outdated...)
		require.NoError(c.t, c.applyLoss(c.planLoss(witnesses...)))
		for index, s := range witnesses {
			c.startFenced(protocol.DeclaredLost, s.address, disks[index]...)
		}
		require.NoError(c.t, survivor.checkReady())
	})
}

func TestOriginalOfADiskWhoseBackupWasTheSourceOfARebuildIsFenced(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		c.saveFiles(1)
		backup := servers[2].copyDisks()
		c.saveFiles(1)
		_, disks := c.powerOffAll()
		c.wipeMetadataNodes(0, 1, 2)
		c.restartAll(servers, [][]disk{disks[0], disks[1], backup})
		c.recoverMetadata()
		c.powerOff(c.listServers()[2])
		original := c.startFenced(protocol.MissedRebuild, c.newAddress(), disks[2]...)
		plan, _ := c.planLoss()
		require.Equal(c.t, []string{original.address}, plan.UnregisteredLocations)
	})
}

func TestFullDisksSurviveARebuildAndADeclaration(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		id := c.saveFiles(1)[0]
		time.Sleep(repairTime)
		for _, s := range servers {
			s.mounts.ListDisks()[0].SetCapacity(1)
		}
		c.recoverAfterPowerLoss()
		require.NoError(c.t, c.applyLoss(c.planLoss()))
		c.restartAll(c.powerOffAll())
		c.waitUntilReady(c.listServers()...)
		c.expectEverywhere(http.StatusOK, id, id)
	})
}

func TestDeclarationNeedsTheNameOfAServerUntilItsAbsenceWasObserved(t *testing.T) {
	for name, restart := range map[string]func(c *cluster, booting *server){
		"power loss": func(c *cluster, _ *server) { c.restartSite() },
		"rebuild":    func(c *cluster, _ *server) { c.recoverAfterPowerLoss() },
		"power loss during a drain": func(c *cluster, booting *server) {
			require.NoError(c.t, c.drainServer(booting))
			c.restartSite()
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, fourServers, func(c *cluster, servers []*server) {
				booting := servers[3]
				c.saveFilesOnEachDisk(booting)
				c.powerOff(booting)
				restart(c, booting)
				time.Sleep(5 * time.Second)
				require.ErrorContains(c.t, c.applyLoss(c.planLoss()), "smalti admin recover --declare-loss --yes --absent "+booting.address)
				time.Sleep(5 * time.Minute)
				require.NoError(c.t, c.applyLoss(c.planLoss()))
			})
		})
	}
}

func (c *cluster) restartSite() {
	servers, disks := c.powerOffAll()
	c.restartMetadata()
	c.restartAll(servers, disks)
}

func TestRefusedDeclarationKeepsTheNamedServersInItsCommand(t *testing.T) {
	simulate(t, 1, fourServers, func(c *cluster, servers []*server) {
		c.powerOff(servers[2])
		c.powerOff(servers[3])
		require.ErrorContains(c.t, c.applyLoss(c.planLoss(servers[3])), "--yes --absent "+servers[2].address+","+servers[3].address)
	})
}

func TestDeclarationNeedsTheNameOfAServerThatHasJustStartedWithoutADisk(t *testing.T) {
	simulate(t, 1, []int{1, 1, 2}, func(c *cluster, servers []*server) {
		c.saveFilesOnEachDisk(servers[2])
		time.Sleep(5 * time.Minute)
		c.powerOff(servers[0]) // No repair ends meanwhile, which would remove the disk from the plan.
		c.powerOff(servers[1])
		c.startReady(servers[2].address, c.powerOff(servers[2])[0])
		require.ErrorContains(c.t, c.applyLoss(c.planLoss(servers[:2]...)), ","+servers[2].address)
	})
}
