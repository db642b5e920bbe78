package cli

import (
	"context"
	"fmt"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

type confirmStoppedCommand struct {
	Addresses []string `arg:"" placeholder:"HOST:PORT" help:"The former addresses that the 503 of a delete names."`
}

// Help returns the details for --help.
func (*confirmStoppedCommand) Help() string {
	return `If all replicas of a volume are replaced or change their addresses while their old processes are silent, those may still serve its files to each other's clients. Its deletes then get 503 until one of the old addresses sends a heartbeat, or until this command.

Run it only if the old processes have ended. Otherwise they can serve files that you delete.

Example:

    smalti admin confirm-stopped 10.0.0.1:9400 10.0.0.2:9400 10.0.0.3:9400`
}

func (c *confirmStoppedCommand) Run(ctx context.Context, s *adminSession) error {
	response, err := callProcedure(ctx, s.session, protocol.ConfirmStopped, &protocol.ServerAddresses{Addresses: c.Addresses})
	if err != nil {
		return err
	}
	return s.printResult(response, func() error {
		_, err := fmt.Printf("Volumes that accept deletes again: %d\n", response.VolumeCount)
		return err
	})
}
