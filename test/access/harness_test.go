// Package access tests named tokens and the audit log on running processes, through every interface.
package access

import (
	"bytes"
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

// site is a cluster with credentials, a name index and a gateway. All nodes append to one audit log.
type site struct {
	*cluster.Cluster
	t         *testing.T
	gateway   *cluster.Node
	http      *http.Client
	auditPath string
}

func startSite(t *testing.T) *site {
	c := cluster.DeployWithIndex(t, []string{"a", "b", "c", "d"})
	s := &site{Cluster: c, t: t, http: &http.Client{Transport: &http.Transport{TLSClientConfig: c.TLS}}, auditPath: filepath.Join(t.TempDir(), "audit.log")}
	for _, node := range c.Nodes() {
		node.Command = append(node.Command, "--audit-log", s.auditPath)
	}
	for _, node := range c.IndexNodes {
		node.Command = append(node.Command, "--lifecycle-day", "1s")
	}
	cluster.Restart(c.Nodes()...)
	s.gateway = s.startGateway(0, s.createToken("gateway"), true)
	s.RunCommand("admin", "collection", "create", "albums", "--private")
	s.RunCommand("admin", "collection", "create", "stories")
	return s
}

func (s *site) startGateway(index int, token string, servesS3 bool) *cluster.Node {
	gateway := s.NewGateway(index)
	gateway.Command = append(gateway.Command, "--audit-log", s.auditPath, "--token", token)
	if servesS3 {
		gateway.S3Address = s.NewGateway(index).Address
		gateway.Command = append(gateway.Command, "--s3-listen", gateway.S3Address)
	}
	cluster.Restart(gateway)
	return gateway
}

func (s *site) createToken(name string, flags ...string) string {
	return strings.TrimSpace(string(s.RunCommand(append([]string{"admin", "token", "create", name}, flags...)...)))
}

// runAs returns the output of a command, and its error.
func (s *site) runAs(token string, arguments ...string) (string, error) {
	output, err := s.NewCommand(append(arguments, "--token", token)...).CombinedOutput()
	return string(output), err
}

func (s *site) newClient(token string) *client.Client {
	store, err := client.New(client.Config{Addresses: cluster.ListAddresses(s.MetadataNodes), TLS: s.TLS, Token: token})
	require.NoError(s.t, err)
	s.t.Cleanup(func() { require.NoError(s.t, store.Close()) })
	return store
}

// listEntryNodes includes servers that redirect a given file, and ones that store it.
func (s *site) listEntryNodes() []*cluster.Node {
	return append([]*cluster.Node{s.MetadataNodes[0], s.gateway}, s.VolumeServers...)
}

// requireStatus follows redirects, and returns the strings of a JSON reply. header has names and values in turn.
func (s *site) requireStatus(expected int, token, method, url string, header ...string) map[string]any {
	s.t.Helper()
	request, err := http.NewRequest(method, url, strings.NewReader("content"))
	require.NoError(s.t, err)
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	for pair := range slices.Chunk(header, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	// As most clients do at a redirect to another host, this one drops the header.
	sender := *s.http
	sender.CheckRedirect = func(next *http.Request, _ []*http.Request) error {
		next.Header.Del("Authorization")
		return nil
	}
	response, err := sender.Do(request)
	require.NoError(s.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(s.t, err)
	require.Equal(s.t, expected, response.StatusCode, "%s %s: %s", method, url, body)
	fields := map[string]any{"location": response.Header.Get("Location")}
	_ = json.Unmarshal(body, &fields) // Content and metrics are not JSON.
	return fields
}

func (s *site) uploadFile(collection string) string {
	s.t.Helper()
	return s.requireStatus(http.StatusCreated, s.Token, "POST", s.gateway.URL("/submit?collection="+collection))["fid"].(string)
}

type auditRecord struct {
	Caller, Gateway, Action, Collection, File, Bucket, Key string
}

func (s *site) readAuditLog() (text []byte, records []auditRecord) {
	text, err := os.ReadFile(s.auditPath)
	require.NoError(s.t, err)
	for line := range bytes.Lines(text[:bytes.LastIndexByte(text, '\n')+1]) {
		var record auditRecord
		if len(line) == 1 { // It follows a failed write.
			continue
		}
		require.NoError(s.t, json.Unmarshal(line, &record), "%s", line)
		records = append(records, record)
	}
	return text, records
}

// requireRecord does not wait, since a record is synced before its request is executed.
func (s *site) requireRecord(expected auditRecord) {
	s.t.Helper()
	_, records := s.readAuditLog()
	require.Contains(s.t, records, expected)
}

func (s *site) waitForRecord(expected auditRecord) {
	cluster.WaitUntil(s.t, time.Minute, "the audit log has "+expected.Action, func() bool {
		_, records := s.readAuditLog()
		return slices.Contains(records, expected)
	})
}
