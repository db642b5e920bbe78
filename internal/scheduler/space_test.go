package scheduler

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUploadsLeaveRoomForACopy(t *testing.T) {
	f := newFixture(t, 4)
	sealed := f.addSealedVolume(100*gibibyte, 1, 2, 3)
	writable := f.CreateVolume(volumeSize, 2, 3, 4)
	f.health[1] = Dead
	require.Equal(t, []string{"ADD_REPLICA"}, f.settle(sealed))
	f.reportFreeBytes(4, 200*gibibyte)
	require.Empty(t, f.settle(writable))
	f.reportFreeBytes(4, 101*gibibyte)
	require.Equal(t, []string{"DRAIN"}, f.settle(writable))
}

func TestMoveToADiskThatBecomesFullIsRedirected(t *testing.T) {
	f := newFixture(t, 4)
	volume := f.addSealedVolume(volumeSize, 1, 2, 3)
	f.health[1] = Dead
	require.Equal(t, []string{"ADD_REPLICA"}, f.settle(volume))
	f.AddServer("", "", diskSize)
	f.reportFreeBytes(4, 0)
	f.settle(volume)
	require.Equal(t, []uint32{1, 2, 3, 5}, f.ListServers(volume))
}
