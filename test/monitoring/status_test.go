// Package monitoring checks what the status, the page, the alerts and the dashboard say about a running cluster.
package monitoring

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/test/cluster"
)

const waitTimeout = 2 * time.Minute

func TestMain(m *testing.M) { os.Exit(cluster.RunInNamespaces(m)) }

// waitForStatus waits until the output of "smalti status --check" matches pattern, and returns it.
func waitForStatus(t *testing.T, c *cluster.Cluster, pattern string) string {
	t.Helper()
	var output []byte
	var err error
	defer func() { t.Logf("last status:\n%s", output) }()
	cluster.WaitUntil(t, waitTimeout, "the status matches "+pattern, func() bool {
		output, err = c.NewCommand("status", "--check").Output()
		return regexp.MustCompile(pattern).Match(output)
	})
	require.Equal(t, bytes.Contains(output, []byte(" is healthy")), err == nil, "exit of status --check: %v", err)
	return string(output)
}

func TestStatusSeparatesTwoCopiesFromOneAndNone(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{MetadataNodeCount: 3, VolumeServerCount: 3})
	c.RunCommand("put", "status_test.go")
	waitForStatus(t, c, `is healthy.*\nUploads +working\nReads +working\nData +every file has three copies\n`)
	for index, pattern := range []string{
		`NOT HEALTHY.*\nUploads +working\nReads +working\nData +degraded: 1 volume with two copies\n`,
		`NOT HEALTHY.*\nUploads +failing: no writable volume has two.*\nReads +working\nData +AT RISK: 1 volume with one copy\n`,
		`NOT HEALTHY.*\nUploads +failing.*\nReads +failing.*\nData +AT RISK: 1 volume with no complete copy`,
	} {
		cluster.Kill(c.VolumeServers[index])
		waitForStatus(t, c, pattern)
	}
	cluster.Restart(c.VolumeServers...)
	waitForStatus(t, c, `is healthy`)

	cluster.Kill(c.MetadataNodes[1:]...)
	output := waitForStatus(t, c, `Uploads +refused with 503\nReads +refused with 503, except in volumes whose replicas all run with outage-reads.*\nData +unknown.*\n +! No majority`)
	require.NotContains(t, output, "Unreachable volume servers")
	require.Regexp(t, `Files +1 in [1-9]`, output)
	require.Regexp(t, c.VolumeServers[0].Address+` +unknown`, output)
}

func TestStatusFailsWhenUploadsFindNoSpace(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{MetadataNodeCount: 1, VolumeServerCount: 3, VolumeSize: "1MiB", DiskSize: "16MiB"})
	cluster.WaitUntil(t, waitTimeout, "an upload finds no space", func() bool {
		put := c.NewCommand("put", "-")
		put.Stdin = bytes.NewReader(make([]byte, 200_000))
		output, _ := put.CombinedOutput()
		return bytes.Contains(output, []byte("no space"))
	})
	waitForStatus(t, c, `NOT HEALTHY.*\nUploads +failing`)
}

func TestDrainWithoutATargetLeavesUploadsWorking(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{MetadataNodeCount: 1, VolumeServerCount: 3})
	output, err := c.NewCommand("admin", "drain", c.VolumeServers[0].Address).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "was not started")
	require.NotContains(t, waitForStatus(t, c, `is healthy`), "left)")
}

func TestCompactEndsWhileFilesAreDeleted(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{MetadataNodeCount: 1, VolumeServerCount: 3, ExtraArguments: []string{"--garbage-threshold", "0.99"}})
	store, err := client.New(client.Config{Addresses: cluster.ListAddresses(c.MetadataNodes)})
	require.NoError(t, err)
	defer store.Close()
	addGarbage := func() error {
		_, keptErr := store.Upload(t.Context(), bytes.NewReader(make([]byte, 1000)), client.Attributes{})
		info, err := store.Upload(t.Context(), bytes.NewReader(make([]byte, 1000)), client.Attributes{})
		return errors.Join(keptErr, err, store.Delete(t.Context(), info.ID))
	}
	cluster.WaitUntil(t, waitTimeout, "there is garbage", func() bool {
		require.NoError(t, addGarbage())
		return c.MetadataNodes[0].ReadMetric("smalti_cluster_garbage_bytes") > 10_000
	})
	compact := c.NewCommand("admin", "compact", "--json")
	var output []byte
	result := make(chan error, 1)
	go func() {
		var err error
		output, err = compact.Output()
		result <- err
	}()
	cluster.WaitUntil(t, waitTimeout, "admin compact exits", func() bool {
		require.NoError(t, addGarbage())
		return len(result) > 0
	})
	require.NoError(t, <-result)
	var plan struct{ RemainingCount int }
	require.NoError(t, json.Unmarshal(output, &plan))
	require.NotZero(t, plan.RemainingCount)
}
