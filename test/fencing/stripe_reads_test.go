package fencing

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/api/blobapi"
	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/erasure/shard"
)

// describeResponses returns the replies of s to several kinds of read of each live file.
func (v *sealedVolume) describeResponses(s *server) (responses []string) {
	for _, id := range v.listLiveIDs() {
		for _, byteRange := range []string{"", "bytes=0-0", "bytes=-17", "bytes=16000-300000", "bytes=9999999-"} {
			for _, method := range []string{http.MethodGet, http.MethodHead} {
				request, err := http.NewRequest(method, "http://"+s.address+"/"+id, nil)
				require.NoError(v.t, err)
				request.Header.Set("Range", byteRange)
				response, err := v.client.Do(request)
				require.NoError(v.t, err)
				content, err := io.ReadAll(response.Body)
				require.NoError(v.t, err)
				response.Body.Close()
				response.Header.Del("Date")
				responses = append(responses, fmt.Sprint(method, id, byteRange, response.Status, response.Header, string(content)))
			}
		}
	}
	return responses
}

func TestEncodingChangesNoAnswer(t *testing.T) {
	simulateSealedVolume(t, smallCodeServerCount, func(v *sealedVolume) {
		omitted := v.ids[5]
		v.deleteFile(omitted)
		expected := v.describeResponses(v.listReplicaServers()[0])
		v.requestEncoding()
		v.waitUntilConverted()
		for _, s := range v.listReplicaServers() {
			require.True(v.t, slices.Equal(expected, v.describeResponses(s)), s.address)
		}
		shards := v.readShardFiles()
		require.NotContains(v.t, strings.Join(shards, ""), getMarker(omitted))
		require.Zero(v.t, v.sumCounter("degraded_reads"))

		v.expect(http.StatusCreated, http.MethodPut, v.listReplicaServers()[0], v.ids[0], v.contents[v.ids[0]])
		v.expect(http.StatusConflict, http.MethodPut, v.listReplicaServers()[0], v.ids[0], "other content")
		v.deleteFile(v.ids[0])
		v.requireFiles()
		v.restartServers()
		v.requireFiles()
		time.Sleep(repairTime)
		require.True(v.t, slices.Equal(shards, v.readShardFiles()), "a delete has changed a shard, and so invalidated the parity of other files")
	})
}

func zeroBlocks(content []byte) []byte {
	clear(content[:len(content)/shard.BlockSize*shard.BlockSize])
	return content
}

func TestFilesAreReadAndShardsRebuiltAfterFourAreDamaged(t *testing.T) {
	simulateEncodedVolume(t, largeCodeServerCount, func(v *sealedVolume) {
		original := v.readShardFiles()
		require.Len(v.t, original, 14)
		for _, indexes := range [][4]int{{0, 1, 2, 3}, {9, 10, 4, 13}, {10, 11, 12, 13}} {
			shards := v.listShards()
			var areRebuildsAllowed atomic.Bool
			delayRebuilds := func(operation vfs.Operation, name string) error {
				if operation == vfs.OperationWrite && strings.HasSuffix(name, ".shard.tmp") && !areRebuildsAllowed.Load() {
					return syscall.ENOSPC
				}
				return nil
			}
			for _, s := range shards {
				s.getDevice().SetHook(delayRebuilds)
			}
			v.editFile(shards[indexes[0]].getDevice(), shards[indexes[0]].path, zeroBlocks)
			v.editFile(shards[indexes[1]].getDevice(), shards[indexes[1]].path, func(content []byte) []byte { return content[:len(content)/3] })
			v.editFile(shards[indexes[2]].getDevice(), shards[indexes[2]].path, func([]byte) []byte { return []byte(original[5]) })
			lost := shards[indexes[3]]
			disks := v.powerOff(lost.server)
			require.NoError(v.t, disks[0].Remove(lost.path))
			disks[0].SetHook(delayRebuilds)
			v.startReady(lost.address, disks...)
			previousCount := v.sumCounter("degraded_reads")
			v.requireFiles()
			if indexes[0] < 10 {
				require.Greater(v.t, v.sumCounter("degraded_reads"), previousCount)
			}
			areRebuildsAllowed.Store(true)
			v.waitUntil("the shards are rebuilt", func() bool { return slices.Equal(original, v.readShardFiles()) })
		}
	})
}

func TestScrubRebuildsAParityShardThatNobodyReads(t *testing.T) {
	simulateEncodedVolume(t, smallCodeServerCount, func(v *sealedVolume) {
		original, parity := v.readShardFiles(), v.listShards()[5]
		v.editFile(parity.getDevice(), parity.path, func(content []byte) []byte {
			content[3*shard.BlockSize+7]++
			return content
		})
		readBytes := v.sumCounter("shard_read_bytes")
		v.waitUntil("the shard is rebuilt", func() bool { return v.sumCounter("rebuilt_shards", parity.server) == 1 })
		require.True(v.t, slices.Equal(original, v.readShardFiles()))
		require.LessOrEqual(v.t, v.sumCounter("shard_read_bytes")-readBytes, 5*len(original[0]))
	})
}

func TestTooFewShardsCauseNo404AndNoErasure(t *testing.T) {
	simulateEncodedVolume(t, smallCodeServerCount, func(v *sealedVolume) {
		original, shards := v.readShardFiles(), v.listShards()
		for _, s := range shards[:3] {
			v.editFile(s.getDevice(), s.path, zeroBlocks)
		}
		v.expect(http.StatusAccepted, http.MethodDelete, v.listReplicaServers()[0], v.getLargestFile(), "")
		delete(v.contents, v.getLargestFile())
		time.Sleep(2 * time.Minute)
		for _, s := range v.listReplicaServers() {
			v.expect(http.StatusServiceUnavailable, http.MethodGet, s, v.ids[0], "")
			v.expect(http.StatusNotFound, http.MethodGet, s, v.getLargestFile(), "")
		}
		v.editFile(shards[0].getDevice(), shards[0].path, func([]byte) []byte { return []byte(original[0]) })
		v.requireFiles()
		// The scheduler keeps trying to encode such a volume again, which may now precede the rebuilds.
		v.waitUntil("the shards are rebuilt or replaced", func() bool {
			return slices.Equal(original, v.readShardFiles()) || !bytes.Equal(v.getState().Stripe.Id, shards[0].locator.Stripe)
		})
		v.requireFiles()
	})
}

func TestRefusalNamesTheStripeIfItsServersAreSilent(t *testing.T) {
	simulateEncodedVolume(t, smallCodeServerCount, func(v *sealedVolume) {
		reader := v.listReplicaServers()[0]
		for _, s := range v.listServers() {
			if s != reader {
				v.network.cut(reader.endpoint, s.endpoint)
			}
		}
		require.Contains(v.t, v.expect(http.StatusServiceUnavailable, http.MethodGet, reader, v.getLargestFile(), ""), "read stripe")
	})
}

func TestIndexReplicaFetchesADamagedManifest(t *testing.T) {
	simulateEncodedVolume(t, smallCodeServerCount, func(v *sealedVolume) {
		state := v.getState()
		member := state.Replicas[0]
		path, disks := fmt.Sprintf("/data/%d-%d.manifest", state.Id, member.Id), v.powerOff(v.findServer(member.Location.Address))
		original, err := vfs.ReadFile(disks[0], path)
		require.NoError(v.t, err)
		v.editFile(disks[0], path, func(content []byte) []byte {
			content[len(content)/2]++
			return content
		})
		v.requireFiles(v.startReady(member.Location.Address, disks...))
		isIntact := func() bool {
			content, _ := vfs.ReadFile(disks[0].Clone(), path)
			return bytes.Equal(content, original)
		}
		v.waitUntil("the manifest is written again", isIntact)
		v.editFile(disks[0], path, func(content []byte) []byte { return content[1:] })
		require.NoError(v.t, vfs.WriteFileAtomic(disks[0], "/data/900-5.manifest", []byte("of an erased replica")))
		v.waitUntil("the scrub has repaired the manifests", func() bool { return isIntact() && len(v.listPaths("of an erased replica")) == 0 })
	})
}

func TestSlowDiskStartsFewDecodes(t *testing.T) {
	simulateEncodedVolume(t, smallCodeServerCount, func(v *sealedVolume) {
		const readsPerReplica, maxHedgeCount = 40, 10 + 40/20
		slow, id := v.listShards()[0], v.ids[0]
		slow.getDevice().SetHook(func(operation vfs.Operation, name string) error {
			if operation == vfs.OperationRead && name == slow.path {
				time.Sleep(400 * time.Millisecond)
			}
			return nil
		})
		startTime := time.Now()
		v.expect(http.StatusOK, http.MethodGet, v.listReplicaServers()[0], id, "")
		require.Less(v.t, time.Since(startTime), 300*time.Millisecond)

		var reads sync.WaitGroup
		for _, s := range v.listReplicaServers() {
			reads.Go(func() {
				for range readsPerReplica {
					status, content := v.send(http.MethodGet, s.address, id, "")
					assert.True(v.t, status == http.StatusOK && content == v.contents[id], "%d %s", status, content)
				}
			})
		}
		reads.Wait()
		for _, s := range v.listReplicaServers() {
			require.LessOrEqual(v.t, v.sumCounter("degraded_reads", s), maxHedgeCount)
		}
	})
}

func TestSilentServerDelaysFewReads(t *testing.T) {
	simulateEncodedVolume(t, largeCodeServerCount, func(v *sealedVolume) {
		silent, reader := v.listRemoteShards()[0], v.listReplicaServers()[0]
		v.network.cut(reader.endpoint, silent.endpoint)
		for range 30 {
			startTime := time.Now()
			v.requireFiles(reader)
			require.Less(v.t, time.Since(startTime), 3*time.Second)
		}
		require.Greater(v.t, v.sumCounter("degraded_reads", reader), 29)
	})
}

func TestDownloadOutlastsAReencoding(t *testing.T) {
	simulateEncodedVolume(t, smallCodeServerCount, func(v *sealedVolume) {
		id := v.getLargestFile()
		content, firstStripe := v.contents[id], v.getState().Stripe
		parsed, err := fileid.Parse(id)
		require.NoError(v.t, err)
		file, err := v.listReplicaServers()[0].service.(blobapi.Backend).OpenFile(httptest.NewRequestWithContext(v.t.Context(), "GET", "/", nil), parsed, blobapi.Range{})
		require.NoError(v.t, err)

		v.deleteFile(id)
		v.waitUntil("the stripe is replaced", func() bool { return v.getState().Stripe.Number > firstStripe.Number })
		time.Sleep(time.Minute)
		v.requireFiles()
		var received strings.Builder
		err = file.WriteRange(v.t.Context(), &received, 0, int64(len(content)))
		file.Close()
		require.NoError(v.t, err)
		require.Zero(v.t, strings.Compare(content, received.String()))

		v.waitUntil("the first stripe is erased", func() bool { return len(v.listShardFiles()) == len(firstStripe.Members) })
		require.Empty(v.t, slices.DeleteFunc(v.listPaths(getMarker(id)), func(path string) bool { return strings.HasSuffix(path, "journal") }))
		v.requireFiles()
	})
}

// A stripe has no record in which a full disk could store a tombstone, and the absence of one does not mean that the file was never stored.
func TestIndexReplicasWithFullCatalogsAcknowledgeNoDelete(t *testing.T) {
	simulateEncodedVolume(t, smallCodeServerCount, func(v *sealedVolume) {
		failCatalogWrites(v.listReplicaServers()[1:])
		v.expect(http.StatusServiceUnavailable, http.MethodDelete, v.listReplicaServers()[0], v.ids[0], "")
	})
}

func TestRetiredFullReplicaRestoresTheFilesThatItsStripeHasLost(t *testing.T) {
	simulateSealedVolume(t, smallCodeServerCount+1, func(v *sealedVolume) {
		absent := v.listReplicaServers()[0]
		disks := v.powerOff(absent)
		require.NoError(v.t, v.drainServer(absent))
		v.waitUntilConverted()
		for _, s := range v.listShards()[:3] {
			v.editFile(s.getDevice(), s.path, func(content []byte) []byte {
				content[0]++
				return content
			})
		}
		v.expect(http.StatusServiceUnavailable, http.MethodGet, v.listReplicaServers()[0], v.ids[0], "")
		v.startReady(absent.address, disks...)
		time.Sleep(repairTime)
		v.requireFiles()
		require.LessOrEqual(v.t, v.sumCounter("fetched_files", v.listReplicaServers()[0]), len(v.ids))
		require.Zero(v.t, v.sumCounter("displaced_files"))
	})
}
