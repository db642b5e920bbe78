package fencing

import (
	"bytes"
	"net/http"
	"runtime/debug"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/volume/volumeserver"
)

func TestComparisonForARetiredTargetKeepsTheRepairRate(t *testing.T) {
	const bytesPerSecond, fileSize, marker = 1 << 10, 60 << 10, "start of the content"
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		id, content := c.assign(), marker+strings.Repeat("x", fileSize)
		c.expect(http.StatusCreated, http.MethodPut, servers[0], id, content)
		address, disks := c.rollBackMove(servers, id, marker)
		getFirstReadTime := sync.OnceValue(time.Now)
		for _, s := range servers {
			s.mounts[0].Load().SetHook(func(operation vfs.Operation, _ string) error {
				if operation == vfs.OperationRead && bytes.Contains(debug.Stack(), []byte("listStoredDigests")) {
					getFirstReadTime()
				}
				return nil
			})
		}
		c.options.editServerConfig = func(config *volumeserver.Config) { config.Maintenance.RepairRate = bytesPerSecond }
		startTime := time.Now()
		c.startReady(address, disks...)
		time.Sleep(90 * time.Second)
		require.Empty(c.t, listFilesWith(disks[0], marker), "a rate that needs more than the comparison's timeout does not prevent the erasure")
		const timeAtRate = fileSize / bytesPerSecond * time.Second
		require.WithinRange(c.t, getFirstReadTime(), startTime.Add(timeAtRate*9/10), startTime.Add(timeAtRate+20*time.Second))
	})
}
