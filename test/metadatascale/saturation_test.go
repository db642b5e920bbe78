package metadatascale

import (
	"flag"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/protocol"
	"github.com/mosaic-lens/smalti/internal/rpc"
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
		{600, 1, false}, {2400, 1, false}, {9600, 1, false}, {2400, 16, false}, {9600, 16, false},
		{0, 0, true}, {600, 1, true}, {2400, 1, true}, {9600, 1, true}, {2400, 16, true},
	} {
		d.runSaturationStep(step)
	}
}

// closedLoop makes each call from the callback of the previous one, which leaves most cores to the nodes.
type closedLoop struct {
	traffic
	syncs     latencies
	isStopped atomic.Bool
	running   sync.WaitGroup
}

func (d *deployment) runSaturationStep(step saturationStep) {
	loop := &closedLoop{traffic: traffic{idsPerAssign: uint32(step.idsPerCall)}}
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
	start, startCPU, startIDs := time.Now(), d.sumMetric("process_cpu_seconds_total"), d.sumMetric("smalti_metadata_commits_total")
	time.Sleep(*saturationDuration)
	end, endCPU, endIDs := time.Now(), d.sumMetric("process_cpu_seconds_total"), d.sumMetric("smalti_metadata_commits_total")
	loop.isStopped.Store(true)
	loop.running.Wait()
	require.NoError(d.t, loop.verify())

	seconds := end.Sub(start).Seconds()
	assigns, commits, syncs := loop.assigns.getDistribution(start, end), loop.commits.getDistribution(start, end), loop.syncs.getDistribution(start, end)
	d.t.Logf("%d x %d ids: %.0f uploads/s, p99 %.0f + %.0f ms; %.0f syncs/s, p50 %.1f p99 %.1f ms; %d failed; %.1f cores per node",
		step.uploaderCount, step.idsPerCall, (endIDs-startIDs)/seconds, assigns.getMilliseconds(0.99), commits.getMilliseconds(0.99),
		float64(len(syncs))/seconds, syncs.getMilliseconds(0.5), syncs.getMilliseconds(0.99),
		assigns.countFailures()+commits.countFailures()+syncs.countFailures(), (endCPU-startCPU)/seconds/float64(len(d.nodes)))
}

// continueAfter records a call, and runs next unless the loop has ended. A failure ends it.
func (l *closedLoop) continueAfter(recorded *latencies, start time.Time, err error, next func()) {
	if recorded.record(start, err); err != nil {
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
