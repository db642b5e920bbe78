package fencing

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/importphase"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/process/node"
	"github.com/mosaic-lens/smalti/internal/volume/volumeserver"
)

func TestRecoveryKeepsImportSettingsThatChangedNoVolume(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		ctx := c.t.Context()
		c.startReady(c.newAddress(), newDisk())
		// The new server is the only one at the recovery, and gets no replica.
		for _, s := range servers {
			c.powerOff(s)
		}
		time.Sleep(2 * time.Second)
		request := &protocol.ConfigureImportsRequest{EndReserved: new(uint32(1000)), SetsOldMasters: true, OldMasters: []string{"http://old"}}
		_, err := protocol.ConfigureImports.Call(ctx, c.admin, request)
		require.ErrorContains(c.t, err, "the settings are in effect", "one server is no quorum")
		expected := c.lookUpFirstNeedle(999).Settings
		require.Equal(c.t, request.OldMasters, expected.OldMasters)
		time.Sleep(time.Second)
		present, disks := c.powerOffAll()
		c.wipeMetadataNodes(0, 1, 2)
		c.restartAll(present, disks)
		require.True(c.t, c.recoverMetadata().MayLackParts)
		require.EqualExportedValues(c.t, importphase.SuspendSettings(expected), c.lookUpFirstNeedle(999).Settings)
	})
}

type mountsAtPoint struct {
	mounts
	point string
}

func (m mountsAtPoint) GetMount(string) (vfs.Mount, error) { return vfs.Mount{Point: m.point}, nil }

// exitRecorder is a service whose exit does not fail the test.
type exitRecorder struct {
	node.Service
	exited chan error
}

func (r exitRecorder) Run(ctx context.Context) error {
	r.exited <- r.Service.Run(ctx)
	return node.ErrRestart
}

func TestRecoveryKeepsTheMountPointsOfAServerWithoutAMountedDisk(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		startAt := func(point string, device disk) (*process, chan error) {
			system, directories := mountDisks([]disk{device})
			exited := make(chan error, 1)
			return c.startProcess(servers[0].address, func(environment node.Environment) (node.Service, error) {
				service, err := volumeserver.New(volumeserver.Config{
					ClusterID: clusterID, Address: servers[0].address, MetadataAddresses: c.metadataAddresses,
					FileSystem: mountsAtPoint{system, point}, Directories: directories, DiskCapacity: 60 << 20,
				}, environment)
				return exitRecorder{service, exited}, err
			}), exited
		}
		id := c.saveFiles(1)[0]
		mounted, _ := startAt("/0", c.powerOff(servers[0])[0])
		time.Sleep(2 * time.Second)
		c.sealAndCompact(id)
		mounted.stop()
		for range 2 {
			c.wipeMetadataNodes(0, 1, 2)
			c.recoverMetadata()
			_, exited := startAt("/", newDisk())
			time.Sleep(5 * time.Second)
			require.Len(c.t, exited, 1)
			require.ErrorContains(c.t, <-exited, "no file system is mounted at /0;")
		}
	})
}
