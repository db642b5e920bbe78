package cli

import (
	"context"
	"fmt"
	"os"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

type finalizeCommand struct{}

func (finalizeCommand) Help() string {
	return `Run it once every metadata node and volume server runs the new release. It refuses, and names the nodes, while one is older or does not answer. Afterwards no node can be rolled back.

It also completes a migration that "smalti metadata --migrate" has started. In a cluster with volumes from before cluster version 3, it waits until every disk has synced all deletes, and then fences the earlier backups of the volume disks.`
}

func (finalizeCommand) Run(ctx context.Context, s *adminSession) error {
	response, err := callFinalize(ctx, s)
	previousVersion := response.GetPreviousClusterVersion()
	for err == nil && response.PendingVolumeCount > 0 {
		fmt.Fprintf(os.Stderr, "Syncing the deletes of %d more replicas.\n", response.PendingVolumeCount)
		response, err = callFinalize(ctx, s)
	}
	if err != nil {
		return err
	}
	response.PreviousClusterVersion = previousVersion
	return s.printResult(response, func() error {
		text := fmt.Sprintf("The cluster version is already %d.", response.ClusterVersion)
		if previousVersion < response.ClusterVersion {
			text = fmt.Sprintf("Raised the cluster version from %d to %d.", previousVersion, response.ClusterVersion)
		}
		if response.HasFencedBackups {
			text += "\nThe migration is complete. Earlier backups of the volume disks can no longer be restored; make new ones."
		}
		_, err := fmt.Println(text)
		return err
	})
}

func callFinalize(ctx context.Context, s *adminSession) (response *protocol.FinalizeResponse, err error) {
	err = s.tryNodes(ctx, func(ctx context.Context, address string) error {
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
	return response, err
}
