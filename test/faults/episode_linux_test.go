package faults

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/test/cluster"
	"github.com/mosaic-lens/smalti/test/history"
)

// An episode is three sequences of faults that run at once: two on metadata nodes and one
// on volume servers, their disks and their racks. A fault follows as soon as the nodes of the
// previous one are ready, whatever they still lack. Only at the end does an operator wait for
// a healthy status, and one fault at most destroys copies before then. The seed fixes each
// sequence, but not how the three interleave.

const maxStorageFaultCount = 4

// site is what the sequences of TestOverlappingFaults share.
type site struct {
	storageKinds []faultKind
	// spare is a stopped volume server with empty disks.
	spare *cluster.Node
	// hasLostServer is set from a fault that discards a server until the next healthy status.
	hasLostServer bool
	// metadataLocks gives each metadata node to one fault at a time.
	metadataLocks []sync.Mutex
	// directories lists the data directories of each server that are not known to have failed.
	directories atomic.Pointer[[][]string]
	// listDirectories is nil until the status is to be compared with the disks.
	listDirectories func() [][]string
}

func (s *schedule) runEpisode() {
	ctx, stopMetadataFaults := context.WithCancel(s.run.t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stopMetadataFaults()
	for range 2 {
		sequence := *s
		sequence.random = rand.New(rand.NewPCG(s.random.Uint64(), 0))
		running.Go(func() { sequence.runMetadataFaults(ctx) })
	}

	var repair *Fault
	kinds := s.pickStorageKinds()
	for i, kind := range kinds {
		// With all metadata nodes up, only the storage keeps the status from passing.
		if i == len(kinds)-1 && s.random.IntN(2) == 0 {
			stopMetadataFaults()
		}
		isSecondFailure := repair != nil
		if kind.losesCopies {
			repair = s.run.BeginFault("repair")
			repair.allowMoves()
		}
		s.runStorageFault(kind, isSecondFailure)
	}
	stopMetadataFaults()
	if s.hasLostServer {
		running.Wait() // an impaired metadata node takes running servers for lost
	}
	s.waitUntilHealthy(s.random.IntN(4) > 0)
	if repair != nil {
		repair.recordEnd()
	}
	running.Wait()
	s.run.Cluster.RequireNoCrash()
}

// pickStorageKinds draws the faults of one episode. Few follow a loss of copies, because
// the cluster does not have to serve through those.
func (s *schedule) pickStorageKinds() (kinds []faultKind) {
	hasLoss := false
	for range 1 + s.random.IntN(maxStorageFaultCount) {
		candidates := s.storageKinds
		if len(candidates) == 0 || len(s.outageKinds) > 0 && s.random.IntN(100) < outagePercent {
			candidates = s.outageKinds
		}
		if kind := s.pickKind(candidates); !hasLoss || !kind.losesCopies && s.random.IntN(3) == 0 {
			kinds, hasLoss = append(kinds, kind), hasLoss || kind.losesCopies
		}
	}
	return kinds
}

func (s *schedule) runMetadataFaults(ctx context.Context) {
	for len(s.tolerableKinds) > 0 {
		select {
		case <-ctx.Done():
			return
		case <-time.After(s.pickDuration(s.maxFaultDuration)):
			s.runMetadataFault(s.pickKind(s.tolerableKinds), s.pickNodes(s.run.Cluster.MetadataNodes, 1)[0])
		}
	}
}

func (s *schedule) runMetadataFault(kind faultKind, node *cluster.Node) {
	s.metadataLocks[node.Index].Lock()
	defer s.metadataLocks[node.Index].Unlock()
	s.runFault(kind, s.run.BeginFault(kind.name, node))
}

// runStorageFault treats the second failure of a volume's replicas as an outage.
func (s *schedule) runStorageFault(kind faultKind, isSecondFailure bool) {
	if kind.isOutage() {
		// A metadata node on an old disk must be able to reach the others.
		for i := range s.metadataLocks {
			s.metadataLocks[i].Lock()
			defer s.metadataLocks[i].Unlock()
		}
		s.runFault(kind, s.run.BeginOutage(kind.name))
		return
	}
	servers := s.pickRack()
	if !kind.impairsRack {
		servers = servers[:1]
	}
	if isSecondFailure {
		defer s.run.BeginOutage("outage: second replica").recordEnd()
	}
	fault := s.run.BeginFault(kind.name, servers...)
	fault.entry.ImpairsStorage = true
	fault.publish()
	s.runFault(kind, fault)
}

// pickRack returns the servers of a rack in random order. It shuffles their disks
// too, so that a fault of one disk can take the first.
func (s *schedule) pickRack() []*cluster.Node {
	first := s.random.IntN(rackCount) * serversPerRack
	servers := s.pickNodes(s.run.Cluster.VolumeServers[first:][:serversPerRack], serversPerRack)
	for _, server := range servers {
		rotation := s.random.IntN(disksPerServer)
		server.AttachDisks(slices.Concat(server.Disks[rotation:], server.Disks[:rotation])...)
	}
	return servers
}

// runFault returns once the fault's nodes are ready, and waits for no repair.
func (s *schedule) runFault(kind faultKind, fault *Fault) {
	duration := s.pickDuration(s.maxFaultDuration)
	s.logFault(kind, fault.nodes, duration)
	heal := kind.inject(s, fault)
	time.Sleep(duration)
	heal()
	time.Sleep(kind.settleTime)
	fault.endWhenServing()
}

// publishDirectories tells the status checks where the disks are. failedDisk may be nil.
func (s *schedule) publishDirectories(failedDisk *cluster.Disk) {
	directories := make([][]string, len(s.run.Cluster.VolumeServers))
	for i, server := range s.run.Cluster.VolumeServers {
		for _, disk := range server.Disks {
			if disk != failedDisk {
				directories[i] = append(directories[i], disk.Directory)
			}
		}
	}
	s.directories.Store(&directories)
}

// allowMoves declares that the cluster may move replicas by itself during the fault.
func (f *Fault) allowMoves() {
	f.entry.CausesRepair = true
	f.publish()
}

// beginAgain starts a second excuse for the nodes of a fault that has ended.
func (f *Fault) beginAgain(kind string) {
	f.entry.Kind, f.entry.Start, f.entry.End = kind, f.run.Recorder.Now(), history.Never
	f.index = f.run.Recorder.BeginFault(f.entry)
}
