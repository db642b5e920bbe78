package node

import (
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/command/setup"
	"github.com/mosaic-lens/smalti/internal/net/auth"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const (
	waitTimeout  = 10 * time.Second
	pollInterval = 5 * time.Millisecond
)

var testProcedures = map[rpc.Role]rpc.Procedure[rpc.Bytes, rpc.Bytes]{
	rpc.RoleClient: rpc.Declare[rpc.Bytes, rpc.Bytes](1, "Client", rpc.RoleClient),
	rpc.RoleAdmin:  rpc.Declare[rpc.Bytes, rpc.Bytes](2, "Admin", rpc.RoleAdmin),
	rpc.RoleNode:   rpc.Declare[rpc.Bytes, rpc.Bytes](3, "Node", rpc.RoleNode),
}

// echoService returns each request's body.
type echoService struct {
	requestStarted, drainStarted, drainAllowed chan struct{}
}

func (s *echoService) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	s.requestStarted <- struct{}{}
	body, _ := io.ReadAll(r.Body)
	_, _ = w.Write(body)
}

func (s *echoService) Run(ctx context.Context) error {
	<-ctx.Done()
	return ctx.Err()
}

func (s *echoService) CheckReady(context.Context) error { return nil }

func (s *echoService) Drain(context.Context) {
	close(s.drainStarted)
	<-s.drainAllowed
}

type testNode struct {
	config      *Config
	service     *echoService
	environment Environment
	reload      chan os.Signal
	stop        context.CancelFunc
	client      *http.Client
	url         string
}

func newTestConfig(t *testing.T) *Config {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	address := listener.Addr().String()
	return &Config{ClusterID: "test", Address: address, Metadata: []string{address}, ProcessConfig: ProcessConfig{MaxConnections: 100, ShutdownTimeout: waitTimeout}}
}

// newSecureConfig generates credentials as an operator does.
func newSecureConfig(t *testing.T) (*Config, setup.Directory) {
	config, directory := newTestConfig(t), setup.Directory{SetupDir: t.TempDir()}
	require.NoError(t, (&setup.InitCommand{Directory: directory, Metadata: config.Metadata}).Run())
	host := filepath.Join(directory.SetupDir, "hosts", "127.0.0.1")
	config.CAFile, config.TokenKeyFile = filepath.Join(host, "ca.crt"), filepath.Join(host, "token.key")
	config.CertFile, config.KeyFile = filepath.Join(host, "node.crt"), filepath.Join(host, "node.key")
	return config, directory
}

func readToken(t *testing.T, directory setup.Directory, scope auth.Scope) string {
	text, err := os.ReadFile(filepath.Join(directory.SetupDir, scope.String()+".token"))
	require.NoError(t, err)
	return strings.TrimSpace(string(text))
}

func newClientTLS(t *testing.T, config *Config) *tls.Config {
	pool, err := auth.ReadCertificatePool(config.CAFile)
	require.NoError(t, err)
	return &tls.Config{RootCAs: pool}
}

func startNode(t *testing.T, config *Config) *testNode {
	require.NoError(t, config.Normalize(0))
	ctx, stop := context.WithCancel(context.Background())
	transport := &http.Transport{}
	n := &testNode{
		config: config, reload: make(chan os.Signal), stop: stop, client: &http.Client{Transport: transport}, url: "http://" + config.Address,
		service: &echoService{make(chan struct{}, 100), make(chan struct{}), make(chan struct{}, 1)},
	}
	if config.hasCredentials() {
		n.url, transport.TLSClientConfig = "https://"+config.Address, newClientTLS(t, config)
	}
	created, result := make(chan Environment), make(chan error, 1)
	process := &Node{Config: config, Logger: slog.New(slog.DiscardHandler), Reload: n.reload, NewService: func(environment Environment) (Service, error) {
		for _, procedure := range testProcedures {
			procedure.Handle(environment.RPC, func(_ context.Context, request *rpc.Bytes) (*rpc.Bytes, error) { return request, nil })
		}
		created <- environment
		return n.service, nil
	}}
	go func() { result <- process.Run(ctx) }()
	select {
	case n.environment = <-created:
	case err := <-result:
		t.Fatal(err)
	}
	waitUntilListening(t, config.Address)
	t.Cleanup(func() {
		transport.CloseIdleConnections()
		close(n.service.drainAllowed)
		stop()
		require.NoError(t, <-result)
	})
	return n
}

// sendRequest takes header names and values in turn.
func (n *testNode) sendRequest(t *testing.T, method, path string, headers ...string) (int, http.Header) {
	request, err := http.NewRequest(method, n.url+path, nil)
	require.NoError(t, err)
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	response, err := n.client.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	require.NoError(t, err)
	return response.StatusCode, response.Header
}

func (n *testNode) getStatus(t *testing.T, path, token string) int {
	status, _ := n.sendRequest(t, http.MethodGet, path, "Authorization", "Bearer "+token)
	return status
}

func (n *testNode) callProcedure(dialer rpc.Dialer, role rpc.Role) error {
	pool := rpc.NewPool(dialer)
	defer pool.Close()
	_, err := testProcedures[role].Call(context.Background(), pool.Client(n.config.Address), new(rpc.Bytes))
	return err
}

func TestRefusesUnsafeConfiguration(t *testing.T) {
	runNode := func(config *Config) error {
		if err := config.Normalize(0); err != nil {
			return err
		}
		return (&Node{Config: config}).Run(context.Background())
	}
	config := newTestConfig(t)
	config.Listen = ":0"
	require.ErrorContains(t, runNode(config), "without credentials")

	config, _ = newSecureConfig(t)
	config.TokenKeyFile = ""
	require.ErrorContains(t, runNode(config), "must be set together")

	config, _ = newSecureConfig(t)
	other, _ := newSecureConfig(t)
	config.CAFile = other.CAFile
	require.ErrorContains(t, runNode(config), "peers would refuse")
}

func TestConnectionRoles(t *testing.T) {
	config, directory := newSecureConfig(t)
	n, clientTLS := startNode(t, config), newClientTLS(t, config)
	for token, granted := range map[string]rpc.Role{
		"": rpc.RoleAnonymous,
		n.environment.Auth.IssueUploadToken(1, 1, time.Now().Add(time.Hour)):         rpc.RoleAnonymous,
		n.environment.Auth.IssueToken(auth.ScopeAdmin, time.Now().Add(-time.Minute)): rpc.RoleAnonymous,
		readToken(t, directory, auth.ScopeMonitor):                                   rpc.RoleAnonymous,
		readToken(t, directory, auth.ScopeAPI):                                       rpc.RoleClient,
		readToken(t, directory, auth.ScopeAdmin):                                     rpc.RoleAdmin,
	} {
		for required := range testProcedures {
			if err := n.callProcedure(rpc.Dialer{TLS: clientTLS, Token: token}, required); required <= granted {
				require.NoError(t, err)
			} else {
				require.Contains(t, []rpc.Code{rpc.Unauthenticated, rpc.PermissionDenied}, rpc.CodeOf(err))
			}
		}
	}
	_, err := testProcedures[rpc.RoleNode].Call(context.Background(), n.environment.Peers.Client(config.Address), new(rpc.Bytes))
	require.NoError(t, err)

	other, _ := newSecureConfig(t)
	foreign, err := tls.LoadX509KeyPair(other.CertFile, other.KeyFile)
	require.NoError(t, err)
	foreignTLS := clientTLS.Clone()
	foreignTLS.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &foreign, nil }
	require.Error(t, n.callProcedure(rpc.Dialer{TLS: foreignTLS}, rpc.RoleNode))
	require.ErrorContains(t, n.callProcedure(rpc.Dialer{}, rpc.RoleNode), "refused the connection")
	require.ErrorContains(t, n.callProcedure(rpc.Dialer{TLS: clientTLS, ClusterID: "other"}, rpc.RoleClient), "belongs to cluster test")
}

func TestExpiredTokenBlocksOnlyTheCallsThatNeedOne(t *testing.T) {
	config, _ := newSecureConfig(t)
	n := startNode(t, config)
	dialer := rpc.Dialer{TLS: newClientTLS(t, config), Token: n.environment.Auth.IssueToken(auth.ScopeAPI, time.Now().Add(-time.Minute))}
	pool := rpc.NewPool(dialer)
	defer pool.Close()
	_, err := rpc.Ping.Call(t.Context(), pool.Client(config.Address), new(rpc.Bytes))
	require.NoError(t, err)
	err = n.callProcedure(dialer, rpc.RoleClient)
	require.Equal(t, rpc.Unauthenticated, rpc.CodeOf(err))
	require.ErrorContains(t, err, "token expired at")
}

func TestOperationalEndpointsNeedTokens(t *testing.T) {
	config, directory := newSecureConfig(t)
	n := startNode(t, config)
	require.Equal(t, http.StatusOK, n.getStatus(t, "/healthz", ""))
	require.Equal(t, http.StatusOK, n.getStatus(t, "/readyz", ""))
	require.Equal(t, http.StatusUnauthorized, n.getStatus(t, "/metrics", ""))
	require.Equal(t, http.StatusOK, n.getStatus(t, "/metrics", readToken(t, directory, auth.ScopeMonitor)))
	require.Equal(t, http.StatusUnauthorized, n.getStatus(t, "/debug/pprof/heap", ""))
	require.Equal(t, http.StatusForbidden, n.getStatus(t, "/debug/pprof/heap", readToken(t, directory, auth.ScopeAPI)))
	require.Equal(t, http.StatusOK, n.getStatus(t, "/debug/pprof/heap", readToken(t, directory, auth.ScopeAdmin)))
}

func TestKeyRotationOverlaps(t *testing.T) {
	config, directory := newSecureConfig(t)
	n := startNode(t, config)
	reload := func() {
		n.reload <- syscall.SIGHUP
		n.reload <- syscall.SIGHUP // It is received after the first reload has finished.
	}
	rotateKey := func(step string) error { return (&setup.RotateKeyCommand{Directory: directory, Step: step}).Run() }
	oldToken := readToken(t, directory, auth.ScopeAPI)
	pool := rpc.NewPool(rpc.Dialer{TLS: newClientTLS(t, config), Token: oldToken})
	defer pool.Close()
	callOnOldConnection := func() error {
		_, err := testProcedures[rpc.RoleClient].Call(t.Context(), pool.Client(config.Address), new(rpc.Bytes))
		return err
	}
	require.NoError(t, callOnOldConnection())

	require.ErrorContains(t, rotateKey("retire"), `the next step`)
	require.NoError(t, rotateKey("add"))
	reload()
	require.ErrorContains(t, rotateKey("retire"), `the next step`)
	require.NoError(t, rotateKey("activate"))
	newToken := readToken(t, directory, auth.ScopeMonitor)
	require.Equal(t, http.StatusOK, n.getStatus(t, "/metrics", newToken), "a node that has not reloaded yet accepts the new key")
	reload()
	require.Equal(t, http.StatusOK, n.getStatus(t, "/metrics", oldToken))
	require.NoError(t, callOnOldConnection())
	require.NoError(t, rotateKey("retire"))
	reload()
	require.Eventually(t, func() bool { return rpc.CodeOf(callOnOldConnection()) == rpc.Unauthenticated }, waitTimeout, pollInterval)
	require.Equal(t, http.StatusUnauthorized, n.getStatus(t, "/metrics", oldToken))
	_, err := testProcedures[rpc.RoleAnonymous].Call(t.Context(), pool.Client(config.Address), new(rpc.Bytes))
	require.NoError(t, err, "a retired token permits what needs no token")

	require.NoError(t, os.WriteFile(config.TokenKeyFile, nil, 0o600))
	reload()
	require.Equal(t, http.StatusOK, n.getStatus(t, "/metrics", newToken), "a failed reload keeps the keys")
	require.Equal(t, http.StatusUnauthorized, n.getStatus(t, "/metrics", ""))
}

func TestPublicCertificateIsChosenByName(t *testing.T) {
	config, _ := newSecureConfig(t)
	public := setup.Directory{SetupDir: t.TempDir()}
	require.NoError(t, (&setup.InitCommand{Directory: public, Metadata: []string{"photos.test"}}).Run())
	host := filepath.Join(public.SetupDir, "hosts", "photos.test")
	config.PublicCertFile, config.PublicKeyFile = filepath.Join(host, "node.crt"), filepath.Join(host, "node.key")
	require.Equal(t, http.StatusOK, startNode(t, config).getStatus(t, "/healthz", ""))

	browserTLS := newClientTLS(t, &Config{CAFile: filepath.Join(host, "ca.crt")})
	browserTLS.ServerName = "photos.test"
	conn, err := tls.Dial("tcp", config.Address, browserTLS)
	require.NoError(t, err)
	require.NoError(t, conn.Close())
}

func TestCORS(t *testing.T) {
	config := newTestConfig(t)
	config.CORSOrigins = []string{"https://App.test/"}
	n := startNode(t, config)
	status, header := n.sendRequest(t, http.MethodOptions, "/1,01", "Origin", "https://app.test")
	require.Equal(t, http.StatusNoContent, status)
	require.Equal(t, "https://app.test", header.Get("Access-Control-Allow-Origin"))
	require.Contains(t, header.Get("Access-Control-Allow-Headers"), "Authorization")

	status, _ = n.sendRequest(t, http.MethodOptions, "/1,01", "Origin", "https://other.test")
	require.Equal(t, http.StatusForbidden, status)
	_, header = n.sendRequest(t, http.MethodGet, "/1,01", "Origin", "https://other.test")
	require.Empty(t, header.Get("Access-Control-Allow-Origin"))
	require.Equal(t, "Origin", header.Get("Vary"))
}

func TestConnectionLimitSparesPeersAndProbes(t *testing.T) {
	config := newTestConfig(t)
	config.MaxConnections = 1
	n := startNode(t, config)
	first, err := net.Dial("tcp", config.Address)
	require.NoError(t, err)
	isServed := func() bool { return n.getStatus(t, "/echo", "") == http.StatusOK }
	require.Equal(t, http.StatusServiceUnavailable, n.getStatus(t, "/echo", ""))
	require.Equal(t, http.StatusOK, n.getStatus(t, "/healthz", ""))
	require.Equal(t, http.StatusOK, n.getStatus(t, "/metrics", ""))
	require.NoError(t, n.environment.Peers.Client(config.Address).Probe(t.Context(), waitTimeout))
	n.environment.Peers.Close()
	require.NoError(t, first.Close())
	require.Eventually(t, isServed, waitTimeout, pollInterval)
}

func TestShutdownFinishesRequestsInProgress(t *testing.T) {
	n := startNode(t, newTestConfig(t))
	body, bodyWriter := io.Pipe()
	replies := make(chan string, 1)
	go func() {
		defer close(replies)
		if response, err := n.client.Post(n.url+"/echo", "", body); err == nil {
			defer response.Body.Close()
			reply, _ := io.ReadAll(response.Body)
			replies <- string(reply)
		}
	}()
	_, err := io.WriteString(bodyWriter, "before ")
	require.NoError(t, err)
	<-n.service.requestStarted

	n.stop()
	<-n.service.drainStarted
	require.Equal(t, http.StatusServiceUnavailable, n.getStatus(t, "/readyz", ""))
	require.Equal(t, http.StatusOK, n.getStatus(t, "/echo", ""))
	n.service.drainAllowed <- struct{}{}
	require.Eventually(t, func() bool {
		conn, err := net.Dial("tcp", n.config.Address)
		return err != nil || conn.Close() != nil
	}, waitTimeout, pollInterval)

	_, err = io.WriteString(bodyWriter, "after")
	require.NoError(t, err)
	require.NoError(t, bodyWriter.Close())
	require.Equal(t, "before after", <-replies)
}
