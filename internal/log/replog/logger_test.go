package replog

import (
	"io"
	"log/slog"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDerivedLoggerDoesNotWaitForItsOutput(t *testing.T) {
	reader, blockedWriter := io.Pipe()
	var writes sync.WaitGroup
	newAsyncLogger(slog.New(slog.NewTextHandler(blockedWriter, nil)), &writes).With("node", 1).WithGroup("disk").Info("stalled", "count", 2)
	go func() {
		writes.Wait()
		_ = blockedWriter.Close()
	}()
	output, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.Contains(t, string(output), "node=1 disk.count=2")
}
