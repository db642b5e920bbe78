package node

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLongDrainRefusesNewRequests(t *testing.T) {
	n := startNode(t, newTestConfig(t))
	n.stop()
	<-n.service.drainStarted
	require.Eventually(t, func() bool { return n.getStatus(t, "/echo", "") == http.StatusServiceUnavailable }, waitTimeout, 200*time.Millisecond)
	require.Equal(t, http.StatusOK, n.getStatus(t, "/healthz", ""))
}

func TestRequestForAnotherClusterIsMisdirected(t *testing.T) {
	n := startNode(t, newTestConfig(t))
	for clusterID, expected := range map[string]int{"": http.StatusOK, "test": http.StatusOK, "other": http.StatusMisdirectedRequest} {
		status, _ := n.sendRequest(t, http.MethodGet, "/echo", "Smalti-Cluster", clusterID)
		require.Equal(t, expected, status, clusterID)
	}
}
