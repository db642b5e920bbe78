package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"strings"

	"github.com/mosaic-lens/smalti/internal/cluster/importphase"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/seaweed/proxy"
)

type reserveCommand struct {
	FirstVolumeID uint32 `arg:"" help:"The id of the next volume."`
}

func (*reserveCommand) Help() string {
	return `It does for a running cluster what --first-volume-id does for a new one, once. The ids that the cluster has already used cannot be imported.`
}

func (c *reserveCommand) Run(ctx context.Context, s *adminSession) error {
	return s.configureImports(ctx, &protocol.ConfigureImportsRequest{EndReserved: &c.FirstVolumeID})
}

type forwardCommand struct {
	Masters []string `arg:"" optional:"" help:"The HTTP addresses of the SeaweedFS masters."`
	Stop    bool     `env:"-" help:"Stop forwarding."`
	Force   bool     `env:"-" help:"With --stop: stop although some volume ids of SeaweedFS are not switched."`
}

func (*forwardCommand) Help() string {
	return `Volume servers then pass the reads and deletes of reserved volumes that are not switched yet to that cluster.

Example:

    smalti admin forward 10.0.9.1:9333 10.0.9.2:9333 10.0.9.3:9333`
}

func (c *forwardCommand) Run(ctx context.Context, s *adminSession) error {
	request := &protocol.ConfigureImportsRequest{SetsOldMasters: true}
	for text := range strings.FieldsFuncSeq(strings.Join(c.Masters, ","), func(r rune) bool { return r == ',' || r == ' ' }) {
		master, err := parseMasterURL(text)
		if err != nil {
			return MarkUsageError(err)
		}
		request.OldMasters = append(request.OldMasters, master)
	}
	if c.Stop == (len(request.OldMasters) > 0) {
		return MarkUsageError(errors.New("expected either the addresses of masters or --stop"))
	}
	if err := checkMasters(ctx, request.OldMasters); err != nil {
		return err
	}
	if c.Stop && !c.Force {
		if err := checkVolumesSwitched(ctx, s.session); err != nil {
			return fmt.Errorf("%w; --force stops the forwarding regardless", err)
		}
	}
	return s.configureImports(ctx, request)
}

// maxNamedVolumeCount bounds the volume ids in an error.
const maxNamedVolumeCount = 20

// checkVolumesSwitched fails if some, but not all, of the ids that the old masters have issued are switched. It does not
// use their list of volumes, which lacks those of stopped servers.
func checkVolumesSwitched(ctx context.Context, s *session) error {
	listing, err := listImports(ctx, s)
	isSwitched, lastID := map[uint32]bool{}, uint32(0)
	for _, summary := range listing.Imports {
		if lastID = summary.Volume; summary.IsSwitched {
			isSwitched[summary.Volume] = true
		}
	}
	if err != nil || len(isSwitched) == 0 || len(listing.Settings.OldMasters) == 0 {
		return err
	}
	old := proxy.New()
	defer old.Close()
	maxVolumeID, err := old.GetMaxVolumeID(ctx, listing.Settings.OldMasters)
	if err != nil {
		return fmt.Errorf("get the highest volume id of SeaweedFS: %w", err)
	}
	var unswitched []uint32
	for id := listing.Settings.FirstReserved; id <= max(lastID, maxVolumeID) && len(unswitched) < maxNamedVolumeCount; id++ {
		if !isSwitched[id] {
			unswitched = append(unswitched, id)
		}
	}
	if len(unswitched) > 0 {
		return fmt.Errorf("volume ids of SeaweedFS are not switched, starting with %v: import them, or make sure that no stopped server has them", unswitched)
	}
	return nil
}

// parseMasterURL also accepts SeaweedFS's form host:port.grpcPort.
func parseMasterURL(text string) (string, error) {
	address, isSecure := strings.CutPrefix(strings.ToLower(text), "https://")
	host, port, err := net.SplitHostPort(strings.TrimSuffix(strings.TrimPrefix(address, "http://"), "/"))
	if err != nil {
		return "", fmt.Errorf("expected host:port of a SeaweedFS master: %w", err)
	}
	port, _, _ = strings.Cut(port, ".")
	if isSecure {
		return "https://" + net.JoinHostPort(host, port), nil
	}
	return "http://" + net.JoinHostPort(host, port), nil
}

// checkMasters refuses a wrong address, at which every forwarded request would fail.
func checkMasters(ctx context.Context, masters []string) error {
	old := proxy.New()
	defer old.Close()
	for _, master := range masters {
		if err := old.CheckMaster(ctx, master); err != nil {
			return fmt.Errorf("no SeaweedFS master answers at %s: %w", master, err)
		}
	}
	return nil
}

func (s *adminSession) configureImports(ctx context.Context, request *protocol.ConfigureImportsRequest) error {
	settings, err := callProcedure(ctx, s.session, protocol.ConfigureImports, request)
	if err != nil {
		return err
	}
	return s.printResult(settings, func() error { return printImportSettings(settings) })
}

// resumeImport is "smalti admin accept-loss --imports".
func (s *adminSession) resumeImport(ctx context.Context, isConfirmed bool) error {
	if !isConfirmed {
		return MarkUsageError(errors.New(`nothing was changed. Forwarding and importers would serve again each file of SeaweedFS whose delete was lost or not recorded. ` +
			`Check the settings in "smalti admin imports", repeat your application's deletes of such ids, and then add --yes`))
	}
	return s.configureImports(ctx, &protocol.ConfigureImportsRequest{IsSuspended: new(false)})
}

type importsCommand struct{}

func (importsCommand) Run(ctx context.Context, s *adminSession) error {
	listing, err := listImports(ctx, s.session)
	if err != nil {
		return err
	}
	return s.printResult(listing, func() error {
		if listing.AreImportsBlocked && !listing.Settings.IsSuspended {
			fmt.Printf("A rebuild by release 0.3.0 has suspended the import: %s.\n", importphase.BlockedRemedy)
		}
		if err := printImportSettings(listing.Settings); err != nil || len(listing.Imports) == 0 {
			return err
		}
		t := newTable("VOLUME", "SWITCHED", "PARTS", "RECORDED DELETES", "IMPORTER")
		for _, summary := range listing.Imports {
			t.addRow(summary.Volume, summary.IsSwitched, strings.Trim(fmt.Sprint(summary.Parts), "[]"), summary.RecordedDeleteCount, cmp.Or(summary.Importer, "-"))
		}
		return t.Flush()
	})
}

// listImports joins all pages.
func listImports(ctx context.Context, s *session) (*protocol.ListImportsResponse, error) {
	listing := new(protocol.ListImportsResponse)
	for request := new(protocol.ListImportsRequest); ; request.AfterSource = listing.Imports[len(listing.Imports)-1].Volume {
		page, err := callProcedure(ctx, s, protocol.ListImports, request)
		listing.AreImportsBlocked = page.GetAreImportsBlocked()
		if listing.Settings = page.GetSettings(); len(page.GetImports()) == 0 {
			return listing, err
		}
		listing.Imports = append(listing.Imports, page.Imports...)
	}
}

func printImportSettings(settings *protocol.ImportSettings) error {
	reserved, forwarding := "No volume ids", "Requests are not forwarded"
	if settings.GetEndReserved() != 0 {
		reserved = fmt.Sprintf("The volume ids from %d to %d", settings.FirstReserved, settings.EndReserved-1)
	}
	if len(settings.GetOldMasters()) > 0 {
		forwarding = "Requests for volumes that are not switched are forwarded to " + strings.Join(settings.OldMasters, ", ")
	} else if settings.GetIsFinished() {
		forwarding = "The import is finished"
	}
	if settings.GetIsSuspended() {
		forwarding += ".\nThe import is suspended, so importers and the reads of volumes that are not switched get 503. To resume it: " + importphase.Remedy
	}
	_, err := fmt.Printf("%s are reserved for imports. %s.\n", reserved, forwarding)
	return err
}
