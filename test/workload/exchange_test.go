package workload

import (
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/history"
)

func TestTruncatedDownloadIsExcusedOnlyForADeletedFileOfSeaweedFS(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Header().Set("Content-Length", "1") }))
	defer server.Close()
	address := server.Listener.Addr().String()
	for _, test := range []struct {
		isOld, isDeleting      bool
		expectedViolationCount int
	}{{true, true, 0}, {true, false, 1}, {false, true, 1}} {
		recorder := history.NewRecorder()
		monitor, err := history.StartMonitor(recorder, filepath.Join(t.TempDir(), "history"), t.Logf)
		require.NoError(t, err)
		w := &Workload{directHTTP: newHTTPDriver(Config{}, recorder)}
		f := &file{content: content{size: maxPhotoSize + 1}, isOld: test.isOld}
		f.isDeleting.Store(test.isDeleting)
		require.Equal(t, history.Failed, w.directHTTP.read(address, f, byteRange{}))
		report, err := monitor.Finish()
		require.NoError(t, err)
		require.Equal(t, test.expectedViolationCount, report.ViolationCounts[history.BrokenTransfer], "%+v", test)
	}
}
