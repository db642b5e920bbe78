package collections

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/test/cluster"
)

const secretText = "confidential."

// contents has one content that travels in a frame, and one that is streamed.
var contents = []string{secretText, strings.Repeat(secretText, 30_000)}

func TestPrivacyWithoutCredentials(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	checkPrivateFiles(s)
	checkReservedCollections(s)
}

func TestPrivacyWithCredentials(t *testing.T) {
	t.Parallel()
	c := cluster.DeployOnFreePorts(t, []string{"a", "b", "c", "d"})
	gateway := c.NewGateway(0)
	cluster.Restart(append(c.Nodes(), gateway)...)
	s := newSite(t, c, gateway)
	checkPrivateFiles(s)
	checkReservedCollections(s)

	id := s.uploadFile(s.metadata, "collection=albums", secretText)
	for _, node := range []*cluster.Node{s.metadata, s.gateway} {
		require.Equal(t, http.StatusUnauthorized, s.sendRequest("GET", node.URL("/dir/lookup?read=yes&fileId="+id), "", "Via", "proxy").status)
	}
	_, err := s.newClient("").IssueReadToken(t.Context(), id, time.Minute)
	require.ErrorIs(t, err, client.ErrUnauthorized)

	object, err := s.store.WithCollection(protocol.ObjectCollection).Upload(t.Context(), strings.NewReader(secretText), client.Attributes{})
	require.NoError(t, err)
	_, err = s.readFile(s.newClient("").WithCollection(protocol.ObjectCollection), object.ID)
	require.ErrorIs(t, err, client.ErrUnauthorized)
	require.Equal(t, http.StatusUnauthorized, s.sendRequest("GET", s.metadata.URL("/"+object.ID), "", protocol.ReservedCollectionHeader, protocol.ObjectCollection).status)
}

func (s *site) signToken(key, id string, lifetime time.Duration) string {
	token, err := client.SignReadToken(key, id, time.Now().Add(lifetime))
	require.NoError(s.t, err)
	return token
}

// requireOnAllPaths reads a file at replicas, through redirects, at the gateway and with the Go client.
func (s *site) requireOnAllPaths(id, token, content string, expectedStatus int) {
	t := s.t
	t.Helper()
	for _, node := range slices.Concat(s.VolumeServers, []*cluster.Node{s.metadata, s.gateway}) {
		url := node.URL("/" + id + "?jwt=" + token)
		replies := []reply{
			s.sendRequest("GET", url, ""),
			s.sendRequest("GET", node.URL("/"+id), "", "Authorization", "Bearer "+token),
			s.sendAuthorized("GET", url, ""),
			s.sendRequest("GET", node.URL("/"+strings.Replace(id, ",", "/", 1)+"/a.jpg?jwt="+token), ""),
			s.sendRequest("GET", url, "", "Range", "bytes=0-12"),
			s.sendRequest("GET", url, "", "Range", "bytes=0-12,26-38"),
			s.sendRequest("GET", url, "", "If-None-Match", "*"),
			s.sendRequest("HEAD", url, ""),
		}
		for index, r := range replies {
			if expectedStatus != http.StatusOK {
				require.Equal(t, expectedStatus, r.status, "request %d at %s: %s", index, node.Name(), r.body)
				require.NotContains(t, r.body, secretText)
				require.Empty(t, r.header.Get("Etag"))
				continue
			}
			require.Less(t, r.status, http.StatusBadRequest, "request %d at %s: %s", index, node.Name(), r.body)
			require.True(t, strings.HasPrefix(r.header.Get("Cache-Control"), "private, "), "request %d at %s: %v", index, node.Name(), r.header)
			require.True(t, index > 3 || r.body == content)
		}
	}
	actual, err := s.readFile(s.store.WithReadToken(token), id)
	if expectedStatus == http.StatusOK {
		require.NoError(t, err)
		require.Equal(t, content, actual)
	} else {
		require.ErrorIs(t, err, client.ErrUnauthorized)
	}
}

func checkPrivateFiles(s *site) {
	t := s.t
	s.runCollectionCommand("create", "albums", "--private")
	s.runCollectionCommand("create", "other", "--private")
	otherKey, otherID := s.runCollectionCommand("key", "other"), s.uploadFile(s.gateway, "collection=albums", "other")
	for index, content := range contents {
		node, key := []*cluster.Node{s.metadata, s.gateway}[index], s.runCollectionCommand("key", "albums")
		id := s.getField(s.sendAuthorized("POST", node.URL("/submit?collection=albums"), content), "fid")
		issued := s.getField(s.sendAuthorized("GET", node.URL("/dir/lookup?read=yes&expiresIn=90s&fileId="+id), ""), "auth")
		s.requireOnAllPaths(id, issued, content, http.StatusOK)
		s.requireOnAllPaths(id, "", content, http.StatusUnauthorized)
		s.requireOnAllPaths(id, s.Token, content, http.StatusUnauthorized)
		s.requireOnAllPaths(id, s.signToken(key, id, -time.Second), content, http.StatusUnauthorized)
		s.requireOnAllPaths(id, s.signToken(otherKey, id, time.Hour), content, http.StatusUnauthorized)
		s.requireOnAllPaths(id, s.signToken(key, otherID, time.Hour), content, http.StatusForbidden)
		require.Equal(t, content, string(s.RunCommand("get", id)))

		newKey := s.runCollectionCommand("key", "albums", "--replace")
		s.requireOnAllPaths(id, issued, content, http.StatusUnauthorized)
		s.requireOnAllPaths(id, s.signToken(newKey, id, time.Hour), content, http.StatusOK)

		require.Equal(t, http.StatusPreconditionFailed, s.sendAuthorized("DELETE", node.URL("/"+id), "", "If-Match", `"0"`).status)
		require.Equal(t, http.StatusAccepted, s.sendAuthorized("DELETE", node.URL("/"+id), "", "If-Match", "*").status)
	}
}

func checkReservedCollections(s *site) {
	t, objects := s.t, s.store.WithCollection(protocol.ObjectCollection)
	publicID := s.uploadFile(s.metadata, "", "public")
	require.ErrorIs(t, objects.Delete(t.Context(), publicID), client.ErrUnauthorized)
	for _, content := range contents {
		info, err := objects.Upload(t.Context(), strings.NewReader(content), client.Attributes{})
		require.NoError(t, err)
		s.requireOnAllPaths(info.ID, s.signToken("", info.ID, time.Hour), content, http.StatusForbidden)
		for _, node := range []*cluster.Node{s.metadata, s.gateway} {
			require.Equal(t, http.StatusBadRequest, s.sendAuthorized("GET", node.URL("/dir/assign?collection=.objects"), "").status)
			require.Equal(t, http.StatusBadRequest, s.sendAuthorized("POST", node.URL("/submit?collection=.objects"), "x").status)
			require.Equal(t, http.StatusForbidden, s.sendAuthorized("GET", node.URL("/dir/lookup?read=yes&fileId="+info.ID), "").status)
			require.Equal(t, http.StatusForbidden, s.sendAuthorized("DELETE", node.URL("/"+info.ID), "").status)
		}
		require.Error(t, s.NewCommand("rm", info.ID).Run())
		require.ErrorIs(t, s.store.WithCollection(protocol.IndexCollection).Delete(t.Context(), info.ID), client.ErrUnauthorized)
		listing := string(s.RunCommand("ls"))
		require.Contains(t, listing, publicID)
		require.NotContains(t, listing, info.ID)

		actual, err := s.readFile(objects, info.ID)
		require.NoError(t, err)
		require.Equal(t, content, actual)
		require.NoError(t, objects.Delete(t.Context(), info.ID))
		_, err = objects.Stat(t.Context(), info.ID)
		require.ErrorIs(t, err, client.ErrNotFound)
	}
}
