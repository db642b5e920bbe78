package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

const (
	maxMaintenanceDuration = 7 * 24 * time.Hour
	// uploadDrainTime lets every metadata node change its assigns, and callers start the uploads to the ids that they have.
	uploadDrainTime = 3 * time.Second
)

type serverSelectorFlags struct {
	Server string `env:"-" help:"A server's id or address."`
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
	if err == nil && c.Server == "" && c.Rack == "" {
		err = s.checkMajorityOutside(ctx, selector.Zone)
	}
	if err != nil {
		return fmt.Errorf("do not stop them: %w", err)
	}
	return s.printServers("OK to stop", servers)
}

func (s *adminSession) checkMajorityOutside(ctx context.Context, zone string) error {
	overview, err := s.fetchOverview(ctx)
	if err != nil {
		return err
	}
	readyCount := 0
	for _, node := range overview.Metadata {
		if node.Report != nil && node.Report.NotReady == "" && node.Report.Zone != zone && node.Report.Zone != "" {
			readyCount++
		}
	}
	if 2*readyCount <= len(overview.Metadata) {
		return fmt.Errorf("only %d of the %d metadata nodes are ready and have another --zone than %q", readyCount, len(overview.Metadata), zone)
	}
	return nil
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
