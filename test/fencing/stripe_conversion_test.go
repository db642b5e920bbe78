package fencing

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/digest"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/disk/shardstore"
	"github.com/mosaic-lens/smalti/internal/erasure/codec"
	"github.com/mosaic-lens/smalti/internal/erasure/image"
	"github.com/mosaic-lens/smalti/internal/erasure/shard"
	"github.com/mosaic-lens/smalti/internal/erasure/stripe"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/volume/stripeclient"
	"github.com/mosaic-lens/smalti/internal/volume/volumeserver"
)

// encodedShards is the output of an encoder, which a test may change before it writes it.
type encodedShards struct {
	blocks [][]byte
	layout *stripe.Descriptor
}

// encodeFiles is an encoder for the pending stripe of volume. editHeader may be nil.
func (v *sealedVolume) encodeFiles(volume *protocol.Volume, contents map[string]string, editHeader func(*image.Header)) encodedShards {
	var headers []image.Header
	contentsByKey := map[uint32]string{}
	for _, id := range v.ids {
		parsed, err := fileid.Parse(id)
		require.NoError(v.t, err)
		content, isIncluded := contents[id]
		if !isIncluded {
			continue
		}
		stored, err := protocol.ReadCopy.Call(v.t.Context(), v.peers.Client(volume.Replicas[0].Location.Address),
			&protocol.ReadCopyRequest{Volume: volume.Id, Key: parsed.Key(), Holders: []uint32{volume.Replicas[0].Id}})
		require.NoError(v.t, err)
		sum := digest.NewScheme(volume.FormatVersion(), volume.Secret).ComputeSum([]byte(content))
		header := image.Header{
			Key: parsed.Key(), Size: int64(len(content)), Checksum: sum.Checksum, Digest: sum.Digest,
			ModifiedAt: stored.ModifiedAtUnix, Name: stored.Name, ContentType: stored.ContentType,
		}
		if editHeader != nil {
			editHeader(&header)
		}
		headers, contentsByKey[header.Key] = append(headers, header), content
	}
	source, err := image.New(headers, func(header image.Header, offset int64) (io.ReadCloser, error) {
		return io.NopCloser(strings.NewReader(contentsByKey[header.Key][offset:])), nil
	})
	require.NoError(v.t, err)
	code := codec.Code{DataCount: int(volume.PendingStripe.DataCount), ParityCount: int(volume.PendingStripe.ParityCount)}
	outputs := make([]io.Writer, code.ShardCount())
	for index := range outputs {
		outputs[index] = new(bytes.Buffer)
	}
	layout, err := stripe.Encode(v.t.Context(), stripeclient.GetID(volume.PendingStripe), code, source, outputs, stripe.MaxBatchRowCount)
	require.NoError(v.t, err)
	encoded := encodedShards{layout: layout.ToDescriptor()}
	for _, output := range outputs {
		encoded.blocks = append(encoded.blocks, output.(*bytes.Buffer).Bytes())
	}
	return encoded
}

func (v *sealedVolume) writeShard(volume *protocol.Volume, encoded encodedShards, index int) error {
	layout, err := stripe.FromDescriptor(encoded.layout)
	require.NoError(v.t, err)
	descriptor, err := stripeclient.EncodeDescriptor(volume, 0, layout)
	require.NoError(v.t, err)
	budget := bufferpool.NewBudget(bufferpool.Unlimited)
	writers, err := stripeclient.New(v.peers, stripeclient.Memory{Uploads: budget, Reads: budget}, nil).NewWriters(v.t.Context(), volume, layout.BlockCount(), time.Now())
	require.NoError(v.t, err)
	if _, err := writers[index].Write(encoded.blocks[index]); err != nil {
		return err
	}
	return writers[index].Commit(descriptor)
}

// stallEncoder begins a stripe whose encoder can call no volume server. Its server keeps answering.
func (v *sealedVolume) stallEncoder() (volume *protocol.Volume, encoder, verifier *server) {
	v.requestEncoding()
	volume = v.waitForPendingStripe()
	encoder = v.findServer(volume.FindMember(volume.PendingStripe.EncoderReplica).Location.Address)
	for _, s := range v.listServers() {
		v.network.blockCalls(encoder.endpoint, s.endpoint)
	}
	return volume, encoder, v.findServer(volume.FindMember(volume.PendingStripe.VerifierReplica).Location.Address)
}

func TestVerifierActivatesOnlyACorrectStripe(t *testing.T) {
	replaceFile := func(v *sealedVolume, content string) map[string]string {
		contents := map[string]string{}
		for id, original := range v.contents {
			contents[id] = original
		}
		if contents[v.ids[0]] = content; content == "" {
			delete(contents, v.ids[0])
		}
		return contents
	}
	// Each function returns the encoding from which the last shard is taken, and that of the others.
	for name, encode := range map[string]func(*sealedVolume, *protocol.Volume) (last, others encodedShards){
		"correct": func(v *sealedVolume, volume *protocol.Volume) (last, others encodedShards) {
			others = v.encodeFiles(volume, v.contents, nil)
			return others, others
		},
		"missing file": func(v *sealedVolume, volume *protocol.Volume) (last, others encodedShards) {
			others = v.encodeFiles(volume, replaceFile(v, ""), nil)
			return others, others
		},
		"content of a failed upload": func(v *sealedVolume, volume *protocol.Volume) (last, others encodedShards) {
			others = v.encodeFiles(volume, replaceFile(v, strings.Repeat("x", len(v.contents[v.ids[0]]))), nil)
			return others, others
		},
		"other attributes": func(v *sealedVolume, volume *protocol.Volume) (last, others encodedShards) {
			others = v.encodeFiles(volume, v.contents, func(header *image.Header) { header.Name += "x" })
			return others, others
		},
		"parity that changed before its checksums": func(v *sealedVolume, volume *protocol.Volume) (last, others encodedShards) {
			others = v.encodeFiles(volume, v.contents, nil)
			index := len(others.blocks) - 1
			others.blocks[index][100]++
			shard.ID{Stripe: stripeclient.GetID(volume.PendingStripe), Index: index}.SealParityBlock(0, shard.GetBlock(others.blocks[index], 0))
			shardDigest := xxh3.Hash128(others.blocks[index]).Bytes()
			others.layout.ShardDigests[index] = shardDigest[:]
			return others, others
		},
		"shards of two images": func(v *sealedVolume, volume *protocol.Volume) (last, others encodedShards) {
			return v.encodeFiles(volume, replaceFile(v, ""), nil), v.encodeFiles(volume, v.contents, nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulateSealedVolume(t, smallCodeServerCount, func(v *sealedVolume) {
				volume, encoder, verifier := v.stallEncoder()
				last, others := encode(v, volume)
				lastIndex := len(others.blocks) - 1
				for index := range lastIndex {
					require.NoError(v.t, v.writeShard(volume, others, index))
				}
				require.NoError(v.t, v.writeShard(volume, last, lastIndex))
				require.ErrorContains(v.t, v.writeShard(volume, others, lastIndex), "already has shard")

				v.waitUntil("the stripe is decided", func() bool { return v.getState().PendingStripe.GetNumber() != volume.PendingStripe.Number })
				if name == "correct" {
					require.Equal(v.t, volume.PendingStripe.Id, v.getState().Stripe.GetId())
				} else {
					require.Nil(v.t, v.getState().Stripe)
					require.Equal(v.t, 1, v.sumCounter("aborted_stripes", verifier))
					require.Equal(v.t, rpc.Misdirected, rpc.CodeOf(v.writeShard(volume, others, 0)))
				}
				v.startReady(encoder.address, v.powerOff(encoder)...)
				v.requestEncoding()
				v.waitUntilConverted()
				v.waitUntil("the shards of the aborted stripe are erased", func() bool { return len(v.listShardFiles()) == len(others.blocks) })
				v.requireFiles()
			})
		})
	}
}

func TestEncoderWithACorruptCopyRepairsItFirst(t *testing.T) {
	simulateSealedVolume(t, smallCodeServerCount, func(v *sealedVolume) {
		v.requestEncoding()
		volume := v.waitForPendingStripe()
		encoder := v.findServer(volume.FindMember(volume.PendingStripe.EncoderReplica).Location.Address)
		v.flipByte(encoder.mounts[0].Load(), getMarker(v.getLargestFile()), 400_000)
		v.waitUntil("the stripe is aborted", func() bool { return v.sumCounter("aborted_stripes", encoder) == 1 })
		v.waitUntil("the copy is repaired", func() bool { return encoder.countFetchedFiles() == 1 })
		v.requestEncoding()
		v.waitUntilConverted()
		v.requireFiles()
	})
}

func TestDeleteDuringTheEncodingDoesNotAbortIt(t *testing.T) {
	limitRate := func(config *volumeserver.Config) { config.Maintenance.RepairRate = 100 << 10 }
	simulateSealedVolumeWith(t, smallCodeServerCount, limitRate, func(v *sealedVolume) {
		v.requestEncoding()
		v.waitForPendingStripe()
		for _, id := range slices.Backward(v.ids[:len(v.ids)-1]) {
			time.Sleep(time.Second)
			v.deleteFile(id)
		}
		require.Nil(v.t, v.getState().Stripe)
		v.waitUntilConverted()
		require.Zero(v.t, v.sumCounter("aborted_stripes"))
		v.requireFiles()
	})
}

// A rebuild of the metadata would make such a file live again, without content.
func TestEncoderOmitsNoFileWhoseTombstoneOneCatalogHas(t *testing.T) {
	simulateSealedVolume(t, smallCodeServerCount, func(v *sealedVolume) {
		servers := v.listReplicaServers()
		failCatalogWrites(servers[1:])
		v.deleteFile(v.ids[0]) // The other two tombstones are only in stores, which the conversion would erase.
		v.requestEncoding()
		v.waitUntil("the stripe is aborted", func() bool { return v.sumCounter("aborted_stripes") > 0 })
		require.Zero(v.t, v.sumCounter("shard_written_bytes"))

		for _, s := range servers {
			s.mounts[0].Load().SetHook(nil)
		}
		v.requestEncoding()
		v.waitUntilConverted()
		v.requireFiles()
	})
}

func TestShardsOfAnActivatedStripeSurviveAPowerLoss(t *testing.T) {
	simulateSealedVolume(t, smallCodeServerCount, func(v *sealedVolume) {
		// Until its directory is synced, a shard has only its bytes on the device.
		for _, s := range v.listServers() {
			var isRenamed atomic.Bool
			s.mounts[0].Load().SetHook(func(operation vfs.Operation, name string) error {
				if operation == vfs.OperationRename && strings.Contains(name, ".shard") {
					isRenamed.Store(true)
				} else if operation == vfs.OperationSyncDir && isRenamed.Swap(false) {
					time.Sleep(1500 * time.Millisecond)
				}
				return nil
			})
		}
		v.requestEncoding()
		for v.waitForPendingStripe(); v.getState().Stripe == nil; {
			time.Sleep(time.Millisecond)
		}
		for _, s := range v.listShards() {
			_, err := vfs.ReadFile(s.copyDisks()[0], s.path)
			require.NoError(v.t, err)
		}
		v.restartServers()
		v.waitUntilConverted()
		require.Zero(v.t, v.sumCounter("rebuilt_shards"))
		v.requireFiles()
	})
}

func TestFullReplicaIsErasedOnlyOnceItsServerHasSeenEveryShard(t *testing.T) {
	simulateSealedVolume(t, smallCodeServerCount, func(v *sealedVolume) {
		fullServers := v.listReplicaServers()
		v.requestEncoding()
		for v.waitForPendingStripe(); v.getState().Stripe == nil; {
			time.Sleep(time.Millisecond)
		}
		hidden := v.listRemoteShards()[0]
		for _, s := range fullServers {
			v.network.cut(s.endpoint, hidden.endpoint)
		}
		v.waitUntil("the volume has only index replicas", v.hasOnlyIndexReplicas)
		time.Sleep(time.Minute)
		require.Equal(v.t, 3, v.countFullCopies())
		v.network.restoreLinks()
		v.waitUntilConverted()
	})
}

func TestShardOfAnUnknownStripeAndAnUnreadableOneAreKept(t *testing.T) {
	simulateEncodedVolume(t, smallCodeServerCount, func(v *sealedVolume) {
		// The metadata would have lost this stripe in a restore.
		lost := v.getState()
		lost.PendingStripe = lost.Stripe
		target := v.listRemoteShards()[0]
		lost.PendingStripe.Id, lost.PendingStripe.Number = bytes.Repeat([]byte{7}, protocol.StripeIDSize), lost.NextStripe
		disks := v.powerOff(target.server)
		unknownPath := v.storeShard(disks[0], lost)
		disks[0].SetHook(func(operation vfs.Operation, name string) error {
			if operation == vfs.OperationOpen && strings.HasSuffix(name, ".shard") && name != unknownPath {
				return syscall.EMFILE
			}
			return nil
		})
		restarted := v.startReady(target.address, disks...)
		time.Sleep(2 * time.Minute)
		disks[0].SetHook(nil)
		content, err := protocol.ListRemainingContent.Call(v.t.Context(), v.peers.Client(restarted.address), new(protocol.ListRemainingContentRequest))
		require.NoError(v.t, err)
		require.Contains(v.t, strings.Join(content.Kept, "\n"), "shard 0707")
		require.Len(v.t, v.listShardFiles(), len(lost.Stripe.Members)+1)
		require.Zero(v.t, v.sumCounter("erased_shards"))
		v.requireFiles()
	})
}

// storeShard adds the first shard of the pending stripe of volume to the disk of a stopped server, and returns its path.
func (v *sealedVolume) storeShard(device disk, volume *protocol.Volume) string {
	encoded := v.encodeFiles(volume, v.contents, nil)
	layout, err := stripe.FromDescriptor(encoded.layout)
	require.NoError(v.t, err)
	descriptor, err := stripeclient.EncodeDescriptor(volume, 0, layout)
	require.NoError(v.t, err)
	store, err := shardstore.Open(device, "/data")
	require.NoError(v.t, err)
	writer, err := store.CreateShard(layout.GetShardID(0), shardstore.Origin{Volume: volume.Id, StripeNumber: volume.PendingStripe.Number}, layout.BlockCount())
	require.NoError(v.t, err)
	_, err = writer.Write(encoded.blocks[0])
	require.NoError(v.t, errors.Join(err, writer.Commit(descriptor), writer.Close()))
	return fmt.Sprintf("/data/%d-%d-0.%s.shard", volume.Id, volume.PendingStripe.Number, layout.GetShardID(0))
}

func TestDrainCopiesAShardAndALostOneIsDecoded(t *testing.T) {
	simulateEncodedVolume(t, smallCodeServerCount+1, func(v *sealedVolume) {
		original, drained := v.readShardFiles(), v.listRemoteShards()[0]
		readBytes, shardBytes := v.sumCounter("shard_read_bytes"), int(v.getState().Stripe.ShardBytes)
		require.NoError(v.t, v.drainServer(drained.server))
		v.waitUntil("the source is erased", func() bool { return v.sumCounter("erased_shards", drained.server) == 1 })
		require.True(v.t, slices.Equal(original, v.readShardFiles()))
		require.Equal(v.t, shardBytes, v.sumCounter("shard_read_bytes")-readBytes)

		lost := v.listRemoteShards()[0]
		v.powerOffAndDrain(lost.server)
		v.requireFiles()
		v.waitUntil("the member is replaced", func() bool {
			return !slices.ContainsFunc(v.getState().Stripe.Members, func(member *protocol.ShardMember) bool { return member.Address == lost.address })
		})
		require.True(v.t, slices.Equal(original, v.readShardFiles()))
		v.requireFiles()
	})
}

// returnToReplicas leaves too few servers for the code.
func (v *sealedVolume) returnToReplicas() {
	for _, s := range v.listShards()[:3] {
		require.NoError(v.t, v.drainServer(s.server))
	}
	v.waitUntil("the shards are erased", func() bool { return len(v.listShardFiles()) == 0 })
	require.Equal(v.t, 3, v.countFullCopies())
}

func TestVolumeReturnsToFullReplicas(t *testing.T) {
	simulateEncodedVolume(t, smallCodeServerCount, func(v *sealedVolume) {
		v.deleteFile(v.ids[0])
		damaged := v.listShards()[3]
		v.editFile(damaged.getDevice(), damaged.path, zeroBlocks)
		v.returnToReplicas()
		require.Empty(v.t, slices.DeleteFunc(v.listPaths(""), func(path string) bool { return !strings.HasSuffix(path, ".manifest") }))
		v.requireFiles()
	})
}

func TestDropErasesTheShards(t *testing.T) {
	simulateEncodedVolume(t, smallCodeServerCount, func(v *sealedVolume) {
		absent := v.listRemoteShards()[0]
		disks, coordinator := v.powerOff(absent.server), v.listReplicaServers()[0]
		for _, id := range v.ids {
			v.expect(http.StatusAccepted, http.MethodDelete, coordinator, id, "")
		}
		v.waitUntil("the volume is dropped", func() bool { return v.getState().IsDropped() })
		v.startReady(absent.address, disks...)
		v.waitUntil("the shards are erased", func() bool { return len(v.listShardFiles()) == 0 })
	})
}

func TestShardWithACorruptDescriptorIsErasedWithItsStripe(t *testing.T) {
	simulateEncodedVolume(t, smallCodeServerCount, func(v *sealedVolume) {
		damaged := v.listRemoteShards()[0]
		disks := v.powerOff(damaged.server)
		v.editFile(disks[0], damaged.path, func(content []byte) []byte { return content[:len(content)-1] })
		for _, id := range v.ids {
			v.expect(http.StatusAccepted, http.MethodDelete, v.listReplicaServers()[0], id, "")
		}
		v.waitUntil("the volume is dropped", func() bool { return v.getState().IsDropped() })
		v.startReady(damaged.address, disks...)
		v.waitUntil("the shards are erased", func() bool { return len(v.listShardFiles()) == 0 })
	})
}

// Such a volume has no commit marks and, in format 1, a digest that two contents can share.
func TestVolumeOfAnEarlyFormatIsEncodedAndReturnsToReplicas(t *testing.T) {
	for _, format := range []version.Cluster{version.Cluster1, version.Cluster2} {
		t.Run(fmt.Sprint("format ", format), func(t *testing.T) {
			simulateWith(t, 1, threeServers, options{editMetadataConfig: enableEncoding}, func(c *cluster, _ []*server) {
				early := newEarlyCluster(c, format)
				c.migrates = true
				c.startEarlyCluster(early.metadataDisks, early.volumeDisks)
				c.finalizeMigration()
				c.waitUntilReady(c.listServers()...)
				id := early.unusedIDs[0]
				v := &sealedVolume{cluster: c, ids: []string{early.savedID, id}, contents: map[string]string{
					early.savedID: early.savedID, id: getMarker(id) + strings.Repeat("content ", 50_000),
				}}
				c.sendToAny(http.StatusCreated, http.MethodPut, id, v.contents[id])
				for len(c.listServers()) < smallCodeServerCount {
					c.startReady(c.newAddress(), newDisk())
				}
				c.sealImmediately(id)
				v.waitUntilConverted()
				require.Equal(c.t, format, v.getState().FormatVersion())
				v.restartServers()
				v.requireFiles()
				time.Sleep(repairTime)
				require.Zero(c.t, c.getStatus().DegradedVolumeCount+uint64(v.sumCounter("fetched_files")))

				v.returnToReplicas()
				require.Zero(c.t, v.sumCounter("displaced_files"))
				v.requireFiles()
			})
		})
	}
}
