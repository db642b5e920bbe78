package metadatascale

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const (
	dataShardCount, shardCount = 10, 14
	// A server of docs/capacity.md has 12 disks, each of which joins 16 groups.
	groupsPerServer   = 192
	indexReplicaBytes = 64 << 10
	// changesPerCommand keeps a command that begins stripes under replog.MaxCommandSize.
	changesPerCommand = 500
)

// isEncoded is true for nine in ten loaded volumes of an encoded cluster.
func (s size) isEncoded(volume uint32) bool {
	return s.hasStripes && volume <= s.volumeCount && volume%10 != 1
}

func (s size) getShardBytes() uint64 { return s.getVolumeBytes() / dataShardCount }

// encodeVolumes applies the commands of a conversion to the sealed volumes first to end-1.
func (l *loader) encodeVolumes(ctx context.Context, first, end uint32) error {
	var ids []uint32
	for id := first; id < end; id++ {
		if l.size.isEncoded(id) {
			ids = append(ids, id)
		}
	}
	err := l.changeVolumes(ctx, ids, func(*metadata.Volume) *metadata.VolumeChange {
		return &metadata.VolumeChange{Action: metadata.VolumeChange_BEGIN_STRIPE, Stripe: l.newStripe()}
	})
	if err != nil {
		return err
	}
	var activations errgroup.Group
	activations.SetLimit(changesPerCommand)
	for _, id := range ids {
		stripeID := l.state.Volume(id).PendingStripe.ID[:]
		activations.Go(func() error {
			return l.apply(ctx, false, &metadata.FinishStripe{Volume: id, Id: stripeID, DescriptorDigest: stripeID, ShardBytes: l.size.getShardBytes(), TimeUnix: time.Now().Unix()})
		})
	}
	if err := activations.Wait(); err != nil {
		return err
	}
	complete := new(metadata.ReportHeld)
	for source := uint32(1); source <= replicaset.VoterCount; source++ {
		err := errors.Join(
			l.changeVolumes(ctx, ids, func(volume *metadata.Volume) *metadata.VolumeChange {
				server := (volume.FindReplica(source).Server-1+rackCount)%l.size.serverCount + 1 // The next one in its rack.
				target := &metadata.Placement{Server: server, Disk: uint64(server)}
				return &metadata.VolumeChange{Action: metadata.VolumeChange_ADD_REPLICA, Replica: source, Target: target, IsIndex: true, SizeBytes: indexReplicaBytes}
			}),
			l.changeVolumes(ctx, ids, func(*metadata.Volume) *metadata.VolumeChange {
				return &metadata.VolumeChange{Action: metadata.VolumeChange_REMOVE_REPLICA, Replica: source}
			}))
		if err != nil {
			return err
		}
		for _, id := range ids {
			complete.CompleteReplicas = append(complete.CompleteReplicas, &metadata.ReplicaName{Volume: id, Replica: source + replicaset.VoterCount})
		}
	}
	return l.apply(ctx, true, complete)
}

// changeVolumes applies one change to each volume of ids, and fails if one is refused.
func (l *loader) changeVolumes(ctx context.Context, ids []uint32, newChange func(*metadata.Volume) *metadata.VolumeChange) error {
	for chunk := range slices.Chunk(ids, changesPerCommand) {
		command := new(metadata.ChangeVolumes)
		for _, id := range chunk {
			volume := l.state.Volume(id)
			change := newChange(volume)
			change.Volume, change.Epoch = id, volume.Epoch
			command.Changes = append(command.Changes, change)
		}
		if err := l.apply(ctx, false, command); err != nil {
			return err
		}
		// The result of a repeated proposal would be a conflict, so the epochs are the evidence.
		if slices.ContainsFunc(command.Changes, func(change *metadata.VolumeChange) bool { return l.state.Volume(change.Volume).Epoch == change.Epoch }) {
			return errors.New("the state machine has refused " + command.Changes[0].Action.String())
		}
	}
	return nil
}

// newStripe creates groups until each server has groupsPerServer, and then uses them in turn.
func (l *loader) newStripe() *metadata.StripeChange {
	groupCount := l.size.serverCount * groupsPerServer / shardCount
	groupID := l.stripeCount%groupCount + 1
	stripe := &metadata.StripeChange{
		Id: make([]byte, protocol.StripeIDSize), DataCount: dataShardCount, ShardBytes: l.size.getShardBytes(), EncoderReplica: 1, VerifierReplica: 2,
	}
	cryptorand.Read(stripe.Id)
	if l.stripeCount++; l.stripeCount > groupCount {
		stripe.Group = groupID
	}
	random, serversPerRack := rand.New(rand.NewPCG(uint64(groupID), 0)), l.size.serverCount/rackCount
	var positions [rackCount]uint32
	for rack := range positions {
		positions[rack] = random.Uint32N(serversPerRack)
	}
	for index := range uint32(shardCount) {
		rack := (groupID + index) % rackCount
		server := 1 + rack + rackCount*((positions[rack]+index/rackCount)%serversPerRack)
		stripe.Members = append(stripe.Members, &metadata.Placement{Server: server, Disk: uint64(server)})
	}
	return stripe
}

// listShardGroups follows each registration of a server with shards. The tests change no group.
func (s *simulatedServer) listShardGroups(ctx context.Context, group *rpc.Group) error {
	request, report := &protocol.ListShardGroupsRequest{Server: s.id, MinIndex: s.registration.Registration}, new(protocol.ShardReport)
	for more := true; more; {
		page, err := callHedged(ctx, group, bulkHedgeDelay, protocol.ListShardGroups, request)
		if err != nil {
			return err
		}
		if request.AfterGroup == 0 {
			report.Index = page.Index
		}
		if more = page.More; more {
			request.AfterGroup = page.Groups[len(page.Groups)-1].Id
		}
	}
	s.shardReport = report
	return nil
}
