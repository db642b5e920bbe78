package volumeserver

import (
	"log/slog"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/node"
	"github.com/mosaic-lens/smalti/internal/storage"
	"github.com/mosaic-lens/smalti/internal/vfs"
)

func TestServerStartsWithoutABrokenDisk(t *testing.T) {
	memory := vfs.NewMemory(1)
	memory.SetHook(func(_ vfs.Operation, name string) error {
		if strings.HasPrefix(name, "/broken") {
			return syscall.EIO
		}
		return nil
	})
	environment := node.Environment{Logger: slog.New(slog.DiscardHandler)}
	s := &Server{config: Config{FileSystem: memory, Directories: []string{"/broken", "/working"}}}
	require.NoError(t, s.openDisks(environment))
	require.Len(t, s.disks, 1)
	require.NoError(t, s.closeDisks())

	s = &Server{config: Config{FileSystem: memory, Directories: []string{"/broken"}}}
	require.ErrorIs(t, s.openDisks(environment), storage.ErrDiskFailed)
}
