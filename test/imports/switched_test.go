package imports

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/seaweed/importclient"
	"github.com/mosaic-lens/smalti/test/cluster"
)

type text string

func (t text) String() string { return string(t) }

// largeContent is longer than a frame, and has no period that would hide a wrong offset.
var largeContent = func() string {
	var content strings.Builder
	for content.Len() < 700<<10 {
		fmt.Fprintln(&content, content.Len())
	}
	return content.String()
}()

func (s *site) lookUpImport(volume uint32) *protocol.LookupImportResponse {
	s.t.Helper()
	response, err := protocol.LookupImport.CallAny(s.t.Context(), s.store.MetadataNodes(), &protocol.LookupImportRequest{Source: volume, IncludesBitmaps: true})
	require.NoError(s.t, err)
	return response
}

// countStoredFiles includes the map.
func (s *site) countStoredFiles(volume uint32) (fileCount int) {
	for _, part := range s.lookUpImport(volume).Parts {
		fileCount += bitmap.Bitmap(part.Committed).Subtract(part.Deleted).Count()
	}
	return fileCount
}

func (s *site) sealParts(volume uint32) {
	for _, part := range s.lookUpImport(volume).Parts {
		s.RunCommand("admin", "seal", fmt.Sprint(part.Volume), "--immediate")
	}
}

// requireAttributes checks a file that has largeContent.
func (s *site) requireAttributes(needle fileid.Needle) {
	s.t.Helper()
	for _, length := range []int64{5, 400 << 10} {
		file, err := s.store.GetRange(s.t.Context(), needle.String(), 100_000, length)
		require.NoError(s.t, err)
		content, err := io.ReadAll(file)
		require.NoError(s.t, err)
		require.NoError(s.t, file.Close())
		require.Equal(s.t, largeContent[100_000:][:length], string(content))
		require.Equal(s.t, []any{"cat.jpg", "image/x-cat", modifiedAt.Unix(), int64(len(largeContent))}, []any{file.Name, file.ContentType, file.ModifiedAt.Unix(), file.Size})
	}
	status, content := cluster.SendRequest(http.MethodGet, s.VolumeServers[0].URL("/"+needle.String()), http.Header{"Range": {"bytes=-7"}}, "")
	require.Equal(s.t, []any{http.StatusPartialContent, largeContent[len(largeContent)-7:]}, []any{status, content})
}

func TestSwitchedVolumes(t *testing.T) {
	shared := startSite(t)
	for name, test := range map[string]func(*site){
		"spellings": testSpellings, "deletes": testDeletes, "unimported ids": testUnimportedIDs, "later passes": testLaterPasses,
		"delete during an overwrite": testDeleteDuringOverwrite, "second importer": testSecondImporter, "second part": testSecondPart,
		"delete during a removal": testDeleteDuringRemoval,
	} {
		t.Run(name, func(t *testing.T) { test(shared.with(t)) })
	}
}

func testSpellings(s *site) {
	small, large, empty := fileid.Needle{Volume: 1, Key: 0x2a, Cookie: 0xdeadbeef}, newNeedle(1, 7), newNeedle(1, 8)
	// As an id of this system, its text would have the batch count 3.
	snowflake := fileid.Needle{Volume: 1, Key: 0x1234560389abcdef, Cookie: 0x01020304}
	contents := map[fileid.Needle]string{small: "small", large: largeContent, empty: "", snowflake: "snowflake"}
	for key := range uint64(300) {
		contents[newNeedle(1, 1000+3*key)] = fmt.Sprint(key)
	}
	s.importFiles(1, contents)

	for _, spelling := range []text{"1,2adeadbeef", "1,2ADEADBEEF", "01,00002adeadbeef", "1,00000000000000" + "2adeadbeef", "1,9deadbeef_33", "1,2adeadbeef_0"} {
		s.requireContent(spelling, "small")
	}
	for _, path := range []string{"/1/2adeadbeef", "/1,2adeadbeef.jpg", "/1/29deadbeef_1/dog.jpg", "/dir/lookup?volumeId=1"} {
		s.requireStatus(http.StatusOK, http.MethodGet, path)
	}
	for _, spelling := range []text{"1,1234560389abcdef01020304", "1,1234560389abcded01020304_2", "1,1234560389abcde001020304_15"} {
		s.requireContent(spelling, "snowflake")
	}
	for _, key := range []uint64{0, 123, 124, 125, 299} {
		s.requireContent(newNeedle(1, 1000+3*key), fmt.Sprint(key))
		s.requireAbsent(newNeedle(1, 1001+3*key))
	}
	s.requireContent(large, largeContent)
	s.requireContent(empty, "")
	s.requireAttributes(large)
	s.requireAbsent(newNeedle(1, 1))
	require.Equal(s.t, "small", string(s.RunCommand("get", small.String())))

	var ids []string
	for needle := range contents {
		ids = append(ids, needle.String())
	}
	require.ElementsMatch(s.t, ids, s.listIDs(1))
	require.Empty(s.t, s.listIDs(s.lookUpImport(1).MainPart))
	candidates := s.writeListing()
	known := filepath.Join(s.t.TempDir(), "known")
	require.NoError(s.t, os.WriteFile(known, []byte("1,9deadbeef_33\n1,1234560389abcded01020304_2\n"), 0o600))
	require.Empty(s.t, s.listIDs(1, "--candidates", candidates, "--except", known), "any file may be a chunk of one that is not imported yet")
	s.RunCommand("admin", "finish-import", "--yes")
	remaining := s.listIDs(1, "--candidates", candidates, "--except", known)
	s.RunCommand("admin", "finish-import", "--undo")
	s.resumeImport()
	require.ElementsMatch(s.t, ids, append(remaining, small.String(), snowflake.String()))
}

func testDeletes(s *site) {
	first, second := newNeedle(2, 1), newNeedle(2, 2)
	s.importFiles(2, map[fileid.Needle]string{first: "first", second: "second"})
	forged := first
	forged.Cookie++
	s.requireAbsent(forged)
	s.requireStatus(http.StatusBadRequest, http.MethodDelete, "/"+forged.String())
	s.requireStatus(http.StatusBadRequest, http.MethodPut, "/"+first.String())
	s.requireStatus(http.StatusNotFound, http.MethodDelete, "/"+newNeedle(2, 3).String())
	s.requireContent(first, "first")

	for range 2 {
		s.requireStatus(http.StatusAccepted, http.MethodDelete, "/"+first.String())
		require.NoError(s.t, s.store.Delete(s.t.Context(), second.String()))
	}
	s.requireAbsent(first)
	s.requireAbsent(second)
	require.Empty(s.t, s.listIDs(2))

	session := s.open(2)
	require.ErrorIs(s.t, s.trySave(session, newNeedle(2, 3), "uploaded late"), importclient.ErrDeleted)
	unpublished := newNeedle(2, 4)
	s.save(session, unpublished, "uploaded late")
	s.requireStatus(http.StatusNotFound, http.MethodDelete, "/"+unpublished.String())
	s.commit(session, false)
	s.requireAbsent(unpublished)
	// One replica of the old cluster may lack a file that another has.
	missed := newNeedle(2, 5)
	session.Delete(missed.Key, importclient.Stamp{2})
	s.commit(session, false)
	s.requireStatus(http.StatusAccepted, http.MethodDelete, "/"+missed.String())
	s.save(session, missed, "from another replica")
	s.commit(session, false)
	s.requireAbsent(missed)
	s.requireStatus(http.StatusNotFound, http.MethodDelete, "/"+newNeedle(2, 6).String())
	require.Len(s.t, s.lookUpImport(2).State.DeletedKeys, 4)
	s.save(session, newNeedle(2, 6), "uploaded when the old volume was writable again")
	s.commit(session, false)
	s.requireAbsent(newNeedle(2, 6))
	require.ErrorIs(s.t, s.trySave(session, first, "first"), importclient.ErrDeleted)
	session.Delete(second.Key, importclient.Stamp{2})
	require.ErrorIs(s.t, s.trySave(session, second, "second"), importclient.ErrDeleted)
}

func testUnimportedIDs(s *site) {
	needle := newNeedle(3, 1)
	for _, path := range []string{"/" + needle.String(), "/dir/lookup?fileId=" + needle.String(), "/dir/lookup?volumeId=3"} {
		status, body := cluster.SendRequest(http.MethodGet, s.MetadataNodes[0].URL(path), nil, "")
		require.Equal(s.t, http.StatusServiceUnavailable, status, body)
	}
	s.requireRefusal(http.MethodGet, needle, "has not begun")
	s.requireDeleteIsRefused(needle, "has not begun")

	session := s.open(3)
	s.save(session, needle, "content")
	s.commit(session, false)
	status, _ := cluster.SendRequest(http.MethodGet, s.MetadataNodes[0].URL("/"+needle.String()), nil, "")
	require.Equal(s.t, http.StatusServiceUnavailable, status)
	require.Empty(s.t, s.listIDs(3))

	_, err := s.importer.Open(s.t.Context(), firstVolumeID, importclient.Options{})
	require.ErrorIs(s.t, err, importclient.ErrNotReserved)
	native, err := s.store.Upload(s.t.Context(), strings.NewReader("native"), client.Attributes{})
	require.NoError(s.t, err)
	parsed, err := fileid.Parse(native.ID)
	require.NoError(s.t, err)
	require.GreaterOrEqual(s.t, parsed.Volume, uint32(firstVolumeID))
	s.requireStatus(http.StatusBadRequest, http.MethodGet, "/"+newNeedle(parsed.Volume, 1).String())
}

func testLaterPasses(s *site) {
	overwritten, removed, added := newNeedle(4, 1), newNeedle(4, 2), newNeedle(4, 3)
	s.importFiles(4, map[fileid.Needle]string{overwritten: "first", removed: "removed"})
	s.requireContent(overwritten, "first")
	s.requireAbsent(added)

	session := s.open(4)
	for _, content := range []string{"second", "third"} {
		s.save(session, overwritten, content)
		s.save(session, added, content)
		session.Delete(removed.Key, importclient.Stamp{2})
		require.NoError(s.t, session.Commit(s.t.Context(), importclient.CommitOptions{Progress: []byte(content)}))
		s.requireContent(overwritten, content)
		s.requireContent(added, content)
		s.requireAbsent(removed)
	}
	require.Equal(s.t, 5, s.countStoredFiles(4), "the map, two files and their superseded files")
	snapshot, err := s.importer.Load(s.t.Context(), 4)
	require.NoError(s.t, err)
	entry, _ := snapshot.Find(removed.Key)
	require.Equal(s.t, []any{"third", importclient.Removed, importclient.Stamp{2}}, []any{string(snapshot.Progress), entry.State, entry.Stamp})

	s.save(session, removed, "written again")
	s.commit(session, false)
	s.requireContent(removed, "written again")
	require.NoError(s.t, s.store.Delete(s.t.Context(), overwritten.String()))
	require.Equal(s.t, 4, s.countStoredFiles(4))
}

func testDeleteDuringOverwrite(s *site) {
	needle := newNeedle(5, 1)
	s.importFiles(5, map[fileid.Needle]string{needle: "first"})
	session := s.open(5)
	s.save(session, needle, "second")
	require.NoError(s.t, s.store.Delete(s.t.Context(), needle.String()))
	s.commit(session, false)
	s.requireAbsent(needle)
	s.save(session, needle, "third")
	s.commit(session, false)
	s.requireAbsent(needle)
	require.Empty(s.t, s.listIDs(5))

	s.open(5)
	require.Equal(s.t, 1, s.countStoredFiles(5))
}

// testDeleteDuringRemoval deletes a file while one pass finds it deleted at the source, and the next finds it at another replica.
func testDeleteDuringRemoval(s *site) {
	deleted, removed := newNeedle(8, 1), newNeedle(8, 2)
	s.importFiles(8, map[fileid.Needle]string{deleted: "first", removed: "first"})
	session := s.open(8)
	session.Delete(deleted.Key, importclient.Stamp{2})
	session.Delete(removed.Key, importclient.Stamp{2})
	require.NoError(s.t, s.store.Delete(s.t.Context(), deleted.String()))
	s.commit(session, false)
	require.Equal(s.t, 1, s.countStoredFiles(8), "only the map")

	session = s.open(8)
	require.ErrorIs(s.t, s.trySave(session, deleted, "second"), importclient.ErrDeleted)
	s.save(session, removed, "second")
	s.commit(session, false)
	s.requireAbsent(deleted)
	s.requireContent(removed, "second")
}

func testSecondImporter(s *site) {
	committed, lost := newNeedle(6, 1), newNeedle(6, 2)
	first := s.open(6)
	s.save(first, committed, "committed")
	s.commit(first, false)
	s.save(first, lost, "lost")
	_, err := s.importer.Open(s.t.Context(), 6, importclient.Options{Owner: "other"})
	require.ErrorIs(s.t, err, importclient.ErrBusy)

	second := s.open(6)
	require.Equal(s.t, 2, s.countStoredFiles(6))
	require.ErrorIs(s.t, first.Commit(s.t.Context(), importclient.CommitOptions{Switch: true}), importclient.ErrSuperseded)
	require.NoError(s.t, first.Close())
	s.commit(second, true)
	s.requireContent(committed, "committed")
	s.requireAbsent(lost)

	require.NoError(s.t, second.Close())
	third, err := s.importer.Open(s.t.Context(), 6, importclient.Options{Owner: "other"})
	require.NoError(s.t, err)
	require.NoError(s.t, third.Close())
}

// testSecondPart stops a server, so that the second part is on other servers than the first.
func testSecondPart(s *site) {
	early, late := newNeedle(7, 1), newNeedle(7, 2)
	session := s.open(7)
	s.save(session, early, largeContent)
	s.commit(session, true)
	s.sealParts(7)
	stopped := s.locate(7)[0]
	cluster.Stop(stopped)
	s.save(session, late, largeContent)
	s.commit(session, true)
	cluster.Restart(stopped)
	require.Len(s.t, s.lookUpImport(7).Parts, 2)
	for _, needle := range []fileid.Needle{early, late} {
		s.requireContent(needle, largeContent)
		s.requireAttributes(needle)
	}
	status, _ := s.waitForAnswer(http.MethodDelete, stopped.URL("/"+late.String()))
	require.Equal(s.t, http.StatusAccepted, status)
	s.requireAbsent(late)

	require.NoError(s.t, s.store.Delete(s.t.Context(), early.String()))
	cluster.WaitUntil(s.t, waitTimeout, "the empty part is dropped", func() bool { return len(s.lookUpImport(7).Parts) == 1 })
	s.requireAbsent(early)
	require.ErrorIs(s.t, s.trySave(s.open(7), early, "again"), importclient.ErrDeleted)
}
