package fencing

import (
	"errors"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/erasure/shard"
	"github.com/mosaic-lens/smalti/internal/meta/metaserver"
	"github.com/mosaic-lens/smalti/internal/volume/volumeserver"
)

// wrappingFS passes each file that it opens through wrapFile.
type wrappingFS struct {
	vfs.FS
	wrapFile func(path string, file vfs.File) vfs.File
}

func (w wrappingFS) OpenFile(path string, flags int) (vfs.File, error) {
	file, err := w.FS.OpenFile(path, flags)
	if err != nil {
		return nil, err
	}
	return w.wrapFile(path, file), nil
}

func wrapFiles(wrapFile func(path string, file vfs.File) vfs.File) func(*volumeserver.Config) {
	return func(config *volumeserver.Config) { config.FileSystem = wrappingFS{config.FileSystem, wrapFile} }
}

type fileWithoutAllocate struct{ vfs.File }

func (fileWithoutAllocate) Allocate(int64, int64) error { return errors.ErrUnsupported }

func TestVolumeIsEncodedWithoutFallocate(t *testing.T) {
	removeAllocate := wrapFiles(func(_ string, file vfs.File) vfs.File { return fileWithoutAllocate{file} })
	simulateSealedVolumeWith(t, smallCodeServerCount, removeAllocate, func(v *sealedVolume) {
		v.requestEncoding()
		v.waitForPendingStripe()
		isEncoded := pollUntil(30*time.Second, func() bool { return v.getState().Stripe != nil })
		v.requireFiles()
		require.True(v.t, isEncoded, "no stripe is active")
	})
}

// fileWithBadSector fails the reads that include the offset which badOffsets has for name.
type fileWithBadSector struct {
	vfs.File
	name       string
	badOffsets *sync.Map
}

func (f fileWithBadSector) ReadAt(output []byte, offset int64) (int, error) {
	if badOffset, isFound := f.badOffsets.Load(f.name); isFound && offset <= badOffset.(int64) && badOffset.(int64) < offset+int64(len(output)) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(output, offset)
}

func TestStripeIsReadWithBadSectorsInDifferentBlocks(t *testing.T) {
	var badOffsets sync.Map
	addBadSectors := wrapFiles(func(path string, file vfs.File) vfs.File {
		return fileWithBadSector{file, filepath.Base(path), &badOffsets}
	})
	simulateSealedVolumeWith(t, smallCodeServerCount, addBadSectors, func(v *sealedVolume) {
		v.requestEncoding()
		v.waitUntilConverted()
		stopped, replicaServer := v.listRemoteShards()[0], v.listReplicaServers()[0]
		others := slices.DeleteFunc(v.listShards(), func(s storedShard) bool { return s.server == stopped.server })
		v.powerOff(stopped.server)
		time.Sleep(2 * time.Second)
		v.requireFiles(replicaServer)
		badOffsets.Store(filepath.Base(others[0].path), int64(8*shard.BlockSize))
		badOffsets.Store(filepath.Base(others[1].path), int64(9*shard.BlockSize))
		status, reply := v.send(http.MethodGet, replicaServer.address, v.getLargestFile(), "")
		require.Equal(v.t, http.StatusOK, status, reply) // The status is 0 if the body ends early.
	})
}

func TestEncodingOfSmallFilesOutlastsItsTimeout(t *testing.T) {
	const fileCount = 250 // Their bytes take a second at the repair rate.
	simulateWith(t, 1, slices.Repeat([]int{1}, smallCodeServerCount), options{
		editMetadataConfig: func(config *metaserver.Config) { config.EncodeAfter = time.Hour },
		editServerConfig:   func(config *volumeserver.Config) { config.Maintenance.RepairRate = 32 << 10 },
	}, func(c *cluster, _ []*server) {
		v := &sealedVolume{cluster: c, ids: c.assignBatch(fileCount)}
		replicaServer := v.listReplicaServers()[0]
		for _, id := range v.ids {
			c.expect(http.StatusCreated, http.MethodPut, replicaServer, id, strings.Repeat("x", 100))
		}
		c.sealImmediately(v.ids[0])
		time.Sleep(3 * time.Second)
		v.requestEncoding()
		number := v.waitForPendingStripe().PendingStripe.Number
		startTime := time.Now()
		require.True(c.t, pollUntil(10*time.Minute, func() bool { return v.getState().PendingStripe.GetNumber() != number }))
		require.Greater(c.t, time.Since(startTime), time.Minute)
		active := v.getState().Stripe
		require.NotNil(c.t, active, "the pending stripe was removed")
	})
}
