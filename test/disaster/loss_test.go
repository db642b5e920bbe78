package disaster

import (
	"encoding/json"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/command/salvage"
	"github.com/mosaic-lens/smalti/test/cluster"
)

func TestDeclarationNeedsConfirmationAndIsFinal(t *testing.T) {
	s := startSite(t, cluster.Options{MetadataNodeCount: 3, VolumeServerCount: 3})
	lost, ids := s.VolumeServers[2], s.saveFiles(3)
	s.deleteFiles(ids[:1])
	s.waitUntilHealthy()
	cluster.Stop(lost)
	require.Error(t, s.NewCommand("admin", "recover", "--declare-loss").Run(), "the declaration needs a confirmation")
	for expected, flags := range map[string][]string{"Add --yes": {"--absent", lost.Address}, "may only be restarting": {"--yes"}} {
		output, err := s.NewCommand(append([]string{"admin", "recover", "--declare-loss"}, flags...)...).CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(output), expected)
		require.Contains(t, string(output), lost.DataDirectory)
	}
	cluster.Restart(lost)

	cluster.Stop(lost)
	var plan struct{ Disks []struct{ Address string } }
	require.NoError(t, json.Unmarshal(s.RunCommand("admin", "recover", "--declare-loss", "--yes", "--absent", lost.Address, "--json"), &plan))
	require.Equal(t, []struct{ Address string }{{lost.Address}}, plan.Disks)
	s.launchNodes(lost)
	s.waitForProblem(lost.DataDirectory + ": fenced permanently")

	cluster.Stop(lost)
	contents := map[string]string{}
	for line := range strings.Lines(string(s.RunCommand("salvage", "--json", "--output", t.TempDir(), lost.DataDirectory))) {
		var record salvage.Record
		require.NoError(t, json.Unmarshal([]byte(line), &record))
		contents[record.ID] = string(record.State)
		if content, err := os.ReadFile(record.Path); err == nil {
			contents[record.ID] = string(content)
		}
	}
	require.Equal(t, map[string]string{ids[0]: string(salvage.Deleted), ids[1]: ids[1], ids[2]: ids[2]}, contents)

	lost.WipeDisk()
	cluster.Restart(lost)
	s.requireFiles()
}
