package replica

import (
	"cmp"
	"errors"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

// startGeneration opens the disk, stores a new generation, closes the disk, and returns its generations.
func startGeneration(t *testing.T, memory *vfs.Memory, hook vfs.Hook) ([]uint64, error) {
	opened := openMemoryDisk(t, memory)
	defer opened.Close()
	memory.SetHook(hook)
	defer memory.SetHook(nil)
	var l lineage
	err := errors.Join(l.load(opened), l.store(opened))
	return l.listGenerations(), err
}

func TestLineageSurvivesADeviceThatFailsReads(t *testing.T) {
	memory := vfs.NewMemory(1)
	first, err := startGeneration(t, memory, nil)
	require.NoError(t, err)
	_, err = startGeneration(t, memory, failReads)
	require.Error(t, err)
	last, err := startGeneration(t, memory, nil)
	require.NoError(t, err)
	require.Subset(t, last, first)
}

func TestFullDiskStoresItsGeneration(t *testing.T) {
	memory := vfs.NewMemory(1)
	for expectedCount := 1; expectedCount <= 4; expectedCount++ {
		generations, err := startGeneration(t, memory, nil)
		require.NoError(t, err)
		require.Len(t, generations, expectedCount)
		memory.SetCapacity(0)
		memory.Crash(vfs.DropUnsynced)
	}
}

func TestFullCatalogIsNotTakenForAnOlderBackup(t *testing.T) {
	opened := openMemoryDisk(t, vfs.NewMemory(1))
	var catalogGeneration uint64
	for expectedCount := 1; expectedCount <= 4; expectedCount++ {
		var l lineage
		require.NoError(t, l.load(opened))
		catalogGeneration = cmp.Or(catalogGeneration, l.truncateAfter(catalogGeneration))
		require.NoError(t, l.recordCatalogResult(opened, catalogGeneration, syscall.ENOSPC))
		require.Len(t, l.listGenerations(), expectedCount)
	}
}
