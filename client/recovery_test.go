package client

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// startScriptedNode serves server at two addresses, which it returns as the replicas of every volume.
func startScriptedNode(t *testing.T) (server *rpc.Server, locations []*protocol.Location) {
	server = rpc.NewServer("test", func(*http.Request) (rpc.Grant, error) { return rpc.Grant{Role: rpc.RoleClient}, nil })
	for range 2 {
		listener := httptest.NewServer(server)
		t.Cleanup(listener.Close)
		locations = append(locations, &protocol.Location{Address: listener.Listener.Addr().String()})
	}
	t.Cleanup(server.Close)
	protocol.Lookup.Handle(server, func(context.Context, *protocol.LookupRequest) (*protocol.LookupResponse, error) {
		return &protocol.LookupResponse{Locations: locations}, nil
	})
	return server, locations
}

func connectScriptedNode(t *testing.T, location *protocol.Location, retryTimeout time.Duration) *Client {
	store, err := New(Config{Addresses: []string{location.Address}, RetryTimeout: retryTimeout})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return store
}

func TestFramedPutReturnsTooLargeOnlyIfOneReplicaGotIt(t *testing.T) {
	for firstCode, expected := range map[rpc.Code]error{rpc.TooLarge: ErrTooLarge, rpc.Unavailable: ErrSealed} {
		var requestCount atomic.Int32
		server, locations := startScriptedNode(t)
		protocol.Put.Handle(server, func(context.Context, *protocol.PutRequest) (*protocol.FileInfo, error) {
			if requestCount.Add(1) == 1 {
				return nil, rpc.Errorf(firstCode, "refused")
			}
			return nil, rpc.Errorf(rpc.TooLarge, "too large")
		})
		store := connectScriptedNode(t, locations[0], 0)
		store.putHedger.MinDelay = time.Hour
		_, err := store.Put(t.Context(), Assignment{ID: fileid.ID{Volume: 1, BatchCount: 1}.String()}, strings.NewReader("photo"), Attributes{})
		require.ErrorIs(t, err, expected)
	}
}

func TestHedgedPutWaitsForTheFirstReplicaAfterTooLarge(t *testing.T) {
	errTooLarge := rpc.Errorf(rpc.TooLarge, "too large")
	for firstErr, expected := range map[error]error{nil: nil, errTooLarge: ErrTooLarge} {
		var requestCount atomic.Int32
		isHedged := make(chan struct{})
		server, locations := startScriptedNode(t)
		protocol.Put.Handle(server, func(context.Context, *protocol.PutRequest) (*protocol.FileInfo, error) {
			if requestCount.Add(1) > 1 {
				close(isHedged)
				return nil, errTooLarge
			}
			<-isHedged
			time.Sleep(50 * time.Millisecond)
			return &protocol.FileInfo{}, firstErr
		})
		assignment := Assignment{ID: fileid.ID{Volume: 1, BatchCount: 1}.String()}
		_, err := connectScriptedNode(t, locations[0], 0).Put(t.Context(), assignment, strings.NewReader("photo"), Attributes{})
		require.ErrorIs(t, err, expected)
	}
}

func TestStreamedPutReturnsTooLargeOnlyIfOneReplicaGotIt(t *testing.T) {
	for firstStatus, expected := range map[int]error{http.StatusRequestEntityTooLarge: ErrTooLarge, http.StatusServiceUnavailable: ErrSealed} {
		var requestCount atomic.Int32
		cluster, store := startMockCluster(t)
		cluster.serveHTTP.Store(new(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			_, _ = io.Copy(io.Discard, r.Body)
			if requestCount.Add(1) == 1 {
				w.WriteHeader(firstStatus)
			} else {
				w.WriteHeader(http.StatusRequestEntityTooLarge)
			}
		})))
		assignment, err := store.Assign(t.Context())
		require.NoError(t, err)
		_, err = store.Put(t.Context(), assignment, bytes.NewReader(make([]byte, maxHedgedSize+1)), Attributes{})
		require.ErrorIs(t, err, expected)
	}
}

func TestUploadAsksForAnotherVolumeThanTheUnreachableOne(t *testing.T) {
	server, locations := startScriptedNode(t)
	protocol.Assign.Handle(server, func(_ context.Context, request *protocol.AssignRequest) (*protocol.AssignResponse, error) {
		run := &protocol.AssignedRun{Volume: 1, Macs: []uint64{0}, Locations: locations}
		if slices.Contains(request.AvoidedVolumes, 1) {
			run.Volume = 2
		}
		return &protocol.AssignResponse{Runs: []*protocol.AssignedRun{run}}, nil
	})
	protocol.Put.Handle(server, func(_ context.Context, request *protocol.PutRequest) (*protocol.FileInfo, error) {
		if request.Id.Volume == 1 {
			return nil, errNoReplica
		}
		return &protocol.FileInfo{}, nil
	})
	_, err := connectScriptedNode(t, locations[0], 0).Upload(t.Context(), strings.NewReader("photo"), Attributes{})
	require.NoError(t, err)
}

func TestAbandonedPrivateFileIsDeletedWithoutAReadToken(t *testing.T) {
	var isOutageOver, isDeleted atomic.Bool
	server, locations := startScriptedNode(t)
	errScope := rpc.Errorf(rpc.PermissionDenied, "the token has the scope assign")
	protocol.Get.Handle(server, func(context.Context, *protocol.GetRequest) (*protocol.GetResponse, error) {
		isOutageOver.Store(true)
		return nil, rpc.Errorf(rpc.Unauthenticated, "the file is private")
	})
	protocol.IssueReadToken.Handle(server, func(context.Context, *protocol.IssueReadTokenRequest) (*protocol.IssueReadTokenResponse, error) {
		return nil, errScope
	})
	protocol.Remove.Handle(server, func(context.Context, *protocol.FileID) (*protocol.RemoveResponse, error) { return nil, errScope })
	protocol.StatAbandoned.Handle(server, func(context.Context, *protocol.AbandonRequest) (*protocol.FileInfo, error) {
		return &protocol.FileInfo{Size: maxHedgedSize + 1}, nil
	})
	protocol.Abandon.Handle(server, func(context.Context, *protocol.AbandonRequest) (*protocol.RemoveResponse, error) {
		if !isOutageOver.Load() {
			return nil, errNoReplica
		}
		isDeleted.Store(true)
		return &protocol.RemoveResponse{}, nil
	})
	store := connectScriptedNode(t, locations[0], time.Millisecond)
	store.abandon(fileid.ID{Volume: 1, BatchCount: 1}, "token", &source{size: maxHedgedSize + 1})
	require.Eventually(t, isDeleted.Load, 20*time.Second, time.Millisecond)
}

func TestMembersAreLearnedSoonAfterAFailedFirstCall(t *testing.T) {
	var requestCount atomic.Int32
	server, locations := startScriptedNode(t)
	protocol.Members.Handle(server, func(context.Context, *protocol.Empty) (*protocol.MembersResponse, error) {
		if requestCount.Add(1) == 1 {
			return nil, errNoReplica
		}
		return &protocol.MembersResponse{Members: []string{locations[1].Address}}, nil
	})
	store := connectScriptedNode(t, locations[0], 0)
	require.Eventually(t, func() bool { return len(store.metadata.ListAddresses()) == 2 }, memberRefreshInterval*9/10, time.Millisecond)
}
