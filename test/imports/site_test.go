// Package imports tests imported volumes and the forwarding to an old cluster, on real processes.
package imports

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/seaweed/importclient"
	"github.com/mosaic-lens/smalti/test/cluster"
)

const (
	waitTimeout   = 2 * time.Minute
	firstVolumeID = 1000
)

// site is a cluster with reserved volume ids.
type site struct {
	*cluster.Cluster
	t        *testing.T
	store    *client.Client
	importer *importclient.Cluster
	// lostServers run with disks that were declared lost, and are not in VolumeServers.
	lostServers []*cluster.Node
}

func startSite(t *testing.T) *site {
	t.Parallel()
	return newSite(t, cluster.Start(t, cluster.Options{MetadataNodeCount: 3, ExtraArguments: []string{fmt.Sprint("--first-volume-id=", firstVolumeID)}}))
}

func newSite(t *testing.T, started *cluster.Cluster) *site {
	store, err := client.New(client.Config{Addresses: cluster.ListAddresses(started.MetadataNodes), TLS: started.TLS, Token: started.Token, RetryTimeout: waitTimeout})
	require.NoError(t, err)
	t.Cleanup(func() { _ = store.Close() })
	return &site{Cluster: started, t: t, store: store, importer: importclient.New(store)}
}

// with returns the site for a subtest.
func (s site) with(t *testing.T) *site {
	s.t = t
	return &s
}

func newNeedle(volume uint32, key uint64) fileid.Needle {
	return fileid.Needle{Volume: volume, Key: key, Cookie: 0xc0de0000 + uint32(key%0x10000)}
}

func (s *site) open(volume uint32) *importclient.Session {
	s.t.Helper()
	session, err := s.importer.Open(s.t.Context(), volume, importclient.Options{Owner: "test"})
	require.NoError(s.t, err)
	s.t.Cleanup(func() { _ = session.Close() })
	return session
}

func (s *site) trySave(session *importclient.Session, needle fileid.Needle, content string) error {
	reader := io.NewSectionReader(strings.NewReader(content), 0, int64(len(content)))
	attributes := client.Attributes{Name: "cat.jpg", ContentType: "image/x-cat", Timestamp: modifiedAt}
	_, err := session.Save(s.t.Context(), needle.Key, needle.Cookie, importclient.Stamp{1}, reader, importclient.Attributes{Attributes: attributes}, nil)
	return err
}

func (s *site) save(session *importclient.Session, needle fileid.Needle, content string) {
	s.t.Helper()
	require.NoError(s.t, s.trySave(session, needle, content))
}

func (s *site) commit(session *importclient.Session, switches bool) {
	s.t.Helper()
	require.NoError(s.t, session.Commit(s.t.Context(), importclient.CommitOptions{Switch: switches}))
}

// importFiles saves files in one session, and switches their volume.
func (s *site) importFiles(volume uint32, contents map[fileid.Needle]string) {
	s.t.Helper()
	session := s.open(volume)
	for needle, content := range contents {
		s.save(session, needle, content)
	}
	s.commit(session, true)
	require.NoError(s.t, session.Close())
}

func (s *site) waitForAnswer(method, url string) (status int, content string) {
	s.t.Helper()
	cluster.WaitUntil(s.t, waitTimeout, method+" "+url+" is answered", func() bool {
		status, content = cluster.SendRequest(method, url, nil, "")
		return status != 0 && status != http.StatusServiceUnavailable
	})
	return status, content
}

func (s *site) requireStatus(expected int, method, path string) {
	s.t.Helper()
	status, body := s.waitForAnswer(method, s.MetadataNodes[0].URL(path))
	require.Equal(s.t, expected, status, "%s %s: %s", method, path, body)
}

func (s *site) listRunningNodes() []*cluster.Node {
	return slices.DeleteFunc(s.Nodes(), func(node *cluster.Node) bool { return !node.IsRunning() })
}

// requireContent reads a file through every node and the Go client.
func (s *site) requireContent(id fmt.Stringer, expected string) {
	s.t.Helper()
	for _, node := range s.listRunningNodes() {
		status, content := s.waitForAnswer(http.MethodGet, node.URL("/"+id.String()))
		require.Equal(s.t, http.StatusOK, status, "%s at %s: %.200s", id, node.Name(), content)
		require.True(s.t, content == expected, "%s at %s has the content %.50q", id, node.Name(), content)
	}
	file, err := s.store.Get(s.t.Context(), id.String())
	require.NoError(s.t, err)
	defer file.Close()
	content, err := io.ReadAll(file)
	require.NoError(s.t, err)
	require.True(s.t, string(content) == expected, "%s has the content %.50q", id, content)
	_, err = s.store.Lookup(s.t.Context(), id.String())
	require.NoError(s.t, err)
}

func (s *site) requireAbsent(id fmt.Stringer) {
	s.t.Helper()
	for _, node := range s.listRunningNodes() {
		status, content := s.waitForAnswer(http.MethodGet, node.URL("/"+id.String()))
		require.Equal(s.t, http.StatusNotFound, status, "%s at %s: %.200s", id, node.Name(), content)
	}
	_, body := s.waitForAnswer(http.MethodGet, s.MetadataNodes[0].URL("/dir/lookup?fileId="+id.String()))
	require.NotContains(s.t, body, "publicUrl")
	_, err := s.store.Stat(s.t.Context(), id.String())
	require.ErrorIs(s.t, err, client.ErrNotFound)
	_, err = s.store.Lookup(s.t.Context(), id.String())
	require.ErrorIs(s.t, err, client.ErrNotFound)
}

// requireRefusal expects 503 with cause from every node.
func (s *site) requireRefusal(method string, id fmt.Stringer, cause string) {
	s.t.Helper()
	for _, node := range s.listRunningNodes() {
		cluster.WaitUntil(s.t, waitTimeout, node.Name()+" names the cause", func() bool {
			status, body := cluster.SendRequest(method, node.URL("/"+id.String()), nil, "")
			require.Equal(s.t, http.StatusServiceUnavailable, status, body)
			return strings.Contains(body, cause)
		})
	}
}

// requireDeleteIsRefused is requireRefusal, and expects a retryable error from the Go client too.
func (s *site) requireDeleteIsRefused(id fmt.Stringer, cause string) {
	s.t.Helper()
	s.requireRefusal(http.MethodDelete, id, cause)
	store, err := client.New(client.Config{Addresses: cluster.ListAddresses(s.MetadataNodes), RetryTimeout: time.Second})
	require.NoError(s.t, err)
	defer store.Close()
	require.ErrorIs(s.t, store.Delete(s.t.Context(), id.String()), client.ErrUnavailable)
}

// listIDs returns the output of ls for one volume.
func (s *site) listIDs(volume uint32, arguments ...string) []string {
	ids := strings.Fields(string(s.RunCommand(append([]string{"ls", "--allow-incomplete"}, arguments...)...)))
	return slices.DeleteFunc(ids, func(id string) bool { return !strings.HasPrefix(id, fmt.Sprint(volume, ",")) })
}

func (s *site) locate(volume uint32) (servers []*cluster.Node) {
	s.t.Helper()
	locations, err := s.store.LookupVolume(s.t.Context(), volume)
	require.NoError(s.t, err)
	for _, location := range locations {
		servers = append(servers, s.FindNode(location.Address))
	}
	return servers
}
