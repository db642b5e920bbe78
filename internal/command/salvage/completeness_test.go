package salvage

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// newSealedFixture has one disk with a verified replica, which has no commit marks.
func newSealedFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.volume.State = protocol.VolumeState_VOLUME_STATE_SEALED
	f.addDisk(func(r testReplica) {
		f.volume.Replicas[0].Disk = r.Disk().ID()
		r.saveFile(1, "first")
		r.saveFile(2, "second, longer")
		r.catalog.MarkVerified(f.volume.Id, 1)
	})
	return f
}

type fileDamage string

const intact, removed, halved, emptied fileDamage = "intact", "removed", "halved", "emptied"

func (f *fixture) damageFile(path string, damage fileDamage) {
	content, err := vfs.ReadFile(f.system, path)
	require.NoError(f.t, err)
	if damage == removed {
		require.NoError(f.t, f.system.Remove(path))
	} else {
		require.NoError(f.t, vfs.WriteFileAtomic(f.system, path, content[:map[fileDamage]int{intact: len(content), halved: len(content) / 2}[damage]]))
	}
}

func TestFilesThatOnlyTheIndexNamesAreReported(t *testing.T) {
	for damage, first := range map[fileDamage]string{removed: "damaged 1", emptied: "damaged 1", halved: "saved 1 first"} {
		t.Run(string(damage), func(t *testing.T) {
			f := newSealedFixture(t)
			f.damageFile("/disk0/7-1.1.data", damage)
			f.requireRecords("incomplete 0", first, "damaged 2")
		})
	}
}

func TestNoCombinationOfLostFilesOmitsAFileSilently(t *testing.T) {
	paths, damages := []string{"/disk0/7-1.1.data", "/disk0/7-1.index", "/disk0/volumes"}, []fileDamage{intact, removed, halved, emptied}
	for combination := range 1 << (2 * len(paths)) {
		selected := []fileDamage{damages[combination&3], damages[combination>>2&3], damages[combination>>4]}
		t.Run(fmt.Sprint(selected), func(t *testing.T) {
			f := newSealedFixture(t)
			for index, path := range paths {
				f.damageFile(path, selected[index])
			}
			records, err := f.runSalvage("", nil)
			require.NoError(t, err)
			hasFailure := slices.ContainsFunc(records, func(record Record) bool { return record.Error != "" })
			exported := slices.DeleteFunc(records, func(record Record) bool { return record.Path == "" })
			require.True(t, hasFailure || len(exported) == 2)
			require.False(t, hasFailure && combination == 0)
		})
	}
}
