package salvage

import (
	"bytes"
	"errors"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/seaweed/needlemap"
)

func TestRecordsHaveTheCollectionAndTheExpiry(t *testing.T) {
	f := newFixture(t)
	f.volume.Class = &protocol.VolumeClass{Collection: "stories", IsPrivate: true, TtlSeconds: 60}
	f.volume.ExpiryMarks = []*protocol.ExpiryMark{{EndKey: 2, ExpiresAtUnix: 1e9}, {EndKey: 3, ExpiresAtUnix: math.MaxUint32}}
	f.addDisk(func(r testReplica) {
		r.saveFile(1, "expired")
		r.saveFile(2, "live")
		r.saveFile(3, "without a mark")
	})
	live := f.requireRecords("expired 1", "saved 2 live", "unconfirmed 3 without a mark")[1]
	require.Equal(t, Record{Collection: "stories", IsPrivate: true, ExpiresAt: math.MaxUint32, TTLSeconds: 60},
		Record{Collection: live.Collection, IsPrivate: live.IsPrivate, ExpiresAt: live.ExpiresAt, TTLSeconds: live.TTLSeconds})

	require.NoError(t, f.system.Remove("/disk0/volumes"))
	records, err := f.runSalvage("", nil)
	require.NoError(t, err)
	for _, record := range records {
		require.Empty(t, record.Collection, "without a catalog, no file may pass for a public one")
	}
}

func TestFilesOfAReservedCollectionAreNeitherSavedNorDeleted(t *testing.T) {
	f := newFixture(t)
	f.volume.Class = &protocol.VolumeClass{Collection: protocol.ObjectCollection}
	f.addDisk(func(r testReplica) {
		r.saveFile(1, "object")
		r.saveFile(2, "deleted object")
		r.catalog.AddTombstones(r.volume.Id, []uint32{2})
	})
	f.requireRecords("internal 1 object", "tombstoned 2")
}

func TestTwoEqualCopiesProveAFileFromBeforeTheCommitMarks(t *testing.T) {
	for format, state := range map[version.Cluster]string{version.Cluster2: "saved", version.Cluster3: "unproven"} {
		f := newFixture(t)
		f.volume.Format = uint32(format)
		f.addDisk(func(r testReplica) {
			r.storeFile(1, "equal")
			r.storeFile(2, "single")
		})
		f.addDisk(func(r testReplica) {
			r.storeFile(2, "single") // This disk is a copy of the first.
			var err error
			r.ReplicaStore, err = r.Disk().CreateReplica(storage.ReplicaID{Volume: r.volume.Id, Replica: 2})
			require.NoError(t, err)
			r.storeFile(1, "equal")
		})
		f.requireRecords(state+" 1 equal", "unproven 2 single")
	}
}

func TestReplicaWithoutACleanShutdownIsIncomplete(t *testing.T) {
	f := newFixture(t)
	f.addDisk(func(r testReplica) { r.saveFile(1, "first") })
	f.requireRecords("saved 1 first")
	require.NoError(t, f.system.Remove("/disk0/lineage.json"))
	f.requireRecords("incomplete 0", "saved 1 first")

	f = newFixture(t)
	f.addDisk(func(testReplica) {})
	require.NoError(t, errors.Join(f.system.Remove("/disk0/lineage.json"), vfs.WriteFileAtomic(f.system, "/disk0/7-1.1.data", nil)))
	f.requireRecords("incomplete 0")

	// The saved keys of a sealed volume name what the replica may have lost.
	f = newFixture(t)
	f.volume.State = protocol.VolumeState_VOLUME_STATE_SEALED
	f.addDisk(func(r testReplica) {
		r.saveFile(1, "first")
		r.catalog.SetSavedKeys(r.volume.Id, bitmap.New([]uint32{1, 2}), nil, false)
	})
	require.NoError(t, f.system.Remove("/disk0/lineage.json"))
	f.requireRecords("saved 1 first", "damaged 2")
}

// startVolume makes the next disks have another volume.
func (f *fixture) startVolume(id uint32, state *protocol.ImportState) {
	f.volume = &protocol.Volume{
		Id: id, Epoch: 1, Secret: bytes.Repeat([]byte{byte(id)}, fileid.SecretSize), Format: f.volume.Format, Replicas: f.volume.Replicas, Import: state,
	}
}

func (f *fixture) requireStatesByID(expected map[string]State) {
	f.t.Helper()
	records, err := f.runSalvage("", nil)
	require.NoError(f.t, err)
	states := map[string]State{}
	for _, record := range records {
		if record.ID != "" {
			require.NotContains(f.t, states, record.ID)
			require.Equal(f.t, record.State == Deleted, record.Path == "", record.ID)
			states[record.ID] = record.State
		} else {
			require.NotEqual(f.t, Saved, record.State, "key %d has no id", record.Key)
		}
	}
	require.Equal(f.t, expected, states)
}

func TestDeletesOfImportedFilesApply(t *testing.T) {
	const live, archived, deleted, overwritten, dropped = "3,1000000009", "3,2000000009", "3,3000000009", "3,4000000009", "3,5000000009"
	f := newFixture(t)
	f.startVolume(7, &protocol.ImportState{Source: 3, MapFile: protocol.PackFile(7, 9), IsSwitched: true, ArchiveCount: 1})
	f.addDisk(func(r testReplica) {
		for key := range uint32(5) {
			r.saveFile(key+1, "content")
		}
		r.saveFile(9, string(needlemap.Encode([]needlemap.Entry{
			{Key: 0x10, Cookie: 9, File: protocol.PackFile(7, 1)},
			{Key: 0x20, Cookie: 9, File: protocol.PackFile(7, 2)},
			{Key: 0x30, Cookie: 9, File: protocol.PackFile(7, 3)},
			{Key: 0x40, Cookie: 9, File: protocol.PackFile(7, 4), Superseded: protocol.PackFile(7, 5)},
			{Key: 0x50, Cookie: 9, File: protocol.PackFile(6, 1)},
		}, nil)))
		r.catalog.AddTombstones(7, []uint32{3, 5})
	})
	f.requireStatesByID(map[string]State{live: Unconfirmed, archived: Unconfirmed, deleted: Deleted, overwritten: Deleted})

	f.startVolume(8, &protocol.ImportState{Source: 3, IsArchive: true, DeletedKeys: []uint64{0x20}, DeletedCookies: []uint32{9}})
	f.addDisk(func(testReplica) {})
	f.startVolume(6, &protocol.ImportState{Source: 3})
	f.addDisk(func(r testReplica) { r.catalog.PutVolume(metadata.EncodeDroppedVolume(6)) })
	f.requireStatesByID(map[string]State{live: Saved, archived: Deleted, deleted: Deleted, overwritten: Deleted, dropped: Deleted})
}
