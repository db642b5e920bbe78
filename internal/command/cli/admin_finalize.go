package cli

import (
	"context"
	"fmt"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

type finalizeCommand struct{}

func (finalizeCommand) Help() string {
	return `Run it once every metadata node and volume server runs the new release. It refuses, and names the nodes, while one is older or does not answer. Afterwards no node can be rolled back.`
}

func (finalizeCommand) Run(ctx context.Context, s *adminSession) error {
	var response *protocol.FinalizeResponse
	err := s.tryNodes(ctx, func(ctx context.Context, address string) error {
		// An older node would finalize its own release, or report that it has.
		node := s.pool.Client(address)
		nodeVersion, err := protocol.GetNodeVersion.Call(ctx, node, new(protocol.Empty))
		if err != nil {
			return err
		}
		if supported := version.DecodeCluster(nodeVersion.GetMaxClusterVersion()); supported < version.MaxCluster {
			return rpc.Errorf(rpc.Conflict, "%s supports cluster versions up to %d; upgrade it", address, supported)
		}
		response, err = protocol.Finalize.Call(ctx, node, new(protocol.Empty))
		return err
	})
	if err != nil {
		return err
	}
	return s.printResult(response, func() (err error) {
		if response.PreviousClusterVersion == response.ClusterVersion {
			_, err = fmt.Printf("The cluster version is already %d.\n", response.ClusterVersion)
		} else {
			_, err = fmt.Printf("Raised the cluster version from %d to %d.\n", response.PreviousClusterVersion, response.ClusterVersion)
		}
		return err
	})
}
