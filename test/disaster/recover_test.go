package disaster

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/test/cluster"
)

func TestRecoveryFromDisksLostUnderLoad(t *testing.T) {
	t.Parallel()
	for _, lostCount := range []int{3, 5} {
		t.Run(fmt.Sprint(lostCount), func(t *testing.T) {
			s := startSite(t, cluster.Options{})
			s.requireRecoveryRefused("nothing to recover")
			// One server misses deletes whose records the others compact away.
			compacted, absent := s.saveFiles(40), s.VolumeServers[0]
			cluster.Kill(absent)
			s.deleteFiles(compacted[:20])
			for volume := range listVolumes(compacted) {
				s.RunCommand("admin", "seal", volume, "--immediate")
			}
			require.Error(t, s.NewCommand("admin", "compact", "--min-garbage", "0").Run(), "it fails for the absent server, after compacting the others")

			ctx, stopLoad := context.WithCancel(t.Context())
			var load sync.WaitGroup
			for _, node := range s.MetadataNodes {
				load.Go(func() {
					for async.Sleep(ctx, time.Millisecond) {
						s.trySave(node)
					}
				})
			}
			s.deleteFiles(s.saveFiles(30)[:15])
			cluster.Kill(s.MetadataNodes[:lostCount]...)
			stopLoad()
			load.Wait()
			s.changeDisks((*cluster.Node).WipeDisk, s.MetadataNodes[:lostCount]...)
			require.Contains(t, string(s.RunCommand("admin", "recover")), absent.Address)
			s.recoverMetadata()

			s.recoverWith(absent)
			s.saveFiles(20)
			s.requireFiles()
			s.declareLoss()
			s.waitUntilHealthy()
		})
	}
}

func TestRecoveryWaitsForASecondReplica(t *testing.T) {
	s := startSite(t, cluster.Options{MetadataNodeCount: 3, VolumeServerCount: 3})
	s.saveFiles(10)
	cluster.Kill(s.VolumeServers[:2]...)
	s.changeDisks((*cluster.Node).WipeDisk, s.MetadataNodes...)
	s.requireRecoveryRefused("--inventory")
	s.launchNodes(s.VolumeServers[:2]...)
	cluster.Kill(s.MetadataNodes[2])
	s.requireRecoveryRefused("every metadata node must run")
	s.launchNodes(s.MetadataNodes[2])
	s.recoverMetadata()
}

func TestNodesReturnWithDisksFromBeforeTwoRecoveries(t *testing.T) {
	s := startSite(t, cluster.Options{MetadataNodeCount: 3, VolumeServerCount: 3})
	ids := s.saveFiles(10)
	s.changeDisks((*cluster.Node).BackUpDisk, s.MetadataNodes[0])
	cluster.Kill(s.VolumeServers[0])
	for round := range 2 {
		s.changeDisks((*cluster.Node).WipeDisk, s.MetadataNodes[1:]...)
		s.recoverMetadata()
		s.deleteFiles(ids[round:][:1])
	}
	s.recoverWith(s.VolumeServers[0])
	cluster.WaitUntilReady(s.MetadataNodes...)
	s.changeDisks((*cluster.Node).RollBackDisk, s.MetadataNodes[0])
	cluster.WaitUntilReady(s.MetadataNodes[0])
	cluster.Kill(s.MetadataNodes[1])
	s.saveFiles(10)
	s.requireFiles()
}
