package metadata_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/meta/metadata/metadatatest"
)

// newOffer returns the first request of a process that has disk 1 with the given generations.
func newOffer(address string, observedIndex uint64, generations ...uint64) *protocol.RegisterRequest {
	return &protocol.RegisterRequest{
		Location: &protocol.Location{Address: address}, ProcessId: []byte{byte(generations[len(generations)-1])},
		Disks:  []*protocol.DiskStatus{{Disk: 1, CapacityBytes: 1000}},
		Offers: []*protocol.DiskOffer{{Disk: 1, Generations: generations}}, ObservedIndex: observedIndex, MaxClusterVersion: 2,
	}
}

func newRenewal(first *protocol.RegisterRequest, observedIndex uint64) *protocol.RegisterRequest {
	renewal := newOffer(first.Location.Address, observedIndex, first.Offers[0].Generations...)
	renewal.Server, renewal.Offers[0].WasGranted = 1, true
	return renewal
}

// newUpgradedCluster returns a cluster whose volume 1 has replica 1 on disk 1, and the request with which that registered under version 1.
func newUpgradedCluster(t *testing.T) (*metadatatest.Cluster, *protocol.RegisterRequest) {
	c, first := metadatatest.New(t), newOffer("a:1", 0, 10)
	c.AddServers(3, 1000)
	c.CreateVolume(100, 1, 2, 3)
	c.Register(first)
	require.Nil(t, c.Apply(&metadata.RaiseVersion{ClusterVersion: 2, CheckedIndex: c.Index()}))
	c.Register(newRenewal(first, c.Index()))
	return c, first
}

func TestRunningServerKeepsItsTokenThroughAnUpgrade(t *testing.T) {
	c, _ := newUpgradedCluster(t)
	require.NoError(t, c.CheckToken(1, 1, 0))
	require.Equal(t, uint64(10), c.Server(1).Disks[0].Generation)
}

func TestRegistrationSupersedesTheEarlierProcess(t *testing.T) {
	c, first := newUpgradedCluster(t)
	response := c.EncodeRegistration(c.Register(newOffer("b:1", c.Index(), 10, 11)))
	token := response.Grants[0].Token
	require.ErrorIs(t, c.CheckToken(1, 1, 0), metadata.ErrSuperseded)
	require.NoError(t, c.CheckToken(1, 1, token))
	require.ErrorIs(t, c.CheckToken(1, 1, token+1), metadata.ErrUnknownReplica)
	require.Equal(t, c.Index()+metadatatest.Window, response.FinalIndex)
	require.Equal(t, response.FinalIndex, c.Advance(c.Index()), "the index that an idle log must reach")
	require.ErrorIs(t, c.Apply(&metadata.RegisterServer{Request: newRenewal(first, c.Index())}).(error), metadata.ErrSuperseded)
}

func TestRepeatedOrDelayedRegistrationHasNoEffect(t *testing.T) {
	c, _ := newUpgradedCluster(t)
	delayed := newOffer("a:1", c.Index(), 10, 11)
	require.Same(t, c.Register(delayed), c.Register(delayed))
	successor := c.Register(newOffer("a:1", c.Index(), 10, 11, 12))
	require.Equal(t, metadata.ErrConflict, c.Apply(&metadata.RegisterServer{Request: delayed}))
	require.Same(t, successor, c.Server(1))
}

func TestOnlyAnOutdatedCopyDiverges(t *testing.T) {
	c, _ := newUpgradedCluster(t)
	// The process with generation 11 crashed before it registered.
	require.Zero(t, c.Register(newOffer("a:1", c.Index(), 10, 11, 12)).Disks[0].DivergenceSlot)
	outdated := c.Register(newOffer("a:1", c.Index(), 10, 13))
	require.Equal(t, outdated.Registration, outdated.Disks[0].DivergenceSlot)
	require.Equal(t, outdated.Registration, c.Register(newOffer("a:1", c.Index(), 10, 13, 14)).Disks[0].DivergenceSlot)
}

func TestOnlyATakeoverHasAConflictKey(t *testing.T) {
	c, first := newUpgradedCluster(t)
	require.Equal(t, []uint64{metadata.DiskConflictKey(1)}, c.AppendConflictKeys(nil, metadata.Encode(&metadata.RegisterServer{Request: first})))
	require.Empty(t, c.AppendConflictKeys(nil, metadata.Encode(&metadata.RegisterServer{Request: newRenewal(first, 0)})))
}
