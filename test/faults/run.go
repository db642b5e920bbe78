// Package faults checks Smalti's promises while nodes fail under load. Its own
// tests follow seeded random schedules; a scripted test elsewhere can use Run:
//
//	run := faults.StartRun(t, c, workload.Config{})
//	fault := run.BeginFault("kill", c.MetadataNodes[0])
//	cluster.Kill(c.MetadataNodes[0])
//	run.WaitForUploads(100)
//	cluster.Launch(c.MetadataNodes[0])
//	fault.End()
//	run.Finish()
package faults

import (
	"context"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/cluster"
	"github.com/mosaic-lens/smalti/test/history"
	"github.com/mosaic-lens/smalti/test/workload"
)

// These timeouts detect a cluster that has stopped; they are no speed assertions.
const (
	progressTimeout = time.Minute
	repairTimeout   = 3 * time.Minute
)

// Run is a recorded workload on a test cluster.
type Run struct {
	*workload.Workload
	Cluster *cluster.Cluster

	t           testing.TB
	stopLoad    func()
	monitor     *history.Monitor
	historyPath string
	report      *history.Report
}

// StartRun starts the load in the background. It fills in config's addresses and credentials.
func StartRun(t testing.TB, c *cluster.Cluster, config workload.Config) *Run {
	t.Helper()
	config.MetadataAddresses = cluster.ListAddresses(c.MetadataNodes)
	config.VolumeAddresses = cluster.ListAddresses(c.VolumeServers)
	config.TLS, config.Token, config.AdminEnvironment = c.TLS, c.Token, c.ListCredentialVariables()
	load, err := workload.New(config)
	require.NoError(t, err)
	for _, node := range c.Nodes() {
		load.Recorder.NameNode(node.Address, node.Name())
	}

	file, err := os.CreateTemp("", "smalti-history-")
	require.NoError(t, err)
	require.NoError(t, file.Close())
	monitor, err := history.StartMonitor(load.Recorder, file.Name(), t.Logf)
	require.NoError(t, err)

	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { load.Run(ctx) })
	r := &Run{Workload: load, Cluster: c, t: t, monitor: monitor, historyPath: file.Name()}
	r.stopLoad = func() {
		cancel()
		running.Wait()
	}
	t.Cleanup(func() {
		if r.report == nil { // the history often explains an early failure
			r.checkHistory()
		}
		assert.NoError(t, load.Close())
	})
	return r
}

// WaitForUploads waits until uploadCount more files have been saved.
func (r *Run) WaitForUploads(uploadCount int64) {
	r.t.Helper()
	expectedCount := r.GetSavedCount() + uploadCount
	cluster.WaitUntil(r.t, progressTimeout, "more files are saved", func() bool { return r.GetSavedCount() >= expectedCount })
}

// WaitForRepair waits until every volume has three complete replicas. Every
// metadata node must be up.
func (r *Run) WaitForRepair() {
	r.t.Helper()
	cluster.WaitUntilReady(r.Cluster.MetadataNodes...)
	for _, node := range r.Cluster.MetadataNodes {
		cluster.WaitUntil(r.t, repairTimeout, node.Name()+" reports no missing disk and no degraded volume", func() bool {
			return node.ReadMetric("smalti_cluster_missing_disks") == 0 && node.ReadMetric("smalti_cluster_degraded_volumes") == 0
		})
	}
}

// StopLoad stops the background load and waits for its last requests.
func (r *Run) StopLoad() { r.stopLoad() }

// Finish stops the load, reads every file from each of its replicas, and checks
// the history. Every node must be up. A safety violation fails the test; the
// caller decides whether the report's other violations do.
func (r *Run) Finish() *history.Report {
	r.t.Helper()
	r.StopLoad()
	assert.NoError(r.t, r.Audit())
	r.checkHistory()
	return r.report
}

func (r *Run) checkHistory() {
	r.t.Helper()
	r.StopLoad()
	var err error
	r.report, err = r.monitor.Finish()
	assert.NoError(r.t, err)
	r.t.Log(r.report)
	assert.Empty(r.t, r.report.ListSafetyViolations())
	if r.t.Failed() || len(r.report.ViolationCounts) > 0 {
		r.t.Logf("the history is in %s", r.historyPath)
	} else {
		assert.NoError(r.t, os.Remove(r.historyPath))
	}
}

// Fault declares to the checker which nodes are excused from answering, and
// for how long. It injects nothing itself.
type Fault struct {
	run   *Run
	nodes []*cluster.Node
	entry history.Fault
	index int // of entry in the recorder
}

// BeginFault declares that nodes are about to be impaired. All other nodes
// must keep serving.
func (r *Run) BeginFault(kind string, nodes ...*cluster.Node) *Fault {
	f := &Fault{run: r, nodes: nodes, entry: history.Fault{Kind: kind, Start: r.Recorder.Now(), End: history.Never}}
	for _, node := range nodes {
		f.entry.Nodes = append(f.entry.Nodes, r.Recorder.IdentifyNode(node.Address))
	}
	f.index = r.Recorder.BeginFault(f.entry)
	return f
}

// BeginOutage declares a fault during which no node has to serve.
func (r *Run) BeginOutage(kind string) *Fault {
	r.AllowUndecidedFiles()
	f := r.BeginFault(kind)
	f.nodes, f.entry.Outage = r.Cluster.Nodes(), true
	f.publish()
	return f
}

// RequireRefusals declares that the fault's nodes cannot reach a metadata
// majority, from now until the returned function is called. They must refuse
// writes in that time, and quickly.
func (f *Fault) RequireRefusals() (stop func()) {
	f.entry.CutStart, f.entry.CutEnd = f.run.Recorder.Now(), history.Never
	f.publish()
	return func() {
		f.entry.CutEnd = f.run.Recorder.Now()
		f.publish()
	}
}

// ExpectRepair declares that the fault loses the disks of its nodes. If one is a
// volume server, the fault lasts until its replicas are replaced, since the
// loss of a second disk before then is beyond the promises.
func (f *Fault) ExpectRepair() {
	f.entry.CausesRepair = slices.ContainsFunc(f.nodes, func(node *cluster.Node) bool { return node.Role == cluster.RoleVolume })
	f.publish()
}

// End waits until the fault's nodes are ready, and ends their excuse.
func (f *Fault) End() {
	f.run.t.Helper()
	if f.entry.CausesRepair {
		cluster.WaitUntilReady(f.nodes...)
		f.run.WaitForRepair()
	}
	f.endWhenServing()
}

// endWhenServing is End without the wait for a repair.
func (f *Fault) endWhenServing() {
	f.run.t.Helper()
	cluster.WaitUntilReady(f.nodes...)
	if f.entry.Outage {
		f.run.WaitForUploads(10)
	}
	f.recordEnd()
}

func (f *Fault) recordEnd() {
	f.entry.End = f.run.Recorder.Now()
	f.publish()
}

func (f *Fault) publish() { f.run.Recorder.UpdateFault(f.index, f.entry) }
