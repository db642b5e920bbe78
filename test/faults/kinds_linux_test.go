package faults

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/mosaic-lens/smalti/test/cluster"
)

// faultKind is one way to impair a fault's nodes.
type faultKind struct {
	name                  string
	needsRoot, needsClock bool
	// losesCopies marks a fault after which a volume can need a repair.
	losesCopies bool
	impairsRack bool
	// settleTime extends the excuse of the impaired nodes only. After packet
	// loss, their TCP connections stay silent until the next retransmission.
	settleTime time.Duration
	inject     func(s *schedule, f *Fault) (heal func())
}

func (k faultKind) isOutage() bool { return strings.HasPrefix(k.name, "outage: ") }

const retransmissionTime = time.Second

// tolerableKinds are the faults that the rest of the cluster must serve through.
var tolerableKinds = []faultKind{
	{name: "kill", inject: (*schedule).killNodes},
	{name: "graceful stop", inject: (*schedule).stopNodes},
	{name: "pause", inject: (*schedule).pauseNodes},
	{name: "crash during recovery", inject: (*schedule).crashRepeatedly},
	{name: "empty disk", losesCopies: true, inject: (*schedule).wipeDisks},
	{name: "old disk", losesCopies: true, inject: (*schedule).rollBackDisks},
	{name: "corrupt disk", losesCopies: true, inject: (*schedule).corruptDisks},
	{name: "clock jump", needsClock: true, inject: (*schedule).stepClocks},
	{name: "power loss", needsRoot: true, inject: (*schedule).cutPower},
	{name: "slow disk", needsRoot: true, inject: (*schedule).stallDisks},
	{name: "full disk", needsRoot: true, inject: (*schedule).fillDisks},
	{name: "full partition", needsRoot: true, settleTime: retransmissionTime, inject: (*schedule).isolateNodes},
	{name: "partial partition", needsRoot: true, settleTime: retransmissionTime, inject: (*schedule).cutSomeLinks},
	{name: "one-way partition", needsRoot: true, settleTime: retransmissionTime, inject: (*schedule).cutOneWay},
	{name: "packet loss", needsRoot: true, settleTime: retransmissionTime, inject: (*schedule).losePackets},
	{name: "packet delay", needsRoot: true, settleTime: retransmissionTime, inject: (*schedule).delayPackets},
}

// outageKinds are the faults that only have to leave every answer right.
var outageKinds = []faultKind{
	{name: "outage: kill all", inject: (*schedule).killNodes},
	{name: "outage: kill a metadata majority", inject: (*schedule).killMajority},
	{name: "outage: pause any nodes", inject: (*schedule).pauseSomeNodes},
	{name: "outage: power loss of all", needsRoot: true, inject: (*schedule).cutPower},
	{name: "outage: no majority side", needsRoot: true, settleTime: retransmissionTime, inject: (*schedule).splitThreeWays},
	{name: "outage: random links", needsRoot: true, settleTime: retransmissionTime, inject: (*schedule).cutRandomLinks},
}

func (s *schedule) killNodes(f *Fault) func() {
	cluster.Kill(f.nodes...)
	return func() { cluster.Launch(f.nodes...) }
}

// stopNodes also takes the backups that rollBackDisks restores.
func (s *schedule) stopNodes(f *Fault) func() {
	cluster.Stop(f.nodes...)
	for _, node := range f.nodes {
		node.BackUpDisk()
	}
	return func() { cluster.Launch(f.nodes...) }
}

func (s *schedule) pauseNodes(f *Fault) func() {
	cluster.BeginPause(f.nodes...)
	return func() { cluster.Resume(f.nodes...) }
}

func (s *schedule) crashRepeatedly(f *Fault) func() {
	for range 1 + s.random.IntN(3) {
		s.killNodes(f)()
		time.Sleep(s.pickDuration(500 * time.Millisecond))
	}
	return s.killNodes(f)
}

func (s *schedule) wipeDisks(f *Fault) func() { return s.replaceDisks(f, (*cluster.Node).WipeDisk) }

func (s *schedule) rollBackDisks(f *Fault) func() {
	return s.replaceDisks(f, (*cluster.Node).RollBackDisk)
}

func (s *schedule) corruptDisks(f *Fault) func() {
	// The number of draws depends on the files, and must not shift the schedule.
	random := rand.New(rand.NewPCG(s.random.Uint64(), 0))
	return s.replaceDisks(f, func(node *cluster.Node) {
		var positions []string
		for range 1 + random.IntN(4) {
			path, offset := node.CorruptDisk(random)
			positions = append(positions, fmt.Sprintf("%s:%d", filepath.Base(path), offset))
		}
		s.run.t.Logf("corrupted %s at %v", node.Name(), positions)
	})
}

func (s *schedule) replaceDisks(f *Fault, replace func(*cluster.Node)) func() {
	f.ExpectRepair()
	heal := s.killNodes(f)
	for _, node := range f.nodes {
		replace(node)
		for _, disk := range node.Disks {
			disk.Sync()
		}
	}
	return heal
}

// stepClocks moves each wall clock by one of clockOffsets, either way, and back.
func (s *schedule) stepClocks(f *Fault) func() {
	for _, node := range f.nodes {
		node.SetClockOffset(s.clockOffsets[s.random.IntN(len(s.clockOffsets))] * time.Duration(1-2*s.random.IntN(2)))
	}
	return func() {
		for _, node := range f.nodes {
			node.SetClockOffset(0)
		}
	}
}

func listDisks(nodes []*cluster.Node) (disks []*cluster.Disk) {
	for _, node := range nodes {
		disks = append(disks, node.Disks...)
	}
	return disks
}

func (s *schedule) cutPower(f *Fault) func() {
	cluster.CutPower(listDisks(f.nodes)...)
	return func() { cluster.Launch(f.nodes...) }
}

func (s *schedule) stallDisks(f *Fault) func() {
	var releases []func()
	for _, disk := range listDisks(f.nodes) {
		releases = append(releases, disk.Stall(s.pickDuration(3*time.Second)))
	}
	return chainCalls(releases...)
}

// fillDisks restarts no node: each must keep running, and be ready once it has space again.
func (s *schedule) fillDisks(f *Fault) func() {
	var releases []func()
	for _, node := range f.nodes {
		releases = append(releases, node.Disks[0].Fill())
	}
	return chainCalls(releases...)
}

// isolateNodes leaves the nodes connected to each other and to the clients.
func (s *schedule) isolateNodes(f *Fault) func() {
	heal := s.network.Partition(f.nodes, s.listOthers(f.nodes))
	return chainCalls(f.RequireRefusals(), heal)
}

func (s *schedule) cutSomeLinks(f *Fault) func() {
	return s.network.Partition(f.nodes, s.pickOthers(f.nodes))
}

func (s *schedule) cutOneWay(f *Fault) func() {
	sources, destinations := f.nodes, s.listOthers(f.nodes)
	if s.random.IntN(2) == 0 {
		sources, destinations = destinations, sources
	}
	heal := s.network.PartitionOneWay(sources, destinations)
	return chainCalls(f.RequireRefusals(), heal)
}

func (s *schedule) losePackets(f *Fault) func() {
	return s.network.LosePackets(f.nodes, s.listOthers(f.nodes), 1+s.random.IntN(40))
}

func (s *schedule) delayPackets(f *Fault) func() {
	return s.network.DelayPackets(f.nodes, s.pickOthers(f.nodes), s.pickDuration(800*time.Millisecond))
}

func (s *schedule) killMajority(f *Fault) func() {
	metadataNodes := s.run.Cluster.MetadataNodes
	nodes := s.pickNodes(metadataNodes, 3+s.random.IntN(len(metadataNodes)-2))
	cluster.Kill(nodes...)
	return chainCalls(f.RequireRefusals(), func() { cluster.Launch(nodes...) })
}

func (s *schedule) pauseSomeNodes(*Fault) func() {
	nodes := s.pickOthers(nil)
	cluster.BeginPause(nodes...)
	return func() { cluster.Resume(nodes...) }
}

// splitThreeWays splits the metadata nodes two, two and one.
func (s *schedule) splitThreeWays(f *Fault) func() {
	nodes := s.pickNodes(s.run.Cluster.MetadataNodes, 5)
	s.network.Partition(nodes[:2], nodes[2:])
	s.network.Partition(nodes[2:4], nodes[4:])
	return chainCalls(f.RequireRefusals(), s.network.Heal)
}

func (s *schedule) cutRandomLinks(*Fault) func() {
	for node := range slices.Chunk(s.run.Cluster.MetadataNodes, 1) {
		others := s.listOthers(node)
		s.network.PartitionOneWay(node, s.pickNodes(others, len(others)/3))
	}
	return s.network.Heal
}

func chainCalls(calls ...func()) func() {
	return func() {
		for _, call := range calls {
			call()
		}
	}
}
