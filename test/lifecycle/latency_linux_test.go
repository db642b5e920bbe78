package lifecycle

import (
	"encoding/json"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/command/bench"
	"github.com/mosaic-lens/smalti/internal/volume/maintenance"
	"github.com/mosaic-lens/smalti/test/cluster"
)

// restartCold restarts the volume servers with a scrub rate in bytes per second, and evicts their files from the page cache.
func (f *fixture) restartCold(scrubRate int) {
	cluster.Stop(f.VolumeServers...)
	for _, node := range f.VolumeServers {
		node.Command = append(node.Command, "--scrub-rate", strconv.Itoa(scrubRate)+"B")
	}
	cluster.Restart(f.VolumeServers...)
	for _, node := range f.VolumeServers {
		evictFiles(f.t, node)
	}
}

// BenchmarkUploadsBesideMaintenance reports upload p99 at 8,000 uploads/s before
// and while one kind of background work runs at its default rate, and the bytes
// per second that this work handled. Run it with -benchtime=1x.
func BenchmarkUploadsBesideMaintenance(b *testing.B) {
	for _, work := range []struct {
		name, metric string
		duration     string
		start        func(*fixture)
	}{
		{"scrub", "smalti_maintenance_scrubbed_bytes_total", "3s", func(f *fixture) { f.restartCold(maintenance.DefaultScrubRate) }},
		// Its period includes the removal of old segments.
		{"compaction", "smalti_maintenance_compacted_bytes_total", "10s", func(f *fixture) { f.RunCommand("admin", "resume", "compaction") }},
		{"repair", "smalti_volume_fetched_bytes_total", "3s", func(f *fixture) {
			for _, node := range f.VolumeServers[:2] {
				cluster.Kill(node)
				node.RollBackDisk()
			}
			cluster.Restart(f.VolumeServers[:2]...)
		}},
	} {
		b.Run(work.name, func(b *testing.B) {
			// No scrub may run in the baseline.
			f := startFixture(b, cluster.Options{VolumeServerCount: 12, VolumeSize: "64MiB", DiskSize: "8GiB", Environment: []string{"SMALTI_SCRUB_RATE=1B"}})
			if work.name == "repair" {
				for _, node := range f.VolumeServers[:2] {
					cluster.Kill(node)
					node.BackUpDisk()
					cluster.Restart(node)
				}
			}
			f.RunCommand("admin", "pause", "compaction")
			f.deletePercent(f.upload(6000, 200_000), 30)
			sumMetric := func() (total float64) {
				for _, node := range f.VolumeServers {
					total += f.getMetric(node, work.metric)
				}
				return total
			}
			measure := func(phase string) {
				start, before := time.Now(), sumMetric()
				var report bench.Report
				require.NoError(b, json.Unmarshal(f.RunCommand("bench", "--rate", "8000", "--warmup", "1s", "--duration", work.duration, "--json"), &report))
				b.ReportMetric(float64(report.Results[0].P99), phase+"-p99-ms")
				b.ReportMetric((sumMetric()-before)/time.Since(start).Seconds()/1e6, phase+"-MB/s")
			}
			measure("before")
			if work.name == "scrub" {
				// The control has the restart, the cold cache and the wait for the first pass, but no scrub.
				f.restartCold(1)
				time.Sleep(9 * time.Second)
				measure("control")
			}
			work.start(f)
			before := sumMetric()
			f.waitUntil("the background work has started", func() bool { return sumMetric() > before })
			measure("during")
			b.ReportMetric(0, "ns/op")
		})
	}
}
