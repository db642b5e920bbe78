package imports

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/seaweed/importclient"
	"github.com/mosaic-lens/smalti/test/cluster"
)

func TestForwardedVolumes(t *testing.T) {
	shared, old := startSite(t), startOldCluster(t)
	output, err := shared.NewCommand("admin", "forward", shared.MetadataNodes[0].Address).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "no SeaweedFS master answers")
	shared.RunCommand("admin", "forward", old.URL)
	for name, test := range map[string]func(*site, *oldCluster){
		"reads and deletes": testForwarding, "read-only volume": testReadOnlyVolume,
		"delete during the switch": testDeleteDuringSwitch, "read during the switch": testReadDuringSwitch,
		"move under load": testMoveUnderLoad, "early switch": testEarlySwitch,
	} {
		t.Run(name, func(t *testing.T) { test(shared.with(t), old) })
	}
}

func testForwarding(s *site, old *oldCluster) {
	small, large, empty := newNeedle(1, 1), newNeedle(1, 2), newNeedle(1, 3)
	for _, method := range []string{http.MethodGet, http.MethodDelete} {
		status, _ := cluster.SendRequest(method, s.VolumeServers[0].URL("/"+small.String()), nil, "")
		require.Equal(s.t, http.StatusServiceUnavailable, status, "the servers of the volume may only be down")
	}
	old.changeVolume(1, func(v *oldVolume) { v.checksEmptyFileCookies = true })
	for needle, content := range map[fileid.Needle]string{small: "small", large: largeContent, empty: ""} {
		old.putFile(needle, content)
		s.requireContent(needle, content)
	}
	s.requireAttributes(large)
	forged := small
	forged.Cookie++
	s.requireAbsent(forged)
	s.requireStatus(http.StatusBadRequest, http.MethodDelete, "/"+forged.String())

	// The old cluster stays the authority after a pass.
	session := s.open(1)
	s.save(session, small, "small")
	s.save(session, large, largeContent)
	s.commit(session, false)
	old.putFile(large, "overwritten")
	s.requireContent(large, "overwritten")
	for range 2 {
		require.NoError(s.t, s.store.Delete(s.t.Context(), small.String()))
	}
	s.requireAbsent(small)
	status, _ := cluster.SendRequest(http.MethodGet, old.URL+"/"+small.String(), nil, "")
	require.Equal(s.t, http.StatusNotFound, status)
}

func testReadOnlyVolume(s *site, old *oldCluster) {
	beforePass, afterSave, afterPass, kept := newNeedle(2, 1), newNeedle(2, 2), newNeedle(2, 3), newNeedle(2, 4)
	deleted := []fileid.Needle{beforePass, afterSave, afterPass}
	for _, needle := range append(deleted, kept) {
		old.putFile(needle, "content")
	}
	old.markReadOnly(2)
	requireDelete := func(needle fileid.Needle) {
		s.requireStatus(http.StatusAccepted, http.MethodDelete, "/"+needle.String())
		s.requireAbsent(needle)
	}
	requireDelete(beforePass)
	// The part that holds the record has no file, but must not be dropped.
	s.sealParts(2)
	session := s.open(2)
	require.ErrorIs(s.t, s.trySave(session, beforePass, "content"), importclient.ErrDeleted)
	for _, needle := range []fileid.Needle{afterSave, afterPass, kept} {
		s.save(session, needle, "content")
	}
	requireDelete(afterSave)
	s.commit(session, false)
	requireDelete(afterPass)
	s.commit(session, true)
	old.removeVolume(2)

	for _, needle := range deleted {
		s.requireAbsent(needle)
		requireDelete(needle)
	}
	s.requireContent(kept, "content")
	require.Equal(s.t, []string{kept.String()}, s.listIDs(2))
	require.Equal(s.t, 2, s.countStoredFiles(2))
	require.Regexp(s.t, `\n2 +true +[0-9 ]+ 3 +test\n`, string(s.RunCommand("admin", "imports")))
}

// testDeleteDuringSwitch holds a forwarded delete until the old cluster refuses it, or no longer has the volume.
func testDeleteDuringSwitch(s *site, old *oldCluster) {
	for volume, finishMove := range map[uint32]func(uint32){3: old.markReadOnly, 4: old.removeVolume} {
		needle := newNeedle(volume, 1)
		old.putFile(needle, "content")
		var status int
		finish := old.holdNextRequest(volume, func() {
			status, _ = cluster.SendRequest(http.MethodDelete, s.VolumeServers[0].URL("/"+needle.String()), nil, "")
		})
		s.importFiles(volume, map[fileid.Needle]string{needle: "content"})
		finishMove(volume)
		finish()
		require.Equal(s.t, http.StatusAccepted, status)
		s.requireAbsent(needle)
	}
}

// testEarlySwitch deletes files at a writable old volume after a pass has read them. One delete began before the pass.
func testEarlySwitch(s *site, old *oldCluster) {
	held, later := newNeedle(7, 1), newNeedle(7, 2)
	old.putFile(held, "content")
	old.putFile(later, "content")
	var status int
	finish := old.holdNextRequest(7, func() {
		status, _ = cluster.SendRequest(http.MethodDelete, s.VolumeServers[0].URL("/"+held.String()), nil, "")
	})
	session, err := s.importer.Open(s.t.Context(), 7, importclient.Options{})
	require.NoError(s.t, err)
	defer session.Close()
	s.save(session, held, "content")
	s.save(session, later, "content")
	finish()
	require.Equal(s.t, http.StatusAccepted, status)
	require.NoError(s.t, s.store.Delete(s.t.Context(), later.String()))
	s.commit(session, true)
	s.requireAbsent(held)
	s.requireAbsent(later)
}

func testReadDuringSwitch(s *site, old *oldCluster) {
	needle := newNeedle(5, 1)
	old.putFile(needle, "content")
	var content string
	finish := old.holdNextRequest(5, func() {
		_, content = cluster.SendRequest(http.MethodGet, s.VolumeServers[0].URL("/"+needle.String()), nil, "")
	})
	s.importFiles(5, map[fileid.Needle]string{needle: "content"})
	old.removeVolume(5)
	finish()
	require.Equal(s.t, "content", content)
}
