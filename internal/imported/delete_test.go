package imported

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/protocol"
	"github.com/mosaic-lens/smalti/internal/rpc"
	"github.com/mosaic-lens/smalti/internal/version"
	"github.com/mosaic-lens/smalti/test/knownbug"
)

// startForwardedVolume returns a volume whose old server answers every delete with status.
func startForwardedVolume(t *testing.T, status int) *protocol.LookupImportResponse {
	old := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodDelete {
			w.WriteHeader(status)
		}
		fmt.Fprintf(w, `{"volumeOrFileId": "1", "locations": [{"url": %q}]}`, r.Host)
	}))
	t.Cleanup(old.Close)
	return &protocol.LookupImportResponse{Settings: &protocol.ImportSettings{OldMasters: []string{old.URL}}}
}

func TestClusterVersion2RecordsOnlyRefusedDeletes(t *testing.T) {
	for _, status := range []int{http.StatusAccepted, http.StatusNotFound, http.StatusInternalServerError} {
		volume := startForwardedVolume(t, status)
		for clusterVersion, isRecorded := range map[version.Cluster]bool{version.Cluster2: status == http.StatusInternalServerError, version.Cluster3: true} {
			service, c := startService(t)
			c.version = clusterVersion
			_, err := service.deleteForwarded(t.Context(), volume, testNeedle)
			require.NoError(t, err)
			require.Equal(t, isRecorded, len(c.records) > 0, "status %d at cluster version %d", status, clusterVersion)
		}
	}
}

func TestCompleteVolumeRecordsDeletesFromClusterVersion3(t *testing.T) {
	for clusterVersion, recordCount := range map[version.Cluster]int{version.Cluster2: 0, version.Cluster3: 1} {
		service, c := startService(t)
		c.version, c.state.IsComplete = clusterVersion, true
		_, err := service.Delete(t.Context(), testNeedle)
		require.Equal(t, rpc.NotFound, rpc.CodeOf(err))
		require.Len(t, c.records, recordCount)
	}
}

func TestDeleteOfAnUnreadableOldFileIsRecordedAtClusterVersion2(t *testing.T) {
	service, c := startService(t)
	c.version = version.Cluster2
	_, err := service.deleteForwarded(t.Context(), startForwardedVolume(t, http.StatusNotFound), testNeedle)
	require.NoError(t, err)
	knownbug.ExpectFailure(t, "Before cluster version 3, an import can undo a forwarded delete", func(t require.TestingT) {
		require.Len(t, c.records, 1)
	})
}
