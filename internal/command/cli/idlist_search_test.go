package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/seaweed/format"
)

var escapedSeparators = []string{",", `\\/`, `\u002F`, `\\u002c`, `\x2f`, "&#x2F;", "&amp;#44;", "&sol;", "%252C", "%5C%2F", "=2C"}

// listOrphans returns the candidates that ls prints with the --except list. Volumes below 10 are imported ones.
func listOrphans(t *testing.T, list string, candidates ...string) (orphans []string) {
	directory, settings := t.TempDir(), &protocol.ImportSettings{FirstReserved: 1, EndReserved: 10}
	command := ListCommand{Candidates: filepath.Join(directory, "candidates"), Except: []string{filepath.Join(directory, "except")}}
	require.NoError(t, os.WriteFile(command.Candidates, []byte(strings.Join(candidates, "\n")+"\n"), 0o600))
	require.NoError(t, os.WriteFile(command.Except[0], []byte(list+"\n"), 0o600))
	var filter listFilter
	require.NoError(t, command.readLists(&filter, settings))
	includesKey := filter.newNeedleFilter(3)
	for _, text := range candidates {
		id, err := fileid.ParseAny(text)
		require.NoError(t, err)
		if id.IsNeedle && includesKey(id.Needle().Key) || !id.IsNeedle && filter.includesFile(id) {
			orphans = append(orphans, text)
		}
	}
	return orphans
}

func TestExceptFindsAFileAfterAnySeparator(t *testing.T) {
	orphans := []string{"18,00002c01aaaaaaaaaaaaaaaa", "3,05637037d6"}
	for spelling, candidate := range map[string]string{
		"18,00002b0111223344556677ff": "18,00002b0111223344556677ff", "18,2B0111223344556677FF": "18,00002b0111223344556677ff",
		"3,01637037d6": "3,01637037d6", "3,1637037d6_2": "3,03637037d6",
	} {
		for _, separator := range append([]string{"\t", "-", "", "\uFF0C"}, escapedSeparators...) {
			for _, number := range []string{"", "1024"} {
				list := firstID + "\t" + number + strings.Replace(spelling, ",", separator, 1) + number + ".jpg"
				require.Equal(t, orphans, listOrphans(t, list, append([]string{candidate}, orphans...)...), list)
			}
		}
	}
	require.Empty(t, listOrphans(t, "3,01637037d63,02aabbccdd", "3,01637037d6", "3,02aabbccdd"), "two lists without a line break between them")
}

func TestExceptFindsAnEscapedFileOfABatch(t *testing.T) {
	const listed, orphan = "18,00002d01aaaaaaaaaaaaaaaa", "18,00002c01bbbbbbbbbbbbbbbb"
	for _, separator := range escapedSeparators {
		for _, suffix := range []string{"", "19,00000101cccccccccccccccc"} {
			list := firstID + "\t102418" + separator + "00002b0311223344556677ff_2" + suffix
			require.Equal(t, []string{orphan}, listOrphans(t, list, listed, orphan), list)
		}
	}
}

func TestLiveIDsIncludeEscapedAndJoinedOnes(t *testing.T) {
	for _, separator := range escapedSeparators {
		list := "13,01637037d6\t102413" + separator + "02aabbccdd\n"
		ids, err := readLiveIDs(strings.NewReader(list), []format.Location{{VolumeID: 3}, {VolumeID: 13}})
		require.NoError(t, err)
		require.Contains(t, ids[13], fileid.Needle{Volume: 13, Key: 2, Cookie: 0xaabbccdd}, list)
		require.Empty(t, ids[3], "the list must not decide the conflicts of a volume that it does not name")
	}
}

func TestGetRefusesAnIDAsItsSecondArgument(t *testing.T) {
	require.ErrorContains(t, (&GetCommand{ID: firstID, Path: secondID}).Run(t.Context()), "./"+secondID)
}
