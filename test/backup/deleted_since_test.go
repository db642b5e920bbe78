package backup

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/backup/target/targettest"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/seaweed/importclient"
	"github.com/mosaic-lens/smalti/test/cluster"
)

func TestDeletedSinceKeepsTheETagOfAMultipartObjectThatWasCopiedOntoItself(t *testing.T) {
	t.Parallel()
	const path = "/photos/multipart"
	s, bucket := startSiteWithObject(t)
	saved := savedObjects{}
	bucket.putMultipartObject(saved, path)
	bucket.requireStatus(http.StatusOK, http.MethodPut, path, nil, "X-Amz-Copy-Source", path, "X-Amz-Metadata-Directive", "REPLACE")
	saved[path] = bucket.requireStatus(http.StatusOK, http.MethodGet, path, nil)
	require.NotContains(t, saved[path].Header.Get("ETag"), "-")
	source := s.backUpTo(targettest.NewMemory(nil))
	bucket.deleteObject(savedObjects{}, path)

	require.NoError(t, s.undeleteBucket(source, "photos"))
	bucket.requireObjects(saved)
	s.runCommand(0, "admin", "index", "audit")
}

func TestDeletedSincePrintsExactlyTheListedImportedIDs(t *testing.T) {
	t.Parallel()
	s, directory := startSite(t, cluster.Options{}, reservingFlag), t.TempDir()
	chunk := fileid.Needle{Volume: importedVolume, Key: 1000, Cookie: 1}
	spellings := []string{"7,01072693a5_1", "7,01072693a5_300", "7,3072693A5"}
	session, err := importclient.New(s.store).Open(t.Context(), importedVolume, importclient.Options{Owner: "test"})
	require.NoError(t, err)
	saveNeedle := func(needle fileid.Needle, chunks ...fileid.Needle) {
		content := io.NewSectionReader(strings.NewReader("saved"), 0, 5)
		_, err := session.Save(t.Context(), needle.Key, needle.Cookie, importclient.Stamp{}, content, importclient.Attributes{}, func(client.FileInfo) error { return nil }, chunks...)
		require.NoError(t, err)
	}
	saveNeedle(chunk)
	for _, text := range spellings {
		needle, err := fileid.ParseNeedle(text)
		require.NoError(t, err)
		saveNeedle(needle, chunk)
	}
	require.NoError(t, session.Commit(t.Context(), importclient.CommitOptions{Switch: true}))
	require.NoError(t, session.Close())
	s.runCommand(0, "backup", directory)
	for _, text := range spellings {
		require.NoError(t, s.store.Delete(t.Context(), text))
	}

	list := writeLines(t, spellings[0], "https://cdn.example/"+spellings[1]+".jpg", spellings[2]+"\tcat.jpg", "7,02072693a5", spellings[0])
	output, _ := s.runCommand(0, "restore", directory, "--deleted-since=1h", "--ids", list)
	var oldIDs []string
	for line := range strings.Lines(output) {
		oldIDs = append(oldIDs, strings.Fields(line)[0])
	}
	require.ElementsMatch(t, append(spellings, "7,02072693a5"), oldIDs)
}
