package imports

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
)

func (s *site) writeListing() (path string) {
	path = filepath.Join(s.t.TempDir(), "candidates")
	require.NoError(s.t, os.WriteFile(path, s.RunCommand("ls", "--allow-incomplete"), 0o600))
	return path
}

func TestListRefusesAnImportedIDWithAWrongCookie(t *testing.T) {
	s := startSite(t)
	first, second := newNeedle(1, 0x12), newNeedle(1, 0x123)
	s.importFiles(1, map[fileid.Needle]string{first: "first", second: "second"})
	list := first.String() + "\n" + second.String()
	command := s.NewCommand("ls", "--candidates", s.writeListing(), "--except", "-")
	command.Stdin = strings.NewReader(list[:len(list)-1])
	output, err := command.CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "has a wrong cookie")
	require.NotContains(t, string(output), second.String())
}
