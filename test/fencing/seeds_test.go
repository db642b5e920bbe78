package fencing

import (
	"context"
	"flag"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "the first seed")
	seedCount = flag.Uint64("seeds", 1, "the number of seeds")
)

const faultsPerSeed = 10

// schedule injects one fault after another, and leaves every server running after each.
type schedule struct {
	*workload
	random *rand.Rand
	// Unless mayLoseFiles is set, only the disks of the server at faultyNodeAddress are
	// rolled back or wiped. Every saved file then keeps a copy, and must have three in the end.
	faultyNodeAddress string
	mayLoseFiles      bool
}

var faults = []struct {
	name   string
	inject func(*schedule)
}{
	{"power loss", (*schedule).losePower},
	{"partition", (*schedule).partition},
	{"moved disk", (*schedule).moveDisk},
	{"swapped disks", (*schedule).swapDisks},
	{"reused address", (*schedule).reuseAddress},
	{"wiped server", (*schedule).wipeServer},
	{"cloned disks", (*schedule).cloneDisks},
	{"restored disks", (*schedule).restoreDisks},
}

func TestSeeds(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runSeed(t, seed) })
	}
}

func runSeed(t *testing.T, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 2))
	diskCounts := make([]int, 3+random.IntN(2))
	for index := range diskCounts {
		diskCounts[index] = 1 + random.IntN(3)
	}
	simulate(t, seed, diskCounts, func(c *cluster, servers []*server) {
		w := &workload{
			cluster: c, random: rand.New(rand.NewPCG(seed, 3)),
			files: map[string]fileState{}, statusCounts: map[string]int{}, answers: fnv.New64a(),
		}
		s := &schedule{workload: w, random: random, faultyNodeAddress: servers[0].address, mayLoseFiles: seed%2 == 0}
		s.injectFaults()
		if !s.mayLoseFiles {
			c.waitUntilRepaired()
		}
		unreadable := w.readEverywhere(w.ids)
		c.t.Logf("answers %016x: %v", w.answers.Sum64(), w.statusCounts)
		require.True(c.t, len(unreadable) == 0 || s.mayLoseFiles, "saved files are unreadable: %v", unreadable)
		for _, answer := range []string{"PUT 201", "PUT 409", "GET 200", "GET 404", "DELETE 202"} {
			require.Positive(c.t, w.statusCounts[answer], answer)
		}
	})
}

// waitUntilRepaired allows for the grace period of a stopped server, and for the seal that a move needs.
func (c *cluster) waitUntilRepaired() {
	if pollUntil(8*time.Minute, func() bool {
		time.Sleep(2 * time.Second)
		return c.getStatus().DegradedVolumeCount == 0
	}) {
		return
	}
	details, err := protocol.ListVolumeDetails.Call(c.t.Context(), c.admin, new(protocol.ListVolumeDetailsRequest))
	require.NoError(c.t, err)
	for _, volume := range details.Volumes {
		c.t.Log("volume", volume)
	}
	c.t.Fatal("the repair does not end:", c.getStatus())
}

func (s *schedule) injectFaults() {
	ctx, cancel := context.WithCancel(context.Background())
	var load sync.WaitGroup
	defer load.Wait()
	defer cancel()
	load.Go(func() { s.run(ctx) })
	for range faultsPerSeed {
		s.sleep(2 * time.Second)
		fault := faults[s.random.IntN(len(faults))]
		s.t.Log(time.Now().Format(time.StampMilli), fault.name)
		fault.inject(s)
		s.network.restoreLinks()
		s.waitUntilReady(s.listServers()...)
		s.readRecentFiles()
		if s.t.Failed() {
			s.t.FailNow()
		}
	}
}

func (s *schedule) sleep(maxDuration time.Duration) {
	time.Sleep(time.Duration(s.random.Int64N(int64(maxDuration))))
}

func (s *schedule) readRecentFiles() { s.readEverywhere(s.listRecentIDs(recentFileCount)) }

// drawServers returns the servers in a random order, except that the faulty node is last.
func (s *schedule) drawServers() []*server {
	servers := s.listServers()
	s.random.Shuffle(len(servers), func(i, j int) { servers[i], servers[j] = servers[j], servers[i] })
	if !s.mayLoseFiles {
		faultyNode, last := slices.IndexFunc(servers, func(server *server) bool { return server.address == s.faultyNodeAddress }), len(servers)-1
		servers[faultyNode], servers[last] = servers[last], servers[faultyNode]
	}
	return servers
}

func (s *schedule) drawFaultyNode() *server {
	servers := s.drawServers()
	return servers[len(servers)-1]
}

// cutRandomLinks cuts some links between volume servers, and cuts some of them off from the metadata nodes.
func (s *schedule) cutRandomLinks() {
	servers := s.listServers()
	for index, server := range servers {
		if s.random.IntN(3) == 0 {
			s.network.cut(server.endpoint, s.metadataEndpoints...)
		}
		for _, other := range servers[:index] {
			if s.random.IntN(2) == 0 {
				s.network.cut(server.endpoint, other.endpoint)
			}
		}
	}
	if s.random.IntN(2) == 0 {
		order := s.random.Perm(len(s.metadataEndpoints))
		for _, other := range order[1 : 2+s.random.IntN(2)] {
			s.network.cut(s.metadataEndpoints[order[0]], s.metadataEndpoints[other])
		}
	}
}

func (s *schedule) partition() {
	s.cutRandomLinks()
	s.sleep(4 * time.Second)
}

func (s *schedule) losePower() {
	servers := s.drawServers()[s.random.IntN(len(s.listServers())):]
	var disks [][]disk
	for _, server := range servers {
		disks = append(disks, s.powerOff(server))
	}
	for index, server := range servers {
		s.sleep(time.Second)
		s.start(server.address, disks[index]...)
	}
}

// moveDisk moves a disk to a new server, or to one that exists.
func (s *schedule) moveDisk() {
	servers := s.drawServers()
	disks := s.powerOff(servers[0])
	targetAddress, targetDisks := s.newAddress(), []disk{disks[0]}
	if len(disks) > 1 && s.random.IntN(2) == 0 {
		targetAddress, targetDisks = servers[1].address, append(s.powerOff(servers[1]), disks[0])
	}
	if len(disks) > 1 {
		s.start(servers[0].address, disks[1:]...)
	}
	s.sleep(2 * time.Second)
	s.start(targetAddress, targetDisks...)
}

func (s *schedule) swapDisks() {
	servers := s.drawServers()
	first, second := s.powerOff(servers[0]), s.powerOff(servers[1])
	first[0], second[0] = second[0], first[0]
	s.start(servers[0].address, first...)
	s.sleep(2 * time.Second)
	s.start(servers[1].address, second...)
}

func (s *schedule) reuseAddress() {
	server := s.drawServers()[0]
	disks := s.powerOff(server)
	s.start(server.address, newDisk())
	s.sleep(2 * time.Second)
	s.start(s.newAddress(), disks...)
}

func (s *schedule) wipeServer() {
	server := s.drawFaultyNode()
	s.powerOff(server)
	s.start(server.address, newDisk(), newDisk())
}

// cloneDisks starts a second server on copies of some disks of one that keeps running, and later stops one of the two.
func (s *schedule) cloneDisks() {
	original := s.drawFaultyNode()
	copies := original.copyDisks()[:1+s.random.IntN(len(original.mounts))]
	earlierIDs := s.listRecentIDs(recentFileCount / 2)
	s.cutRandomLinks()
	s.network.cut(original.endpoint, s.metadataEndpoints...)
	clone := s.start(s.newAddress(), copies...)
	s.sleep(4 * time.Second)
	s.network.restoreLinks()
	s.sleep(2 * time.Second)
	for _, id := range earlierIDs[:len(earlierIDs)/2] {
		s.sendChecked(http.MethodDelete, clone, id, "")
	}
	s.readEverywhere(earlierIDs)
	s.readRecentFiles()
	copies, disks := s.powerOff(clone), s.powerOff(original)
	if s.random.IntN(2) == 0 {
		copy(disks, copies)
	}
	s.start(original.address, disks...)
}

// restoreDisks restores a backup, and may then return to the disks that it replaced.
func (s *schedule) restoreDisks() {
	server := s.drawFaultyNode()
	backup := server.copyDisks()
	for range 1 + s.random.IntN(3) {
		s.partition()
		replaced := s.powerOff(server)
		s.network.restoreLinks()
		server, backup = s.startReady(server.address, backup...), replaced
		s.repeatUploads(server, s.listRecentIDs(recentFileCount))
		if s.random.IntN(2) == 0 { // Otherwise the next restore precedes the repair.
			s.sleep(2 * time.Second)
			s.readRecentFiles()
		}
	}
}
