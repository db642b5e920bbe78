package replog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/log/history"
)

const rebuiltKey = 1 << 40

func (n *testNode) stageRebuild() (activate func() error) {
	activate, err := n.StageRebuild(&history.Record{Incarnation: 1, RecoveryCount: 1}, testChanges{rebuiltKey: {1}})
	require.NoError(n.t, err)
	return activate
}

func TestRebuildThatWasNotActivatedChangesNothing(t *testing.T) {
	cluster := startCluster(t, 3, Limits{})
	keys := cluster.commitMany(5, 0)
	for _, node := range cluster {
		node.stageRebuild()
		node.stageRebuild()
		node.crash()
	}
	for _, node := range cluster {
		node.start()
		names, err := node.disk.ReadDir(testDirectory)
		require.NoError(t, err)
		require.Equal(t, []string{"generation-1", "lock"}, names)
	}
	cluster.requireState(keys)
}

func TestNodeThatMissedTheActivationDiscardsItsState(t *testing.T) {
	cluster := startCluster(t, 3, Limits{})
	oldKey := cluster[2].commit(Commutative, 0)
	for _, node := range cluster[:2] {
		activate := node.stageRebuild()
		require.NoError(t, node.stop())
		require.NoError(t, activate())
	}
	cluster[0].start()
	cluster[1].start()
	cluster.requireState(append(cluster[:2].commitMany(5, 0), rebuiltKey))
	require.False(t, cluster[2].machine.contains(oldKey))
}

func TestRebuildKeepsTheGenerationThatItReplaced(t *testing.T) {
	node := startCluster(t, 1, Limits{})[0]
	for _, expected := range [][]string{{"generation-1", "generation-2", "lock"}, {"generation-2", "generation-3", "lock"}} {
		activate := node.stageRebuild()
		require.NoError(t, node.stop())
		require.NoError(t, activate())
		node.start()
		names, err := node.disk.ReadDir(testDirectory)
		require.NoError(t, err)
		require.Equal(t, expected, names)
	}
}
