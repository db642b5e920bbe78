package accesslog

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCloseReturnsWhileTheFileIsBlocked(t *testing.T) {
	path := filepath.Join(t.TempDir(), "access.log")
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	reader, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	require.NoError(t, err)
	defer reader.Close()
	log, err := Open(path, nil)
	require.NoError(t, err)
	for range queueLength {
		log.Add(new(Record), 200, 0)
	}
	closeErr := make(chan error, 1)
	go func() { closeErr <- log.Close() }()
	require.Eventually(t, func() bool { return len(closeErr) == 1 }, 15*time.Second, 10*time.Millisecond)
	require.ErrorContains(t, <-closeErr, "not written")
}
