package faults

import (
	"github.com/mosaic-lens/smalti/test/cluster"
)

// upgradeCluster follows the runbook under load. Faults hit the old cluster and the
// half-upgraded one, and a node of each role is rolled back once.
func (s *schedule) upgradeCluster(oldBinary, newBinary string) {
	t, c := s.run.t, s.run.Cluster
	// The previous release gives wrong answers under the other kinds.
	s.tolerableKinds, s.storageKinds = selectKinds(t, c, tolerableKinds), listLosslessKinds()
	s.outageKinds = selectKinds(t, c, outageKinds)
	metadataNodes, servers := s.pickNodes(c.MetadataNodes, len(c.MetadataNodes)), s.pickNodes(c.VolumeServers, len(c.VolumeServers))

	s.runEpisode()
	s.installBinary("upgrade", newBinary, metadataNodes[:3]...)
	s.installBinary("upgrade", newBinary, servers[:len(servers)/2]...)
	s.runEpisode()
	s.installBinary("rollback", oldBinary, metadataNodes[0], servers[0])
	s.installBinary("upgrade", newBinary, c.Nodes()...)
	s.spare.Command[0] = newBinary
	s.repeatCommand("admin", "finalize")
	s.run.WaitForUploads(100)
}

// installBinary restarts those of the nodes that run another binary, one at a time.
func (s *schedule) installBinary(kind, binary string, nodes ...*cluster.Node) {
	for _, node := range nodes {
		if node.Command[0] == binary {
			continue
		}
		s.logFault(faultKind{name: kind}, []*cluster.Node{node}, 0)
		fault := s.run.BeginFault(kind, node)
		cluster.Stop(node)
		node.Command[0] = binary
		cluster.Launch(node)
		fault.End()
		s.waitUntilHealthy(false)
	}
}
