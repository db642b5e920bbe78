package repository

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/mosaic-lens/smalti/internal/backup/target/targettest"
)

// commitGenerations returns a backup whose index and volumes 1 to 3 each have objectCount objects in each of the generations 1 to 3.
func commitGenerations(t *testing.T, objectCount int) (*Repository, *targettest.Memory, *Manifest) {
	r, objects := createRepository(t)
	manifest := &Manifest{Generation: 3, Index: new(IndexBackup)}
	for id := uint32(1); id <= 3; id++ {
		merged := new(Volume)
		for index := range 3 * objectCount {
			volume, summary := writeVolume(t, r, uint64(1+index%3), id, 10)
			require.NoError(t, objects.Delete(t.Context(), summary.Record.Name))
			merged.Description, merged.Segments = volume.Description, append(merged.Segments, volume.Segments...)
		}
		summary, err := r.WriteVolume(t.Context(), 3, merged)
		require.NoError(t, err)
		manifest.Volumes = append(manifest.Volumes, summary)
	}
	for index := range 3 * objectCount {
		object, err := r.WriteObject(t.Context(), NewDataName(uint64(1+index%3), 0), []byte("journal"))
		require.NoError(t, err)
		manifest.Index.Files = append(manifest.Index.Files, &IndexFile{Object: object})
	}
	require.NoError(t, r.Commit(t.Context(), manifest))
	return r, objects, manifest
}

func listIncompleteVolumes(t *testing.T, r *Repository, manifest, previous *Manifest) (volumes []uint32) {
	var mutex sync.Mutex
	require.NoError(t, r.CheckKeptObjects(t.Context(), manifest, previous, func(volume uint32, _ error) error {
		mutex.Lock()
		defer mutex.Unlock()
		volumes = append(volumes, volume)
		return nil
	}))
	return volumes
}

func refuseReads(operation, name string) error {
	if operation == "get" && strings.HasPrefix(name, dataDirectory) {
		return errors.New("the listing must suffice")
	}
	return nil
}

func TestCheckFindsEachMissingOrTruncatedObject(t *testing.T) {
	// The listing is whole, or is split in the second generation, or in each.
	for _, objectCount := range []int{1, namesPerPage / 6, namesPerPage / 2} {
		t.Run(fmt.Sprint(objectCount), func(t *testing.T) {
			r, objects, manifest := commitGenerations(t, objectCount)
			stored := objects.CopyObjects()
			for _, name := range []string{NewDataName(4, 1), NewDataName(2, 9), NewDataName(1, 1) + ".AAAAAAAAAAAAAAAAAAAAAAAAAA.tmp", formatVolumeDirectory(1, 2) + "notes"} {
				require.NoError(t, objects.Put(t.Context(), name, nil))
			}
			objects.CheckOperation = refuseReads
			require.Empty(t, listIncompleteVolumes(t, r, manifest, manifest))
			objects.CheckOperation = nil

			names := slices.DeleteFunc(slices.Sorted(maps.Keys(stored)), func(name string) bool { return !strings.HasPrefix(name, dataDirectory) })
			for index := 0; index < len(names); index += objectCount {
				name := names[index]
				volume, _ := parseNameElement(name, 2)
				require.NoError(t, objects.Delete(t.Context(), name))
				require.Equal(t, []uint32{uint32(volume)}, listIncompleteVolumes(t, r, manifest, manifest), name)
				require.NoError(t, objects.Put(t.Context(), name, stored[name][:len(stored[name])-1]))
				require.Equal(t, []uint32{uint32(volume)}, listIncompleteVolumes(t, r, manifest, manifest), name)
				require.NoError(t, objects.Put(t.Context(), name, stored[name]))
			}
		})
	}
}

// emptyListingTarget omits every object from ListSizes.
type emptyListingTarget struct{ *targettest.Memory }

func (emptyListingTarget) ListSizes(context.Context, string, func(string, int64) error) error {
	return nil
}

func TestListingAloneProvesNoDamage(t *testing.T) {
	r, objects, manifest := commitGenerations(t, 1)
	for volume := range uint32(4) {
		require.NoError(t, objects.Put(t.Context(), NewDataName(1, volume)+".0", nil))
	}
	require.Empty(t, listIncompleteVolumes(t, r, manifest, manifest), "the listing has unused objects")
	r.target = emptyListingTarget{objects}
	require.Empty(t, listIncompleteVolumes(t, r, manifest, manifest), "the listing is incomplete")
}

func TestFailureOfAnyListingFailsTheCheck(t *testing.T) {
	r, objects, manifest := commitGenerations(t, namesPerPage/2)
	errListing := errors.New("the listing has failed")
	for failedNumber := int64(1); ; failedNumber++ {
		var listingCount atomic.Int64
		objects.CheckOperation = func(string, string) error {
			if listingCount.Add(1) == failedNumber {
				return errListing
			}
			return nil
		}
		err := r.CheckKeptObjects(t.Context(), manifest, manifest, func(_ uint32, cause error) error { return cause })
		if listingCount.Load() < failedNumber {
			require.NoError(t, err)
			require.EqualValues(t, 1+2+3*2, listingCount.Load(), "all of data/, two generations, and two volumes of each generation")
			return
		}
		require.ErrorIs(t, err, errListing)
	}
}

func TestCheckAddsTheDigestsThatRelease040Omits(t *testing.T) {
	r, objects, expected := commitGenerations(t, 1)
	previous := proto.CloneOf(expected)
	for _, summary := range previous.Volumes {
		summary.ObjectDigest = 0
	}
	manifest := proto.CloneOf(previous)
	require.Empty(t, listIncompleteVolumes(t, r, manifest, previous))
	require.EqualExportedValues(t, expected, manifest)

	names, err := r.listUsedNames(t.Context(), previous, 2)
	require.NoError(t, err)
	require.NoError(t, objects.Delete(t.Context(), names[0]))
	require.NoError(t, objects.Delete(t.Context(), previous.FindVolume(3).Record.Name))
	require.ElementsMatch(t, []uint32{2, 3}, listIncompleteVolumes(t, r, proto.CloneOf(previous), previous))
}
