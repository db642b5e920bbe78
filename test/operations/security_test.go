package operations

import (
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/command/cli"
	"github.com/mosaic-lens/smalti/internal/net/auth"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/test/cluster"
)

// newCommandFactory returns a function that makes smalti commands, which are killed when the test ends.
func newCommandFactory(t *testing.T, environment ...string) func(...string) *exec.Cmd {
	return func(arguments ...string) *exec.Cmd {
		command := exec.CommandContext(t.Context(), cluster.BuildBinary(t), arguments...)
		command.Env = append(os.Environ(), environment...)
		return command
	}
}

// securedCluster is set up as docs/deployment.md describes, with every node on 127.0.0.1.
type securedCluster struct {
	setupDirectory    string
	metadata, volumes []string
	newCommand        func(...string) *exec.Cmd
	authority         auth.Authority
	tls               *tls.Config
	http              *http.Client
}

func startSecuredCluster(t *testing.T) *securedCluster {
	c := &securedCluster{setupDirectory: filepath.Join(t.TempDir(), "setup")}
	c.newCommand = newCommandFactory(t, "SMALTI_CONFIG="+filepath.Join(c.setupDirectory, "admin.toml"))
	port := cluster.ReservePorts(t, 6)
	for i := range 3 {
		c.metadata, c.volumes = append(c.metadata, fmt.Sprint("127.0.0.1:", port+i)), append(c.volumes, fmt.Sprint("127.0.0.1:", port+3+i))
	}
	requireExit(t, 0, c.newCommand("init", "--setup-dir", c.setupDirectory, "--data-root", t.TempDir(),
		"--metadata", strings.Join(c.metadata, ","), "--volume", strings.Join(c.volumes, ",")))
	for role, flags := range map[string][]string{"metadata": {"--volume-size", "1MiB", "--shared-batch-signatures"}, "volume": {"--disk-size", "1GiB"}} {
		files, err := filepath.Glob(filepath.Join(c.setupDirectory, "hosts", "*", role+"*.toml"))
		require.NoError(t, err)
		require.Len(t, files, 3)
		for _, file := range files {
			if role == "metadata" {
				requireExit(t, 0, c.newCommand("bootstrap", "--config", file))
			}
			node := c.newCommand(append([]string{role, "--config", file, "--threads", "2"}, flags...)...)
			node.Stderr = t.Output()
			require.NoError(t, node.Start())
			t.Cleanup(func() { _ = node.Wait() }) // The end of the test's context kills it.
		}
	}
	keys, err := auth.ReadKeys(filepath.Join(c.setupDirectory, "token.key"))
	require.NoError(t, err)
	c.authority.SetKeys(keys)
	authorities, err := auth.ReadCertificatePool(filepath.Join(c.setupDirectory, "ca.crt"))
	require.NoError(t, err)
	c.tls = &tls.Config{RootCAs: authorities}
	c.http = &http.Client{Transport: &http.Transport{TLSClientConfig: c.tls}}
	cluster.WaitUntil(t, waitTimeout, "the cluster is healthy and saves a file", func() bool {
		return c.newCommand("status", "--check").Run() == nil && c.newCommand("put", "security_test.go").Run() == nil
	})
	return c
}

func (c *securedCluster) issueToken(scope auth.Scope) string {
	return c.authority.IssueToken(scope, time.Now().Add(time.Hour))
}

// sendRequest sends a body with PUT and POST. target is host:port/path.
func (c *securedCluster) sendRequest(t *testing.T, method, target, token string) (int, http.Header, []byte) {
	t.Helper()
	var body io.Reader
	if method == http.MethodPut || method == http.MethodPost && !strings.Contains(target, "/dir/") {
		body = strings.NewReader("<script>content</script>")
	}
	request, err := http.NewRequestWithContext(t.Context(), method, "https://"+target, body)
	require.NoError(t, err)
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := c.http.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	reply, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, response.Header, reply
}

func (c *securedCluster) requireStatus(t *testing.T, expected int, method, target, token string) string {
	t.Helper()
	status, _, reply := c.sendRequest(t, method, target, token)
	require.Equal(t, expected, status, "%s %s: %s", method, target, reply)
	return string(reply)
}

type assignment struct{ FID, URL, Auth string }

func (c *securedCluster) assignID(t *testing.T, query string) assignment {
	status, header, reply := c.sendRequest(t, http.MethodGet, c.metadata[0]+"/dir/assign"+query, c.issueToken(auth.ScopeAPI))
	require.Equal(t, http.StatusOK, status, "%s", reply)
	assigned := decodeJSON[assignment](t, reply)
	require.Equal(t, "Bearer "+assigned.Auth, header.Get("Authorization"))
	return assigned
}

func TestSecuredCluster(t *testing.T) {
	t.Parallel()
	c := startSecuredCluster(t)
	t.Run("HTTP endpoints check tokens", c.testEndpoints)
	t.Run("uploads need the token of their assign", c.testUploads)
	t.Run("procedures check roles", c.testProcedures)
	t.Run("unsupported parameters are refused", c.testParameters)
	t.Run("the client and the commands work", c.testClients)
	t.Run("a client with an assign token deletes the id of a failed upload", c.testAbandonedIDs)
}

func (c *securedCluster) testEndpoints(t *testing.T) {
	file, metadata, volume := c.assignID(t, ""), c.metadata[1], c.volumes[1]
	c.requireStatus(t, http.StatusCreated, http.MethodPut, file.URL+"/"+file.FID, file.Auth)
	require.Contains(t, c.requireStatus(t, http.StatusOK, http.MethodGet, metadata+"/", ""), "<title>Smalti status")
	var foreign auth.Authority
	foreign.SetKeys([]*auth.Key{auth.GenerateKey()})

	for _, endpoint := range []struct {
		method, target string
		scope          auth.Scope
		status         int
	}{
		{http.MethodGet, metadata + "/dir/assign", auth.ScopeAPI, http.StatusOK},
		{http.MethodPost, metadata + "/dir/assign", auth.ScopeAPI, http.StatusOK},
		{http.MethodPost, metadata + "/submit", auth.ScopeAPI, http.StatusCreated},
		{http.MethodPost, volume + "/submit", auth.ScopeAPI, http.StatusCreated},
		{http.MethodGet, metadata + "/cluster/status", auth.ScopeMonitor, http.StatusOK},
		{http.MethodGet, metadata + "/cluster/overview", auth.ScopeMonitor, http.StatusOK},
		{http.MethodGet, metadata + "/cluster/node", auth.ScopeMonitor, http.StatusOK},
		{http.MethodGet, metadata + "/dir/status", auth.ScopeMonitor, http.StatusOK},
		{http.MethodGet, volume + "/status", auth.ScopeMonitor, http.StatusOK},
		{http.MethodGet, volume + "/metrics", auth.ScopeMonitor, http.StatusOK},
		{http.MethodGet, volume + "/debug/pprof/heap", auth.ScopeAdmin, http.StatusOK},
		{http.MethodDelete, volume + "/" + file.FID, auth.ScopeAPI, http.StatusAccepted},
	} {
		for token, expected := range map[string]int{
			"": http.StatusUnauthorized,
			c.authority.IssueToken(auth.ScopeAdmin, time.Now().Add(-time.Minute)): http.StatusUnauthorized,
			foreign.IssueToken(auth.ScopeAdmin, time.Now().Add(time.Hour)):        http.StatusUnauthorized,
			file.Auth:                        http.StatusForbidden,
			c.issueToken(endpoint.scope - 1): http.StatusForbidden,
		} {
			c.requireStatus(t, expected, endpoint.method, endpoint.target, token)
		}
		c.requireStatus(t, http.StatusOK, http.MethodGet, file.URL+"/"+file.FID, "")
		c.requireStatus(t, endpoint.status, endpoint.method, endpoint.target, c.issueToken(endpoint.scope))
	}
	c.requireStatus(t, http.StatusNotFound, http.MethodGet, file.URL+"/"+file.FID, "")
}

func (c *securedCluster) testUploads(t *testing.T) {
	file, other := c.assignID(t, "?count=2"), c.assignID(t, "")
	id, err := fileid.Parse(file.FID)
	require.NoError(t, err)
	target := file.URL + "/" + file.FID
	refusals := map[string]rpc.Code{
		"": rpc.Unauthenticated,
		c.authority.IssueUploadToken(id.Volume, id.BaseKey, time.Now().Add(-auth.MaxClockSkew-time.Second)): rpc.Unauthenticated,
		other.Auth:                  rpc.PermissionDenied,
		c.issueToken(auth.ScopeAPI): rpc.PermissionDenied,
	}
	pool := rpc.NewPool(rpc.Dialer{TLS: c.tls})
	defer pool.Close()
	for token, expected := range refusals {
		c.requireStatus(t, expected.HTTPStatus(), http.MethodPut, target, token)
		c.requireStatus(t, expected.HTTPStatus(), http.MethodPost, target, token)
		_, err := protocol.Put.Call(t.Context(), pool.Client(file.URL), &protocol.PutRequest{Id: protocol.EncodeFileID(id), Token: token})
		require.Equal(t, expected, rpc.CodeOf(err), "%v", err)
	}
	c.requireStatus(t, http.StatusNotFound, http.MethodGet, target, "")
	c.requireStatus(t, http.StatusCreated, http.MethodPut, target, file.Auth)
	c.requireStatus(t, http.StatusCreated, http.MethodPut, target+"_1?jwt="+file.Auth, "")
	c.requireStatus(t, http.StatusBadRequest, http.MethodPut, target+"_2", file.Auth)

	_, header, _ := c.sendRequest(t, http.MethodGet, target, "")
	require.Equal(t, "nosniff", header.Get("X-Content-Type-Options"))
	require.Contains(t, header.Get("Content-Security-Policy"), "sandbox")
}

// testProcedures calls every procedure number, so that a new procedure is covered without being listed here.
func (c *securedCluster) testProcedures(t *testing.T) {
	const lastNumber = 2047
	countAdmitted := func(address, token string) (count int) {
		dialer := rpc.Dialer{TLS: c.tls, Token: token}
		pool := rpc.NewPool(dialer)
		defer func() { pool.Close() }()
		for number := uint16(1); number <= lastNumber; number++ {
			// No message decodes from this payload, so an admitted call has no effect.
			procedure := rpc.Declare[rpc.Bytes, rpc.Bytes](number, "", rpc.RoleAnonymous)
			_, err := procedure.Call(t.Context(), pool.Client(address), &rpc.Bytes{0xff})
			if rpc.CodeOf(err) == rpc.Unavailable {
				// A node closes the connection of an expired token after 5 s. That is no answer to the call.
				pool.Close()
				pool = rpc.NewPool(dialer)
				_, err = procedure.Call(t.Context(), pool.Client(address), &rpc.Bytes{0xff})
			}
			if code := rpc.CodeOf(err); code != rpc.Unauthenticated && code != rpc.PermissionDenied && code != rpc.Unimplemented {
				count++
			}
		}
		return count
	}
	expired := c.authority.IssueToken(auth.ScopeAdmin, time.Now().Add(-time.Minute))
	assert.Equal(t, 4, countAdmitted(c.metadata[2], expired), "as without a token")
	assert.Equal(t, 4, countAdmitted(c.metadata[2], ""), "Lookup, Members, ListServerAddresses and VerifyToken")
	assert.Equal(t, 4, countAdmitted(c.metadata[2], c.issueToken(auth.ScopeMonitor)))
	assert.Equal(t, 7, countAdmitted(c.metadata[2], c.issueToken(auth.ScopeAssign)), "also Assign, ReportLinks, and RenewUploadToken, which checks an upload token")
	assert.Equal(t, 10, countAdmitted(c.metadata[2], c.issueToken(auth.ScopeAPI)), "also IssueUploadToken, IssueReadToken and IndexListNodes")
	assert.Equal(t, 51, countAdmitted(c.metadata[2], c.issueToken(auth.ScopeAdmin)), "also the admin procedures")
	assert.Equal(t, 4, countAdmitted(c.volumes[2], expired), "as without a token")
	assert.Equal(t, 4, countAdmitted(c.volumes[2], ""), "Get, ListLocalVolumes, and Put and AnnounceUpload, which check an upload token")
	assert.Equal(t, 6, countAdmitted(c.volumes[2], c.issueToken(auth.ScopeAssign)), "also Abandon and StatAbandoned, which check an abandon token")
	assert.Equal(t, 10, countAdmitted(c.volumes[2], c.issueToken(auth.ScopeAdmin)), "also Remove, GetNodeVersion, ListRemainingContent and FindDeletedContent")
}

func (c *securedCluster) testParameters(t *testing.T) {
	file, token := c.assignID(t, "?replication=002"), c.issueToken(auth.ScopeAPI)
	for _, parameter := range []string{"ttl=3x", "replication=001", "collection=a"} {
		name, _, _ := strings.Cut(parameter, "=")
		require.Contains(t, c.requireStatus(t, http.StatusBadRequest, http.MethodGet, c.metadata[0]+"/dir/assign?"+parameter, token), name)
		require.Contains(t, c.requireStatus(t, http.StatusBadRequest, http.MethodPost, c.metadata[0]+"/submit?"+parameter, token), name)
		require.Contains(t, c.requireStatus(t, http.StatusBadRequest, http.MethodPut, file.URL+"/"+file.FID+"?"+parameter, file.Auth), name)
	}
}

func (c *securedCluster) testClients(t *testing.T) {
	store, err := client.New(client.Config{Addresses: c.metadata, Token: c.issueToken(auth.ScopeAPI), TLS: c.tls})
	require.NoError(t, err)
	defer store.Close()
	require.NoError(t, exerciseFile(t.Context(), store, "small"))
	require.NoError(t, exerciseFile(t.Context(), store, strings.Repeat("large", 1<<20)))

	runAs := func(scope auth.Scope, expectedCode int, arguments ...string) {
		requireExit(t, expectedCode, c.newCommand(append(arguments, "--config", filepath.Join(c.setupDirectory, scope.String()+".toml"))...))
	}
	runAs(auth.ScopeMonitor, 0, "status")
	runAs(auth.ScopeMonitor, cli.ExitDenied, "put", "security_test.go")
	runAs(auth.ScopeAPI, 0, "put", "security_test.go")
	runAs(auth.ScopeAPI, cli.ExitDenied, "admin", "pause", "repair")
	runAs(auth.ScopeAdmin, 0, "admin", "volumes")
}
