package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

func TestReserveTakesAppendsOnAFullDisk(t *testing.T) {
	const capacity, fileSize = 32 << 20, 32 << 10
	memory := vfs.NewMemory(1)
	memory.SetCapacity(capacity)
	r, content, key := openReplica(t, memory), makeContent(1, fileSize), uint32(0)
	fillDisk := func(usesReserve bool) (fileCount int) {
		for ; ; fileCount++ {
			key++
			if _, err := storeFile(r, Upload{Key: key, Digest: makeDigest(content), UsesReserve: usesReserve}, content); err != nil {
				require.ErrorIs(t, err, ErrNoSpace)
				return fileCount
			}
		}
	}
	fillDisk(false)
	require.InDelta(t, capacity/headroomDivisor/2/fileSize, fillDisk(true), 3)
	require.Zero(t, fillDisk(false))
}
