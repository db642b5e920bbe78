package imports

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/test/cluster"
)

func TestMisleadingAnswersOfTheOldCluster(t *testing.T) {
	shared, old := startSite(t), startOldCluster(t)
	shared.RunCommand("admin", "forward", old.URL)
	for name, test := range map[string]func(*site, *oldCluster){
		"lost deletes": testLostDeletes, "cookies of an encoded volume": testCookiesOfEncodedVolume, "untyped file": testUntypedFile,
		"overwrite before a resumption": testOverwriteBeforeResumption, "overwrite between ranges": testOverwriteBetweenRanges,
		"cookie of an empty file": testCookieOfEmptyFile,
	} {
		t.Run(name, func(t *testing.T) { test(shared.with(t), old) })
	}
	// Volume 4 has a recorded delete, and no map.
	shared.RunCommand("admin", "forward", "--stop", "--force")
	shared.RunCommand("admin", "finish-import", "--yes")
	shared.requireStatus(http.StatusNotFound, http.MethodDelete, "/"+newNeedle(4, 2).String())
}

// testLostDeletes imports a file whose delete left no tombstone: it was accepted, denied with 404, or never answered.
func testLostDeletes(s *site, old *oldCluster) {
	for volume, configure := range map[uint32]func(*oldVolume){
		1: func(v *oldVolume) { v.isEncoded = true },
		2: func(v *oldVolume) { v.failsChecksums = true },
		3: func(v *oldVolume) { v.afterHead = func() { v.beforeRequest = func() { panic(http.ErrAbortHandler) } } },
	} {
		needle := newNeedle(volume, 1)
		old.putFile(needle, "content")
		old.changeVolume(volume, configure)
		session := s.open(volume)
		s.save(session, needle, "content")
		s.requireStatus(http.StatusAccepted, http.MethodDelete, "/"+needle.String())
		s.requireAbsent(needle)
		s.commit(session, true)
		s.requireAbsent(needle)
	}
}

func testCookiesOfEncodedVolume(s *site, old *oldCluster) {
	needle := newNeedle(4, 1)
	old.putFile(needle, "content")
	old.changeVolume(4, func(v *oldVolume) { v.isEncoded = true })
	forged := needle
	for _, forged.Cookie = range []uint32{0, 1} {
		s.requireStatus(http.StatusBadRequest, http.MethodDelete, "/"+forged.String())
	}
	old.changeVolume(4, func(v *oldVolume) { v.lacksShards = true })
	s.requireDeleteIsRefused(forged, "check the cookie")
	old.changeVolume(4, func(v *oldVolume) { v.lacksShards = false })
	s.requireContent(needle, "content")
	s.requireStatus(http.StatusAccepted, http.MethodDelete, "/"+needle.String())
}

func testCookieOfEmptyFile(s *site, old *oldCluster) {
	needle := newNeedle(8, 1)
	old.putFile(needle, "")
	s.requireRefusal(http.MethodGet, needle, "smalti import") // The old cluster has no gRPC port.
	session := s.open(8)
	s.save(session, needle, "")
	s.commit(session, false)
	mistyped := needle
	for _, mistyped.Cookie = range []uint32{0, 1} {
		s.requireRefusal(http.MethodGet, mistyped, "cannot be checked")
		s.requireStatus(http.StatusAccepted, http.MethodDelete, "/"+mistyped.String())
		s.requireContent(needle, "")
	}
	s.requireStatus(http.StatusAccepted, http.MethodDelete, "/"+needle.String())
	s.requireAbsent(needle)
}

func testUntypedFile(s *site, old *oldCluster) {
	needle := newNeedle(5, 1)
	old.putFile(needle, largeContent)
	old.changeVolume(5, func(v *oldVolume) { v.isUntyped = true })
	s.requireStatus(http.StatusOK, http.MethodHead, "/"+needle.String())
}

func testOverwriteBeforeResumption(s *site, old *oldCluster) {
	const size = 64 << 20 // It exceeds the buffers of the sockets.
	needle := newNeedle(6, 1)
	old.putFile(needle, strings.Repeat("a", size))
	file, err := s.store.Get(s.t.Context(), needle.String())
	require.NoError(s.t, err)
	defer file.Close()
	_, err = io.CopyN(io.Discard, file, 1)
	require.NoError(s.t, err)
	old.putFile(needle, strings.Repeat("b", size))
	old.CloseClientConnections()
	_, err = io.Copy(io.Discard, file)
	require.ErrorIs(s.t, err, client.ErrUnavailable)
	require.ErrorContains(s.t, err, "changed while it was read")
}

func testOverwriteBetweenRanges(s *site, old *oldCluster) {
	gateway, needle := s.NewGateway(1), newNeedle(7, 1)
	gateway.Command = []string{gateway.Command[0], "gateway", "--listen", gateway.Address, "--metadata", strings.Join(cluster.ListAddresses(s.MetadataNodes), ",")}
	cluster.Restart(gateway)
	old.putFile(needle, "first version")
	s.waitForAnswer(http.MethodGet, gateway.URL("/"+needle.String()))
	// For a suffix, the gateway asks for the size, and then for the range.
	old.changeVolume(7, func(v *oldVolume) { v.afterHead = func() { v.files[needle] = "the second and longer version" } })
	status, content := cluster.SendRequest(http.MethodGet, gateway.URL("/"+needle.String()), http.Header{"Range": {"bytes=-7"}}, "")
	require.False(s.t, status == http.StatusPartialContent && content != "version", "the suffix is %q", content)
}
