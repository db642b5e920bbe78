package serve

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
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

func TestForwardedDeleteSucceedsOnlyWithARecord(t *testing.T) {
	for _, status := range []int{http.StatusAccepted, http.StatusNotFound, http.StatusInternalServerError} {
		volume := startForwardedVolume(t, status)
		for _, test := range []fakeCluster{{version: version.Cluster2, hasOlderNode: true}, {version: version.Cluster2}, {version: version.Cluster3}} {
			service, c := startService(t)
			c.version, c.hasOlderNode = test.version, test.hasOlderNode
			_, err := service.deleteForwarded(t.Context(), volume, testNeedle)
			if test.hasOlderNode && status != http.StatusInternalServerError {
				require.ErrorIs(t, err, errOlderNode)
				require.Empty(t, c.records)
				continue
			}
			require.NoError(t, err)
			require.Len(t, c.records, 1, "status %d at cluster version %d", status, test.version)
			c.recordErr = rpc.Errorf(rpc.TooLarge, "the list is full")
			_, err = service.deleteForwarded(t.Context(), volume, testNeedle)
			require.ErrorIs(t, err, errTooManyRecords)
		}
	}
}

func TestCompleteVolumeRecordsDeletesUnlessAMetadataNodeIsOlder(t *testing.T) {
	for _, test := range []fakeCluster{{version: version.Cluster2, hasOlderNode: true}, {version: version.Cluster2}, {version: version.Cluster3}} {
		service, c := startService(t)
		c.version, c.hasOlderNode, c.state.IsComplete = test.version, test.hasOlderNode, true
		_, err := service.Delete(t.Context(), testNeedle)
		require.Equal(t, rpc.NotFound, rpc.CodeOf(err))
		require.Equal(t, !test.hasOlderNode, len(c.records) == 1)
	}
}

func TestForwardedDeletesSucceedBeforeTheFinalize(t *testing.T) {
	volume := startForwardedVolume(t, http.StatusAccepted)
	for _, test := range []fakeCluster{{hasOlderNode: true}, {recordErr: rpc.Errorf(rpc.TooLarge, "the list is full")}} {
		service, c := startService(t)
		c.version, c.hasOlderNode, c.recordErr = version.Cluster2, test.hasOlderNode, test.recordErr
		_, err := service.deleteForwarded(t.Context(), volume, testNeedle)
		knownbug.ExpectFailure(t, "Before cluster version 3, forwarded deletes can get 503", func(t require.TestingT) { require.NoError(t, err) })
	}
}
