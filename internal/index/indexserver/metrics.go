package indexserver

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/mosaic-lens/smalti/internal/index/indexnode"
	"github.com/mosaic-lens/smalti/internal/index/indexrpc"
)

func registerMetrics(registerer prometheus.Registerer, node *indexnode.Node) {
	registerer.MustRegister(prometheus.CollectorFunc(func(metrics chan<- prometheus.Metric) {
		addMetric := func(name string, kind prometheus.ValueType, value float64, help string) {
			metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, nil), kind, value)
		}
		status, serving := node.GetStatus(), 0.0
		if status.Phase == indexrpc.NodeStatus_SERVING {
			serving = 1
		}
		addMetric("smalti_index_serving", prometheus.GaugeValue, serving, "1 if the node votes, reaches a majority and has applied the log.")
		addMetric("smalti_index_applied_sequence", prometheus.GaugeValue, float64(status.AppliedSequence), "Number of commands in the store.")
		addMetric("smalti_index_garbage_lag_seconds", prometheus.GaugeValue, float64(status.GarbageLagMs)/1000, "How long the oldest garbage file has been due for deletion.")
		addMetric("smalti_index_archive_lag_seconds", prometheus.GaugeValue, float64(status.ArchiveLagMs)/1000, "Age of the oldest change that the node does not know to be in a restore point.")
		addMetric("smalti_index_deleted_files_total", prometheus.CounterValue, float64(status.DeletedFileCount), "Garbage files that this node has deleted.")
		addMetric("smalti_index_fetched_commands_total", prometheus.CounterValue, float64(status.FetchedCommandCount), "Commands read from the journals of peers.")
		addMetric("smalti_index_copied_checkpoints_total", prometheus.CounterValue, float64(status.CopiedCheckpointCount), "Checkpoints copied from peers.")
	}))
}
