package access

import (
	"net/http"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/test/oldvolume"
)

// checkLimitsOnImportedIDs takes a token that is limited to "albums".
func checkLimitsOnImportedIDs(s *site, token string) {
	const firstVolumeID, unimportedID = 5000, "5009,0100000007"
	t, directory, nodes := s.t, s.t.TempDir(), s.listEntryNodes()
	s.RunCommand("admin", "reserve", "6000")
	ids := map[string][]string{}
	for index, name := range []string{"albums", "stories", "secrets", ""} {
		volume := oldvolume.Create(t, directory, uint32(firstVolumeID+index), oldvolume.Options{Collection: name})
		for key := range uint64(len(nodes) + 1) {
			ids[name] = append(ids[name], volume.Put(oldvolume.File{Key: key + 1, Cookie: 7, Content: []byte("imported")}))
		}
	}
	s.RunCommand("import", "--source-stopped", directory)

	for _, node := range nodes[:2] {
		readToken := s.requireStatus(http.StatusOK, token, "GET", node.URL("/dir/lookup?read=yes&fileId="+ids["albums"][0]))["auth"].(string)
		s.requireStatus(http.StatusOK, readToken, "GET", node.URL("/"+ids["albums"][0]))
		s.requireStatus(http.StatusUnauthorized, readToken, "GET", node.URL("/"+ids["secrets"][0]))
		s.requireStatus(http.StatusForbidden, token, "GET", node.URL("/dir/lookup?read=yes&fileId="+ids["secrets"][0]))
	}
	store, others := s.newClient(token), []string{ids["stories"][0], ids["secrets"][0], ids[""][0]}
	for _, other := range others {
		for _, node := range nodes {
			s.requireStatus(http.StatusForbidden, token, "DELETE", node.URL("/"+other))
		}
		require.ErrorIs(t, store.Delete(t.Context(), other), client.ErrUnauthorized)
	}
	s.requireStatus(http.StatusForbidden, token, "DELETE", s.VolumeServers[0].URL("/"+unimportedID))
	for _, other := range others {
		require.Equal(t, "imported", string(s.RunCommand("get", other)))
	}
	for index, node := range nodes {
		s.requireStatus(http.StatusAccepted, token, "DELETE", node.URL("/"+ids["albums"][index]))
	}
	require.NoError(t, store.Delete(t.Context(), ids["albums"][len(nodes)]))
	_, records := s.readAuditLog()
	for _, id := range ids["albums"] {
		output, err := s.runAs(s.Token, "get", id)
		require.Error(t, err)
		require.Contains(t, output, "not found")
		require.True(t, slices.ContainsFunc(records, func(record auditRecord) bool { return record.File == id && record.Caller == "token:albums-app" }), id)
	}
}
