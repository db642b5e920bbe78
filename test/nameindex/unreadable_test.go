package nameindex

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/index/clusterfiles"
	"github.com/mosaic-lens/smalti/internal/index/content"
	"github.com/mosaic-lens/smalti/internal/index/schema"
	"github.com/mosaic-lens/smalti/test/cluster"
)

func TestDeleteUnreadableGivesUpOnlyTheFilesOfLostDisks(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	a := newApplication(t, c, "")
	a.createBucket()
	lostServers, survivor := c.VolumeServers[:2], c.VolumeServers[2]
	cluster.Kill(lostServers[0])
	a.putObject("kept", "1")
	cluster.Restart(lostServers[0])
	cluster.Kill(survivor)
	// Repair waits for the deletes of all lost files of a volume.
	var lostFiles []content.File
	var lostNames []string
	for index := range 12 {
		name := fmt.Sprintf("lost-%02d", index)
		lostFiles, lostNames = append(lostFiles, a.putObject(name, "2")), append(lostNames, "photos/"+name)
	}
	require.Contains(t, string(c.RunCommand("admin", "index", "delete-unreadable", "--yes")), "Deleted 0 ")

	cluster.Kill(lostServers...)
	for _, server := range lostServers {
		server.WipeDisk()
	}
	cluster.Restart(c.VolumeServers...)
	c.RunCommand("admin", "recover", "--declare-loss", "--yes", "--absent", strings.Join(cluster.ListAddresses(lostServers), ","))
	require.Empty(t, c.RunCommand("ls", "--without-holder"), "it omits the reserved collections")
	require.Regexp(t, `Unreadable files: [1-9]`, string(c.RunCommand("admin", "index", "delete-unreadable")))
	require.Regexp(t, `Unreadable files: [1-9]`, string(c.RunCommand("admin", "index", "delete-unreadable")), "without --yes it deletes nothing")
	require.ElementsMatch(t, lostNames, runAudit(t, c).DamagedObjects, "the metadata still lists their files")

	// The silence of the last replica is no evidence.
	cluster.Kill(survivor)
	requireFailure(t, c, "Deleted 0 ", "admin", "index", "delete-unreadable", "--yes")
	lostID, err := schema.DecodeFileID(lostFiles[0].ID)
	require.NoError(t, err)
	requireFailure(t, c, "is not known to be lost", "admin", "index", "delete-unreadable", "--yes", lostID.String())
	cluster.Restart(survivor)
	deleteUnprovenArchiveFiles(t, c)

	// A delete needs a second replica, which repair adds.
	c.WaitUntilCommandSucceeds(waitTimeout, "admin", "index", "delete-unreadable", "--yes")
	for _, file := range lostFiles {
		a.waitUntilDeleted(file)
	}
	require.ElementsMatch(t, lostNames, runAudit(t, c).DamagedObjects)
	require.Equal(t, "1", a.getObject("kept"))
	require.Contains(t, string(c.RunCommand("admin", "index", "delete-unreadable")), "Unreadable files: 0.")
}

// deleteUnprovenArchiveFiles returns once every unreadable file is lost. The index uploads to its archive at any time,
// so a killed server may have a copy whose commit it has not learned. --yes deletes such a file only by its id.
func deleteUnprovenArchiveFiles(t *testing.T, c *cluster.Cluster) {
	cluster.WaitUntil(t, waitTimeout, "every unreadable file is lost", func() bool {
		var listing struct {
			Files []struct {
				FID, Collection string
				State           clusterfiles.Evidence
			}
		}
		require.NoError(t, json.Unmarshal(c.RunCommand("admin", "index", "delete-unreadable", "--json"), &listing))
		var unprovenIDs []string
		for _, file := range listing.Files {
			switch file.State {
			case clusterfiles.Unavailable:
				return false
			case clusterfiles.Unproven:
				require.Equal(t, protocol.IndexCollection, file.Collection, "the collection of the unproven file %s", file.FID)
				unprovenIDs = append(unprovenIDs, file.FID)
			case clusterfiles.Lost:
			}
		}
		if len(unprovenIDs) > 0 {
			// The deletes commit, but fail while lost files of the same volume block its repair.
			output, err := c.NewCommand(append([]string{"admin", "index", "delete-unreadable", "--yes"}, unprovenIDs...)...).CombinedOutput()
			t.Logf("delete of the unproven files: %v\n%s", err, output)
		}
		return len(unprovenIDs) == 0
	})
}
