package lifecycle

import (
	"encoding/json"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/command/bench"
	"github.com/mosaic-lens/smalti/internal/volume/maintenance"
	"github.com/mosaic-lens/smalti/test/cluster"
)

func (f *fixture) throttleLikeHardDisks() (release func()) {
	var releases []func()
	for _, node := range f.VolumeServers {
		releases = append(releases, node.Disks[0].Throttle(map[cluster.DiskLimit]int{
			cluster.ReadOperations: 200, cluster.WriteOperations: 200, cluster.ReadBytes: 180 << 20, cluster.WriteBytes: 180 << 20,
		}))
	}
	return func() {
		for _, release := range releases {
			release()
		}
	}
}

// BenchmarkPhotosOnBusyHardDisks reports upload latency at 16.5 copies a second on each throttled disk: alone, and then
// with reads, a scrub, compaction and the replacement of a server. It needs 10 GB in TMPDIR. Run it with -benchtime=1x.
func BenchmarkPhotosOnBusyHardDisks(b *testing.B) {
	cluster.RequireNamespaces(b)
	f := startFixture(b, cluster.Options{VolumeServerCount: 5, VolumeSize: "256MiB", DiskSize: "16GiB", Environment: []string{
		"SMALTI_SCRUB_RATE=1B", "SMALTI_REPAIR_GRACE_PERIOD=2s", "SMALTI_GARBAGE_THRESHOLD=0.05",
	}})
	cluster.Stop(f.VolumeServers...)
	for _, node := range f.VolumeServers {
		previous, disk := node.DataDirectory, cluster.CreateDisk(node, node.Name()+"-disk", cluster.XFS, 20<<30)
		require.NoError(b, os.CopyFS(disk.Directory, os.DirFS(previous)))
		node.AttachDisks(disk)
	}
	cluster.Restart(f.VolumeServers...)
	f.RunCommand("admin", "pause", "compaction")
	f.RunCommand("admin", "pause", "repair")
	measure := func(phase string, arguments ...string) {
		var report bench.Report
		arguments = append([]string{"bench", "--json", "--protocol", "http", "--sizes", "220KB-8MB", "--preload", "10", "--seed", "1"}, arguments...)
		require.NoError(b, json.Unmarshal(f.RunCommand(arguments...), &report))
		b.ReportMetric(float64(report.Results[0].P50), phase+"-p50-ms")
		b.ReportMetric(float64(report.Results[0].P99), phase+"-p99-ms")
	}
	release := f.throttleLikeHardDisks()
	measure("idle", "--mix", "upload=27,delete=5", "--rate", "32", "--duration", "30s")
	release()

	cluster.Kill(f.VolumeServers[0])
	f.VolumeServers = f.VolumeServers[1:]
	f.restartCold(maintenance.DefaultScrubRate)
	defer f.throttleLikeHardDisks()()
	sumMetric := func(name string) (total float64) {
		for _, node := range f.VolumeServers {
			total += f.getMetric(node, "smalti_"+name+"_bytes_total")
		}
		return total
	}
	f.waitUntil("the scrub has started", func() bool { return sumMetric("maintenance_scrubbed") > 0 })
	f.RunCommand("admin", "resume", "compaction")
	f.RunCommand("admin", "resume", "repair")
	startTime := time.Now()
	measure("busy", "--mix", "upload=1,read=1", "--rate", "44", "--duration", "10s")
	for _, name := range []string{"maintenance_scrubbed", "maintenance_compacted", "volume_fetched"} {
		b.ReportMetric(sumMetric(name)/time.Since(startTime).Seconds()/1e6, name+"-MB/s")
	}
	b.ReportMetric(0, "ns/op")
}
