package importer

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/seaweed/format"
	"github.com/mosaic-lens/smalti/internal/seaweed/importclient"
	"github.com/mosaic-lens/smalti/test/oldvolume"
)

// replicatedVolume has three replicas, each on its own host, and a map in memory.
type replicatedVolume struct {
	t        *testing.T
	replicas []*oldvolume.Volume
	hosts    []string
	session  session
	settings importclient.Settings
	options  Options
	// isComplete is set if the last pass permitted the cutover.
	isComplete  bool
	refusedKeys []string
}

func createVolume(t *testing.T, replication byte, fill func(index int, replica *oldvolume.Volume)) *replicatedVolume {
	v := &replicatedVolume{t: t, hosts: []string{"a", "b", "c"}}
	for index := range v.hosts {
		v.replicas = append(v.replicas, oldvolume.Create(t, t.TempDir(), 1, oldvolume.Options{Replication: replication}))
		fill(index, v.replicas[index])
		v.replicas[index].MarkReadOnly()
	}
	v.clearMap()
	return v
}

func (v *replicatedVolume) clearMap() { v.session, _ = openDrySession(v.t.Context(), nil) }

func (v *replicatedVolume) runPass(index int) (result VolumeResult) {
	locations, err := format.FindReplicas([]string{filepath.Dir(v.replicas[index].BasePath)})
	require.NoError(v.t, err)
	v.refusedKeys = nil
	v.options.Report = func(event Event) {
		if refused, isRefusal := event.(Refusal); isRefusal {
			v.refusedKeys = append(v.refusedKeys, refused.Key)
		}
		result, _ = event.(VolumeResult)
	}
	im, err := New(nil, locations, v.options)
	require.NoError(v.t, err)
	im.host, im.settings, im.openSession = v.hosts[index], v.settings, func(context.Context, *job) (session, error) { return observedSession{v.session, &v.isComplete}, nil }
	_, err = im.Run(v.t.Context())
	require.NoError(v.t, err)
	return result
}

type observedSession struct {
	session
	isComplete *bool
}

func (s observedSession) Commit(ctx context.Context, options importclient.CommitOptions) error {
	*s.isComplete = options.Switch
	return s.session.Commit(ctx, options)
}

// runForcedPass first checks that a pass without --switch permits no cutover.
func (v *replicatedVolume) runForcedPass(index int) VolumeResult {
	v.runPass(index)
	require.False(v.t, v.isComplete)
	v.options.ForcesSwitch = true
	defer func() { v.options.ForcesSwitch = false }()
	return v.runPass(index)
}

// listLiveKeys sets --live-ids to the ids that putFile gives to keys.
func (v *replicatedVolume) listLiveKeys(keys ...uint64) {
	v.options.LiveIDs = LiveIDs{}
	for _, key := range keys {
		v.options.LiveIDs[1] = append(v.options.LiveIDs[1], fileid.Needle{Volume: 1, Key: key, Cookie: 0xc00c1e00 + uint32(key)})
	}
}

// runUntilComplete imports the replicas in turn, for three rounds at most, and returns the live files at the switch.
func (v *replicatedVolume) runUntilComplete(firstIndex int) (files map[uint64]string) {
	for step := range 3 * len(v.replicas) {
		if result := v.runPass((firstIndex + step) % len(v.replicas)); v.isComplete && result.FinalCopyCount == len(v.replicas) {
			return v.describeFiles()
		}
	}
	return nil
}

func (v *replicatedVolume) describeFiles() map[uint64]string {
	files := map[uint64]string{}
	for entry := range v.session.Entries() {
		if version := decodeStamp(entry.Stamp); entry.State == importclient.Live {
			files[entry.Key] = fmt.Sprint(entry.Cookie, version.Checksum, version.NameChecksum, version.IsManifest)
		}
	}
	return files
}

func putFile(replica *oldvolume.Volume, key uint64, content string) {
	replica.Put(oldvolume.File{Key: key, Cookie: 0xc00c1e00 + uint32(key), Content: []byte(content), Name: "a", IsCompressed: key == 5})
}

func TestOneFlippedBitChangesNoFile(t *testing.T) {
	v := createVolume(t, 2, func(_ int, replica *oldvolume.Volume) {
		putFile(replica, 1, "kept")
		putFile(replica, 2, "overwritten")
		putFile(replica, 3, "deleted")
		putFile(replica, 2, "second")
		replica.Delete(3)
		putFile(replica, 5, "compressed")
	})
	expected := v.runUntilComplete(0)
	require.Len(t, expected, 3)
	for extension, firstOffset := range map[string]int64{".idx": 0, ".dat": 8} {
		status, err := os.Stat(v.replicas[0].BasePath + extension)
		require.NoError(t, err)
		for offset := firstOffset; offset < status.Size(); offset++ {
			for _, mask := range []byte{0x01, 0x80} {
				v.replicas[0].FlipBits(extension, offset, mask)
				for firstIndex := range v.replicas {
					v.clearMap()
					require.Equal(t, expected, v.runUntilComplete(firstIndex), "mask %#x at offset %d of the %s file, first replica %d", mask, offset, extension, firstIndex)
				}
				v.replicas[0].FlipBits(extension, offset, mask)
			}
		}
	}
}

func TestDamagedIndexOfTheOnlyReplicaIsRefused(t *testing.T) {
	v := createVolume(t, 0, func(_ int, replica *oldvolume.Volume) {
		putFile(replica, 2, "first")
		putFile(replica, 3, "second")
	})
	// The key becomes that of the next entry, the offset 0, and the size negative.
	for offset, mask := range map[int64]byte{7: 0x01, 11: 0x01, 12: 0x80} {
		v.clearMap()
		v.replicas[0].FlipBits(".idx", offset, mask)
		for range 2 {
			result := v.runPass(0)
			require.Equal(t, []int{1, 0}, []int{result.RefusedCount, result.FinalCopyCount}, "offset %d", offset)
		}
		v.replicas[0].FlipBits(".idx", offset, mask)
	}
}

func TestOneVacuumedReplicaDoesNotDeleteAFileOfTwoOthers(t *testing.T) {
	v := createVolume(t, 2, func(index int, replica *oldvolume.Volume) {
		if putFile(replica, 2, "later"); index < 2 {
			putFile(replica, 1, "lost by one replica")
		} else {
			replica.Vacuum()
		}
	})
	for firstIndex := range v.replicas {
		v.clearMap()
		require.Nil(t, v.runUntilComplete(firstIndex), "two replicas may have lost the delete")
		require.Len(t, v.describeFiles(), 2, "first replica %d", firstIndex)
		v.runPass(2)
		require.Len(t, v.describeFiles(), 2, "first replica %d, after another pass", firstIndex)
	}
	v.clearMap()
	for index := range v.replicas {
		v.runPass(index)
	}
	require.Len(t, v.describeFiles(), 2)

	for index, replica := range v.replicas[:2] {
		replica.Delete(1)
		replica.Vacuum()
		v.runPass(index)
	}
	require.Len(t, v.describeFiles(), 1)
}

func TestVolumeOfAnotherClusterIsRefused(t *testing.T) {
	v := createVolume(t, 0, func(index int, replica *oldvolume.Volume) {
		for key := range uint64(3) {
			replica.Put(oldvolume.File{Key: key + 1, Cookie: uint32(index), Content: fmt.Append(nil, index)})
		}
	})
	v.replicas[1].Delete(1)
	v.runPass(0)
	expected := v.describeFiles()
	require.Equal(t, StateRefused, v.runPass(1).State)
	require.Equal(t, expected, v.describeFiles())
}

func TestRebuiltIndexHidesNoChange(t *testing.T) {
	appendedAt := time.Now().Add(-24 * time.Hour)
	write := func(replica *oldvolume.Volume, key uint64, content string, delay time.Duration) {
		appendedAt = appendedAt.Add(delay)
		replica.Put(oldvolume.File{Key: key, Content: []byte(content), AppendedAt: appendedAt})
	}
	v := createVolume(t, 0, func(_ int, replica *oldvolume.Volume) {
		write(replica, 2, "first", time.Second)
		write(replica, 2, "second", time.Second)
		write(replica, 1, "first", time.Second)
	})
	v.runPass(2)
	write(v.replicas[2], 1, "last", time.Second)
	write(v.replicas[2], 2, "last", time.Hour)
	v.replicas[2].RebuildIndex()
	v.runPass(2)
	actual := v.describeFiles()
	v.clearMap()
	v.runPass(2)
	require.Equal(t, v.describeFiles(), actual)
}
