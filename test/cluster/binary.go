package cluster

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// binaryVariable names a prebuilt binary to test in place of the working tree.
const binaryVariable = "SMALTI_TEST_BINARY"

// BuildBinary returns the path of the smalti binary, building it on the first
// call in a process. If SMALTI_TEST_BINARY is set, it returns that path.
func BuildBinary(t testing.TB) string {
	t.Helper()
	path, err := findBinary()
	require.NoError(t, err)
	return path
}

var findBinary = sync.OnceValues(func() (string, error) {
	if path := os.Getenv(binaryVariable); path != "" {
		return filepath.Abs(path)
	}
	moduleFile, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("go env GOMOD: %w", err)
	}
	root := filepath.Dir(strings.TrimSpace(string(moduleFile)))
	if err := trackSources(root); err != nil {
		return "", err
	}

	// Test packages run as parallel processes. The first to take the lock
	// links the binary; the others find it up to date.
	directory := filepath.Join(root, "bin", "test")
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return "", err
	}
	lock, err := os.Open(directory)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return "", fmt.Errorf("lock %s: %w", directory, err)
	}

	path := filepath.Join(directory, "smalti")
	build := exec.Command("go", "build", "-o", path, "./cmd/smalti")
	build.Dir = root
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build ./cmd/smalti: %w\n%s", err, output)
	}
	return path, nil
})

// trackSources lists the binary's source directories. The go command caches a
// test result until something that the test opened changes, and it does not
// see what a child process opens.
func trackSources(root string) error {
	for _, directory := range []string{"client", "cmd", "internal"} {
		err := filepath.WalkDir(filepath.Join(root, directory), func(_ string, _ fs.DirEntry, err error) error { return err })
		if err != nil {
			return err
		}
	}
	return nil
}
