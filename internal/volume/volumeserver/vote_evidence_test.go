package volumeserver

import (
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
)

func TestRepeatedUploadRewritesCorruptCopies(t *testing.T) {
	for name, size := range map[string]int{"inline": smallSize, "whole": protocol.MaxInlineSize + 1, "streamed": 10 << 20} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			id, content := c.assign(), makeContent(1, size)
			c.c.stop()
			voters := []*testServer{c.a, c.b}
			for index, server := range voters {
				writer := server.getStore().NewWriter()
				_, err := writer.Write(content)
				require.NoError(t, err)
				_, err = writer.Commit(storage.Upload{Key: id.Key(), Digest: c.computeDigest(content), Attributes: storage.Attributes{Name: "first.png"}})
				require.NoError(t, err)
				require.NoError(t, writer.Close())
				server.corrupt(content, 100+index*(size-200))
			}
			c.a.put(id, makeContent(2, size)).expect(http.StatusServiceUnavailable, "other content")
			c.a.put(id, content, "Content-Disposition", `inline; filename="second.png"`).expect(http.StatusCreated, `"first.png"`)
			for _, server := range voters {
				require.True(t, server.hasIntactCopy(id, size), "the commit names a corrupt copy")
				server.restartOn(server.copyDisk())
				require.True(t, server.hasCopy(id, content), "the new copy is not durable")
			}
		})
	}
}

func TestRepeatedUploadKeepsIntactCopies(t *testing.T) {
	for _, size := range []int{smallSize, 10 << 20} {
		t.Run(strconv.Itoa(size), func(t *testing.T) {
			c := startCluster(t)
			content := makeContent(1, size)
			id := c.assign()
			c.c.stop()
			c.a.put(id, content).expect(http.StatusCreated, "")
			c.a.put(id, content).expect(http.StatusCreated, "")
			for _, server := range []*testServer{c.a, c.b} {
				require.Less(t, server.getStore().GetStats().GarbageBytes, int64(size))
			}
		})
	}
}

// failWritesPartially makes each write to a record file extend it and return ENOSPC. A truncation returns truncateErr.
func (s *testServer) failWritesPartially(truncateErr error) {
	var isExtending atomic.Bool
	s.disk.SetHook(func(operation vfs.Operation, name string) error {
		switch {
		case !strings.HasSuffix(name, ".data") || isExtending.Load():
			return nil
		case operation == vfs.OperationTruncate:
			return truncateErr
		case operation != vfs.OperationWrite:
			return nil
		}
		isExtending.Store(true)
		defer isExtending.Store(false)
		if file, err := s.disk.OpenFile(name, 0); assert.NoError(s.cluster.t, err) {
			assert.NoError(s.cluster.t, file.Truncate(1<<20))
			assert.NoError(s.cluster.t, file.Close())
		}
		return syscall.ENOSPC
	})
}

func TestUploadGets507OnlyIfItsRecordsAreRemoved(t *testing.T) {
	for expectedStatus, truncateErr := range map[int]error{http.StatusInsufficientStorage: nil, http.StatusServiceUnavailable: syscall.ENOSPC} {
		t.Run(strconv.Itoa(expectedStatus), func(t *testing.T) {
			c := startCluster(t)
			c.waitForHolders(c.save(makeContent(0, smallSize)), len(c.replicas))
			id := c.assign()
			for _, server := range c.replicas {
				server.failWritesPartially(truncateErr)
			}
			c.a.put(id, makeContent(1, smallSize)).expect(expectedStatus, "")
		})
	}
}

// The repeat shares a batch with other uploads, whose write fails.
func TestRepeatOfAStoredCopyGetsNo507(t *testing.T) {
	c := startCluster(t)
	c.waitForHolders(c.save(makeContent(0, smallSize)), len(c.replicas))
	id, content := c.assign(), makeContent(1, smallSize)
	c.c.plant(id, content)
	for _, server := range c.replicas {
		server.disk.SetHook(func(operation vfs.Operation, name string) error {
			if operation != vfs.OperationWrite || !strings.HasSuffix(name, ".data") {
				return nil
			}
			time.Sleep(100 * time.Millisecond)
			return syscall.ENOSPC
		})
	}
	var results []<-chan error
	for range 4 {
		results = append(results, c.c.startPut(c.assign(), makeContent(2, smallSize)))
		time.Sleep(10 * time.Millisecond)
	}
	c.c.put(id, content).expect(http.StatusServiceUnavailable, "")
	for _, result := range results {
		require.Error(t, <-result)
	}
}
