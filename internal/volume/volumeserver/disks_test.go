package volumeserver

import (
	"bytes"
	"encoding/json"
	"log/slog"
	"net/http"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/process/node"
)

func failBrokenDirectory(_ vfs.Operation, name string) error {
	if strings.HasPrefix(name, "/broken") {
		return syscall.EIO
	}
	return nil
}

func TestServerStartsWithoutABrokenDisk(t *testing.T) {
	memory := vfs.NewMemory(1)
	memory.SetHook(failBrokenDirectory)
	environment := node.Environment{Version: new(version.Active), Logger: slog.New(slog.DiscardHandler)}
	disks, err := openDisks(Config{FileSystem: memory, Directories: []string{"/broken", "/working"}}, environment, nil)
	require.NoError(t, err)
	require.NoError(t, disks.Close())

	_, err = openDisks(Config{FileSystem: memory, Directories: []string{"/broken"}}, environment, nil)
	require.ErrorIs(t, err, syscall.EIO)
}

func TestStatusNamesTheDirectoryOfEachDisk(t *testing.T) {
	c := startCluster(t, func(config *Config) { config.Directories = []string{"/broken", "/working"} })
	memory := vfs.NewMemory(2)
	memory.SetHook(failBrokenDirectory)
	c.a.restartOn(memory)
	var reply statusReply
	require.NoError(t, json.Unmarshal(c.a.send(http.MethodGet, "status", nil).expect(http.StatusOK, "").body, &reply))
	diskErrors := map[string]string{}
	for _, disk := range reply.DiskStatuses {
		diskErrors[disk.Directory] = disk.Error
	}
	require.Len(t, diskErrors, 2)
	require.Contains(t, diskErrors["/broken"], "input/output error")
	require.Empty(t, diskErrors["/working"])
}

func TestRequestsSucceedWhileTheLocalDiskHangs(t *testing.T) {
	forEachSize(t, func(t *testing.T, size int) {
		c := startCluster(t)
		content := makeContent(1, size)
		id := c.save(content)
		opened, _, err := c.a.openFile(t.Context(), id, readAccess{})
		require.NoError(t, err)
		defer opened.Close()
		gate := make(chan struct{})
		defer close(gate)
		c.a.disk.SetHook(func(vfs.Operation, string) error {
			<-gate
			return nil
		})

		var received bytes.Buffer
		require.NoError(t, opened.WriteRange(t.Context(), &received, 0, int64(size)))
		require.Equal(t, content, received.Bytes())
		c.a.get(id).expectContent(content)
		c.a.put(c.assign(), content).expect(http.StatusCreated, "")
		c.a.delete(id).expect(http.StatusAccepted, "")
		c.a.get(id).expect(http.StatusNotFound, "")
	})
}

func TestDiskThatOnlyFailsReadsLeavesService(t *testing.T) {
	c := startCluster(t)
	content := makeContent(1, smallSize)
	id := c.save(content)
	c.a.disk.SetHook(func(operation vfs.Operation, _ string) error {
		if operation == vfs.OperationRead {
			return syscall.EIO
		}
		return nil
	})
	c.a.get(id)
	c.waitUntil("a closed replica", func() bool { return c.a.manager.Get(testVolume) == nil })
	c.a.get(id).expect(http.StatusTemporaryRedirect, "")
}
