package fencing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/backup/capture"
	"github.com/mosaic-lens/smalti/internal/backup/target/targettest"
)

func (c *cluster) requireEmptyTargetRefused(location, reason string) {
	c.t.Helper()
	objects := targettest.NewMemory(nil)
	_, err := c.runBackup(capture.Config{Target: objects, Location: location})
	require.ErrorContains(c.t, err, reason)
	require.Empty(c.t, objects.CopyObjects())
}

func TestBackupRefusesAnEmptyTargetThatTheClusterKnowsOrMayHaveForgotten(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, _ []*server) {
		c.saveFiles(1)
		first := capture.Config{Target: targettest.NewMemory(nil), Location: "/first"}
		c.requireBackup(first)
		c.requireBackup(capture.Config{Target: targettest.NewMemory(nil), Location: "/second"})
		c.requireEmptyTargetRefused("/first", "has been backed up to it")
		c.requireBackup(capture.Config{Target: targettest.NewMemory(nil), Location: "/first", IsNewTarget: true})

		c.requireBackup(capture.Config{Target: first.Target}) // Like release 0.4.0, it names no target.
		c.requireBackup(first)
		c.requireEmptyTargetRefused("/third", "has not recorded")

		c.rebuildFromRunningServers()
		time.Sleep(5 * time.Second)
		c.requireEmptyTargetRefused("/second", "forgotten its targets")
	})
}
