package disaster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/cluster"
)

// An emptied node copies the log of a survivor, although it cannot recover from that.
func TestRecoveryPlanTellsEmptiedNodesFromRestoredOnes(t *testing.T) {
	s := startSite(t, cluster.Options{MetadataNodeCount: 3, VolumeServerCount: 3})
	emptied, restored := s.MetadataNodes[0], s.MetadataNodes[1]
	s.changeDisks((*cluster.Node).BackUpDisk, restored)
	cluster.WaitUntilReady(restored)
	s.saveFiles(10)
	cluster.Kill(emptied, restored)
	emptied.WipeDisk()
	restored.RollBackDisk()
	s.launchNodes(emptied, restored)
	var plan []byte
	cluster.WaitUntil(t, waitTimeout, "the restored node has noticed its rollback", func() (isPlanned bool) {
		plan, _ = s.NewCommand("admin", "recover").Output()
		return len(plan) > 0
	})
	require.Contains(t, string(plan), "Metadata nodes with a log  1\n")
	require.Contains(t, string(plan), "Restored or damaged nodes  1, whose logs are used too: "+restored.Address+"\n")
	require.Contains(t, string(plan), "Emptied nodes              1: "+emptied.Address+"\n")
}
