package lifecycle

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/cluster"
)

func TestExternalJournalOutlastsACrashAndItsOwnLoss(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.Options{VolumeServerCount: 3, VolumeSize: "64MiB", Environment: []string{"SMALTI_JOURNAL_DIR=" + t.TempDir()}})
	node := f.VolumeServers[0]
	crash := prepareCrashes(node, 512<<20)
	linkPath := filepath.Join(node.DataDirectory, "journal")
	var live []file
	crashWhileJournaling := func() (ringPath string) {
		f.waitUntil("the journal has several photos", func() bool {
			live = append(live, f.upload(2, 300_000)...)
			return f.getMetric(node, "smalti_storage_journaled_bytes_total") > 1_000_000
		})
		crash()
		link, err := os.ReadFile(linkPath)
		require.NoError(t, err)
		return string(link)
	}
	restart := func() {
		cluster.Restart(node)
		f.waitUntil("the server has every file", func() bool { return measureFiles(node, segmentPattern) >= sumSizes(live) })
		f.requireFiles(node, live, nil)
	}

	ringPath := crashWhileJournaling()
	restart()
	require.NoFileExists(t, ringPath)
	// Only the last two uploads can have been saved before this server stored them.
	require.LessOrEqual(t, f.getMetric(node, "smalti_volume_fetched_files_total"), 2.0)

	require.NoError(t, os.Remove(crashWhileJournaling()))
	require.NoError(t, os.Remove(linkPath))
	restart()
}
