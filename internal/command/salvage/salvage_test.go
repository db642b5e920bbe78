package salvage

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/digest"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/disk/catalog"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/log/history"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/seaweed/needlemap"
)

const clusterID = "test"

var discardingLogger = slog.New(slog.DiscardHandler)

// fixture has disks with a replica of one volume each.
type fixture struct {
	t           *testing.T
	system      *vfs.Memory
	volume      *protocol.Volume
	directories []string
}

type testReplica struct {
	*fixture
	replica
}

func newFixture(t *testing.T) *fixture {
	volume := &protocol.Volume{Id: 7, Epoch: 1, Secret: bytes.Repeat([]byte{1}, fileid.SecretSize), Format: uint32(version.MaxCluster), Replicas: []*protocol.VolumeMember{{Id: 1}}}
	return &fixture{t: t, system: vfs.NewMemory(1), volume: volume}
}

func (f *fixture) addDisk(fill func(testReplica)) {
	directory := fmt.Sprint("/disk", len(f.directories))
	opened, err := storage.OpenDisk(storage.Options{FS: f.system, Directory: directory, ClusterID: clusterID, Logger: discardingLogger})
	require.NoError(f.t, err)
	entries, _, err := catalog.Open(opened.Guard(), directory)
	require.NoError(f.t, err)
	entries.PutVolume(f.volume)
	store, err := opened.CreateReplica(storage.ReplicaID{Volume: f.volume.Id, Replica: 1})
	require.NoError(f.t, err)
	fill(testReplica{f, replica{store, entries}})
	require.NoError(f.t, errors.Join(entries.WriteMarks(), entries.SyncNow(func() *history.Position { return nil }), opened.Close()))
	f.directories = append(f.directories, directory)
	record := []byte(`{"is_shut_down":true}`)
	lineage := fmt.Appendf(nil, `{"record":%s,"checksum":%d}`, record, crc32.ChecksumIEEE(record))
	require.NoError(f.t, vfs.WriteFileAtomic(f.system, directory+"/lineage.json", lineage))
}

func (r testReplica) storeFile(key uint32, content string) storage.Digest {
	sum := digest.NewScheme(r.volume.FormatVersion(), r.volume.Secret).ComputeSum([]byte(content))
	upload := storage.Upload{Key: key, Digest: sum.Digest, Attributes: storage.Attributes{Name: "../name", ContentType: "text/plain"}}
	_, err := r.Append(upload, []byte(content))
	require.NoError(r.t, err)
	return sum.Digest
}

func (r testReplica) saveFile(key uint32, content string) {
	stored := r.storeFile(key, content)
	r.catalog.SetMark(r.volume.Id, key, catalog.ComputeMark(stored[:]))
}

func (f *fixture) flipByte(path, text string, offset int) {
	content, err := vfs.ReadFile(f.system, path)
	require.NoError(f.t, err)
	content[bytes.Index(content, []byte(text))+offset] ^= 0xff
	require.NoError(f.t, vfs.WriteFileAtomic(f.system, path, content))
}

// runSalvage fails the test if the disks are modified. isUnreadable may be nil.
func (f *fixture) runSalvage(clusterID string, isUnreadable func(path string) bool) (records []Record, err error) {
	f.system.SetHook(func(operation vfs.Operation, path string) error {
		switch {
		case operation == vfs.OperationRead && isUnreadable != nil && isUnreadable(path):
			return syscall.EIO
		case operation != vfs.OperationOpen && operation != vfs.OperationRead && operation != vfs.OperationStat && operation != vfs.OperationAdvise:
			f.t.Errorf("unexpected %s of %s", operation, path)
		}
		return nil
	})
	defer f.system.SetHook(nil)
	err = Run(f.t.Context(), Config{
		Source: f.system, Directories: f.directories, ClusterID: clusterID, OutputDirectory: f.t.TempDir(), Logger: discardingLogger,
		Report: func(record Record) error {
			records = append(records, record)
			return nil
		},
	})
	return records, err
}

// summarizeRecords returns the state, the key and the exported content of each record.
func summarizeRecords(records []Record) (lines []string) {
	for _, record := range records {
		content, _ := os.ReadFile(record.Path)
		lines = append(lines, strings.TrimSpace(fmt.Sprintln(record.State, record.Key, string(content))))
	}
	return lines
}

func (f *fixture) requireRecords(expected ...string) []Record {
	f.t.Helper()
	records, err := f.runSalvage("", nil)
	require.NoError(f.t, err)
	require.ElementsMatch(f.t, expected, summarizeRecords(records))
	return records
}

func TestMarksAndTombstonesOfEachDiskApplyToAll(t *testing.T) {
	f := newFixture(t)
	f.addDisk(func(r testReplica) {
		r.storeFile(1, "failed upload")
		r.saveFile(2, "deleted later")
		r.storeFile(3, "first")
	})
	f.addDisk(func(r testReplica) {
		r.saveFile(1, "saved")
		r.catalog.AddTombstones(r.volume.Id, []uint32{2})
		r.storeFile(3, "second")
	})
	records := f.requireRecords("saved 1 saved", "deleted 2", "unproven 3 first", "unproven 3 second")
	require.Equal(t, []string{"../name", "text/plain"}, []string{records[0].Name, records[0].ContentType})
	require.Equal(t, fileid.NewSigner(f.volume.Id, f.volume.Secret).Sign(2, 1).String(), records[1].ID)

	f.addDisk(func(r testReplica) { r.catalog.PutVolume(metadata.EncodeDroppedVolume(r.volume.Id)) })
	f.requireRecords("dropped 0")
}

func TestTombstonesOfAnotherVolumeWithTheSameIDDoNotApply(t *testing.T) {
	f := newFixture(t)
	f.addDisk(func(r testReplica) { r.saveFile(1, "kept") })
	f.volume.Secret = bytes.Repeat([]byte{2}, fileid.SecretSize)
	f.addDisk(func(r testReplica) { r.catalog.AddTombstones(r.volume.Id, []uint32{1}) })
	f.requireRecords("saved 1 kept", "deleted 1")
}

func TestTombstonesOfAnImportVolumeAreNotApplied(t *testing.T) {
	f := newFixture(t)
	f.volume.Import = &protocol.ImportState{Source: 3, MapFile: protocol.PackFile(f.volume.Id, 3), DeletedKeys: []uint64{0x20}, DeletedCookies: []uint32{9}}
	f.addDisk(func(r testReplica) {
		r.saveFile(1, "replaced by a lost pass")
		r.saveFile(2, "deleted by a client")
		r.saveFile(3, string(needlemap.Encode([]needlemap.Entry{
			{Key: 0x10, Cookie: 9, File: protocol.PackFile(r.volume.Id, 1)}, {Key: 0x20, Cookie: 9, File: protocol.PackFile(r.volume.Id, 2)},
		}, nil)))
		r.catalog.AddTombstones(r.volume.Id, []uint32{1})
		require.NoError(t, r.Delete([]uint32{1}))
	})
	records, err := f.runSalvage("", nil)
	require.NoError(t, err)
	require.Len(t, records, 3)
	require.Equal(t, []string{"deleted 0", "tombstoned 1 replaced by a lost pass"}, summarizeRecords(records[:2]))
	require.Equal(t, []string{"3,2000000009", "3,1000000009", ""}, []string{records[0].ID, records[1].ID, records[2].ID})
}

func TestDamagedCopyIsReportedOrTakenFromAnotherDisk(t *testing.T) {
	for name, offset := range map[string]int{"content": 0, "header": -30} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			fill := func(r testReplica) {
				r.saveFile(1, "first")
				r.saveFile(2, "second")
			}
			f.addDisk(fill)
			f.flipByte("/disk0/7-1.1.data", "first", offset)
			f.requireRecords("damaged 1", "saved 2 second")
			require.NoError(t, f.system.Remove("/disk0/7-1.index"))
			f.requireRecords("incomplete 0", "damaged 1", "saved 2 second")
			f.addDisk(fill)
			f.requireRecords("incomplete 0", "saved 1 first", "saved 2 second")
		})
	}
}

func TestUnreadableFilesOfADiskAreSkippedOrReported(t *testing.T) {
	for suffix, expected := range map[string][]string{
		".index": {"incomplete 0", "saved 1 content"}, "disk.json": {"saved 1 content"}, "volumes": {"incomplete 0", "unproven 1 content"}, ".data": {"damaged 1"},
	} {
		f := newFixture(t)
		f.addDisk(func(r testReplica) { r.saveFile(1, "content") })
		records, err := f.runSalvage("", func(path string) bool { return strings.HasSuffix(path, suffix) })
		require.NoError(t, err, suffix)
		require.Equal(t, expected, summarizeRecords(records), suffix)
	}
}

func TestDiskWithoutAnIdentityNeedsTheClusterIDAndAnIndex(t *testing.T) {
	f := newFixture(t)
	f.addDisk(func(r testReplica) { r.saveFile(1, "content") })
	require.NoError(t, errors.Join(f.system.Remove("/disk0/disk.json"), f.system.Remove("/disk0/disk.copy.json")))
	_, err := f.runSalvage("", nil)
	require.ErrorIs(t, err, storage.ErrClusterIDNeeded)
	records, err := f.runSalvage(clusterID, nil)
	require.NoError(t, err)
	require.Equal(t, []string{"saved 1 content"}, summarizeRecords(records))
	require.NoError(t, f.system.Remove("/disk0/7-1.index"))
	_, err = f.runSalvage(clusterID, nil)
	require.ErrorContains(t, err, "no intact copy of the disk's identity")
}
