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
	"golang.org/x/text/encoding/unicode"
)

func TestExtractID(t *testing.T) {
	const digits, otherID = "00002a01c4f1e9a07b3d5528", "18,00002b01c4f1e9a07b3d5528"
	for _, text := range []string{
		"17," + digits, "\uFEFF17," + digits + "\tphotos/a?.jpg\r", "17%2C" + digits, "v1:9400/17," + digits,
		"https://v1/17," + digits + ".jpg?dl=true", "http://v1:9400/17/" + digits + "/" + otherID,
	} {
		require.Equal(t, "17,"+digits, extractID(text), text)
	}
	for _, text := range []string{"", "photos/2026/" + otherID, "17,2a", "%"} {
		require.Equal(t, text, extractID(text))
	}
}

func TestListsAreReadAsUsersWriteThem(t *testing.T) {
	const id = "17,00002a01c4f1e9a07b3d5528"
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(id + "\tphotos/a b.jpg\r\n")
	require.NoError(t, err)
	for _, list := range []string{
		id + "\tphotos/a b.jpg\n", id + "\tphotos/a b.jpg\t\n", id + "\tphotos/a b.jpg\t2048\timage/jpeg", " " + id + " \t photos/a b.jpg \r\n",
		"\uFEFF\n\n" + id + "\t/photos/a b.jpg\n\t\n", `"` + id + "\"\t\"photos/a b.jpg\"\t\"x\"", utf16,
	} {
		lines := slices.Collect(newLineReader(strings.NewReader(list)).listLines)
		require.Len(t, lines, 1, "%q", list)
		path, err := extractRelativePath(lines[0], id)
		require.NoError(t, err)
		require.Equal(t, [2]string{id, "photos/a b.jpg"}, [2]string{extractID(lines[0]), path}, "%q", list)
	}
	for _, expected := range []string{"a.jpg ", " a", "a\tb", `"a"`} {
		path, err := extractRelativePath(id+"\t"+quoteText(expected), id)
		require.NoError(t, err)
		require.Equal(t, expected, path)
	}
}

func TestSanitizeName(t *testing.T) {
	require.Equal(t, "süß, 1.jpg", sanitizeName("süß, 1.jpg"))
	require.Equal(t, "caf\uFFFD\uFFFD.jpg", sanitizeName("caf\xe9\n.jpg"))
}

func TestReplaceFileKeepsTargetOfLinkUntilContentIsComplete(t *testing.T) {
	target, link := filepath.Join(t.TempDir(), "target"), filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.WriteFile(target, []byte("old"), 0o600))
	require.NoError(t, os.Symlink(target, link))
	requireContent := func(expected string) {
		content, err := os.ReadFile(target)
		require.NoError(t, err)
		require.Equal(t, expected, string(content))
	}

	errRead := errors.New("read failed")
	require.ErrorIs(t, replaceFile(link, io.MultiReader(strings.NewReader("partial"), iotest.ErrReader(errRead))), errRead)
	requireContent("old")
	require.NoError(t, replaceFile(link, strings.NewReader("new")))
	requireContent("new")
}
