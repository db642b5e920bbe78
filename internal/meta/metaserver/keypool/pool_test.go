package keypool

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/log/replog"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/meta/metadata/metadatatest"
)

const (
	testServerCount = 12
	testRackCount   = 6
	testFileSize    = 4 << 10
	testNodeCount   = 5
)

// testCluster has one state in place of the log, and runs in virtual time.
type testCluster struct {
	t *testing.T
	*metadatatest.Cluster
	sets  []*Set
	pools []*Pool

	mutex       sync.Mutex
	isStalled   bool
	unreachable map[uint32]bool
	fullDisks   map[uint32]bool
	// fullFreeBytes is the free space that fullDisks report.
	fullFreeBytes uint64
	slowDisk      uint32
	// Only the test's goroutine uses these.
	assigned   map[uint64]bool
	fileCounts map[uint32]uint32
	// onlyPool, if set, gets all the assigns of runUploads.
	onlyPool *Pool
	// waitsForRefresh keeps runUploads from racing with a refresh that is due at the same instant.
	waitsForRefresh bool
}

func runWithCluster(t *testing.T, test func(c *testCluster)) { runWithHosts(t, 1, test) }

func runWithHosts(t *testing.T, hostCount int, test func(c *testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &testCluster{
			t: t, Cluster: metadatatest.New(t), unreachable: map[uint32]bool{}, fullDisks: map[uint32]bool{},
			assigned: map[uint64]bool{}, fileCounts: map[uint32]uint32{},
		}
		for index := range testServerCount {
			c.AddServer(fmt.Sprint("rack", index%testRackCount), fmt.Sprint("host", index%hostCount), 1<<50)
		}
		ctx, cancel := context.WithCancel(t.Context())
		var group sync.WaitGroup
		defer group.Wait()
		defer cancel()
		for range testNodeCount {
			set := NewSet(Config{
				State: c.State, Log: c, IsReachable: c.isReachable, NodeCount: testNodeCount,
				EncodeLocations: func([]*protocol.Location) []byte { return nil },
			})
			c.sets, c.pools = append(c.sets, set), append(c.pools, set.Unconstrained)
			group.Go(func() { _ = set.Run(ctx) })
		}
		// The first refreshes must not race with the creation of volumes.
		synctest.Wait()
		test(c)
	})
}

func (c *testCluster) StartProposal(proposal replog.Proposal, done func(replog.Result, error)) {
	c.mutex.Lock()
	isStalled := c.isStalled
	c.mutex.Unlock()
	if isStalled {
		time.AfterFunc(replog.RequestTimeout, func() { done(replog.Result{}, replog.ErrUnavailable) })
	} else {
		time.AfterFunc(3*time.Millisecond, func() { done(c.Propose(context.Background(), proposal)) })
	}
}

func (c *testCluster) isReachable(server uint32) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return !c.unreachable[server]
}

// update changes a condition, and waits until the pools have reacted.
func (c *testCluster) update(change func()) {
	c.mutex.Lock()
	change()
	c.mutex.Unlock()
	c.sendHeartbeats()
	time.Sleep(3 * maxRefreshInterval)
}

// createVolumes places volume v on the three servers from 3(v-1)+1 on, modulo their number.
func (c *testCluster) createVolumes(count int, sizeLimitBytes uint64) {
	for range count {
		id := c.NextVolumeID()
		first := 3*(id-1)%testServerCount + 1
		c.CreateVolume(sizeLimitBytes, first, first+1, first+2)
	}
}

// sendHeartbeats reports the writable volumes, drains the full ones, and returns their number.
func (c *testCluster) sendHeartbeats() (drainCount int) {
	command := new(metadata.Heartbeats)
	for server := uint32(1); server <= testServerCount; server++ {
		disk := &protocol.DiskStatus{Disk: uint64(server), FreeBytes: 1 << 40}
		if server == c.slowDisk {
			disk.Health = metadata.DiskSlow
		}
		if c.fullDisks[server] {
			disk.FreeBytes = c.fullFreeBytes
		}
		command.Heartbeats = append(command.Heartbeats, &protocol.HeartbeatRequest{
			Server: server, Sequence: c.LastHeartbeat(server).GetSequence() + 1, Disks: []*protocol.DiskStatus{disk},
		})
	}
	for _, volume := range c.WritableVolumes() {
		status := &protocol.ReplicaStatus{Volume: volume.ID, Replica: 1, FileCount: c.fileCounts[volume.ID]}
		status.SizeBytes = uint64(status.FileCount) * testFileSize
		heartbeat := command.Heartbeats[volume.Replicas[0].Server-1]
		heartbeat.Replicas = append(heartbeat.Replicas, status)
		if status.SizeBytes >= volume.SizeLimitBytes {
			c.Change(volume.ID, metadata.VolumeChange_DRAIN, 0)
			drainCount++
		}
	}
	c.Apply(command)
	return drainCount
}

// runUploads assigns and commits files through random pools. It returns the
// number of files per volume, and of assigns that found no key.
func (c *testCluster) runUploads(filesPerSecond int, duration time.Duration) (fileCounts map[uint32]int, missCount int) {
	fileCounts = make(map[uint32]int)
	random := rand.New(rand.NewPCG(1, 2))
	for range duration / time.Millisecond {
		if c.waitsForRefresh {
			synctest.Wait()
		}
		commit := new(metadata.CommitFiles)
		for range filesPerSecond / 1000 {
			runs := cmp.Or(c.onlyPool, c.pools[random.IntN(testNodeCount)]).Take(nil, 1, 1)
			if len(runs) == 0 {
				missCount++
				continue
			}
			volume, key := runs[0].Volume, runs[0].FirstKey
			if c.assigned[protocol.PackFile(volume, key)] {
				c.t.Fatalf("key %d of volume %d was assigned twice", key, volume)
			}
			c.assigned[protocol.PackFile(volume, key)] = true
			c.fileCounts[volume]++
			fileCounts[volume]++
			commit.Add(volume, key, 1, 2)
		}
		c.Apply(commit)
		time.Sleep(time.Millisecond)
	}
	return fileCounts, missCount
}

func TestAssignsContinueWhileTheTotalOrderIsStalled(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		c.createVolumes(8, 30<<30)
		c.update(func() {})
		_, missCount := c.runUploads(40_000, 3*time.Second)
		require.Zero(t, missCount, "while the rate grew from zero")
		c.update(func() { c.isStalled = true })
		_, missCount = c.runUploads(40_000, 2*time.Second)
		require.Zero(t, missCount, "during the stall")
	})
}

func TestIdleNodeTakesOverAllAssignsWhileTheTotalOrderIsStalled(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		c.createVolumes(8, 30<<30)
		c.update(func() { c.onlyPool = c.pools[0] })
		c.runUploads(40_000, 3*time.Second)
		c.update(func() { c.isStalled, c.onlyPool = true, c.pools[1] })
		_, missCount := c.runUploads(40_000, 300*time.Millisecond)
		require.Zero(t, missCount)
	})
}

func TestIdleNodesLeaveTheKeysOfTinyVolumesToABusyOne(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		const filesPerVolume = 64
		c.createVolumes(300, filesPerVolume*testFileSize)
		c.update(func() { c.onlyPool = c.pools[0] })
		for range 30 {
			_, missCount := c.runUploads(10_000, 300*time.Millisecond)
			require.Zero(t, missCount)
			c.createVolumes(c.sendHeartbeats(), filesPerVolume*testFileSize)
		}
	})
}

func TestAllNodesUseTheSameFewVolumes(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		c.createVolumes(40, 30<<30)
		c.update(func() {})
		fileCounts, _ := c.runUploads(1000, 100*time.Millisecond)
		require.Len(t, fileCounts, testServerCount/replicaset.VoterCount, "a light load uses every disk")
		c.runUploads(3000, time.Second)
		fileCounts, _ = c.runUploads(3000, time.Second)
		require.Len(t, fileCounts, minActiveCount)
	})
}

func TestTinyVolumesAreFilledDenselyToAboutTheirSize(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		const filesPerVolume = 64
		c.createVolumes(300, filesPerVolume*testFileSize)
		c.update(func() {})
		for range 30 {
			_, missCount := c.runUploads(10_000, 300*time.Millisecond)
			require.Zero(t, missCount)
			c.createVolumes(c.sendHeartbeats(), filesPerVolume*testFileSize)
		}
		var largestCount, highestKey uint32
		for file := range c.assigned {
			volume, key := protocol.UnpackFile(file)
			largestCount, highestKey = max(largestCount, c.fileCounts[volume]), max(highestKey, key)
		}
		t.Logf("largest volume: %d files; highest key: %d", largestCount, highestKey)
		require.LessOrEqual(t, largestCount, uint32(2*filesPerVolume))
		require.Less(t, highestKey, uint32(16*filesPerVolume))
	})
}

func TestVolumesAreRankedByTheirReplicas(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		c.createVolumes(4, 30<<30)
		listUsedVolumes := func() (ids []uint32) {
			fileCounts, missCount := c.runUploads(1000, 100*time.Millisecond)
			require.Zero(t, missCount)
			for id := range fileCounts {
				ids = append(ids, id)
			}
			return ids
		}
		c.update(func() { c.unreachable[1], c.fullDisks[4] = true, true })
		require.ElementsMatch(t, []uint32{3, 4}, listUsedVolumes())
		c.update(func() { c.unreachable[7], c.unreachable[8], c.fullDisks[10], c.fullDisks[11] = true, true, true, true })
		require.ElementsMatch(t, []uint32{1, 2}, listUsedVolumes())
		require.NotContains(t, []string{"server1:9400", "server4:9400"}, c.pools[0].Take(nil, 1, 1)[0].Locations[0].Address)
		c.update(func() {
			for server := range uint32(testServerCount) {
				c.unreachable[server+1] = true
			}
		})
		require.Subset(t, []uint32{1, 2, 3}, listUsedVolumes(), "volume 4 has two full disks")
	})
}

func TestKeysBelowARestartedServersFloorAreDiscarded(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		c.createVolumes(1, 30<<30)
		c.update(func() {})
		c.Restart(2, false)
		floor := c.Volume(1).KeyFloor()
		require.Positive(t, floor)
		require.Empty(t, c.pools[0].Take(nil, 1, 1))
		c.update(func() {})
		require.GreaterOrEqual(t, c.pools[0].Take(nil, 1, 1)[0].FirstKey, floor)
	})
}

// Volumes 1 to 4 cover all servers, and the restart voids the keys that would have
// filled them. Volume 5 has no grant yet, and must not get the whole load for that.
func TestRestartOfAllServersKeepsTheLoadSpread(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		const filesPerVolume, spreadCount = 16384, testServerCount / replicaset.VoterCount
		c.waitsForRefresh = true // The race can shift a few ids between volumes, and the bound is exact.
		c.createVolumes(spreadCount, filesPerVolume*testFileSize)
		c.update(func() { c.onlyPool = c.pools[0] })
		c.runUploads(40_000, 200*time.Millisecond)
		c.update(func() { c.isStalled = true })
		for volume := uint32(1); volume <= spreadCount; volume++ {
			c.Grant(volume, filesPerVolume)
		}
		c.createVolumes(1, filesPerVolume*testFileSize)
		for server := uint32(1); server <= testServerCount; server++ {
			c.Restart(server, false)
		}
		c.update(func() { c.isStalled = false })
		time.Sleep(replog.RequestTimeout)

		fileCounts, missCount := c.runUploads(40_000, 200*time.Millisecond)
		require.Zero(t, missCount)
		require.LessOrEqual(t, slices.Max(slices.Collect(maps.Values(fileCounts))), 8000/2, "files per volume: %v", fileCounts)
	})
}

func TestBatchLargerThanAVolumeIsAssigned(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		c.createVolumes(100, 16*testFileSize)
		c.update(func() {})
		ctx, cancel := context.WithTimeout(c.t.Context(), time.Second)
		defer cancel()
		for assignCount := 0; assignCount < 100; {
			if len(c.pools[0].Take(nil, 1, 255)) > 0 {
				assignCount++
			} else {
				require.NoError(t, c.pools[0].Wait(ctx))
			}
		}
	})
}

// The keys of the first volumes were granted to a process that has ended.
func TestVolumesWithAbandonedKeysAreSkippedAndLaterFilled(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		const filesPerVolume = 4096
		c.createVolumes(4, filesPerVolume*testFileSize)
		for volume := uint32(1); volume <= 2; volume++ {
			c.Grant(volume, filesPerVolume+1)
		}
		c.update(func() {})
		for range 2 * abandonDelay / time.Second {
			c.runUploads(1000, time.Second)
			c.createVolumes(c.sendHeartbeats()+1, filesPerVolume*testFileSize)
		}
		require.Greater(t, c.fileCounts[1], uint32(filesPerVolume/4))
	})
}

// Four disjoint volumes serve a closed loop, and the first commits at half the rate of the others.
func TestSlowVolumeDoesNotSetThePaceOfAClosedLoop(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		const concurrency, millisecondCount = 4096, 3000
		commitsPerMillisecond := map[uint32]int{1: 10, 2: 20, 3: 20, 4: 20}
		c.createVolumes(len(commitsPerMillisecond), 30<<30)
		c.update(func() {})
		queuedKeys := make(map[uint32][]uint32)
		assignedCount, committedCount := 0, 0
		for range millisecondCount {
			for ; assignedCount-committedCount < concurrency; assignedCount++ {
				runs := c.pools[assignedCount%testNodeCount].Take(nil, 1, 1)
				if len(runs) == 0 {
					break
				}
				queuedKeys[runs[0].Volume] = append(queuedKeys[runs[0].Volume], runs[0].FirstKey)
			}
			commit := new(metadata.CommitFiles)
			for volume, keys := range queuedKeys {
				keyCount := min(len(keys), commitsPerMillisecond[volume])
				for _, key := range keys[:keyCount] {
					commit.Add(volume, key, 1, 2)
				}
				queuedKeys[volume], committedCount = keys[keyCount:], committedCount+keyCount
			}
			c.Apply(commit)
			time.Sleep(time.Millisecond)
		}
		require.Greater(t, committedCount/millisecondCount, 63, "the volumes can commit 70 per millisecond, and an even spread reaches 40")
	})
}

func TestIDsThatAreNeverUploadedAreSpreadEvenly(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		const assignCount = 4000
		c.createVolumes(4, 30<<30)
		c.update(func() {})
		idCounts := make(map[uint32]int)
		for range assignCount {
			idCounts[c.pools[0].Take(nil, 1, 1)[0].Volume]++
			time.Sleep(5 * time.Millisecond)
		}
		for volume := uint32(1); volume <= 4; volume++ {
			require.InEpsilon(t, assignCount/4, idCounts[volume], 0.1)
		}
	})
}

func TestOneGrantCoversAllWaitingAssigns(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		const waiterCount = 20 * idleHeldCount
		c.createVolumes(4, 30<<30)
		c.update(func() {})
		pool, takenCount := c.pools[0], 0
		takeForEachWaiter := func() {
			for _, run := range pool.Take(nil, uint32(waiterCount-takenCount), 1) {
				takenCount += int(run.IDCount)
			}
		}
		takeForEachWaiter()
		// The grant that the first refresh proposes is the last to succeed.
		for pool.CountKeys() == 0 {
			time.Sleep(time.Millisecond)
		}
		c.update(func() { c.isStalled = true })
		takeForEachWaiter()
		require.Equal(t, waiterCount, takenCount)
	})
}

// The scheduler keeps a volume writable down to half of its size in free space. If the
// pool gave up earlier, assigns would get neither an id nor NoSpace.
func TestVolumeIsUsableWhileTheSchedulerKeepsItWritable(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		const sizeLimitBytes = 1 << 20
		c.createVolumes(1, sizeLimitBytes)
		c.update(func() { c.fullDisks[1], c.fullDisks[2], c.fullFreeBytes = true, true, sizeLimitBytes/2 })
		require.True(t, c.pools[0].HasUsableVolume())
		c.update(func() { c.fullFreeBytes-- })
		require.False(t, c.pools[0].HasUsableVolume())
	})
}

func TestServerWithTheOldestHeartbeatIsLastIfNoneIsReachable(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		c.update(func() { c.unreachable = map[uint32]bool{1: true, 2: true, 3: true} })
		for server := range uint32(3) {
			c.Heartbeat(&protocol.HeartbeatRequest{Server: server + 1, Cursor: uint64(server)})
		}
		c.CreateVolume(1<<30, 1, 2, 3)
		time.Sleep(3 * maxRefreshInterval)
		runs := c.pools[0].Take(nil, 1, 1)
		require.Equal(c.t, []*protocol.Location{c.Server(3).Location, c.Server(2).Location, c.Server(1).Location}, runs[0].Locations)
	})
}
