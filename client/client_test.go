package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// mockCluster is one volume on three servers that share a map. It injects the
// failures that a real cluster produces only by chance.
type mockCluster struct {
	locations []*protocol.Location
	nextKey   atomic.Uint32
	files     sync.Map // Key to content.
	deleted   sync.Map
	// refusesDeletes makes deletes fail with code Unavailable.
	refusesDeletes atomic.Bool
	// Keys below refusedBelow get an error with the code refusal.
	refusedBelow uint32
	refusal      rpc.Code
	// The next abortCount HTTP transfers break after abortOffset bytes.
	abortCount  atomic.Int32
	abortOffset int64
	// stallsHTTP makes HTTP requests wait until their client leaves.
	stallsHTTP atomic.Bool
	// stallsNextPut does that to one upload.
	stallsNextPut  atomic.Bool
	framedGetCount atomic.Int32
	lastHTTPHost   atomic.Value
	servers        []*httptest.Server
	// serveHTTP, unless nil, answers the HTTP requests.
	serveHTTP atomic.Pointer[http.HandlerFunc]
}

func startMockCluster(t *testing.T) (*mockCluster, *Client) {
	cluster := &mockCluster{}
	for range 3 {
		server := rpc.NewServer("test", func(*http.Request) (rpc.Grant, error) { return rpc.Grant{Role: rpc.RoleClient}, nil })
		cluster.register(server)
		mux := http.NewServeMux()
		mux.Handle(rpc.Path, server)
		mux.Handle("/{id}", cluster)
		listener := httptest.NewServer(mux)
		t.Cleanup(listener.Close)
		t.Cleanup(server.Close)
		cluster.servers = append(cluster.servers, listener)
		cluster.locations = append(cluster.locations, &protocol.Location{Address: listener.Listener.Addr().String()})
	}
	store, err := New(Config{Addresses: []string{" HTTP://" + cluster.locations[0].Address + "/\r\n"}})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return cluster, store
}

func (m *mockCluster) register(server *rpc.Server) {
	protocol.Assign.Handle(server, func(_ context.Context, request *protocol.AssignRequest) (*protocol.AssignResponse, error) {
		count := min(request.IdCount, 7)
		run := &protocol.AssignedRun{Volume: 1, FirstKey: m.nextKey.Add(count) - count, Macs: make([]uint64, count), Locations: m.locations}
		return &protocol.AssignResponse{Runs: []*protocol.AssignedRun{run}}, nil
	})
	protocol.Lookup.Handle(server, func(_ context.Context, request *protocol.LookupRequest) (*protocol.LookupResponse, error) {
		return &protocol.LookupResponse{Locations: m.locations, Dropped: request.Volume != 1}, nil
	})
	protocol.Put.Handle(server, func(_ context.Context, request *protocol.PutRequest) (*protocol.FileInfo, error) {
		if request.Id.BaseKey < m.refusedBelow {
			return nil, rpc.Errorf(m.refusal, "refused")
		}
		m.files.Store(request.Id.BaseKey, request.Content)
		return &protocol.FileInfo{Size: uint64(len(request.Content))}, nil
	})
	protocol.Get.Handle(server, func(_ context.Context, request *protocol.GetRequest) (*protocol.GetResponse, error) {
		m.framedGetCount.Add(1)
		value, found := m.files.Load(request.Id.BaseKey)
		if !found {
			return nil, rpc.Errorf(rpc.NotFound, "never saved")
		}
		content := value.([]byte)
		size := uint64(len(content))
		if content = content[min(request.Offset, size):min(request.Offset+request.Length, size)]; len(content) > protocol.MaxInlineSize {
			content = nil
		}
		return &protocol.GetResponse{Info: &protocol.FileInfo{Size: size}, Content: content}, nil
	})
	protocol.Remove.Handle(server, func(_ context.Context, id *protocol.FileID) (*protocol.RemoveResponse, error) {
		if m.refusesDeletes.Load() {
			return nil, errNoReplica
		}
		m.deleted.Store(id.BaseKey, true)
		return &protocol.RemoveResponse{}, nil
	})
}

func (m *mockCluster) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if handler := m.serveHTTP.Load(); handler != nil {
		handler.ServeHTTP(writer, request)
		return
	}
	if request.Method == http.MethodPut && m.stallsNextPut.Swap(false) {
		_, _ = io.Copy(io.Discard, request.Body)
		<-request.Context().Done()
		return
	}
	if m.stallsHTTP.Load() {
		<-request.Context().Done()
		return
	}
	m.lastHTTPHost.Store(request.Host)
	id, _ := fileid.Parse(request.PathValue("id"))
	shouldAbort := m.abortCount.Add(-1) >= 0
	if request.Method == http.MethodPut {
		if shouldAbort {
			_, _ = io.CopyN(io.Discard, request.Body, m.abortOffset)
			panic(http.ErrAbortHandler)
		}
		if content, err := io.ReadAll(request.Body); err == nil {
			m.files.Store(id.Key(), content)
			writer.WriteHeader(http.StatusCreated)
			_, _ = fmt.Fprintf(writer, `{"size":%d}`, len(content))
		}
		return
	}
	if shouldAbort {
		writer = &abortingWriter{writer, m.abortOffset}
	}
	content, _ := m.files.Load(id.Key())
	http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(content.([]byte)))
}

type abortingWriter struct {
	http.ResponseWriter
	remaining int64
}

func (w *abortingWriter) Write(data []byte) (int, error) {
	w.remaining -= int64(len(data))
	if w.remaining < 0 {
		panic(http.ErrAbortHandler)
	}
	return w.ResponseWriter.Write(data)
}

func newContent(size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	return content
}

func requireRange(t *testing.T, store *Client, id string, offset, length int64, expected []byte) {
	t.Helper()
	file, err := store.GetRange(t.Context(), id, offset, length)
	require.NoError(t, err)
	actual, err := io.ReadAll(file)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	require.True(t, bytes.Equal(expected, actual), "got %d bytes, expected %d", len(actual), len(expected))
}

func TestEverySizeAndKindOfReaderRoundTrips(t *testing.T) {
	_, store := startMockCluster(t)
	for _, size := range []int{0, 1, protocol.MaxInlineSize, protocol.MaxInlineSize + 1, maxHedgedSize, maxHedgedSize + 1} {
		content := newContent(size)
		for _, reader := range []io.Reader{bytes.NewReader(content), io.MultiReader(bytes.NewReader(content))} {
			info, err := store.Upload(t.Context(), reader, Attributes{})
			require.NoError(t, err)
			require.EqualValues(t, size, info.Size)
			requireRange(t, store, info.ID, 0, -1, content)
			requireRange(t, store, info.ID, int64(size/3), int64(size), content[size/3:])
			requireRange(t, store, info.ID, int64(size+1), 5, nil)
		}
	}
}

func TestConcurrentAssignsAreDistinct(t *testing.T) {
	_, store := startMockCluster(t)
	var ids sync.Map
	var callers sync.WaitGroup
	for range 500 {
		callers.Go(func() {
			assignment, err := store.Assign(t.Context())
			if _, isRepeated := ids.LoadOrStore(assignment.ID, true); err != nil || isRepeated {
				t.Errorf("id %q is repeated, or error %v", assignment.ID, err)
			}
		})
	}
	callers.Wait()
}

func TestUploadReplacesAndDeletesARefusedID(t *testing.T) {
	for _, code := range []rpc.Code{rpc.Sealed, rpc.NoSpace, rpc.Unavailable, rpc.Unauthenticated} {
		cluster, store := startMockCluster(t)
		cluster.refusedBelow, cluster.refusal = 1, code
		info, err := store.Upload(t.Context(), strings.NewReader("photo"), Attributes{})
		require.NoError(t, err)
		requireRange(t, store, info.ID, 0, -1, []byte("photo"))
		require.NoError(t, store.Close())
		_, isDeleted := cluster.deleted.Load(uint32(0))
		require.True(t, isDeleted)
	}
}

func TestUploadThatTheLimiterRefusesDeletesNothing(t *testing.T) {
	cluster, store := startMockCluster(t)
	store.putLimiter.callerCount.Store(maxCallerCount)
	_, err := store.Upload(t.Context(), strings.NewReader("photo"), Attributes{})
	require.ErrorIs(t, err, ErrOverloaded)
	require.NoError(t, store.Close())
	require.EqualValues(t, 1, cluster.nextKey.Load(), "the assign precedes the limiter")
	_, isDeleted := cluster.deleted.Load(uint32(0))
	require.False(t, isDeleted)
}

func TestUploadDoesNotDeleteAnIDThatHasOtherContent(t *testing.T) {
	cluster, store := startMockCluster(t)
	cluster.refusedBelow, cluster.refusal = 1, rpc.Conflict
	_, err := store.Upload(t.Context(), strings.NewReader("photo"), Attributes{})
	require.ErrorIs(t, err, ErrConflict)
	require.NoError(t, store.Close())
	_, isDeleted := cluster.deleted.Load(uint32(0))
	require.False(t, isDeleted)
}

func TestUploadWithoutAUsableIDIsUnavailable(t *testing.T) {
	cluster, store := startMockCluster(t)
	cluster.refusedBelow, cluster.refusal = fileid.KeyLimit, rpc.Sealed
	store.config.RetryTimeout = time.Millisecond
	_, err := store.Upload(t.Context(), strings.NewReader("photo"), Attributes{})
	require.ErrorIs(t, err, ErrUnavailable)
	require.NotErrorIs(t, err, ErrSealed)
}

func TestBrokenTransfersContinueAtAnotherReplica(t *testing.T) {
	cluster, store := startMockCluster(t)
	content := newContent(3 << 20)
	cluster.abortOffset = 500_000
	cluster.abortCount.Store(4)
	info, err := store.Upload(t.Context(), io.MultiReader(bytes.NewReader(content)), Attributes{})
	require.NoError(t, err)
	cluster.abortCount.Store(4)
	requireRange(t, store, info.ID, 1, -1, content[1:])
	require.Negative(t, cluster.abortCount.Load())
}

func TestLongStreamIsSentAgainFromItsSpool(t *testing.T) {
	directory := t.TempDir()
	t.Setenv("TMPDIR", directory)
	cluster, store := startMockCluster(t)
	content := newContent(3 * maxHedgedSize)
	cluster.abortOffset = 2 * maxHedgedSize
	cluster.abortCount.Store(4)
	info, err := store.Upload(t.Context(), io.MultiReader(bytes.NewReader(content)), Attributes{})
	require.NoError(t, err)
	require.Negative(t, cluster.abortCount.Load())
	requireRange(t, store, info.ID, 0, -1, content)
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestLongStreamWithoutASpoolIsSentOnce(t *testing.T) {
	t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "missing"))
	cluster, store := startMockCluster(t)
	cluster.abortOffset = maxHedgedSize + 1
	cluster.abortCount.Store(1)
	_, err := store.Upload(t.Context(), io.MultiReader(bytes.NewReader(newContent(2*maxHedgedSize))), Attributes{})
	require.ErrorIs(t, err, ErrUnavailable)
	for key := range cluster.files.Range {
		t.Errorf("key %d was saved", key)
	}
	content := newContent(2 * maxHedgedSize)
	info, err := store.Upload(t.Context(), io.MultiReader(bytes.NewReader(content)), Attributes{})
	require.NoError(t, err)
	requireRange(t, store, info.ID, 0, -1, content)
}

func TestFailureOfTheCallersReaderIsReturned(t *testing.T) {
	_, store := startMockCluster(t)
	failure := errors.New("disk failure")
	for _, size := range []int{10, maxHedgedSize + 10} {
		_, err := store.Upload(t.Context(), io.MultiReader(bytes.NewReader(newContent(size)), iotest.ErrReader(failure)), Attributes{})
		require.ErrorIs(t, err, failure)
		require.NotErrorIs(t, err, ErrUnavailable)
	}
}

func TestErrorsHaveAKind(t *testing.T) {
	_, store := startMockCluster(t)
	const neverSaved, dropped = "1,000009010000000000000000", "2,000009010000000000000000"
	_, err := store.Stat(t.Context(), "1,zz")
	require.ErrorIs(t, err, ErrInvalid)
	_, err = store.Stat(t.Context(), neverSaved)
	require.ErrorIs(t, err, ErrNotFound)
	_, err = store.Get(t.Context(), dropped)
	require.ErrorIs(t, err, ErrNotFound)
	_, err = store.Put(t.Context(), Assignment{ID: dropped}, strings.NewReader(""), Attributes{})
	require.ErrorIs(t, err, ErrSealed)
	require.NoError(t, store.Delete(t.Context(), dropped))
}
