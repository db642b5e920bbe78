package fencing

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/digest"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/catalog"
	"github.com/mosaic-lens/smalti/internal/disk/diskguard"
	"github.com/mosaic-lens/smalti/test/knownbug"
)

func (c *cluster) sealImmediately(id string) {
	_, err := protocol.SealVolume.Call(c.t.Context(), c.admin, &protocol.SealVolumeRequest{Volume: c.parseVolume(id), Immediate: true})
	require.NoError(c.t, err)
}

// findDataFile returns the name of the only .data file that contains text.
func (c *cluster) findDataFile(device disk, text string) string {
	names := slices.DeleteFunc(listFilesWith(device, text), func(name string) bool { return !strings.HasSuffix(name, ".data") })
	require.Len(c.t, names, 1)
	return names[0]
}

func TestUploadThatAnEarlierReleaseReplacedIsNotServedAfterARecovery(t *testing.T) {
	for name, test := range map[string]struct{ isFinalized, hasDisplacedCopy bool }{
		"cluster version 2":                            {false, true},
		"cluster version 2 without the displaced copy": {false, false},
		"cluster version 3":                            {true, true},
		"cluster version 3 without the displaced copy": {true, false},
	} {
		t.Run(name, func(t *testing.T) {
			simulateBootstrap(t, 1, threeServers, bootstrapClusterVersion2, func(c *cluster, servers []*server) {
				c.saveFiles(1)
				id := c.assign()
				c.network.cut(servers[0].endpoint, servers[1].endpoint, servers[2].endpoint)
				c.expect(http.StatusServiceUnavailable, http.MethodPut, servers[0], id, "wrong")
				backup := servers[0].copyDisks()[0]
				c.expect(http.StatusCreated, http.MethodPut, servers[1], id, "saved")
				c.network.restoreLinks()
				time.Sleep(repairTime)
				c.sealImmediately(id)
				time.Sleep(repairTime)
				if test.isFinalized {
					c.finalizeUpgrade()
				}
				c.recoverAfterPowerLoss()
				time.Sleep(repairTime)
				c.expectEverywhere(http.StatusOK, id, "saved")

				// An earlier release only appends a replacement, so the backup equals its data file after a truncation.
				running, disks := c.powerOffAll()
				c.overwriteFiles(disks[0][0], backup, c.findDataFile(backup, "wrong"))
				for _, name := range listFilesWith(disks[0][0], "wrong") {
					if strings.HasPrefix(name, "displaced-") && !test.hasDisplacedCopy {
						require.NoError(c.t, disks[0][0].Remove("/data/"+name))
						require.NoError(c.t, disks[0][0].SyncDir("/data"))
					}
				}
				c.restartAll(running, disks)
				time.Sleep(repairTime)
				content := c.expect(http.StatusOK, http.MethodGet, servers[0], id, "")
				check := func(t require.TestingT) { require.Equal(t, "saved", content) }
				if test.isFinalized || test.hasDisplacedCopy {
					check(c.t)
				} else {
					knownbug.ExpectFailure(c.t, "Damage can bring back a failed upload that an earlier release replaced", check)
				}
			})
		})
	}
}

// writeDisplacedCopy adds the displaced- file of id with content to the disk of a stopped server.
func (c *cluster) writeDisplacedCopy(device disk, id, content string) {
	parsed, err := fileid.Parse(id)
	require.NoError(c.t, err)
	opened, _, err := catalog.Open(diskguard.New(device, "/data"), "/data")
	require.NoError(c.t, err)
	volume := opened.GetVolume(parsed.Volume)
	hasher := digest.NewScheme(volume.FormatVersion(), volume.Secret).NewHasher()
	_, err = hasher.Write([]byte(content))
	require.NoError(c.t, err)
	file, err := device.OpenFile(fmt.Sprintf("/data/displaced-%d-%d-%x", parsed.Volume, parsed.BaseKey, hasher.Sum().Keyed), os.O_CREATE)
	require.NoError(c.t, err)
	_, err = file.WriteAt([]byte(content), 0)
	require.NoError(c.t, errors.Join(err, file.Sync(), file.Close(), device.SyncDir("/data")))
}

func TestCopyWithADisplacedFileOfItsOwnContentIsServedAlone(t *testing.T) {
	simulateBootstrap(t, 1, threeServers, bootstrapClusterVersion2, func(c *cluster, servers []*server) {
		id := c.saveContent(servers[0])
		c.sealImmediately(id)
		time.Sleep(repairTime)
		disks := c.powerOff(servers[0])
		c.writeDisplacedCopy(disks[0], id, savedContent)
		c.startReady(servers[0].address, disks...)
		c.recoverAfterPowerLoss()
		time.Sleep(repairTime)

		running, allDisks := c.powerOffAll()
		index := slices.IndexFunc(running, func(s *server) bool { return s.address == servers[0].address })
		only := c.startReady(servers[0].address, allDisks[index]...)
		require.Equal(c.t, savedContent, c.expect(http.StatusOK, http.MethodGet, only, id, ""))
	})
}
