package fencing

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/erasure/shard"
	"github.com/mosaic-lens/smalti/internal/meta/metaserver"
	"github.com/mosaic-lens/smalti/internal/volume/stripeclient"
	"github.com/mosaic-lens/smalti/internal/volume/volumeserver"
)

// The numbers of servers for which the planner chooses RS(4,2) and RS(10,4).
const (
	smallCodeServerCount = 8
	largeCodeServerCount = 15
)

// sealedVolume is a volume with files of many sizes, in a cluster that can encode it.
type sealedVolume struct {
	*cluster
	// ids are in key order. The last file is the largest.
	ids []string
	// contents has the live files.
	contents map[string]string
}

// enableEncoding also sets the time for which the last full replica is kept.
func enableEncoding(config *metaserver.Config) { config.EncodeAfter = 10 * time.Second }

func simulateSealedVolume(t *testing.T, serverCount int, test func(v *sealedVolume)) {
	simulateSealedVolumeWith(t, serverCount, nil, test)
}

func simulateSealedVolumeWith(t *testing.T, serverCount int, editServerConfig func(*volumeserver.Config), test func(v *sealedVolume)) {
	simulateSealedVolumeWithOptions(t, serverCount, options{editMetadataConfig: enableEncoding, editServerConfig: editServerConfig}, test)
}

func simulateSealedVolumeWithOptions(t *testing.T, serverCount int, options options, test func(v *sealedVolume)) {
	simulateWith(t, 1, slices.Repeat([]int{1}, serverCount), options, func(c *cluster, _ []*server) {
		sizes := []int{100, 1, 40, shard.PayloadSize - 48, shard.PayloadSize, 3000, 70_000, 200, 150_000, 999, 50_000, 600_000}
		v := &sealedVolume{cluster: c, ids: c.assignBatch(len(sizes)), contents: map[string]string{}}
		for index, id := range v.ids {
			content := make([]byte, sizes[index])
			_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(content)
			copy(content, getMarker(id))
			v.contents[id] = string(content)
			c.sendToAny(http.StatusCreated, http.MethodPut, id, v.contents[id])
		}
		time.Sleep(time.Second)
		c.sealImmediately(v.ids[0])
		time.Sleep(3 * time.Second)
		test(v)
	})
}

func simulateEncodedVolume(t *testing.T, serverCount int, test func(v *sealedVolume)) {
	simulateSealedVolume(t, serverCount, func(v *sealedVolume) {
		v.requestEncoding()
		v.waitUntilConverted()
		test(v)
	})
}

// getMarker returns the start of the content of a file that is long enough.
func getMarker(id string) string { return "<" + id + ">" }

func (v *sealedVolume) getState() *protocol.Volume { return v.getVolume(v.ids[0]) }

func (v *sealedVolume) getLargestFile() string { return v.ids[len(v.ids)-1] }

func (v *sealedVolume) requestEncoding() {
	v.t.Helper()
	response, err := protocol.EncodeVolumes.Call(v.t.Context(), v.admin, &protocol.EncodeVolumesRequest{Volumes: []uint32{v.getState().Id}})
	require.NoError(v.t, err)
	require.Empty(v.t, response.Skipped)
}

// waitForPendingStripe returns the volume before its encoder has learned of the stripe.
func (v *sealedVolume) waitForPendingStripe() *protocol.Volume {
	v.t.Helper()
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		if volume := v.getState(); volume.PendingStripe != nil {
			return volume
		}
	}
	v.t.Fatal("no stripe has begun")
	return nil
}

func (v *sealedVolume) hasOnlyIndexReplicas() bool {
	members := v.getState().Replicas
	return len(members) == 3 && !slices.ContainsFunc(members, func(member *protocol.VolumeMember) bool { return !member.IsIndex })
}

func (v *sealedVolume) waitUntilConverted() {
	v.t.Helper()
	v.waitUntil("the volume has only index replicas", v.hasOnlyIndexReplicas)
	v.waitUntil("the full replicas are erased", func() bool { return v.countFullCopies() == 0 })
}

// countFullCopies returns the number of replicas that store the largest file.
func (v *sealedVolume) countFullCopies() int {
	return len(slices.DeleteFunc(v.listPaths(getMarker(v.getLargestFile())), func(path string) bool { return !strings.HasSuffix(path, ".data") }))
}

// listPaths returns the files of all servers that contain text, each after the address of its server.
func (v *sealedVolume) listPaths(text string) (paths []string) {
	for _, s := range v.listServers() {
		for _, name := range listFilesWith(s.mounts[0].Load().Clone(), text) {
			paths = append(paths, s.address+"/"+name)
		}
	}
	return paths
}

// listShardFiles also returns those that are being written.
func (v *sealedVolume) listShardFiles() []string {
	return slices.DeleteFunc(v.listPaths(""), func(path string) bool { return !strings.Contains(path, ".shard") })
}

func (v *sealedVolume) listReplicaServers() (servers []*server) {
	for _, member := range v.getState().Replicas {
		servers = append(servers, v.findServer(member.Location.Address))
	}
	return servers
}

// storedShard is a shard of the active stripe.
type storedShard struct {
	*server
	path    string
	locator *protocol.ShardLocator
}

// listShards returns the paths that the shards have if they were written before any rebuild of the metadata.
func (v *sealedVolume) listShards() (shards []storedShard) {
	volume := v.getState()
	active := volume.Stripe
	for index, member := range active.Members[:stripeclient.GetShardCount(active)] {
		path := fmt.Sprintf("/data/%d-%d-0.%s.shard", volume.Id, active.Number, shard.ID{Stripe: stripeclient.GetID(active), Index: index})
		shards = append(shards, storedShard{v.findServer(member.Address), path, &protocol.ShardLocator{Disk: member.Disk, Stripe: active.Id, Index: member.Index}})
	}
	return shards
}

// listRemoteShards returns the shards on servers without a replica.
func (v *sealedVolume) listRemoteShards() []storedShard {
	replicaServers := v.listReplicaServers()
	return slices.DeleteFunc(v.listShards(), func(s storedShard) bool { return slices.Contains(replicaServers, s.server) })
}

func (s storedShard) getDevice() disk { return s.mounts[0].Load() }

// readShardFiles returns the bytes of each shard of the active stripe, or "".
func (v *sealedVolume) readShardFiles() (contents []string) {
	for _, s := range v.listShards() {
		content, _ := vfs.ReadFile(s.getDevice().Clone(), s.path)
		contents = append(contents, string(content))
	}
	return contents
}

func (v *sealedVolume) editFile(device disk, path string, edit func(content []byte) []byte) {
	content, err := vfs.ReadFile(device, path)
	require.NoError(v.t, err)
	file, err := device.OpenFile(path, os.O_TRUNC)
	require.NoError(v.t, err)
	_, err = file.WriteAt(edit(content), 0)
	require.NoError(v.t, errors.Join(err, file.Sync(), file.Close()))
}

func (v *sealedVolume) deleteFile(id string) {
	v.t.Helper()
	reply := v.expect(http.StatusAccepted, http.MethodDelete, v.listReplicaServers()[0], id, "")
	require.JSONEq(v.t, fmt.Sprintf(`{"size": %d}`, len(v.contents[id])), reply)
	delete(v.contents, id)
}

// requireFiles reads every file at each of servers, or else at each replica.
func (v *sealedVolume) requireFiles(servers ...*server) {
	v.t.Helper()
	if len(servers) == 0 {
		servers = v.listReplicaServers()
	}
	for _, s := range servers {
		for _, id := range v.ids {
			if content, isLive := v.contents[id]; !isLive {
				v.expect(http.StatusNotFound, http.MethodGet, s, id, "")
			} else if v.expect(http.StatusOK, http.MethodGet, s, id, "") != content {
				v.t.Fatalf("%s has returned other content for %s", s.address, id)
			}
		}
	}
}

func (v *sealedVolume) listLiveIDs() []string { return slices.Sorted(maps.Keys(v.contents)) }

// sumCounter takes the name without its prefix and suffix. Without servers, it adds up all.
func (v *sealedVolume) sumCounter(name string, servers ...*server) (total int) {
	if len(servers) == 0 {
		servers = v.listServers()
	}
	for _, s := range servers {
		total += int(s.getCounter("smalti_volume_" + name + "_total"))
	}
	return total
}

func (v *sealedVolume) restartServers() {
	v.restartAll(v.powerOffAll())
	v.waitUntilReady(v.listServers()...)
}
