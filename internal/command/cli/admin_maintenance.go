package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const (
	maxMaintenanceDuration = 7 * 24 * time.Hour
	// uploadDrainTime lets every metadata node change its assigns, and callers start the uploads to the ids that they have.
	uploadDrainTime = 3 * time.Second
)

type serverSelectorFlags struct {
	Server string `env:"-" help:"A volume server's id or address. ok-to-stop also takes the address of a metadata or index node."`
	Rack   string `env:"-" help:"All servers of this rack."`
	Zone   string `env:"-" help:"All servers of this zone or, with --rack, the zone of that rack."`
}

func (f *serverSelectorFlags) newSelector() (*protocol.ServerSelector, error) {
	if *f == (serverSelectorFlags{}) {
		return nil, MarkUsageError(errors.New("expected --server, --rack or --zone"))
	}
	return &protocol.ServerSelector{Server: f.Server, Rack: strings.TrimSpace(f.Rack), Zone: strings.TrimSpace(f.Zone)}, nil
}

// setMaintenance ends the maintenance if duration is 0.
func (f *serverSelectorFlags) setMaintenance(ctx context.Context, s *adminSession, duration time.Duration) (*protocol.SelectedServers, error) {
	selector, err := f.newSelector()
	if err != nil {
		return nil, err
	}
	return callProcedure(ctx, s.session, protocol.SetMaintenance, &protocol.MaintenanceRequest{Selector: selector, DurationSeconds: uint32(duration.Seconds())})
}

func (s *adminSession) printServers(heading string, servers *protocol.SelectedServers) error {
	return s.printResult(servers, func() error {
		_, err := fmt.Printf("%s: %s\n", heading, strings.Join(servers.Addresses, " "))
		return err
	})
}

type okToStopCommand struct{ serverSelectorFlags }

func (c *okToStopCommand) Run(ctx context.Context, s *adminSession) error {
	selector, err := c.newSelector()
	if err != nil {
		return err
	}
	servers, err := callProcedure(ctx, s.session, protocol.CheckStop, selector)
	// Metadata and index nodes have an address and a zone, but no rack.
	if isUnknown := rpc.CodeOf(err) == rpc.NotFound; c.Rack == "" && (isUnknown || err == nil && c.Server == "") {
		addresses, quorumErr := s.checkQuorumsWithout(ctx, selector)
		if quorumErr != nil || len(addresses) > 0 {
			servers, err = &protocol.SelectedServers{Addresses: append(servers.GetAddresses(), addresses...)}, quorumErr
		}
	}
	if err != nil {
		return fmt.Errorf("do not stop them: %w", err)
	}
	return s.printServers("OK to stop", servers)
}

func (s *adminSession) checkQuorumsWithout(ctx context.Context, selector *protocol.ServerSelector) (selectedAddresses []string, err error) {
	overview, err := s.fetchOverview(ctx)
	if err != nil {
		return nil, err
	}
	return overview.CheckQuorumsWithout(selector)
}

type maintenanceCommand struct {
	Start maintenanceStartCommand `cmd:"" help:"Move uploads away from these servers, and do not repair their absence."`
	Stop  maintenanceStopCommand  `cmd:"" help:"End the maintenance of these servers."`
}

type maintenanceStartCommand struct {
	serverSelectorFlags
	For time.Duration `env:"-" default:"1h" help:"Time after which the maintenance ends by itself, at most 168h."`
}

func (c *maintenanceStartCommand) Run(ctx context.Context, s *adminSession) error {
	if c.For < time.Second || c.For > maxMaintenanceDuration {
		return MarkUsageError(fmt.Errorf("--for is %v, expected 1s to %v", c.For, maxMaintenanceDuration))
	}
	servers, err := c.setMaintenance(ctx, s, c.For)
	if err != nil {
		return err
	}
	if !async.Sleep(ctx, min(uploadDrainTime, c.For/2)) {
		return ctx.Err()
	}
	return s.printServers(fmt.Sprintf("In maintenance for %v", c.For), servers)
}

type maintenanceStopCommand struct{ serverSelectorFlags }

func (c *maintenanceStopCommand) Run(ctx context.Context, s *adminSession) error {
	servers, err := c.setMaintenance(ctx, s, 0)
	if err != nil {
		return err
	}
	return s.printServers("Out of maintenance", servers)
}
