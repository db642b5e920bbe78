package replog

import (
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/mosaic-lens/smalti/internal/log/consensus"
)

const metricPrefix = "smalti_log_"

type metrics struct {
	orderedLatency, commutativeLatency, readLatency, syncLatency prometheus.Histogram

	busySeconds prometheus.Counter
}

func newMetrics() *metrics {
	newHistogram := func(name, help string, labels prometheus.Labels) prometheus.Histogram {
		return prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: metricPrefix + name, Help: help, ConstLabels: labels, Buckets: prometheus.ExponentialBuckets(0.000125, 2, 14),
		})
	}
	const commitHelp = "Time from a proposal to its outcome, sampled once for the proposals that arrive together."
	return &metrics{
		orderedLatency:     newHistogram("commit_seconds", commitHelp, prometheus.Labels{"class": "ordered"}),
		commutativeLatency: newHistogram("commit_seconds", commitHelp, prometheus.Labels{"class": "commutative"}),
		readLatency:        newHistogram("read_seconds", "Time from a read request to the end of its round, sampled.", nil),
		syncLatency:        newHistogram("wal_sync_seconds", "Time of one group commit of the write-ahead log.", nil),
		busySeconds: prometheus.NewCounter(prometheus.CounterOpts{
			Name: metricPrefix + "busy_seconds_total", Help: "Time for which the log's goroutine worked. At a rate of 1 the node is saturated.",
		}),
	}
}

func (m *metrics) measureProposal(class Class, done func(Result, error)) func(Result, error) {
	if class == Ordered {
		return measureCallback(m.orderedLatency, done)
	}
	return measureCallback(m.commutativeLatency, done)
}

func measureCallback[T any](histogram prometheus.Histogram, done func(T, error)) func(T, error) {
	start := time.Now()
	return func(value T, err error) {
		histogram.Observe(time.Since(start).Seconds())
		done(value, err)
	}
}

func (m *metrics) register(registerer prometheus.Registerer, log *Log) {
	registerer.MustRegister(m.orderedLatency, m.commutativeLatency, m.readLatency, m.syncLatency, m.busySeconds, statusCollector{log})
}

// statusCollector exports the status of a Log.
type statusCollector struct{ log *Log }

func (c statusCollector) Describe(descriptions chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(c, descriptions)
}

func (c statusCollector) Collect(samples chan<- prometheus.Metric) {
	emit := func(kind prometheus.ValueType, name, help string, value float64, labels prometheus.Labels) {
		samples <- prometheus.MustNewConstMetric(prometheus.NewDesc(metricPrefix+name, help, nil, labels), kind, value)
	}
	emitGauge := func(name, help string, value float64) { emit(prometheus.GaugeValue, name, help, value, nil) }
	emitCounter := func(name, help string, value uint64) {
		emit(prometheus.CounterValue, name+"_total", help, float64(value), nil)
	}
	status := c.log.status.Load()
	core := status.Consensus
	emitGauge("voting", "1 if the node votes, 0 while it checks or recovers its disk.", convertFlag(core.Phase == consensus.PhaseVoting && status.HaltReason == nil))
	emitGauge("halted", "1 if the node has halted because its log may lack acknowledged commands.", convertFlag(status.HaltReason != nil))
	emitGauge("wal_write_age_seconds", "Age of the write to the write-ahead log that is in progress, or 0.", core.WriteAge.Seconds())
	emitGauge("has_quorum", "1 if the node has recently heard from a majority.", convertFlag(core.HasQuorum))
	emitGauge("downloading", "1 while the node needs a peer's snapshot.", convertFlag(status.IsDownloading))
	emitGauge("merging", "1 while layers of the snapshot are being merged.", convertFlag(status.IsMerging))
	emitGauge("applied_index", "Slot up to which all slots are applied.", float64(core.AppliedIndex))
	emitGauge("truncated_index", "Slot up to which peers can catch up only from a snapshot.", float64(core.TruncatedIndex))
	emitGauge("snapshot_index", "Index of the last snapshot.", float64(status.SnapshotIndex))
	emitGauge("snapshot_bytes", "Size of the last snapshot on disk.", float64(status.SnapshotBytes))
	emitGauge("wal_bytes", "Size of the write-ahead log.", float64(status.WALBytes))
	emitGauge("queued_commands", "Commands that wait for a slot.", float64(status.QueuedCommands))
	for _, member := range status.members {
		labels := prometheus.Labels{"lane": strconv.Itoa(member.Index)}
		lag := uint64(core.Frontier) - min(member.ChosenIndex, uint64(core.Frontier))
		emit(prometheus.GaugeValue, "lane_lag_slots", "Distance from the lane's chosen prefix to the highest slot in use.", float64(lag), labels)
		emit(prometheus.GaugeValue, "lane_revoked", "1 if another node fills the lane.", convertFlag(member.Revoked), labels)
		emit(prometheus.GaugeValue, "lane_reachable", "1 if the lane's owner was heard from recently.", convertFlag(member.Reachable), labels)
	}
	emitCounter("commands", "Commands that this node proposed and acknowledged.", status.Counters.Commands)
	emitCounter("batches", "Batches that this node proposed.", core.Counters.Proposals)
	emitCounter("reproposals", "Commands proposed again after they lost their slot.", status.Counters.Reproposals)
	emitCounter("timeouts", "Proposals, reads and waits that timed out.", status.Counters.Timeouts)
	emitCounter("rejections", "Requests refused because a queue was full.", status.Counters.Rejections)
	emitCounter("read_rounds", "Read rounds started.", status.Counters.ReadRounds)
	emitCounter("hedged_read_rounds", "Read rounds that the nodes asked first did not answer in time.", core.Counters.HedgedReads)
	emitCounter("revocations", "Takeovers of another node's lane.", core.Counters.Revocations)
	emitCounter("rejoins", "Takeovers of this node's own lane.", core.Counters.Rejoins)
	emitCounter("snapshots", "Snapshots written.", status.Counters.Snapshots)
	emitCounter("snapshot_merges", "Merges of snapshot layers completed.", status.Counters.Merges)
	emitCounter("snapshots_installed", "Snapshots installed from peers.", core.Counters.SnapshotsInstalled)
	emitCounter("snapshot_download_bytes", "Snapshot bytes received from peers.", status.Counters.DownloadBytes)
	emitCounter("corrupt_disks", "Corrupt disks found at start.", status.Counters.DiscardedDisks)
	emitCounter("rollbacks_detected", "Times that a peer knew a newer version of this disk.", core.Counters.RollbacksDetected)
	emitCounter("disks_recovered", "Completed recoveries of an empty, corrupt or rolled-back disk.", core.Counters.DisksRecovered)
}

func convertFlag(flag bool) float64 {
	if flag {
		return 1
	}
	return 0
}
