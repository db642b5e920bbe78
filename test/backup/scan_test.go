package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/test/cluster"
)

// A first backup reads a large volume for hours, at a rate that would return an encoded one to full replicas.
func TestReadsOfABackupAreScanReads(t *testing.T) {
	t.Parallel()
	const fileCount = 10
	s := startSite(t, cluster.Options{})
	countScanReads := func() (readCount int) {
		for _, server := range s.VolumeServers {
			readCount += int(server.ReadMetric("smalti_volume_scan_reads_total"))
		}
		return readCount
	}
	s.requireFiles(saveFiles(t, s.store, fileCount, 100))
	require.Zero(t, countScanReads())

	saveFiles(t, s.store, fileCount, 100)
	s.runCommand(0, "backup", t.TempDir())
	require.GreaterOrEqual(t, countScanReads(), fileCount)

	httpClient, err := client.New(client.Config{Addresses: cluster.ListAddresses(s.MetadataNodes), HTTPOnly: true})
	require.NoError(t, err)
	defer httpClient.Close()
	previousCount := countScanReads()
	for _, file := range saveFiles(t, s.store, fileCount, 100) {
		require.NoError(t, checkFile(t.Context(), httpClient.WithScanReads().WithCollection("default"), file))
	}
	require.GreaterOrEqual(t, countScanReads(), previousCount+fileCount)
}
