// Package collections tests collections on running processes, through every interface.
package collections

import (
	"encoding/json"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/test/cluster"
)

// site is a cluster with a gateway and a Go client.
type site struct {
	*cluster.Cluster
	t        *testing.T
	metadata *cluster.Node
	gateway  *cluster.Node
	store    *client.Client
	http     *http.Client
}

func startSite(t *testing.T) *site {
	c := cluster.Start(t, cluster.Options{ExtraArguments: []string{"--gateways", "1"}})
	return newSite(t, c, c.Gateways[0])
}

func newSite(t *testing.T, c *cluster.Cluster, gateway *cluster.Node) *site {
	s := &site{Cluster: c, t: t, metadata: c.MetadataNodes[0], gateway: gateway, http: &http.Client{Transport: &http.Transport{TLSClientConfig: c.TLS}}}
	s.store = s.newClient(c.Token)
	return s
}

func (s *site) newClient(token string) *client.Client {
	store, err := client.New(client.Config{Addresses: cluster.ListAddresses(s.MetadataNodes), TLS: s.TLS, Token: token})
	require.NoError(s.t, err)
	s.t.Cleanup(func() { require.NoError(s.t, store.Close()) })
	return store
}

type reply struct {
	status int
	header http.Header
	body   string
}

// sendRequest takes header names and values in turn.
func (s *site) sendRequest(method, url, body string, header ...string) reply {
	request, err := http.NewRequest(method, url, strings.NewReader(body))
	require.NoError(s.t, err)
	for index := 0; index < len(header); index += 2 {
		request.Header.Set(header[index], header[index+1])
	}
	response, err := s.http.Do(request)
	require.NoError(s.t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(s.t, err)
	return reply{response.StatusCode, response.Header, string(content)}
}

func (s *site) sendAuthorized(method, url, body string, header ...string) reply {
	return s.sendRequest(method, url, body, append(header, "Authorization", "Bearer "+s.Token)...)
}

// getField returns a string of a successful JSON reply.
func (s *site) getField(r reply, name string) string {
	s.t.Helper()
	require.Less(s.t, r.status, http.StatusMultipleChoices, r.body)
	var fields map[string]any
	require.NoError(s.t, json.Unmarshal([]byte(r.body), &fields))
	text, _ := fields[name].(string)
	return text
}

// uploadFile assigns at node with the given parameters.
func (s *site) uploadFile(node *cluster.Node, parameters, content string) (id string) {
	s.t.Helper()
	assigned := s.sendAuthorized("GET", node.URL("/dir/assign?"+parameters), "")
	id = s.getField(assigned, "fid")
	saved := s.sendRequest("PUT", node.URL("/"+id+"?jwt="+s.getField(assigned, "auth")), content)
	require.Equal(s.t, http.StatusCreated, saved.status, saved.body)
	return id
}

func (s *site) runCollectionCommand(arguments ...string) string {
	return strings.TrimSpace(string(s.RunCommand(append([]string{"admin", "collection"}, arguments...)...)))
}

type listedCollection struct {
	Name                                      string
	IsPrivate                                 bool
	TTLSeconds, QuotaBytes                    int
	FileCount, ByteCount, WritableVolumeCount int
}

func (s *site) listCollections() map[string]listedCollection {
	var listed []listedCollection
	require.NoError(s.t, json.Unmarshal([]byte(s.runCollectionCommand("list", "--json")), &listed))
	byName := map[string]listedCollection{}
	for _, collection := range listed {
		byName[collection.Name] = collection
	}
	return byName
}

func (s *site) readFile(store *client.Client, id string) (string, error) {
	file, err := store.Get(s.t.Context(), id)
	if err != nil {
		return "", err
	}
	defer file.Close()
	content, err := io.ReadAll(file)
	return string(content), err
}

// rebuildMetadata repeats the command until all other servers have announced themselves.
func (s *site) rebuildMetadata(absent ...*cluster.Node) {
	arguments := []string{"admin", "recover", "--yes", "--inventory", s.WriteInventory()}
	for _, server := range absent {
		arguments = append(arguments, "--absent", server.Address)
	}
	cluster.WaitUntil(s.t, time.Minute, "all running servers answer", func() bool {
		var plan struct{ ServerCount int }
		output, _ := s.NewCommand("admin", "recover", "--json").Output()
		return json.Unmarshal(output, &plan) == nil && plan.ServerCount == len(s.VolumeServers)-len(absent)
	})
	s.RunCommand(arguments...)
}

// hasStoredText reports whether each node has text in its catalog.
func (s *site) hasStoredText(nodes []*cluster.Node, text string) bool {
	return !slices.ContainsFunc(nodes, func(node *cluster.Node) bool {
		paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "*volumes"))
		require.NoError(s.t, err)
		return !slices.ContainsFunc(paths, func(path string) bool {
			content, _ := os.ReadFile(path) // The server may have renamed it.
			return strings.Contains(string(content), text)
		})
	})
}
