package volumeserver

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/digest"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/net/admission"
	"github.com/mosaic-lens/smalti/internal/net/auth"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/process/node"
)

// Content of smallSize travels in one frame, content of largeSize whole on a stream, and content of streamedSize in extents.
const (
	smallSize    = 3000
	largeSize    = 2<<20 + 17
	streamedSize = storage.MaxAppendSize + 17
)

// testCluster is real volume servers on in-memory disks, and a model of the
// metadata tier. The servers a, b and c have the replicas of testVolume.
type testCluster struct {
	t               *testing.T
	metadata        *fakeMetadata
	metadataAddress string
	authority       *auth.Authority
	clients         *rpc.Pool
	http            *http.Client
	configure       []func(*Config)
	a, b, c         *testServer
	replicas        []*testServer
}

func newRPCServer() *rpc.Server {
	return rpc.NewServer("test", func(*http.Request) (rpc.Grant, error) { return rpc.Grant{Role: rpc.RoleNode}, nil })
}

func startCluster(t *testing.T, configure ...func(*Config)) *testCluster {
	return startClusterOfVersion(t, version.MaxCluster, configure...)
}

func startClusterOfVersion(t *testing.T, format version.Cluster, configure ...func(*Config)) *testCluster {
	t.Parallel()
	rpcServer := newRPCServer()
	metadataServer := httptest.NewServer(rpcServer)
	c := &testCluster{
		t: t, metadata: newFakeMetadata(rpcServer), metadataAddress: metadataServer.Listener.Addr().String(),
		authority: new(auth.Authority), clients: rpc.NewPool(rpc.Dialer{}), configure: configure,
		http: &http.Client{
			Transport:     &http.Transport{DisableKeepAlives: true, DisableCompression: true},
			CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		},
	}
	c.metadata.format = format
	t.Cleanup(metadataServer.Close)
	t.Cleanup(rpcServer.Close)
	t.Cleanup(c.clients.Close)
	c.a, c.b, c.c = c.addServer(), c.addServer(), c.addServer()
	c.replicas = []*testServer{c.a, c.b, c.c}
	c.metadata.update(func() {
		for _, server := range c.replicas {
			c.metadata.addReplica(server.address)
		}
	})
	for _, server := range c.replicas {
		server.synchronize()
	}
	return c
}

// forEachSize runs test on both replication paths.
func forEachSize(t *testing.T, test func(t *testing.T, size int)) {
	t.Parallel()
	t.Run("small", func(t *testing.T) { test(t, smallSize) })
	t.Run("large", func(t *testing.T) { test(t, largeSize) })
}

func makeContent(seed byte, size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(content)
	return content
}

func (c *testCluster) computeDigest(content []byte) storage.Digest {
	return digest.NewScheme(c.metadata.format, testSecret).ComputeSum(content).Digest
}

func (c *testCluster) assign() (id fileid.ID) {
	c.metadata.update(func() { id = c.metadata.grant(1) })
	return id
}

// save uploads content to a new id, and waits until all three replicas have it.
func (c *testCluster) save(content []byte) fileid.ID {
	c.t.Helper()
	id := c.assign()
	c.a.put(id, content).expect(http.StatusCreated, "")
	c.waitUntil("three copies", func() bool { return c.a.hasCopy(id, content) && c.b.hasCopy(id, content) && c.c.hasCopy(id, content) })
	return id
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	require.Eventually(c.t, condition, time.Minute, 5*time.Millisecond, description)
}

func (c *testCluster) waitForHolders(id fileid.ID, count int) {
	c.t.Helper()
	c.waitUntil(fmt.Sprint(count, " holders"), func() bool { return c.metadata.countHolders(id.Key()) == count })
}

// testServer keeps its address across restarts.
type testServer struct {
	*Server
	cluster *testCluster
	address string
	disk    *vfs.Memory
	handler atomic.Pointer[http.HandlerFunc] // nil while the server is stopped.
	// pauseMutex is locked while the server gets no input.
	pauseMutex sync.RWMutex
	// sockets has each accepted net.Conn as a key.
	sockets sync.Map
	stop    func()
}

type pausableListener struct {
	net.Listener
	mutex   *sync.RWMutex
	sockets *sync.Map
}

type pausableConn struct {
	net.Conn
	mutex *sync.RWMutex
}

func (l pausableListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err == nil {
		l.sockets.Store(conn, nil)
	}
	return pausableConn{conn, l.mutex}, err
}

func (c pausableConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return count, err
}

func (c *testCluster) addServer() *testServer {
	s := &testServer{cluster: c, disk: vfs.NewMemory(1)}
	httpServer := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		handler := s.handler.Load()
		if handler == nil {
			panic(http.ErrAbortHandler)
		}
		(*handler)(w, r)
	}))
	httpServer.Listener = pausableListener{httpServer.Listener, &s.pauseMutex, &s.sockets}
	httpServer.Start()
	s.address = httpServer.Listener.Addr().String()
	s.start()
	c.t.Cleanup(func() {
		s.stop()
		httpServer.CloseClientConnections()
		httpServer.Close()
	})
	return s
}

func (s *testServer) start() {
	s.launch()
	s.synchronize()
	// Peers refuse calls for a moment after their connection has failed.
	time.Sleep(25 * time.Millisecond)
}

// launch starts the server, without waiting for its registration.
func (s *testServer) launch() {
	c := s.cluster
	config := Config{
		ClusterID: "test", Address: s.address, MetadataAddresses: []string{c.metadataAddress},
		Directories: []string{"/disk"}, FileSystem: s.disk, ReadCacheSize: 16 << 20,
	}
	for _, configure := range c.configure {
		configure(&config)
	}
	environment := node.Environment{
		Version: new(version.Active),
		Logger:  slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
		RPC: newRPCServer(), Peers: rpc.NewPool(rpc.Dialer{}), HTTP: c.http, Auth: c.authority,
		Admission: admission.NewController(admission.Config{MaxConnections: 1000, ThreadCount: 1}),
	}
	server, err := New(config, environment)
	require.NoError(c.t, err)
	s.Server = server
	s.handler.Store(new(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == rpc.Path {
			environment.RPC.ServeHTTP(w, r)
		} else {
			server.ServeHTTP(w, r)
		}
	})))
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error)
	go func() { result <- server.Run(ctx) }()
	s.stop = sync.OnceFunc(func() {
		s.handler.Store(nil)
		environment.RPC.Close()
		environment.Peers.Close()
		cancel()
		if err := <-result; !errors.Is(err, storage.ErrDiskFailed) {
			assert.NoError(c.t, err)
		}
		isReleased := func() bool { return server.uploadBuffers.GetUsedBytes()+server.readBuffers.GetUsedBytes() == 0 }
		assert.Eventually(c.t, isReleased, time.Minute, time.Millisecond, "the stopped server has released its buffers")
	})
}

// synchronize waits until the server has applied every change so far.
func (s *testServer) synchronize() {
	s.cluster.waitUntil("a ready server", func() bool { return s.CheckReady(context.Background()) == nil })
	var hasVolume bool
	s.cluster.metadata.update(func() { hasVolume = s.cluster.metadata.volume != nil })
	if hasVolume {
		_, _ = s.manager.Resolve(context.Background(), testVolume) // Waits for the storage of a new replica.
	}
}

// copyDisk returns the synced state of the disk.
func (s *testServer) copyDisk() *vfs.Memory { return cloneAfterCrash(s.disk, vfs.DropUnsynced) }

func (s *testServer) restartOn(disk *vfs.Memory) {
	s.stop()
	s.disk = disk
	s.start()
}

func (s *testServer) pause() (resume func()) {
	s.pauseMutex.Lock()
	resume = sync.OnceFunc(s.pauseMutex.Unlock)
	s.cluster.t.Cleanup(resume)
	return resume
}

// getStore waits for the replica, which a server opens in the background.
func (s *testServer) getStore() *storage.ReplicaStore {
	opened := s.manager.Get(testVolume)
	if opened == nil {
		s.cluster.waitUntil("the replica is open", func() bool { opened = s.manager.Get(testVolume); return opened != nil })
	}
	return opened.Store()
}

// plant stores content at this replica alone, as an upload that fails elsewhere does.
func (s *testServer) plant(id fileid.ID, content []byte) {
	_, err := s.getStore().Append(storage.Upload{Key: id.Key(), Digest: s.cluster.computeDigest(content)}, content)
	require.NoError(s.cluster.t, err)
}

func (s *testServer) hasCopy(id fileid.ID, content []byte) bool {
	info, err := s.getStore().Stat(id.Key())
	return err == nil && info.Digest == s.cluster.computeDigest(content)
}

type testResponse struct {
	*http.Response
	t    *testing.T
	body []byte
}

func (c *testCluster) readResponse(response *http.Response, err error) *testResponse {
	c.t.Helper()
	require.NoError(c.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	return &testResponse{response, c.t, body}
}

// send takes headers as pairs of name and value.
func (s *testServer) send(method, path string, body io.Reader, headers ...string) *testResponse {
	s.cluster.t.Helper()
	request, err := http.NewRequest(method, "http://"+s.address+"/"+path, body)
	require.NoError(s.cluster.t, err)
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	return s.cluster.readResponse(s.cluster.http.Do(request))
}

func (s *testServer) put(id fileid.ID, content []byte, headers ...string) *testResponse {
	s.cluster.t.Helper()
	return s.send(http.MethodPut, id.String(), bytes.NewReader(content), headers...)
}

func (s *testServer) get(id fileid.ID, headers ...string) *testResponse {
	s.cluster.t.Helper()
	return s.send(http.MethodGet, id.String(), nil, headers...)
}

func (s *testServer) delete(id fileid.ID, headers ...string) *testResponse {
	s.cluster.t.Helper()
	return s.send(http.MethodDelete, id.String(), nil, headers...)
}

func (s *testServer) getClient() *rpc.Client { return s.cluster.clients.Client(s.address) }

// startPut sends an upload over RPC, and returns the channel of its outcome.
func (s *testServer) startPut(id fileid.ID, content []byte) <-chan error {
	outcome := make(chan error, 1)
	request := &protocol.PutRequest{Id: protocol.EncodeFileID(id), Content: content}
	protocol.Put.Start(s.getClient(), request, func(_ *protocol.FileInfo, err error) { outcome <- err })
	return outcome
}

// partialUpload is a PUT whose body the test sends by itself.
type partialUpload struct {
	cluster *testCluster
	conn    *net.TCPConn
}

func (s *testServer) beginPut(id fileid.ID, size int, prefix []byte) *partialUpload {
	return s.beginRequest(fmt.Sprintf("PUT /%v HTTP/1.1\r\nHost: test\r\nContent-Length: %d\r\n\r\n%s", id, size, prefix))
}

func (s *testServer) beginRequest(prefix string) *partialUpload {
	conn, err := net.Dial("tcp", s.address)
	require.NoError(s.cluster.t, err)
	s.cluster.t.Cleanup(func() { _ = conn.Close() })
	upload := &partialUpload{s.cluster, conn.(*net.TCPConn)}
	upload.write([]byte(prefix))
	return upload
}

func (u *partialUpload) write(content []byte) {
	_, err := u.conn.Write(content)
	require.NoError(u.cluster.t, err)
}

func (u *partialUpload) readResponse() *testResponse {
	u.cluster.t.Helper()
	return u.cluster.readResponse(http.ReadResponse(bufio.NewReader(u.conn), nil))
}

func (r *testResponse) expect(status int, bodyPart string) *testResponse {
	r.t.Helper()
	require.Equal(r.t, status, r.StatusCode, "body: %.300q", r.body)
	require.Contains(r.t, string(r.body), bodyPart)
	if status >= http.StatusBadRequest {
		require.Equal(r.t, "no-store", r.Header.Get("Cache-Control"))
		require.Equal(r.t, "application/json", r.Header.Get("Content-Type"))
	}
	return r
}

func (r *testResponse) expectContent(expected []byte) *testResponse {
	r.t.Helper()
	r.expect(http.StatusOK, "")
	require.True(r.t, bytes.Equal(expected, r.body), "the body of %d bytes differs from the expected %d", len(r.body), len(expected))
	return r
}
