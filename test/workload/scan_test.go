package workload

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
)

func TestScanCountsServersWithEveryBlock(t *testing.T) {
	photo, thumbnail, absent := content{seed: 1, size: 5*blockSize + 40}, content{seed: 2, size: 2 * markerSize}, content{seed: 3, size: 100}
	writeDisk := func(parts ...[]byte) string {
		directory := t.TempDir()
		require.NoError(t, os.WriteFile(filepath.Join(directory, "segment"), slices.Concat(parts...), 0o600))
		return directory
	}
	corruptThumbnail := thumbnail.generateBytes()
	corruptThumbnail[8] ^= 0xff
	found := scanDisks([][]string{
		{writeDisk(photo.generateBytes(), thumbnail.generateBytes()), writeDisk(photo.generateBytes())},
		{writeDisk(make([]byte, scanBufferSize-3), photo.generateBytes(), corruptThumbnail)},
		{writeDisk(thumbnail.generateBytes(), photo.generateBytes()[:5*blockSize]), filepath.Join(t.TempDir(), "missing")},
	}, []content{photo, thumbnail, absent})
	require.Equal(t, []int{2, 3, 0}, []int{found.countCopies(photo), found.countCopies(thumbnail), found.countCopies(absent)})
}

func TestGenerateRangeMatchesTheWholeContent(t *testing.T) {
	c := content{seed: 1, size: 3*blockSize + 7}
	for _, part := range []byteRange{{0, 1}, {blockSize - 1, 2}, {blockSize, blockSize}, {5, c.size - 5}, {c.size - 1, 1}} {
		require.Equal(t, c.generateBytes()[part.offset:][:part.length], c.generateRange(part), part)
	}
}

func TestCollidingContentsShareOnlyTheirXXH3Digest(t *testing.T) {
	first := content{seed: 1, size: collidingContentSize, collisionIndex: 1}.generateBytes()
	second := content{seed: 1, size: collidingContentSize, collisionIndex: 2}.generateBytes()
	require.Equal(t, xxh3.Hash128(first), xxh3.Hash128(second))
	require.NotEqual(t, computeDigest(first), computeDigest(second))
}
