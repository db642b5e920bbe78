package disaster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/cluster"
)

// An emptied node copies the log of a survivor, although it cannot recover from that.
func TestRecoveryPlanCountsNoEmptiedNode(t *testing.T) {
	s := startSite(t, cluster.Options{MetadataNodeCount: 3, VolumeServerCount: 3})
	s.saveFiles(1)
	s.changeDisks((*cluster.Node).WipeDisk, s.MetadataNodes[:2]...)
	plan := string(s.RunCommand("admin", "recover"))
	require.Contains(t, plan, "Metadata nodes with a log  1\n")
	require.Contains(t, plan, "Emptied or restored nodes  2,")
}
