package fencing

import (
	"fmt"
	"io/fs"
	"math"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/backup/capture"
	"github.com/mosaic-lens/smalti/internal/backup/clusterclient"
	"github.com/mosaic-lens/smalti/internal/backup/repository"
	"github.com/mosaic-lens/smalti/internal/backup/restore"
	"github.com/mosaic-lens/smalti/internal/backup/target/targettest"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/meta/metaserver"
)

func TestWaiverEndsTheRestoreOfAVolumeOnlyAfterTheLossOfTwoDisks(t *testing.T) {
	for lostCount := range 4 {
		t.Run(fmt.Sprint(lostCount, " lost disks"), func(t *testing.T) {
			var manifest *repository.Manifest
			var id string
			objects := targettest.NewMemory(nil)
			simulate(t, 1, threeServers, func(c *cluster, _ []*server) {
				id = c.saveFiles(1)[0]
				manifest = c.requireBackup(capture.Config{Target: objects})
			})
			require.NotNil(t, manifest)

			setFirstVolumeID := func(metadata *metaserver.Config) { metadata.FirstVolumeID = manifest.VolumeCeiling + 1 }
			simulateWith(t, 2, threeServers, options{editMetadataConfig: setFirstVolumeID}, func(c *cluster, servers []*server) {
				opened, err := repository.Open(c.t.Context(), objects, [repository.KeySize]byte{})
				require.NoError(c.t, err)
				config := restore.Config{
					Source:  restore.Source{Repository: opened, Manifest: manifest, SegmentConcurrency: 1, Counters: new(clusterclient.Counters)},
					Cluster: c.startClient(), Volumes: &protocol.VolumeIDRange{First: 1, Last: math.MaxUint32},
					SkipsDamage: true, OnSkip: func(uint32, error) {},
				}
				objects.CheckOperation = func(_, name string) error {
					if strings.HasSuffix(name, ".0") { // The first chunk of a segment.
						return fs.ErrPermission
					}
					return nil
				}
				_, err = restore.Run(c.t.Context(), config)
				require.ErrorContains(c.t, err, "unreadable")
				objects.CheckOperation = nil

				for _, lost := range servers[:lostCount] {
					c.powerOff(lost)
				}
				if lostCount == len(servers) {
					c.startReady(c.newAddress(), newDisk())
				}
				c.declareLoss()
				isListed := len(c.metadata[0].ListWaitingVolumes()) > 0
				require.NoError(c.t, c.tryAcceptLoss(id))
				isFinished, err := restore.Run(c.t.Context(), config)
				require.NoError(c.t, err)
				require.True(c.t, isFinished)
				switch lostCount {
				case 3:
					require.NoError(c.t, c.tryAcceptLoss(id))
					require.NotContains(c.t, c.metadata[0].ListWaitingVolumes()["lost"], c.parseVolume(id))
				case 2:
					c.waitForOnlyStatus(http.StatusNotFound, id)
				default:
					c.expect(http.StatusOK, http.MethodGet, servers[2], id, "")
				}
				require.Equal(c.t, lostCount >= 2, isListed)
			})
		})
	}
}
