package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/seaweed/format"
	"github.com/mosaic-lens/smalti/test/knownbug"
)

func readExcludedIDs(t *testing.T, list string) ([]fileid.ID, error) {
	path := filepath.Join(t.TempDir(), "exclude")
	require.NoError(t, os.WriteFile(path, []byte(list+"\n"), 0o600))
	ids, _, err := readIDList(path, false)
	return ids, err
}

func TestRowThatIsJoinedToThePreviousOneIsRefused(t *testing.T) {
	for _, column := range []string{"a.jpg", "a.mp4", `"a b"`, "12\uFEFF", "9,00000101cccccccccccccccc"} {
		for _, joined := range []string{secondID, secondID + "\tb.jpg", "http://host:9380/" + secondID} {
			_, err := readExcludedIDs(t, firstID+"\t"+column+joined)
			require.ErrorContains(t, err, "line break", column+joined)
		}
	}
	for _, prefix := range []string{"", "backup/", "thumbnail_", "http://host:9380/", "http://proxy/?url=http://host/", "a%2F", `a\n`, firstID + ","} {
		ids, err := readExcludedIDs(t, firstID+"\t"+prefix+secondID+"\tcopy"+firstID)
		require.NoError(t, err, prefix)
		require.Len(t, ids, 1)
	}
}

func TestRowThatIsJoinedToANumberIsNotSkipped(t *testing.T) {
	ids, err := readExcludedIDs(t, firstID+"\t1024"+secondID+"\t2048")
	knownbug.ExpectFailure(t, "A list can hide an id", "is skipped", func(t require.TestingT) {
		require.True(t, err != nil || len(ids) == 2, "the second row is skipped")
	})
}

func TestExceptFindsAFileOfABatchWithASuffixOrAnotherSeparator(t *testing.T) {
	const first, orphan, third = "18,00002b01aaaaaaaaaaaaaaaa", "18,00002c01bbbbbbbbbbbbbbbb", "18,00002d01cccccccccccccccc"
	for _, separator := range []string{",", "%2C", "-", "\t", "\uFF0C"} {
		for suffix, listed := range map[string]string{"_800x600.jpg": first, "1024": first, "_21024": third, "_2": third} {
			list := firstID + "\t18" + separator + "00002b0311223344556677ff" + suffix
			require.Equal(t, []string{orphan}, listOrphans(t, list, listed, orphan), list)
		}
	}
}

func TestIDWithAnUnknownSeparatorProtectsItsFile(t *testing.T) {
	orphans := listOrphans(t, firstID+"\t1800002b0311223344556677ff", "18,00002b01aaaaaaaaaaaaaaaa")
	knownbug.ExpectFailure(t, "A list can hide an id", "Should be empty", func(t require.TestingT) { require.Empty(t, orphans) })
	ids, err := readLiveIDs(strings.NewReader("3,01637037d6\t3-02aabbccdd\n"), []format.Location{{VolumeID: 3}})
	require.NoError(t, err)
	knownbug.ExpectFailure(t, "A list can hide an id", "does not contain", func(t require.TestingT) {
		require.Contains(t, ids[3], fileid.Needle{Volume: 3, Key: 2, Cookie: 0xaabbccdd})
	})
}
