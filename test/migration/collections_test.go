package migration

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/command/cli"
	"github.com/mosaic-lens/smalti/test/cluster"
	"github.com/mosaic-lens/smalti/test/oldvolume"
)

func testImportedExpiry(t *testing.T, s *site) {
	a := s.createReplicas(t, 1)[0]
	expiresAt := time.Now().Add(5 * time.Second)
	putExpiring := func(key uint64, content string) string {
		return a.Put(oldvolume.File{Key: key, Cookie: 7, Content: []byte(content), TTLMinutes: 60})
	}
	permanent := put(1, "permanent", a)
	lasting := putExpiring(3, "lasting")
	s.runImport(t, 0, a.directory)

	// An overwrite at the source renews a file whose imported copy has expired before the cutover.
	b := s.createReplicas(t, 1)[0]
	renewed := b.Put(oldvolume.File{Key: 1, Cookie: 7, Content: []byte("old"), TTLMinutes: 1, AppendedAt: time.Now().Add(-55 * time.Second)})
	short := a.Put(oldvolume.File{Key: 4, Cookie: 7, Content: []byte("short"), TTLMinutes: 1, AppendedAt: time.Now().Add(-55 * time.Second)})
	s.runLiveImport(t, cli.ExitRefused, b.directory)
	s.runImport(t, 0, a.directory)
	cluster.WaitUntil(t, time.Minute, "the file has expired", func() bool {
		status, _, _ := s.send(t, "GET", short)
		return status == http.StatusNotFound
	})
	require.False(t, time.Now().Before(expiresAt))
	time.Sleep(time.Second) // For the log to delete the copy of renewed, which no read reaches.
	b.Put(oldvolume.File{Key: 1, Cookie: 7, Content: []byte("new"), TTLMinutes: 60})
	s.runImport(t, 0, b.directory)
	s.requireFiles(t, map[string]string{permanent: "permanent", lasting: "lasting", renewed: "new"})

	// After the cutover it is refused, whether or not the imported copy has expired, until the source deletes it.
	for _, key := range []uint64{3, 4} {
		putExpiring(key, "overwritten")
		require.Contains(t, s.runImport(t, cli.ExitRefused, a.directory).refusals[0].Cause, "after the cutover")
		require.Len(t, s.runImport(t, cli.ExitRefused, a.directory).refusals, 1)
		a.Delete(key)
		s.runImport(t, 0, a.directory)
	}
}

func testImportedCollections(t *testing.T, s *site) {
	s.RunCommand("admin", "collection", "create", "passports", "--private")
	directory, ids := t.TempDir(), map[string]string{}
	for _, name := range []string{"passports", "avatars"} {
		volume := oldvolume.Create(t, directory, s.lastVolumeID.Add(1), oldvolume.Options{Collection: name})
		ids[name] = volume.Put(oldvolume.File{Key: 1, Cookie: 7, Content: []byte(name)})
		ids["other "+name] = volume.Put(oldvolume.File{Key: 2, Cookie: 7, Content: []byte(name)})
	}
	s.runImport(t, 0, directory)
	require.Contains(t, string(s.RunCommand("admin", "collection", "list")), "avatars")
	s.requireFiles(t, map[string]string{ids["avatars"]: "avatars"})
	require.ElementsMatch(t, []string{ids["avatars"], ids["other avatars"]}, strings.Fields(string(s.RunCommand("ls", "--collection", "avatars", "--allow-incomplete"))))

	key := strings.TrimSpace(string(s.RunCommand("admin", "collection", "key", "passports")))
	signToken := func(id string, lifetime time.Duration) string {
		token, err := client.SignReadToken(key, id, time.Now().Add(lifetime))
		require.NoError(t, err)
		return token
	}
	for token, expectedStatus := range map[string]int{
		"": http.StatusUnauthorized, signToken(ids["passports"], -time.Second): http.StatusUnauthorized,
		signToken(ids["other passports"], time.Hour): http.StatusForbidden, signToken(ids["passports"], time.Hour): http.StatusOK,
	} {
		status, header, _ := s.send(t, "GET", ids["passports"]+"?jwt="+token)
		require.Equal(t, expectedStatus, status)
		require.Contains(t, header.Get("Cache-Control"), "no-store")
	}
	store, err := client.New(client.Config{Addresses: cluster.ListAddresses(s.MetadataNodes)})
	require.NoError(t, err)
	defer store.Close()
	_, err = store.Stat(t.Context(), ids["passports"])
	require.ErrorIs(t, err, client.ErrUnauthorized)
	require.Equal(t, "passports", string(s.RunCommand("get", ids["passports"])))
}
