package backup

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/backup/target/targettest"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/test/cluster"
)

func TestRestoreKeepsAWindowsPathAsTheName(t *testing.T) {
	t.Parallel()
	const name = `C:\photos\cat.jpg`
	s := startSite(t, cluster.Options{})
	var files []*savedFile
	for _, size := range []int64{10, protocol.MaxInlineSize + 1} {
		assignment, err := s.store.Assign(t.Context())
		require.NoError(t, err)
		// Only the upload of a restore stores such a name as release 0.1.0 did.
		assignment.Token = protocol.RestoreTokenPrefix + assignment.Token
		info, err := s.store.Put(t.Context(), assignment, bytes.NewReader(generateContent(0, size)), client.Attributes{Name: name})
		require.NoError(t, err)
		info.Name = name
		files = append(files, &savedFile{FileInfo: info})
	}
	restored := startSite(t, cluster.Options{}, restoreFlag)
	require.NoError(t, restored.restoreFrom(s.backUpTo(targettest.NewMemory(nil)), false))
	restored.requireFiles(files)
}
