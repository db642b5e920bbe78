package metaclient

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/log/history"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

func startFakeNode(t *testing.T, register func(*rpc.Server)) (address string) {
	server := rpc.NewServer("test", func(*http.Request) (rpc.Grant, error) { return rpc.Grant{Role: rpc.RoleNode}, nil })
	register(server)
	listener := httptest.NewServer(server)
	t.Cleanup(listener.Close)
	t.Cleanup(server.Close)
	return listener.Listener.Addr().String()
}

func newUnregisteredSession(t *testing.T, metadataAddress string) *Session {
	pool := rpc.NewPool(rpc.Dialer{ClusterID: "test"})
	t.Cleanup(pool.Close)
	return New(Config{
		Location: &protocol.Location{Address: "volume.invalid:9400"}, MetadataAddresses: []string{metadataAddress},
		Witness: new(history.Witness), Metrics: prometheus.NewRegistry(), Peers: pool,
	})
}

func TestWaitForAHeartbeatEndsWithTheSession(t *testing.T) {
	s := newUnregisteredSession(t, startFakeNode(t, func(*rpc.Server) {}))
	s.cancel()
	require.ErrorIs(t, s.PublishReclaimReports(t.Context()), context.Canceled)
}

func TestMetadataThatChecksNoPositionIsRefused(t *testing.T) {
	s := newUnregisteredSession(t, startFakeNode(t, func(server *rpc.Server) {
		protocol.ListVolumes.Handle(server, func(context.Context, *protocol.ListVolumesRequest) (*protocol.ListVolumesResponse, error) {
			return new(protocol.ListVolumesResponse), nil
		})
		protocol.Delete.Handle(server, func(context.Context, *protocol.DeleteRequest) (*protocol.DeleteResponse, error) {
			return new(protocol.DeleteResponse), nil
		})
	}))
	_, err := s.metadata.listVolumes.callOnce(t.Context(), new(protocol.ListVolumesRequest))
	require.NoError(t, err, "cluster version 1 has no positions")

	s.config.Witness.AddStored(&history.Position{Incarnation: 1})
	_, err = s.metadata.listVolumes.callOnce(t.Context(), new(protocol.ListVolumesRequest))
	require.ErrorIs(t, err, errHistoryIgnored)
	_, err = s.metadata.delete.callOnce(t.Context(), new(protocol.DeleteRequest))
	require.ErrorIs(t, err, errHistoryIgnored)
}

func TestServerAnnouncesItselfToLearnedNodes(t *testing.T) {
	announcements := make(chan struct{}, 1000)
	replacement := startFakeNode(t, func(server *rpc.Server) {
		protocol.AnnounceServer.Handle(server, func(context.Context, *protocol.Location) (*protocol.Empty, error) {
			announcements <- struct{}{}
			return new(protocol.Empty), nil
		})
	})
	s := newUnregisteredSession(t, startFakeNode(t, func(*rpc.Server) {}))
	s.metadata.group.SetAddresses([]string{replacement})
	require.Eventually(t, func() bool {
		s.Announce()
		return len(announcements) > 0
	}, 20*time.Second, 50*time.Millisecond)
}

func TestCommitThatTheMetadataRejectsIsNoErrorOfTheUploader(t *testing.T) {
	s := newUnregisteredSession(t, startFakeNode(t, func(server *rpc.Server) {
		protocol.Commit.Handle(server, func(context.Context, *protocol.CommitRequest) (*protocol.CommitResponse, error) {
			return nil, rpc.Errorf(rpc.InvalidArgument, "the key was never issued")
		})
	}))
	_, err := s.sendCommits(t.Context(), make([]Commit, 1))
	require.Equal(t, rpc.Unavailable, rpc.CodeOf(err))
	require.ErrorContains(t, err, "the key was never issued")
}
