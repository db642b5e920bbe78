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
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/disk/catalog"
	"github.com/mosaic-lens/smalti/internal/disk/diskguard"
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
	simulateVolumeFormat(t, version.Cluster2, func(c *cluster, servers []*server) {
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
