package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/process/config"
)

// AdminCommand is "smalti admin".
type AdminCommand struct {
	Volumes      volumesCommand      `cmd:"" help:"List volumes and their replicas."`
	Disks        disksCommand        `cmd:"" help:"List the disks of the volume servers."`
	Collection   collectionCommand   `cmd:"" help:"Create, change and list collections."`
	Token        tokenCommand        `cmd:"" help:"Create, list and revoke named tokens."`
	Move         moveCommand         `cmd:"" help:"Move one replica to another server."`
	Drain        drainCommand        `cmd:"" help:"Move all replicas off a server or a disk."`
	OkToStop     okToStopCommand     `cmd:"" help:"Exit with 0 only if uploads, reads and deletes continue without these servers."`
	Maintenance  maintenanceCommand  `cmd:"" help:"Announce the absence of a server, a rack or a zone."`
	RemoveServer removeServerCommand `cmd:"" help:"Forget a stopped server that has no replicas."`
	ConfirmWiped confirmWipedCommand `cmd:"" help:"List the removed disks, or confirm that they are wiped or destroyed."`
	Rebalance    rebalanceCommand    `cmd:"" help:"Move replicas from the fullest disks to the emptiest."`
	Seal         sealCommand         `cmd:"" help:"Close a volume to uploads."`
	Compact      compactCommand      `cmd:"" help:"Reclaim the space of deleted files now."`
	Encode       encodeCommand       `cmd:"" help:"Erasure-code sealed volumes now."`
	Pause        pauseCommand        `cmd:"" help:"Pause compaction, repair or encoding."`
	Resume       resumeCommand       `cmd:"" help:"Resume compaction, repair or encoding."`
	Finalize     finalizeCommand     `cmd:"" help:"End a rolling upgrade, and enable the new formats."`
	Import       importCommands      `embed:""`
	Recovery     recoveryCommands    `embed:""`
	Index        indexCommand        `cmd:"" help:"Audit the name index, or list its restore points."`
	AccessKey    accessKeyCommand    `cmd:"" help:"Create, list and revoke the access keys of S3."`
	Bucket       bucketCommand       `cmd:"" help:"List the buckets of S3, and make them public or private."`

	JSON bool `help:"Print JSON."`
	config.Connection
}

type importCommands struct {
	Imports      importsCommand      `cmd:"" help:"List the SeaweedFS volumes whose import has begun."`
	Reserve      reserveCommand      `cmd:"" help:"Reserve volume ids for an import from SeaweedFS."`
	Forward      forwardCommand      `cmd:"" help:"Forward the ids that are not imported yet to SeaweedFS."`
	FinishImport finishImportCommand `cmd:"" help:"Declare that nothing more will be imported from SeaweedFS."`
}

type recoveryCommands struct {
	Recover        recoverCommand        `cmd:"" help:"Rebuild the metadata from the volume servers."`
	AcceptLoss     acceptLossCommand     `cmd:"" help:"End the 503 of volumes whose disks are declared lost."`
	ConfirmStopped confirmStoppedCommand `cmd:"" help:"End the 503 of deletes after all replicas of a volume have changed their addresses."`
}

// Help returns the details for --help.
func (*AdminCommand) Help() string {
	return `A server is named by its id or its address. A move, a drain or a rebalance is recorded in the log: it continues if the command is interrupted or its metadata node fails.

Examples:

    smalti admin volumes --server 127.0.0.1:9400
    smalti admin drain 127.0.0.1:9400 --dry-run
    smalti admin pause compaction`
}

// adminSession is the parameter of every subcommand's Run.
type adminSession struct {
	*session
	isJSON bool
}

// ProvideSession is the kong hook that connects when a subcommand runs.
func (c *AdminCommand) ProvideSession(ctx context.Context) (*adminSession, error) {
	s, err := openSession(ctx, &c.Connection)
	return &adminSession{session: s, isJSON: c.JSON}, err
}

// printResult prints message if JSON was requested, and otherwise calls printText.
func (s *adminSession) printResult(message proto.Message, printText func() error) error {
	if !s.isJSON {
		return printText()
	}
	text, err := protojson.MarshalOptions{EmitUnpopulated: true}.Marshal(message)
	if err != nil {
		return err
	}
	return printJSON(json.RawMessage(text))
}

// printConfirmation reports a call that returns nothing.
func (s *adminSession) printConfirmation(format string, arguments ...any) error {
	return s.printResult(&protocol.Empty{}, func() error {
		_, err := fmt.Printf(format+"\n", arguments...)
		return err
	})
}

func (s *adminSession) listVolumes(ctx context.Context, request *protocol.ListVolumeDetailsRequest) ([]*protocol.VolumeDetail, error) {
	var volumes []*protocol.VolumeDetail
	for {
		page, err := callProcedure(ctx, s.session, protocol.ListVolumeDetails, request)
		if err != nil {
			return nil, err
		}
		if volumes = append(volumes, page.Volumes...); !page.More {
			return volumes, nil
		}
		request.AfterVolume = volumes[len(volumes)-1].Id
	}
}

func (s *adminSession) getClusterStatus(ctx context.Context) (*protocol.ClusterStatus, error) {
	return callProcedure(ctx, s.session, protocol.GetClusterStatus, &protocol.Empty{})
}

type volumesCommand struct {
	Volume uint32 `arg:"" optional:"" help:"Only this volume."`
	Server string `env:"-" help:"Only the volumes of this server."`
}

func (c *volumesCommand) Run(ctx context.Context, s *adminSession) error {
	volumes, err := s.listVolumes(ctx, &protocol.ListVolumeDetailsRequest{Volume: c.Volume, Server: c.Server})
	if err != nil {
		return err
	}
	return s.printResult(&protocol.ListVolumeDetailsResponse{Volumes: volumes}, func() error {
		// A node of a release before cluster version 4 leaves the count at 0.
		hasTolerance := slices.ContainsFunc(volumes, func(volume *protocol.VolumeDetail) bool { return volume.TolerableFailureCount != 0 }) ||
			len(volumes) == 0 || s.requireClusterVersion(ctx, version.Cluster4) == nil
		t := newTable("VOLUME", "STATE", "FILES", "DELETED", "SIZE", "GARBAGE", "CODE", "SURVIVES", "REPLICAS")
		for _, volume := range volumes {
			size, garbage := volume.Stripe.GetShardBytes()*uint64(volume.Stripe.GetDataCount()), volume.Stripe.GetGarbageBytes()
			var replicas []string
			for _, replica := range volume.Replicas {
				size, garbage = max(size, replica.SizeBytes), max(garbage, replica.GarbageBytes)
				replicas = append(replicas, replica.Address+describeReplica(replica))
			}
			tolerance := "?"
			if hasTolerance {
				tolerance = fmt.Sprint(max(volume.TolerableFailureCount, 0))
			}
			t.addRow(volume.Id, strings.ToLower(strings.TrimPrefix(volume.State.String(), "VOLUME_STATE_")), volume.LiveFileCount,
				volume.DeletedFileCount, humanize.IBytes(size), humanize.IBytes(garbage), describeStripe(volume), tolerance, strings.Join(replicas, " "))
		}
		if err := t.Flush(); err != nil || c.Volume == 0 || len(volumes) == 0 {
			return err
		}
		return printShards(volumes[0])
	})
}

func describeReplica(replica *protocol.ReplicaDetail) string {
	switch {
	case !replica.Available:
		return "(unavailable)"
	case replica.Stalled:
		return fmt.Sprintf("(stalled, %d missing)", replica.MissingFileCount)
	case replica.Replaces != 0:
		return "(copying)"
	case replica.MissingFileCount > 0:
		return fmt.Sprintf("(%d missing)", replica.MissingFileCount)
	case replica.Unverified:
		return "(not verified)"
	case replica.Compacting:
		return "(compacting)"
	case replica.IsIndex:
		return "(index)"
	default:
		return ""
	}
}

type removeServerCommand struct {
	Server string `arg:"" help:"Id or address."`
}

func (c *removeServerCommand) Run(ctx context.Context, s *adminSession) error {
	if _, err := callProcedure(ctx, s.session, protocol.RemoveServer, &protocol.RemoveServerRequest{Server: c.Server}); err != nil {
		return err
	}
	fmt.Fprintln(os.Stderr, wipeNotice)
	return s.printConfirmation("Removed server %s.", c.Server)
}

type sealCommand struct {
	Volume    uint32 `arg:"" help:"Volume id."`
	Immediate bool   `env:"-" help:"Do not wait for assigned ids to expire. Their uploads fail, and clients assign new ids."`
}

func (c *sealCommand) Run(ctx context.Context, s *adminSession) error {
	request := &protocol.SealVolumeRequest{Volume: c.Volume, Immediate: c.Immediate}
	if _, err := callProcedure(ctx, s.session, protocol.SealVolume, request); err != nil {
		return err
	}
	if c.Immediate {
		return s.printConfirmation("Volume %d is sealed.", c.Volume)
	}
	return s.printConfirmation("Volume %d gets no more assigns, and is sealed when its assigned ids have expired.", c.Volume)
}

type pauseCommand struct {
	Activity string `arg:"" enum:"compaction,repair,encoding" help:"compaction, encoding, or repair, which includes drains and rebalancing."`
}

func (c *pauseCommand) Run(ctx context.Context, s *adminSession) error {
	if c.Activity == "repair" {
		return s.setPaused(ctx, c.Activity, true, "Paused %s. Moves that are running will finish.")
	}
	return s.setPaused(ctx, c.Activity, true, "Paused %s.")
}

type resumeCommand pauseCommand

func (c *resumeCommand) Run(ctx context.Context, s *adminSession) error {
	return s.setPaused(ctx, c.Activity, false, "Resumed %s.")
}

func (s *adminSession) setPaused(ctx context.Context, activity string, isPaused bool, confirmation string) error {
	if activity == "encoding" {
		if err := s.requireClusterVersion(ctx, version.Cluster4); err != nil {
			return fmt.Errorf("pause or resume encoding: %w", err)
		}
	}
	request := map[string]*protocol.PauseRequest{"compaction": {Compaction: &isPaused}, "repair": {Repair: &isPaused}, "encoding": {Encoding: &isPaused}}[activity]
	if _, err := callProcedure(ctx, s.session, protocol.Pause, request); err != nil {
		return err
	}
	return s.printConfirmation(confirmation, activity)
}
