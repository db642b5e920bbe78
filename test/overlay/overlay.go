// Package overlay builds programs with edited source files, without changing the files.
package overlay

import (
	"cmp"
	"encoding/json"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Edit replaces the only occurrence of Original in the file at Path. With an empty Original, it adds that file.
type Edit struct {
	Path, Original, Replacement string
}

// Write returns the path of a file for the -overlay flag of the go command.
func Write(t *testing.T, edits []Edit) string {
	directory, replacements := t.TempDir(), map[string]string{}
	for index, edit := range edits {
		path, err := filepath.Abs(edit.Path)
		require.NoError(t, err)
		source, err := os.ReadFile(cmp.Or(replacements[path], path))
		if edit.Original != "" {
			require.NoError(t, err)
		}
		require.Equal(t, 1, strings.Count(string(source), edit.Original), "occurrences of %q in %s", edit.Original, edit.Path)
		replacements[path] = filepath.Join(directory, strconv.Itoa(index)+".go")
		require.NoError(t, os.WriteFile(replacements[path], []byte(strings.Replace(string(source), edit.Original, edit.Replacement, 1)), 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(t, err)
	path := filepath.Join(directory, "overlay.json")
	require.NoError(t, os.WriteFile(path, overlay, 0o600))
	return path
}
