package metaserver

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/meta/confirmation"
)

func TestNewLogWaitsForAWitness(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	config := Config{ClusterID: testClusterID, Directory: t.TempDir(), Addresses: []string{listener.Addr().String()}}
	require.NoError(t, bootstrapClusterVersion3(config))
	server, _ := startTestNode(t, config, listener)
	require.Eventually(t, func() bool { return server.CheckReady(t.Context()) == nil }, testTimeout, pollInterval)
	require.ErrorIs(t, server.confirmation.WaitForHistory(t.Context(), time.Now().Add(time.Second)), confirmation.ErrUnconfirmedHistory)
}
