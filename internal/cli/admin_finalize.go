package cli

import (
	"context"
	"fmt"

	"github.com/mosaic-lens/smalti/internal/protocol"
)

type finalizeCommand struct{}

func (finalizeCommand) Help() string {
	return `Run it once every metadata node and volume server runs the new release. It refuses, and names the nodes, while one is older or does not answer. Afterwards no node can be rolled back.`
}

func (finalizeCommand) Run(ctx context.Context, s *adminSession) error {
	response, err := callProcedure(ctx, s.session, protocol.Finalize, &protocol.Empty{})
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
