package metadatascale

import (
	"flag"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/test/metadataload"
)

var saturationDuration = flag.Duration("saturation", 0, "duration of each step of TestSaturation, which is skipped by default")

// saturationStep is a closed loop over the connections of the simulated servers.
type saturationStep struct {
	// uploaderCount loops each assign idsPerCall ids and commit them.
	uploaderCount, idsPerCall int
	// hasReads makes every server send one Sync call after another. A server has one
	// call in flight at any read rate, so that is the most load that reads can cause.
	hasReads bool
}

// TestSaturation finds the highest rates of the metadata tier.
func TestSaturation(t *testing.T) {
	if *saturationDuration == 0 {
		t.Skip("needs -saturation")
	}
	d := startDeployment(t, getConfiguredSize())
	for _, step := range []saturationStep{
		{2400, 1, false}, {9600, 1, false}, {38400, 1, false}, {9600, 16, false}, {38400, 16, false},
		{0, 0, true}, {600, 1, true}, {9600, 1, true}, {38400, 1, true},
	} {
		d.runSaturationStep(step)
	}
}

// closedLoop makes each call from the callback of the previous one, which leaves most cores to the nodes.
type closedLoop struct {
	traffic
	syncs     metadataload.Latencies
	isStopped atomic.Bool
	running   sync.WaitGroup
}

func (d *deployment) runSaturationStep(step saturationStep) {
	loop := &closedLoop{traffic: traffic{tokens: &d.tokens, idsPerAssign: uint32(step.idsPerCall)}}
	for index := range step.uploaderCount {
		loop.running.Add(1)
		loop.startUpload(d.servers[index%len(d.servers)].group.Clients()[0])
	}
	for _, server := range d.servers {
		if step.hasReads {
			loop.running.Add(1)
			loop.startSync(server.group.Clients()[0], &protocol.SyncRequest{Server: server.id})
		}
	}
	// The nodes adapt their prefetching to the rate.
	time.Sleep(2 * time.Second)
	start, before := time.Now(), d.sampleUsage()
	time.Sleep(*saturationDuration)
	end, after := time.Now(), d.sampleUsage()
	loop.isStopped.Store(true)
	loop.running.Wait()
	require.NoError(d.t, loop.verify())

	seconds := end.Sub(start).Seconds()
	getRate := func(name string) float64 { return (after[name] - before[name]) / seconds }
	summary := fmt.Sprintf("%d x %d ids:", step.uploaderCount, step.idsPerCall)
	if step.uploaderCount > 0 {
		summary += fmt.Sprintf(" %.0f uploads/s, p99 %.0f + %.0f ms;", getRate("smalti_metadata_commits_total"),
			loop.assigns.GetDistribution(start, end).GetMilliseconds(0.99), loop.commits.GetDistribution(start, end).GetMilliseconds(0.99))
	}
	if syncs := loop.syncs.GetDistribution(start, end); step.hasReads {
		summary += fmt.Sprintf(" %.0f syncs/s, p99 %.0f ms;", float64(len(syncs))/seconds, syncs.GetMilliseconds(0.99))
	}
	nodeCount := float64(len(d.nodes))
	d.t.Logf("%s node %.1f cores, log %.0f%% busy; generator %.1f cores", summary,
		getRate("process_cpu_seconds_total")/nodeCount, 100*getRate("smalti_log_busy_seconds_total")/nodeCount, getRate(generatorSeconds))
}

// generatorSeconds names the CPU time of this process.
const generatorSeconds = "generator_seconds"

// sampleUsage returns the sum of each metric over all nodes, and generatorSeconds.
func (d *deployment) sampleUsage() map[string]float64 {
	var usage syscall.Rusage
	require.NoError(d.t, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	sums := map[string]float64{generatorSeconds: time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()}
	for _, node := range d.nodes {
		for name, value := range d.scrape(node) {
			sums[name] += value
		}
	}
	return sums
}

// continueAfter records a call, and runs next unless the loop has ended. A failure ends it.
func (l *closedLoop) continueAfter(recorded *metadataload.Latencies, start time.Time, err error, next func()) {
	recorded.Record(start, err)
	if err != nil {
		l.reportWrongAnswer(fmt.Errorf("a call failed without a fault: %w", err))
	}
	if err != nil || l.isStopped.Load() {
		l.running.Done()
		return
	}
	next()
}

func (l *closedLoop) startUpload(client *rpc.Client) {
	start := time.Now()
	protocol.Assign.Start(client, &protocol.AssignRequest{IdCount: l.idsPerAssign}, func(response *protocol.AssignResponse, err error) {
		l.continueAfter(&l.assigns, start, err, func() { l.startCommit(client, l.newCommit(response)) })
	})
}

func (l *closedLoop) startCommit(client *rpc.Client, request *protocol.CommitRequest) {
	start := time.Now()
	protocol.Commit.Start(client, request, func(response *protocol.CommitResponse, err error) {
		l.checkCommit(request, response)
		l.continueAfter(&l.commits, start, err, func() { l.startUpload(client) })
	})
}

func (l *closedLoop) startSync(client *rpc.Client, request *protocol.SyncRequest) {
	start := time.Now()
	protocol.Sync.Start(client, request, func(response *protocol.SyncResponse, err error) {
		l.continueAfter(&l.syncs, start, err, func() {
			l.startSync(client, &protocol.SyncRequest{Server: request.Server, Cursor: response.Cursor})
		})
	})
}
