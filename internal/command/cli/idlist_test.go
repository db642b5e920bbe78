package cli

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
)

const (
	firstID, secondID = "17,00002a01c4f1e9a07b3d5528", "18,00002b01c4f1e9a07b3d5528"
	origin            = "https://media.example.com/"
)

func TestRowNamesOnlyTheFileOfItsFirstColumn(t *testing.T) {
	for line, expectedPath := range map[string]string{
		firstID + "\t" + secondID:                         secondID,
		firstID + ",a.jpg,2048,1700000000":                "a.jpg",
		firstID + " ; a,b.jpg ; 2048":                     "a,b.jpg",
		origin + firstID + ".jpg|a.jpg":                   "a.jpg",
		`"` + firstID + `","say ""hi"", 1.jpg",3`:         `say "hi", 1.jpg`,
		firstID + "\t" + `"C:\photos\new.jpg"`:            `C:\photos\new.jpg`,
		"[::1]:9400/17/00002a01c4f1e9a07b3d5528/a, b.jpg": firstID,
	} {
		id, err := parseRowID(line)
		require.NoError(t, err, line)
		path, err := extractRelativePath(line, id.String())
		require.NoError(t, err, line)
		require.Equal(t, [2]string{firstID, expectedPath}, [2]string{id.String(), path}, line)
	}
	for _, line := range []string{
		"\t" + secondID, "," + origin + secondID, `\N;` + origin + secondID, "NULL|host/" + secondID, "# keep: " + origin + secondID, "#" + origin + secondID,
		"//" + secondID, "-" + origin + secondID, `"` + firstID + `",` + origin + secondID, firstID + ";" + origin + secondID,
		firstID + "," + secondID, origin + firstID + ".jpg " + origin + secondID, origin + firstID + "?dl=true," + origin + secondID,
		`["` + origin + firstID + `.jpg"]`, "3,01637037d6,4,02637037d6",
	} {
		_, err := parseRowID(line)
		require.Equal(t, ExitUsage, GetExitCode(err), line)
	}
	lines := firstID + "\ta.jpg\n" + secondID + "\tb.jpg"
	require.Equal(t, lines, extractID(lines))
}

func TestListEndsBeforeTextThatIsNotARow(t *testing.T) {
	for expected, rest := range map[string]io.Reader{
		"line 3: a quoted column": strings.NewReader(firstID + "\t\"see\n" + secondID + "\n\"\n"),
		"line 3 exceeds":          strings.NewReader(strings.Repeat(secondID+" ", 3000)),
		"read line 3":             io.MultiReader(strings.NewReader(secondID+"_1"), iotest.ErrReader(errors.New("read failed"))),
	} {
		input := newLineReader(io.MultiReader(strings.NewReader("\r"+firstID+"\r\n"), rest))
		require.Equal(t, []listRow{{2, firstID}}, slices.Collect(input.listRows))
		require.ErrorContains(t, input.Err(), expected)
	}
	input := newLineReader(strings.NewReader(strings.Repeat(firstID+"\t12\" print.jpg\r", 3000)))
	require.Len(t, slices.Collect(input.listRows), 3000)
	require.NoError(t, input.Err())
}

func readLists(t *testing.T, lists ...string) (*fileSet, error) {
	var command ListCommand
	for _, list := range lists {
		path := filepath.Join(t.TempDir(), "list")
		require.NoError(t, os.WriteFile(path, []byte(list), 0o600))
		command.Except = append(command.Except, path)
	}
	var filter listFilter
	err := command.readLists(&filter, nil)
	return filter.omitted, err
}

func TestExceptOmitsEveryIDOrRefusesTheList(t *testing.T) {
	for _, lists := range [][]string{
		{firstID + "\tscans/2024/00000001\n", secondID + "\t2024/00000001\r"}, {firstID + ",a.jpg,2048,1700000000", secondID + "\t2027/01/08"},
		{firstID, secondID}, {firstID + "\t" + secondID}, {firstID + "\ta.jpg\t" + `{"thumbnail":"https:\/\/host\/18\/00002b01c4f1e9a07b3d5528.jpg"}`},
	} {
		omitted, err := readLists(t, lists...)
		require.NoError(t, err, lists)
		for _, text := range []string{firstID, secondID} {
			id, err := fileid.Parse(text)
			require.NoError(t, err)
			require.True(t, omitted.contains(id), lists)
		}
	}
	for list, expected := range map[string]string{
		"\uFEFF\r\n":                      "has no file id",
		firstID + "\t" + secondID[:20]:    "truncated file id",
		firstID + "\nfid":                 "line 2: the first column",
		firstID + ";" + origin + secondID: "line 1: the file ids",
	} {
		_, err := readLists(t, firstID, list)
		require.ErrorContains(t, err, expected)
	}
}

func TestExceptRefusesAListThatEndsInsideAnID(t *testing.T) {
	digits := strings.TrimPrefix(secondID, "18,")
	for _, prefix := range []string{"18,", "18/", "/18,", "see 18,", "host:9400/18,", origin + "photos/18/", origin + "18%2C", `host\/18\/`} {
		for length := 3; length < len(digits); length++ {
			list := firstID + "\t" + prefix + digits[:length]
			omitted, err := readLists(t, list)
			require.True(t, err != nil || len(omitted.shortLastIDs) > 0, "%q is neither refused nor looked up", list)
		}
	}
	for _, line := range []string{"1,1234567890", firstID + "\t" + origin + "1,123456", firstID + "\t" + origin + "1000,00"} {
		var omitted fileSet
		err := omitted.checkUnterminatedLine(line)
		require.True(t, err != nil || len(omitted.shortLastIDs) > 0, "%q is neither refused nor looked up", line)
	}
	for _, prefix := range []string{"/18,", "host:9400/18,", origin + "photos/18/"} {
		_, err := readLists(t, firstID+"\t"+prefix+digits[:20]+"\n"+firstID+"\n")
		require.ErrorContains(t, err, "truncated file id", prefix)
	}
}
