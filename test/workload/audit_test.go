package workload

import (
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/history"
)

func TestAuditReportsASavedFileThatAwaitsADeleteAsLost(t *testing.T) {
	for uploadOutcome, expected := range map[history.Outcome][]history.ViolationKind{history.Refused: nil, history.OK: {history.LostFile}} {
		var isDeleted atomic.Bool
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			switch {
			case request.Method == http.MethodDelete:
				isDeleted.Store(true)
				w.WriteHeader(http.StatusAccepted)
			case isDeleted.Load():
				w.WriteHeader(http.StatusNotFound)
			default:
				w.Header().Set("Retry-After", "1")
				http.Error(w, deleteRemedy, http.StatusServiceUnavailable)
			}
		}))
		t.Cleanup(server.Close)
		addresses := []string{server.Listener.Addr().String()}
		w, err := New(Config{MetadataAddresses: addresses, VolumeAddresses: addresses})
		require.NoError(t, err)
		monitor, err := history.StartMonitor(w.Recorder, filepath.Join(t.TempDir(), "history"), t.Logf)
		require.NoError(t, err)
		s, f := w.newScenario(), &file{volume: 1, key: 1}
		s.files.setReplicas(f.volume, addresses)
		upload := f.newOperation(history.Upload)
		upload.Outcome, upload.Content, upload.Start, upload.End = uploadOutcome, 1, w.Recorder.Now(), w.Recorder.Now()
		w.Recorder.Record(upload, "")

		w.AllowUndecidedFiles()
		require.NoError(t, s.auditFile(f))
		report, err := monitor.Finish()
		require.NoError(t, err)
		require.NoError(t, w.Close())
		require.ElementsMatch(t, expected, report.ListSafetyViolations(), "%v", report)
	}
}

func TestAuditDeletesNoUndecidedFileByDefault(t *testing.T) {
	var requestCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if requestCount.Add(1) > 2 {
			w.WriteHeader(http.StatusNotFound)
			return
		}
		w.Header().Set("Retry-After", "1")
		http.Error(w, deleteRemedy, http.StatusServiceUnavailable)
	}))
	t.Cleanup(server.Close)
	addresses := []string{server.Listener.Addr().String()}
	w, err := New(Config{MetadataAddresses: addresses, VolumeAddresses: addresses})
	require.NoError(t, err)
	s, f := w.newScenario(), &file{volume: 1, key: 1}
	s.files.setReplicas(f.volume, addresses)
	require.NoError(t, s.auditFile(f))
	require.NoError(t, w.Close())
	require.False(t, f.isDeleting.Load())
}

func TestScenarioDeletesOnlyAFailedUploadThatAwaitsADeleteAfterAnOutage(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Retry-After", "1")
		http.Error(w, deleteRemedy, http.StatusServiceUnavailable)
	}))
	t.Cleanup(server.Close)
	addresses := []string{server.Listener.Addr().String()}
	for _, test := range []struct{ hasOutage, hasFailedUpload, wasSaved, wasDeleted, isDeleted bool }{
		{true, true, false, false, true}, {false, true, false, false, false}, {true, false, false, false, false},
		{true, true, true, false, false}, {true, true, false, true, false},
	} {
		w, err := New(Config{MetadataAddresses: addresses, VolumeAddresses: addresses})
		require.NoError(t, err)
		s, f := w.newScenario(), &file{volume: 1, key: 1}
		s.files.setReplicas(f.volume, addresses)
		s.files.addFile(f)
		w.allowsUndecidedFiles.Store(test.hasOutage)
		f.hasFailedUpload.Store(test.hasFailedUpload)
		f.wasSaved.Store(test.wasSaved)
		f.isDeleted.Store(test.wasDeleted)
		require.Same(t, f, s.pickDecidedFile())
		require.NoError(t, w.Close())
		require.Equal(t, test.isDeleted, f.isDeleting.Load(), "%+v", test)
	}
}
