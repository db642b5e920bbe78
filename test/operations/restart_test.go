package operations

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/test/cluster"
)

// exerciseFile saves, reads and deletes one file.
func exerciseFile(ctx context.Context, store *client.Client, content string) error {
	info, err := store.Upload(ctx, strings.NewReader(content), client.Attributes{})
	if err != nil {
		return err
	}
	file, err := store.Get(ctx, info.ID)
	if err != nil {
		return err
	}
	defer file.Close()
	var read strings.Builder
	if _, err := bufio.NewReader(file).WriteTo(&read); err != nil {
		return err
	}
	if read.String() != content {
		return fmt.Errorf("file %s has other content", info.ID)
	}
	return store.Delete(ctx, info.ID)
}

func TestRollingRestartFailsNoRequest(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	store, err := client.New(client.Config{Addresses: cluster.ListAddresses(c.MetadataNodes)})
	require.NoError(t, err)
	defer store.Close()

	var (
		workers        sync.WaitGroup
		isDone         atomic.Bool
		completedCount atomic.Int64
	)
	defer workers.Wait()
	defer isDone.Store(true)
	// The last size is streamed over HTTP; the others travel in RPC frames.
	for _, size := range []int{10, 100, 4000, 300_000} {
		workers.Go(func() {
			for !isDone.Load() {
				if err := exerciseFile(t.Context(), store, strings.Repeat("x", size)); err != nil {
					t.Error(err)
				}
				completedCount.Add(1)
			}
		})
	}
	for _, node := range c.Nodes() {
		cluster.Stop(node)
		expectedCount := completedCount.Load() + 20
		cluster.WaitUntil(t, waitTimeout, "requests complete without "+node.Name(), func() bool { return completedCount.Load() > expectedCount })
		cluster.Restart(node)
	}
}

func TestDevResumesItsDirectory(t *testing.T) {
	t.Parallel()
	directory, port := t.TempDir(), cluster.ReservePorts(t, 100)
	newCommand := newCommandFactory(t, "SMALTI_METADATA="+fmt.Sprint("127.0.0.1:", port))
	runDev := func(whileRunning func(), arguments ...string) {
		dev := newCommand(append([]string{"dev", "--dir", directory}, arguments...)...)
		dev.Stderr = os.Stderr
		output, err := dev.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, dev.Start())
		line, err := bufio.NewReader(output).ReadString('\n')
		require.NoError(t, err)
		require.Contains(t, line, "3 metadata nodes and 3 volume servers are ready")
		manifest, err := os.ReadFile(directory + "/cluster.json")
		require.NoError(t, err)
		whileRunning()
		require.NoError(t, dev.Process.Signal(syscall.SIGINT))
		require.NoError(t, dev.Wait())
		for _, node := range decodeJSON[struct{ Nodes []cluster.Node }](t, manifest).Nodes {
			require.ErrorIs(t, syscall.Kill(node.PID, 0), syscall.ESRCH)
		}
	}
	var id string
	runDev(func() { id, _ = requireExit(t, 0, newCommand("put", "restart_test.go")) },
		"--base-port", fmt.Sprint(port), "--metadata-nodes", "3", "--volume-servers", "3", "--disk-size", "64MiB")
	runDev(func() {
		content, _ := requireExit(t, 0, newCommand("get", id))
		require.Contains(t, content, t.Name())
	})
	_, diagnostics := requireExit(t, 1, newCommand("dev", "--dir", directory, "--metadata-nodes", "5"))
	require.Contains(t, diagnostics, "was created with 3")
}
