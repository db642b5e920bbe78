package volumeserver

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

func TestRepeatedOldEpochDoesNotReopenARetiredReplica(t *testing.T) {
	c := startCluster(t)
	server := c.replicas[0]
	earlier := server.manager.Get(testVolume).Volume()
	c.metadata.update(func() { c.metadata.removeReplica(server.address) })
	c.waitUntil("the replica is retired", func() bool { return server.manager.Get(testVolume) == nil })

	server.manager.ApplyVolume(earlier)
	var err error
	c.waitUntil("the volume is resolved", func() bool {
		_, err = server.manager.Resolve(t.Context(), testVolume)
		return rpc.CodeOf(err) != rpc.Unavailable
	})
	require.Equal(t, rpc.Misdirected, rpc.CodeOf(err))
}

func TestRetiredTargetKeepsAFileThatNoOtherReplicaStores(t *testing.T) {
	f := startMove(t)
	id, directory := f.assign(), f.destination.getStore().Disk().Directory()
	f.destination.plant(id, makeContent(1, smallSize))
	f.metadata.update(func() {
		f.metadata.committed[id.Key()], f.metadata.showsCommitted = true, true
		f.metadata.removeReplica(f.destination.address)
	})
	f.waitUntil("the only copy is kept", func() bool {
		names, err := f.destination.disk.ReadDir(directory)
		return err == nil && slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "displaced-") })
	})
}

func TestRetiredTargetKeepsAFileThatIsCorruptOnEveryOtherReplica(t *testing.T) {
	f := startMove(t)
	id, directory := f.assign(), f.destination.getStore().Disk().Directory()
	content := makeContent(99, smallSize)
	f.destination.plant(id, content)
	for _, server := range f.replicas {
		server.plant(id, content)
		server.corrupt(content, smallSize/2)
	}
	f.metadata.update(func() {
		f.metadata.committed[id.Key()], f.metadata.showsCommitted = true, true
		f.metadata.removeReplica(f.destination.address)
	})
	f.waitUntil("the only intact copy is kept", func() bool {
		names, err := f.destination.disk.ReadDir(directory)
		return err == nil && slices.ContainsFunc(names, func(name string) bool {
			kept, err := vfs.ReadFile(f.destination.disk, directory+"/"+name)
			return err == nil && strings.HasPrefix(name, "displaced-") && slices.Equal(kept, content)
		})
	})
}
