package volumeserver

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

func TestDryRunFailsAtTheMemoryLimit(t *testing.T) {
	c := startCluster(t)
	request := &protocol.ProbeUploadRequest{Volume: c.assign().Volume}
	c.reserveMemory(0.9) // Only streams are refused.
	_, err := protocol.ProbeUpload.Call(t.Context(), c.a.getClient(), request)
	require.NoError(t, err)
	c.reserveMemory(1)
	_, err = protocol.ProbeUpload.Call(t.Context(), c.a.getClient(), request)
	require.ErrorContains(t, err, "memory limit")
	_, err = protocol.ProbeUpload.Call(t.Context(), c.b.getClient(), request)
	require.NoError(t, err, "two other replicas have memory")
}
