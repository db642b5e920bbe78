//go:build promtool

package monitoring

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/cluster"
)

// alertTimeout is the documented time within which an alert names a faulty disk.
const alertTimeout = 30 * time.Second

// startPrometheus scrapes the volume servers at the manual's interval, and evaluates the packaged rules.
func startPrometheus(t *testing.T, c *cluster.Cluster) (url string) {
	manual, err := os.ReadFile("../../docs/monitoring.md")
	require.NoError(t, err)
	interval := regexp.MustCompile(`scrape_interval: (\S+)`).FindSubmatch(manual)
	require.NotNil(t, interval)
	rulesPath, err := filepath.Abs(alertsPath)
	require.NoError(t, err)
	directory, address := t.TempDir(), fmt.Sprint("127.0.0.1:", cluster.ReservePorts(t, 1))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "prometheus.yml"), fmt.Appendf(nil, `
rule_files: [%q]
scrape_configs: [{job_name: smalti-volume, scrape_interval: %s, static_configs: [{targets: ["%s"]}]}]
`, rulesPath, interval[1], strings.Join(cluster.ListAddresses(c.VolumeServers), `", "`)), 0o600))
	prometheus := exec.CommandContext(t.Context(), "prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=data", "--web.listen-address="+address)
	prometheus.Dir = directory
	require.NoError(t, prometheus.Start())
	t.Cleanup(func() { _ = prometheus.Wait() }) // The end of the test's context kills it.
	waitUntilListening(t, address)
	url = "http://" + address
	cluster.WaitUntil(t, waitTimeout, "every server has been scraped", func() bool {
		return strings.Count(fetchText(t, url+"/api/v1/query?query=up>0"), "instance") == len(c.VolumeServers)
	})
	return url
}

// listAlertedPaths returns the name of the firing alert of each disk.
func listAlertedPaths(t *testing.T, url string) map[string]string {
	var reply struct {
		Data struct {
			Alerts []struct {
				State  string
				Labels struct{ AlertName, Path string }
			}
		}
	}
	require.NoError(t, json.Unmarshal([]byte(fetchText(t, url+"/api/v1/alerts")), &reply))
	names := map[string]string{}
	for _, alert := range reply.Data.Alerts {
		if alert.State == "firing" && alert.Labels.Path != "" {
			names[alert.Labels.Path] = alert.Labels.AlertName
		}
	}
	return names
}

// The disks are idle, which is the slowest case. The faults start at different phases of the probes, scrapes and evaluations.
func TestAlertNamesAFaultyDiskInTime(t *testing.T) {
	cluster.RequireNamespaces(t)
	const serverCount, injectionGap = 5, 2200 * time.Millisecond
	faults := []struct {
		name   string
		inject func(*cluster.Disk)
	}{
		{"shutdown", (*cluster.Disk).ShutDown},
		{"unmount", (*cluster.Disk).Detach},
		{"hang", func(disk *cluster.Disk) { t.Cleanup(disk.Stall(time.Hour)) }},
		{"slowness", func(disk *cluster.Disk) {
			t.Cleanup(disk.Throttle(map[cluster.DiskLimit]int{cluster.WriteOperations: 20, cluster.WriteBytes: 10 << 20}))
		}},
	}
	c := cluster.Start(t, cluster.Options{MetadataNodeCount: 1, VolumeServerCount: serverCount})
	cluster.Stop(c.VolumeServers...)
	for _, server := range c.VolumeServers {
		var disks []*cluster.Disk
		for index := range len(faults) + 1 {
			disks = append(disks, cluster.CreateDisk(server, fmt.Sprint(server.Name(), "-disk", index), cluster.Ext4, 100<<20))
		}
		server.AttachDisks(disks...)
	}
	cluster.Restart(c.VolumeServers...)
	url := startPrometheus(t, c)

	type injection struct {
		name      string
		startTime time.Time
	}
	pending, injectedCount, startTime := map[string]injection{}, 0, time.Now()
	for ; injectedCount < serverCount || len(pending) > 0; time.Sleep(100 * time.Millisecond) {
		if injectedCount < serverCount && time.Since(startTime) >= time.Duration(injectedCount)*injectionGap {
			for index, fault := range faults {
				disk := c.VolumeServers[injectedCount].Disks[index]
				pending[disk.Directory] = injection{fault.name, time.Now()}
				fault.inject(disk)
			}
			injectedCount++
		}
		for path, alert := range listAlertedPaths(t, url) {
			require.False(t, strings.Contains(path, fmt.Sprint("-disk", len(faults))), "%s names the working disk at %s", alert, path)
			if fault, isPending := pending[path]; isPending {
				t.Logf("%s: %s after %.1f s", fault.name, alert, time.Since(fault.startTime).Seconds())
				assert.Less(t, time.Since(fault.startTime), alertTimeout, fault.name)
				delete(pending, path)
			}
		}
		require.Less(t, time.Since(startTime), 3*alertTimeout, "no alert names %v", slices.Sorted(maps.Keys(pending)))
	}
}
