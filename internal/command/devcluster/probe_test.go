package devcluster

import (
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFullClusterCountsAsServing(t *testing.T) {
	for status, expected := range map[int]bool{http.StatusInsufficientStorage: true, http.StatusServiceUnavailable: false} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(status) }))
		require.Equal(t, expected, probeURL(server.Client(), server.URL) == nil, status)
		server.Close()
	}
}

func TestInvalidFlagsAreRefusedBeforeAnythingIsStored(t *testing.T) {
	_, _, err := resolveLayout(t.TempDir(), Layout{GarbageThreshold: 25})
	require.ErrorContains(t, err, "--garbage-threshold is 25")
	command := Command{Dir: filepath.Join(t.TempDir(), "a,b")}
	command.VolumeServers = 1 // No node starts, whatever the check of Dir does.
	require.ErrorContains(t, command.Run(t.Context()), "contains a comma")
	require.NoDirExists(t, command.Dir)
}
