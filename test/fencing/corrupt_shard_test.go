package fencing

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/erasure/shard"
	"github.com/mosaic-lens/smalti/internal/volume/volumeserver"
)

func TestCorruptShardIsRebuiltAfterARestart(t *testing.T) {
	slowScrub := func(config *volumeserver.Config) { config.Maintenance.ScrubRate = 1 }
	simulateSealedVolumeWith(t, smallCodeServerCount, slowScrub, func(v *sealedVolume) {
		v.requestEncoding()
		v.waitUntilConverted()
		original, corrupt := v.readShardFiles(), v.listRemoteShards()[0]
		v.editFile(corrupt.getDevice(), corrupt.path, func(content []byte) []byte {
			content[3*shard.BlockSize+7]++
			return content
		})
		corrupt.mounts[0].Load().SetHook(func(operation vfs.Operation, path string) error {
			if operation == vfs.OperationOpen && strings.HasSuffix(path, ".shard"+vfs.TemporarySuffix) {
				return syscall.ENOSPC
			}
			return nil
		})
		request := &protocol.ReadShardRequest{Shard: corrupt.locator, FirstBlock: 3, BlockCount: 1}
		_, err := protocol.ReadShard.Call(v.t.Context(), v.peers.Client(corrupt.address), request)
		require.NoError(v.t, err)
		time.Sleep(time.Second)
		require.False(v.t, slices.Equal(original, v.readShardFiles()))

		restarted := v.startReady(corrupt.address, v.powerOff(corrupt.server)...)
		v.waitUntil("the shard is rebuilt", func() bool { return v.sumCounter("rebuilt_shards", restarted) == 1 })
		require.True(v.t, slices.Equal(original, v.readShardFiles()))

		require.NoError(v.t, restarted.mounts[0].Load().SyncDir("/data"))
		restarted = v.startReady(corrupt.address, v.powerOff(restarted)...)
		time.Sleep(5 * time.Second)
		require.Zero(v.t, v.sumCounter("rebuilt_shards", restarted))
	})
}
