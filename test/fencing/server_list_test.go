package fencing

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

func TestHungWriteOfTheServerListDelaysNoOtherDisk(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, _ []*server) {
		c.saveFiles(1)
		hung, working := newDisk(), newDisk()
		hangEnd := make(chan struct{})
		defer close(hangEnd)
		hung.SetHook(func(_ vfs.Operation, name string) error {
			if strings.Contains(name, "/servers") {
				<-hangEnd
			}
			return nil
		})
		c.startReady(c.newAddress(), hung, working)
		time.Sleep(10 * time.Second)
		names, err := working.ReadDir("/data")
		require.NoError(c.t, err)
		require.Contains(c.t, names, "servers")
	})
}
