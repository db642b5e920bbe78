package operations

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/command/cli"
	"github.com/mosaic-lens/smalti/test/cluster"
)

func TestGetContinuesPastAnUnavailableVolume(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{MetadataNodeCount: 1, VolumeServerCount: 4})
	saveFile := func() (id string, replicas []string) {
		id = strings.TrimSpace(string(c.RunCommand("put", "outage_test.go")))
		replicas = decodeJSON[struct{ Replicas []string }](t, c.RunCommand("stat", id, "--json")).Replicas
		slices.Sort(replicas)
		return id, replicas
	}
	unavailableID, stopped := saveFile()
	var availableID string
	cluster.WaitUntil(t, time.Minute, "a file is on the fourth server", func() bool {
		id, replicas := saveFile()
		availableID = id
		volume, _, _ := strings.Cut(id, ",")
		c.RunCommand("admin", "seal", volume, "--immediate") // An idle cluster uses only its oldest volumes.
		return !slices.Equal(replicas, stopped)
	})
	for _, server := range c.VolumeServers {
		if slices.Contains(stopped, server.Address) {
			cluster.Stop(server)
		}
	}
	c.RunCommand("stat", availableID)

	outputDirectory := t.TempDir()
	get := c.NewCommand("get", "-", "-o", outputDirectory)
	get.Stdin = strings.NewReader(strings.Repeat(unavailableID+"\n", 200) + availableID)
	_, errorOutput := requireExit(t, cli.ExitUnavailable, get)
	require.Contains(t, errorOutput, "200 of 201 failed")
	entries, err := os.ReadDir(outputDirectory)
	require.NoError(t, err)
	require.Len(t, entries, 1)
}
