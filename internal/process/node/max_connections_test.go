package node

import (
	"log/slog"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestMaxConnectionsLeavesDescriptorsForStreamedUploads(t *testing.T) {
	const descriptorsPerUpload = 3 // The caller, the volume server and the spool file.
	var limit unix.Rlimit
	require.NoError(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &limit))
	if limit.Cur > math.MaxInt32 {
		t.Skip("RLIMIT_NOFILE is too high to lower any max-connections")
	}
	n := &Node{Config: new(Config), Logger: slog.New(slog.DiscardHandler)}
	n.Config.MaxConnections = math.MaxInt32
	connectionCount := uint64(n.fitMaxConnections())
	require.Less(t, descriptorsPerUpload*connectionCount, limit.Cur)
}
