package cli

import (
	"encoding/csv"
	"slices"
	"strings"
	"testing"
	"unicode"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
)

func TestBackslashInACSVPathIsNoEscape(t *testing.T) {
	for _, separator := range []string{",", ";", "|"} {
		for _, expected := range []string{`photos\new\trip.jpg`, `\\nas\album`, `album\`, `a\x41\u00e9`} {
			path, err := extractRelativePath(`"`+firstID+`"`+separator+`"`+expected+`"`+separator+`"3"`, firstID)
			require.NoError(t, err)
			require.Equal(t, expected, path)
		}
	}
}

func TestAmbiguousPathIsRefused(t *testing.T) {
	for rest, expected := range map[string]string{
		",\"caf\xe9.jpg\"": "not UTF-8", "\tcaf\xe9.jpg": "not UTF-8", `,"say \"hi\".jpg"`: "after its closing quote",
	} {
		_, err := extractRelativePath(firstID+rest, firstID)
		require.ErrorContains(t, err, expected)
	}
}

func TestCSVListMayHavePaddedIDsAndEmptyRows(t *testing.T) {
	input := newLineReader(strings.NewReader(",,\r\n\" " + firstID + " \",a.jpg\r\n ; ;\r\n\"\",\"\"\r\n"))
	rows := slices.Collect(input.listRows)
	require.NoError(t, input.Err())
	require.Len(t, rows, 1)
	id, err := parseRowID(rows[0].text)
	require.NoError(t, err)
	require.Equal(t, firstID, id.String())
}

func FuzzPathRoundTrip(f *testing.F) {
	for _, name := range []string{`a\n`, `"a",\"b`, "caf\xe9\n"} {
		f.Add(name)
	}
	f.Fuzz(func(t *testing.T, name string) {
		expected := "a" + strings.ReplaceAll(name, "/", "") + ".jpg"
		lines := []string{firstID + "\t" + quoteText(expected)}
		if utf8.ValidString(expected) && !strings.ContainsFunc(expected, unicode.IsControl) {
			var row strings.Builder
			require.NoError(t, csv.NewWriter(&row).WriteAll([][]string{{firstID, expected, "a,b"}}))
			lines = append(lines, strings.TrimSuffix(row.String(), "\n"))
		}
		for _, line := range lines {
			path, err := extractRelativePath(line, firstID)
			require.NoError(t, err)
			require.Equal(t, expected, path)
		}
	})
}

func TestIDOfALaterColumnIsFoundAfterDigits(t *testing.T) {
	_, key, _ := strings.Cut(firstID, ",")
	for _, volume := range []string{"7", "100000000"} {
		expected, err := fileid.ParseAny(volume + "," + key)
		require.NoError(t, err)
		for _, prefix := range []string{"host:9380/", "12,", "%22", "%2522", "%C2%A0", `\u0022`, `\x22`, `\042`} {
			require.Contains(t, slices.Collect(findIDs(firstID+"\t"+prefix+volume+","+key)), expected, prefix)
		}
	}
}
