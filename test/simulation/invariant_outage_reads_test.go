package simulation

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/test/simulation/harness"
)

// settleTime is long enough for a change of a replica set to settle, and for a new gateway to list the servers.
const settleTime = 2 * time.Second

var _ = register(&rarePaths, rarePath{name: "the replicas decide a read without the log", counter: "smalti_volume_peer_reads_total"})

// hasOutageReads returns false, the default of the volume servers, in one seed of four.
func (s *simulation) hasOutageReads() bool { return rand.New(rand.NewPCG(s.seed, 503)).IntN(4) != 0 }

// While no majority of the metadata nodes answers, every volume whose replicas run and do not change is readable at each
// replica, through the Go client, and through a gateway that has looked up no volume. Without outage-reads, no replica serves a file.
var _ = register(&invariants, invariant{name: "Outage reads", checkAfterConvergence: func(s *simulation) error {
	if !harness.IsDeterministic || !s.drawOneIn(3) || !s.isFinalized() {
		return nil
	}
	s.round.severity = max(s.round.severity, transient)
	s.crashMachines(vfs.KeepUnsynced, s.findMachine(gatewayAddress))()
	replicasBefore := s.listReplicaAddresses()
	s.sleep(settleTime)
	s.uploadNewFile() // Its third copy and its marks may be missing.
	endOutage := s.beginMetadataOutage()
	s.sleepUpTo(drawElement(s, []time.Duration{time.Millisecond, time.Second, 2 * repairGracePeriod}))
	failures := map[uint32]error{}
	files := filterElements(s.files, func(f *file) bool { return !f.isImported && f.savedContent != nil && f.mayBeDeleted == f.isDeleted })
	_ = s.visitFiles(drawSubset(s, files, 64), func(f *file) error {
		switch replicas := replicasBefore[f.volume]; {
		case replicas == nil:
		case !s.hasOutageReads():
			if a := s.readFile(f, drawElement(s, replicas)); a.isSuccess() {
				s.failf("Outage reads: a replica without outage-reads serves a file without the metadata majority: %v", a)
			}
		default:
			a := s.readFile(f, drawElement(s, append([]string{goClientRoute, gatewayAddress}, replicas...)))
			if !a.isSuccess() && (a.status != http.StatusNotFound || !f.isDeleted) {
				failures[f.volume] = errors.New(a.String())
			}
		}
		return nil
	})
	endOutage()
	s.waitForConvergence()
	replicasAfter := s.listReplicaAddresses()
	for volume, err := range failures {
		if slices.Equal(replicasBefore[volume], replicasAfter[volume]) {
			return fmt.Errorf("a read fails during an outage of the metadata: %w", err)
		}
	}
	return nil
}})

func (s *simulation) isFinalized() bool {
	members, err := callMetadata(s, protocol.Members, new(protocol.Empty))
	return err == nil && version.Cluster(members.ClusterVersion) >= version.Cluster4
}

// listReplicaAddresses returns those of each volume.
func (s *simulation) listReplicaAddresses() map[uint32][]string {
	addresses := map[uint32][]string{}
	volumes, _ := s.listVolumes()
	for _, volume := range volumes {
		for _, replica := range volume.Replicas {
			addresses[volume.Id] = append(addresses[volume.Id], replica.Address)
		}
	}
	return addresses
}

// beginMetadataOutage crashes, powers off or disconnects a majority of the metadata nodes, or all.
func (s *simulation) beginMetadataOutage() (end func()) {
	nodeCount := len(s.metadataAddresses)
	nodes := drawSubset(s, s.listMachines(metadataRole), drawElement(s, []int{nodeCount/2 + 1, nodeCount}))
	s.logf("the metadata nodes %v fail", nodes)
	switch s.random.IntN(3) {
	case 0:
		return s.crashMachines(vfs.KeepUnsynced, nodes...)
	case 1:
		return s.cutPower(nodes...)
	default:
		return s.cutBothWays(nodes, append(s.listMachines(), s.application))
	}
}

func (s *simulation) cutBothWays(first, second []*machine) (restore func()) {
	restoreOutgoing, restoreIncoming := s.cutLinks(first, second), s.cutLinks(second, first)
	return func() {
		restoreOutgoing()
		restoreIncoming()
	}
}
