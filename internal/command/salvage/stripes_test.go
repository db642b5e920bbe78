package salvage

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/digest"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/catalog"
	"github.com/mosaic-lens/smalti/internal/disk/shardstore"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/erasure/codec"
	"github.com/mosaic-lens/smalti/internal/erasure/image/imagetest"
	"github.com/mosaic-lens/smalti/internal/erasure/shard"
	"github.com/mosaic-lens/smalti/internal/erasure/stripe"
	"github.com/mosaic-lens/smalti/internal/log/history"
	"github.com/mosaic-lens/smalti/internal/volume/stripeclient"
)

// deletedKey is that of the second file. The first and the last one lie in the first and the last data shard.
const deletedKey = 37

// encodedFixture has a volume in RS(4,2). Directory i has shard i, and the last one an index replica.
type encodedFixture struct {
	*fixture
	files *imagetest.Files
}

func newEncodedFixture(t *testing.T) encodedFixture {
	f := encodedFixture{newFixture(t), imagetest.NewFiles(1, 5000, 300, 0, 200_000, 700)}
	f.volume.State = protocol.VolumeState_VOLUME_STATE_SEALED
	scheme := digest.NewScheme(f.volume.FormatVersion(), f.volume.Secret)
	for index, header := range f.files.Headers {
		f.files.Headers[index].Digest = scheme.ComputeSum(f.files.Contents[header.Key]).Digest
	}
	code, id := codec.Code{DataCount: 4, ParityCount: 2}, shard.StripeID{9}
	outputs := make([]io.Writer, code.ShardCount())
	for index := range outputs {
		outputs[index] = new(bytes.Buffer)
	}
	layout, err := stripe.Encode(t.Context(), id, code, f.files.NewImage(t), outputs, stripe.MaxBatchRowCount)
	require.NoError(t, err)
	pending := proto.CloneOf(f.volume)
	pending.PendingStripe = &protocol.Stripe{Id: id[:], Number: 1}
	descriptor, err := stripeclient.EncodeDescriptor(pending, 0, layout)
	require.NoError(t, err)
	for index, output := range outputs {
		f.addDirectory(func(opened *storage.Disk, _ *catalog.Catalog) {
			writer, err := shardstore.New(opened.Guard(), opened.Directory()).CreateShard(layout.GetShardID(index), shardstore.Origin{Volume: f.volume.Id, StripeNumber: 1}, layout.BlockCount())
			require.NoError(t, err)
			_, err = writer.Write(output.(*bytes.Buffer).Bytes())
			require.NoError(t, errors.Join(err, writer.Commit(descriptor), writer.Close()))
		})
	}
	f.addDirectory(func(opened *storage.Disk, entries *catalog.Catalog) {
		f.volume.Epoch, f.volume.Replicas = 9, []*protocol.VolumeMember{{Id: 4, Disk: opened.ID(), IsIndex: true}}
		f.volume.Stripe = &protocol.Stripe{Id: id[:], Number: 1, DescriptorDigest: stripeclient.ComputeDigest(descriptor)}
		entries.PutVolume(f.volume)
		entries.SetSavedKeys(f.volume.Id, layout.Manifest.Keys(), bitmap.Bitmap{}, false)
		entries.AddTombstones(f.volume.Id, []uint32{deletedKey})
		_, err := opened.CreateReplica(storage.ReplicaID{Volume: f.volume.Id, Replica: 4})
		require.NoError(t, errors.Join(err, vfs.WriteFileAtomic(f.system, opened.Directory()+"/7-4.manifest", descriptor)))
	})
	return f
}

func (f encodedFixture) addDirectory(fill func(*storage.Disk, *catalog.Catalog)) {
	directory := fmt.Sprint("/disk", len(f.directories))
	opened, err := storage.OpenDisk(storage.Options{FS: f.system, Directory: directory, ClusterID: clusterID, Logger: discardingLogger})
	require.NoError(f.t, err)
	entries, _, err := catalog.Open(opened.Guard(), directory)
	require.NoError(f.t, err)
	fill(opened, entries)
	require.NoError(f.t, errors.Join(entries.StartGeneration(1), entries.SyncNow(func() *history.Position { return nil }), opened.Close()))
	f.directories = append(f.directories, directory)
}

func (f encodedFixture) editShard(index int, edit func(content []byte) []byte) {
	names, err := f.system.ReadDir(f.directories[index])
	require.NoError(f.t, err)
	for _, name := range names {
		if path := f.directories[index] + "/" + name; strings.HasSuffix(name, ".shard") {
			content, err := vfs.ReadFile(f.system, path)
			require.NoError(f.t, errors.Join(err, vfs.WriteFileAtomic(f.system, path, edit(content))))
		}
	}
}

// requireStates salvages the directories with the given indexes, and compares each exported file.
func (f encodedFixture) requireStates(directoryIndexes []int, expected ...string) {
	f.t.Helper()
	selected := *f.fixture
	selected.directories = nil
	for _, index := range directoryIndexes {
		selected.directories = append(selected.directories, f.directories[index])
	}
	records, err := selected.runSalvage("", nil)
	require.NoError(f.t, err)
	var states []string
	for _, record := range records {
		if states = append(states, fmt.Sprint(record.State, " ", record.Key)); record.State == Saved || record.State == Unconfirmed {
			content, err := os.ReadFile(record.Path)
			require.NoError(f.t, err)
			require.True(f.t, bytes.Equal(f.files.Contents[record.Key], content), "key %d", record.Key)
			require.Equal(f.t, fileid.NewSigner(f.volume.Id, f.volume.Secret).Sign(record.Key, 1).String(), record.ID)
			require.Equal(f.t, "image/jpeg", record.ContentType)
		}
	}
	require.Equal(f.t, expected, states, "%v", records)
}

func TestStripeIsDecodedAndItsTombstonesApply(t *testing.T) {
	f := newEncodedFixture(t)
	expected := []string{"saved 0", "deleted 37", "saved 74", "saved 111", "saved 148"}
	f.requireStates([]int{0, 1, 2, 3, 4, 5, 6}, expected...)
	f.requireStates([]int{6, 5, 4, 2, 1}, expected...)
	f.editShard(0, func(content []byte) []byte { return make([]byte, len(content)) })
	f.requireStates([]int{0, 1, 2, 4, 5, 6}, expected...)
	for index := range 6 { // The index replica has the only descriptor.
		f.editShard(index, func(content []byte) []byte { return content[:len(content)-1] })
	}
	f.requireStates([]int{0, 1, 2, 3, 4, 6}, expected...)
	f.requireStates([]int{1, 2, 3, 4}, "incomplete 0")
}

func TestTooFewShardsYieldTheFilesThatTheyHave(t *testing.T) {
	f := newEncodedFixture(t)
	f.requireStates([]int{3, 5, 6}, "damaged 0", "deleted 37", "damaged 74", "damaged 111", "saved 148")
	f.requireStates([]int{0, 6}, "saved 0", "deleted 37", "saved 74", "damaged 111", "damaged 148")
	require.NoError(t, f.system.Remove("/disk6/7-4.manifest"))
	f.requireStates([]int{6}, "damaged 0", "deleted 37", "damaged 74", "damaged 111", "damaged 148")
}

func TestShardsWithoutAReplicaAreReportedAsLackingTheDeletes(t *testing.T) {
	newEncodedFixture(t).requireStates([]int{0, 1, 2, 3},
		"incomplete 0", "unconfirmed 0", "unconfirmed 37", "unconfirmed 74", "unconfirmed 111", "unconfirmed 148")
}
