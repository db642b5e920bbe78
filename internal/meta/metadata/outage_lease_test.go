package metadata_test

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/meta/metadata/metadatatest"
)

func restartWithLease(c *metadatatest.Cluster, generation uint64, lease time.Duration) {
	request := newOffer("server1:9400", c.Index(), generation)
	request.MaxClusterVersion, request.Offers[0].OutageReadLeaseNanoseconds = uint32(version.MaxCluster), int64(lease)
	c.Register(request)
}

func TestOutageReadLeaseIsIgnoredBeforeCluster5(t *testing.T) {
	c := newCluster(t)
	raiseToCluster4(t, c)
	restartWithLease(c, 10, time.Minute)
	require.Zero(t, c.GetMaxOutageReadLease())
	require.Zero(t, c.GetRegisteredLeases().MaxLease)
	require.Nil(t, c.EncodeVolume(c.Volume(1)).Membership)
}

func TestLateCommandLowersNoLeaseOfALaterProcess(t *testing.T) {
	c := newCluster(t)
	raiseToCluster4(t, c)
	require.Nil(t, c.Apply(&metadata.RaiseVersion{ClusterVersion: uint32(version.Cluster5), CheckedIndex: c.Index()}))
	restartWithLease(c, 10, time.Minute)
	restartWithLease(c, 11, time.Second)
	dumpState(t, c.State).restore(t, c.State).Install(c.Index(), maps.All(map[uint64][]byte{}))
	require.Equal(t, time.Second, c.GetRegisteredLeases().MaxLease)
	require.EqualValues(t, time.Minute, c.EncodeVolume(c.Volume(1)).Membership.MaxOutageReadLeaseNanoseconds)

	command := &metadata.LowerOutageReadLease{LastRegistration: c.GetRegisteredLeases().LastRegistration}
	c.Apply(command)
	require.Equal(t, time.Second, c.GetMaxOutageReadLease(), "the lease of the registered process stays")

	restartWithLease(c, 12, time.Minute)
	restartWithLease(c, 13, 0)
	c.Apply(command)
	require.Equal(t, time.Minute, c.GetMaxOutageReadLease())
}
