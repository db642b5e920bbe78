package migration

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/command/cli"
	"github.com/mosaic-lens/smalti/internal/seaweed/importer"
	"github.com/mosaic-lens/smalti/test/oldvolume"
)

// The volume is first copied from its replica, which lacks one delete from before the encoding and two from after it.
func TestImportOfAnErasureCodedVolume(t *testing.T) {
	t.Parallel()
	s, root := startSite(t, 3), oldvolume.ExtractArchive(t, fixtures+"encoded.tar.gz")
	for _, path := range []string{"c/cold_1.ec00", "b/cold_1.ec05", "a/cold_1.ec09", "a/cold_1.ec12"} {
		require.NoError(t, os.Remove(filepath.Join(root, path)))
	}
	directories := []string{root + "/a", root + "/b", root + "/c"}
	require.Contains(t, s.runLiveImport(t, cli.ExitRefused, directories[:2]...).refusals[0].Cause, "have 6 complete shards of the 10")
	require.Equal(t, 6, s.runLiveImport(t, 0, append(directories, "--dry-run")...).summary.SavedCount)
	require.Equal(t, 9, s.runLiveImport(t, cli.ExitRefused, root+"/before-encoding").summary.SavedCount)
	require.NoError(t, os.RemoveAll(root+"/before-encoding"))

	copied := s.runLiveImport(t, cli.ExitRefused, root)
	require.Equal(t, importer.StateCopied, copied.volumes[0].State, "SeaweedFS may still take deletes")
	require.Empty(t, copied.refusals)
	require.Zero(t, copied.summary.SavedCount)
	require.Contains(t, fmt.Sprint(copied.warnings), "the shards [0 5 9 12] are missing")
	require.True(t, s.runLiveImport(t, 0, root, "--switch", "--read-back").volumes[0].IsRemovable)

	answers, err := os.ReadFile(root + "/answers.tsv")
	require.NoError(t, err)
	for line := range strings.Lines(string(answers)) {
		answer := strings.Fields(line)
		status, _, content := s.send(t, http.MethodGet, answer[0])
		if require.Equal(t, answer[1], fmt.Sprint(status), answer[0]); status == http.StatusOK {
			require.Equal(t, answer[2], fmt.Sprintf("%x", sha256.Sum256(content)), answer[0])
		}
	}
}
