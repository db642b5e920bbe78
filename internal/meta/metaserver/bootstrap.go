package metaserver

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const bootstrapCheckTimeout = 3 * time.Second

// CheckBootstrap fails if a running peer knows the node of config as a member. A peer that
// does not answer permits the bootstrap, because the peers of a new cluster do not run yet.
func CheckBootstrap(ctx context.Context, config Config, peers *rpc.Pool) error {
	ctx, cancel := context.WithTimeout(ctx, bootstrapCheckTimeout)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	for _, address := range config.Addresses {
		group.Go(func() error {
			_, err := protocol.CheckBootstrap.Call(ctx, peers.Client(address), &protocol.CheckBootstrapRequest{NodeIndex: uint32(config.NodeIndex)})
			// All founding nodes run one release, so a node without the procedure belongs to an existing cluster.
			if code := rpc.CodeOf(err); code == rpc.Conflict || code == rpc.Unimplemented {
				return rpc.Errorf(rpc.Conflict, `%s is a member of the running cluster %s, according to %s; `+
					`start "smalti metadata" on an empty directory instead, and it recovers from its peers`, config.Addresses[config.NodeIndex], config.ClusterID, address)
			}
			return nil
		})
	}
	return group.Wait()
}

func (s *Server) serveCheckBootstrap(_ context.Context, request *protocol.CheckBootstrapRequest) (*protocol.Empty, error) {
	if s.log.History().HasMember(int(request.NodeIndex)) {
		return nil, rpc.Errorf(rpc.Conflict, "metadata node %d has already run", request.NodeIndex)
	}
	return new(protocol.Empty), nil
}
