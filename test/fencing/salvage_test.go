package fencing

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/command/salvage"
	"github.com/mosaic-lens/smalti/test/knownbug"
)

// listSalvagedIDs returns the file ids of the records that a salvage of disks reports, by state.
func (c *cluster) listSalvagedIDs(disks []disk) map[salvage.State][]string {
	system, directories := mountDisks(disks)
	ids := map[salvage.State][]string{}
	require.NoError(c.t, salvage.Run(c.t.Context(), salvage.Config{
		Source: system, Directories: directories, ClusterID: clusterID, Logger: slog.New(slog.DiscardHandler),
		Report: func(record salvage.Record) error {
			ids[record.State] = append(ids[record.State], record.ID)
			return nil
		},
	}))
	return ids
}

// "smalti salvage" exits with 1 after any record of the state Incomplete.
func TestSalvageAfterACrashReportsNoLossIfItFindsEveryFile(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		ids := c.saveFiles(3)
		time.Sleep(time.Minute) // The disks store the commit marks.
		afterCrash := c.listSalvagedIDs(c.powerOff(servers[0]))
		servers[1].stop()
		afterShutdown := c.listSalvagedIDs(servers[1].mounts.ListDisks())
		require.ElementsMatch(c.t, ids, afterShutdown[salvage.Saved])
		require.NotContains(c.t, afterShutdown, salvage.Incomplete)
		require.ElementsMatch(c.t, ids, afterCrash[salvage.Saved])
		const title = "`smalti salvage` can exit with 1 although no file is missing"
		knownbug.ExpectFailure(c.t, title, `should not contain "incomplete"`, func(t require.TestingT) {
			require.NotContains(t, afterCrash, salvage.Incomplete)
		})
	})
}
