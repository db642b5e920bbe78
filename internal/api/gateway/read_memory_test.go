package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
)

func TestSlowDownloadsLeaveMemoryForShortReads(t *testing.T) {
	const limitBytes = 16 << 20
	server := &Server{readBuffers: bufferpool.NewBudget(limitBytes)}
	require.NoError(t, server.readBuffers.Reserve(limitBytes*9/10, bufferpool.ShareStream))
	require.NoError(t, (&remoteFile{server: server, sourceEnd: 256 << 10}).reserveSourceMemory())
	require.ErrorIs(t, (&remoteFile{server: server, sourceEnd: 256<<10 + 1}).reserveSourceMemory(), bufferpool.ErrExhausted)
}
