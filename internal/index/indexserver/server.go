// Package indexserver is the process of "smalti index": an indexnode.Node with credentials, health checks,
// metrics and a client of the cluster's files.
package indexserver

import (
	"context"
	"net/http"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/api/httpapi"
	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/index/clusterfiles"
	"github.com/mosaic-lens/smalti/internal/index/indexnode"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/process/node"
)

// Server is the node.Service of an index node.
type Server struct {
	node          *indexnode.Node
	files         *client.Client
	volumeServers volumeServers
}

var _ node.RPCService = (*Server)(nil)

// New completes config from environment.
func New(config indexnode.Config, metadataAddresses []string, environment node.Environment) (*Server, error) {
	files, err := client.New(client.Config{
		Addresses: metadataAddresses, TLS: environment.ClientTLS, LocalAddress: environment.SourceAddress, SpoolLimit: -1,
	})
	if err != nil {
		return nil, err
	}
	s := &Server{files: files, volumeServers: volumeServers{files.MetadataNodes(), environment.Peers}}
	config.Authorize, config.Peers, config.Logger = environment.AuthorizeConnection, environment.Peers, environment.Logger
	config.Files, config.Archive = clusterfiles.Content{Cluster: files}, clusterfiles.NewArchiveStorage(files)
	config.Audit, config.IsFinalized = environment.Audit, s.isFinalized
	config.ComparedArchive = clusterfiles.UnprovenArchive{Storage: config.Archive, Cluster: files, Peers: environment.Peers}
	config.HaveClocksReached, config.Witnesses = s.haveClocksReached, s.volumeServers
	s.node = indexnode.New(config)
	registerMetrics(environment.Metrics, s.node)
	return s, nil
}

func (s *Server) isFinalized(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, timeouts.Request)
	defer cancel()
	response, err := protocol.GetNodeVersion.CallAny(ctx, s.files.MetadataNodes(), new(protocol.Empty))
	return err == nil && version.Cluster(response.ClusterVersion) >= version.MaxCluster
}

// Run implements node.Service.
func (s *Server) Run(ctx context.Context) error {
	defer s.files.Close()
	return s.node.Run(ctx)
}

// CheckReady implements node.Service. It does not depend on the metadata nodes.
func (s *Server) CheckReady(ctx context.Context) error { return s.node.CheckReady(ctx) }

// Drain does nothing: callers hedge to the other nodes.
func (s *Server) Drain(context.Context) {}

// GetRPCHandler implements node.RPCService.
func (s *Server) GetRPCHandler() http.Handler { return s.node }

func (s *Server) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	httpapi.WriteError(w, rpc.Errorf(rpc.InvalidArgument, "an index node serves only /healthz, /readyz and /metrics; send requests for files and objects to a gateway"))
}
