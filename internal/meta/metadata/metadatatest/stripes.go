package metadatatest

import (
	"encoding/binary"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// RaiseVersion sets the highest cluster version.
func (c *Cluster) RaiseVersion() {
	for next := max(c.ClusterVersion()+1, version.Cluster2); next <= version.MaxCluster; next++ {
		require.Nil(c.t, c.Apply(&metadata.RaiseVersion{ClusterVersion: uint32(next), CheckedIndex: c.Index()}))
	}
}

// NewStripeID returns an id that no earlier call has returned at a lower index.
func (c *Cluster) NewStripeID(volume uint32) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(volume)), c.Index())
}

// TryBeginStripe begins a stripe with two parity shards on servers, in group or else in a new one.
func (c *Cluster) TryBeginStripe(volume, group uint32, shardBytes uint64, servers ...uint32) error {
	replicas := c.Volume(volume).Replicas
	stripe := &metadata.StripeChange{
		Id: c.NewStripeID(volume), Group: group, DataCount: uint32(len(servers) - 2), ShardBytes: shardBytes, EncoderReplica: replicas[0].ID, VerifierReplica: replicas[1].ID,
	}
	for _, server := range servers {
		stripe.Members = append(stripe.Members, c.Place(server))
	}
	return c.TryChange(volume, &metadata.VolumeChange{Action: metadata.VolumeChange_BEGIN_STRIPE, Stripe: stripe})
}

// TryActivate activates stripe, which was a pending one of volume, at its estimated size.
func (c *Cluster) TryActivate(volume uint32, stripe *metadata.Stripe, timeUnix int64) error {
	err, _ := c.Apply(&metadata.FinishStripe{Volume: volume, Id: stripe.ID[:], DescriptorDigest: stripe.ID[:], ShardBytes: stripe.ShardBytes, TimeUnix: timeUnix}).(error)
	return err
}

// TryChangeGroup applies an action at the current epoch of group. server is the target of an ADD_LEARNER.
func (c *Cluster) TryChangeGroup(group uint32, action metadata.GroupChange_Action, shardIndex, server uint32) error {
	status, _ := c.GetGroupStatus(group)
	change := &metadata.GroupChange{Action: action, Group: group, Epoch: status.Epoch, Index: shardIndex}
	if server != 0 {
		change.Target = c.Place(server)
	}
	return c.Apply(&metadata.ChangeGroups{Changes: []*metadata.GroupChange{change}, ExpectedStartedMoveCount: c.StartedMoveCount()}).([]error)[0]
}

// ReportShards reports that server has compared its shards with the current state, and lacks only those of incomplete.
func (c *Cluster) ReportShards(server uint32, incomplete ...*protocol.IncompleteMember) {
	c.Heartbeat(&protocol.HeartbeatRequest{
		Server: server, Disks: c.LastHeartbeat(server).GetDisks(), ShardReport: &protocol.ShardReport{Index: c.Index(), IncompleteMembers: incomplete},
	})
}
