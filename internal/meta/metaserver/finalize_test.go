package metaserver

import (
	"bytes"
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/log/replog"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

func bootstrapClusterVersion3(config Config) error {
	state, logConfig := metadata.New(1), config.newLogConfig()
	state.ApplyOrdered(1, replog.ProcessID{}, metadata.Encode(&metadata.RaiseVersion{ClusterVersion: uint32(version.Cluster3)}))
	logConfig.InitialState = replog.SeedHistory(state.CaptureChanges(), 0)
	return replog.Bootstrap(logConfig)
}

func TestRefusedFinalizeLeavesNothingInTheLog(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	config := Config{ClusterID: testClusterID, Directory: t.TempDir(), Addresses: []string{listener.Addr().String()}}
	require.NoError(t, bootstrapClusterVersion3(config))
	node, stop := startTestNode(t, config, listener)
	c := &testCluster{t: t}
	c.waitUntil("the node is ready", func() bool { return node.CheckReady(t.Context()) == nil })

	procedures := rpc.NewServer(testClusterID, func(*http.Request) (rpc.Grant, error) { return rpc.Grant{Role: rpc.RoleNode}, nil })
	volumeServer := httptest.NewServer(procedures)
	defer volumeServer.Close()
	defer procedures.Close()
	register := func(processID string) (*protocol.RegisterResponse, error) {
		return node.proposeRegistration(t.Context(), &protocol.RegisterRequest{
			Location: &protocol.Location{Address: volumeServer.Listener.Addr().String()}, ProcessId: []byte(processID), MaxClusterVersion: uint32(version.Cluster3),
			ObservedIndex: node.state.Index(), Disks: []*protocol.DiskStatus{{Disk: 1}},
		})
	}
	protocol.GetNodeVersion.Handle(procedures, func(ctx context.Context, request *protocol.Empty) (*protocol.NodeVersion, error) {
		if _, err := register("rolled back"); err != nil {
			return nil, err
		}
		return protocol.ServeNodeVersion(ctx, request)
	})
	callUntilAvailable(c, func() (*protocol.RegisterResponse, error) { return register("upgraded") })

	_, err = node.serveFinalize(t.Context(), nil)
	require.Error(t, err)
	stop()
	require.Equal(t, version.Cluster3, node.state.ClusterVersion())
	var stored []byte
	require.NoError(t, filepath.WalkDir(config.Directory, func(path string, entry os.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		stored = append(stored, content...)
		return err
	}))
	require.True(t, bytes.Contains(stored, []byte("upgraded")), "the log has the registration")
	for index := range node.state.Index() {
		command := metadata.Encode(&metadata.RaiseVersion{ClusterVersion: uint32(version.MaxCluster), CheckedIndex: index + 1})
		require.False(t, bytes.Contains(stored, command))
	}
}
