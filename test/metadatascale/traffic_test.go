package metadatascale

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/protocol"
	"github.com/mosaic-lens/smalti/internal/rpc"
)

const (
	trafficTick = time.Millisecond
	// The rates of the other requests, as divisors of the rate of assign calls.
	assignsPerLookup = 10
	assignsPerDelete = 20
	// trafficGroupCount spreads the calls over the nodes, since a group prefers one.
	trafficGroupCount = 20
	failedLatency     = time.Duration(math.MaxInt64)
)

// latencies records the calls of one kind. A failed call has infinite latency.
type latencies struct {
	mutex      sync.Mutex
	samples    []sample
	firstError error
}

// sample has no pointer, so that millions of them add nothing to a collection.
type sample struct {
	scheduled, latency time.Duration
}

var processStart = time.Now()

func (l *latencies) record(scheduled time.Time, err error) {
	latency := time.Since(scheduled)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err != nil {
		if latency = failedLatency; l.firstError == nil {
			l.firstError = err
		}
	}
	l.samples = append(l.samples, sample{scheduled.Sub(processStart), latency})
}

// distribution is a sorted list of latencies.
type distribution []time.Duration

// getDistribution returns the calls that were scheduled from start to end.
func (l *latencies) getDistribution(start, end time.Time) (sorted distribution) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	startOffset, endOffset := start.Sub(processStart), end.Sub(processStart)
	for _, sample := range l.samples {
		if sample.scheduled >= startOffset && sample.scheduled < endOffset {
			sorted = append(sorted, sample.latency)
		}
	}
	slices.Sort(sorted)
	return sorted
}

// listBySecond returns a quantile of each whole second, in milliseconds.
func (l *latencies) listBySecond(start, end time.Time, quantile float64) (milliseconds []float64) {
	for ; end.Sub(start) >= time.Second; start = start.Add(time.Second) {
		milliseconds = append(milliseconds, l.getDistribution(start, start.Add(time.Second)).getMilliseconds(quantile))
	}
	return milliseconds
}

func (d distribution) countFailures() int {
	position, _ := slices.BinarySearch(d, failedLatency)
	return len(d) - position
}

func (d distribution) getMilliseconds(quantile float64) float64 {
	if len(d) == 0 {
		return math.NaN()
	}
	latency := d[int(quantile*float64(len(d)-1))]
	if latency == failedLatency {
		return math.Inf(1)
	}
	return latency.Seconds() * 1000
}

func (d distribution) String() string {
	return fmt.Sprintf("%d calls, %d failed, p50 %.1f p99 %.1f p99.9 %.1f max %.0f ms", len(d), d.countFailures(),
		d.getMilliseconds(0.5), d.getMilliseconds(0.99), d.getMilliseconds(0.999), d.getMilliseconds(1))
}

// traffic is an open-loop load of assigns, each followed by the commit of its
// ids, with lookups and deletes of loaded files beside them.
type traffic struct {
	size                               size
	groups                             []*rpc.Group
	idsPerAssign                       uint32
	assigns, commits, lookups, deletes latencies
	start, end                         time.Time
	// stop ends the load, and waits for the calls in progress.
	stop func()

	mutex    sync.Mutex
	assigned []uint64
	// wrongAnswer is the first response that contradicts an earlier one.
	wrongAnswer error
}

func (d *deployment) startTraffic(assignCallsPerSecond int, idsPerAssign uint32) *traffic {
	load := &traffic{size: d.size, idsPerAssign: idsPerAssign}
	// Growing these while calls wait for their locks would show as latency.
	callCount := assignCallsPerSecond * int((*steadyDuration + time.Minute).Seconds())
	load.assigns.samples, load.commits.samples = make([]sample, 0, callCount), make([]sample, 0, callCount)
	load.assigned, load.start = make([]uint64, 0, callCount*int(idsPerAssign)), time.Now()
	pool := d.newPool()
	for range trafficGroupCount {
		load.groups = append(load.groups, rpc.NewGroup(pool, d.addresses))
	}
	ctx, cancel := context.WithCancel(context.Background())
	var calls sync.WaitGroup
	calls.Go(func() {
		for sentCount := 0; ctx.Err() == nil; time.Sleep(trafficTick) {
			for ; ; sentCount++ {
				scheduled := load.start.Add(time.Duration(sentCount) * time.Second / time.Duration(assignCallsPerSecond))
				if scheduled.After(time.Now()) {
					break
				}
				group := load.groups[sentCount%trafficGroupCount]
				calls.Go(func() { load.upload(group, scheduled) })
				if group = load.groups[rand.IntN(trafficGroupCount)]; sentCount%assignsPerLookup == 0 {
					calls.Go(func() { load.lookUp(group, scheduled) })
				}
				if sentCount%assignsPerDelete == 0 {
					calls.Go(func() { load.delete(group, scheduled) })
				}
			}
		}
	})
	load.stop = sync.OnceFunc(func() {
		load.end = time.Now()
		cancel()
		calls.Wait()
		pool.Close()
	})
	d.t.Cleanup(load.stop)
	return load
}

func (t *traffic) upload(group *rpc.Group, scheduled time.Time) {
	request := &protocol.AssignRequest{IdCount: t.idsPerAssign}
	if *namesRack {
		request.Rack = getRack(1 + rand.Uint32N(rackCount))
	}
	response, err := call(context.Background(), group, protocol.Assign, request)
	if t.assigns.record(scheduled, err); err != nil {
		return
	}
	commit := t.newCommit(response)
	scheduled = time.Now()
	committed, err := call(context.Background(), group, protocol.Commit, commit)
	t.commits.record(scheduled, err)
	t.checkCommit(commit, committed)
}

// newCommit records the ids of response as assigned, and returns their commit.
func (t *traffic) newCommit(response *protocol.AssignResponse) *protocol.CommitRequest {
	commit := new(protocol.CommitRequest)
	for _, run := range response.Runs {
		for index := range run.Macs {
			commit.Files = append(commit.Files, protocol.PackFile(run.Volume, run.FirstKey+uint32(index)))
			commit.FirstHolders, commit.SecondHolders = append(commit.FirstHolders, 1), append(commit.SecondHolders, 2)
		}
	}
	t.mutex.Lock()
	t.assigned = append(t.assigned, commit.Files...)
	t.mutex.Unlock()
	return commit
}

// checkCommit accepts a nil response.
func (t *traffic) checkCommit(commit *protocol.CommitRequest, committed *protocol.CommitResponse) {
	if slices.ContainsFunc(committed.GetStates(), func(state protocol.FileState) bool { return state != protocol.FileState_FILE_STATE_SAVED }) {
		t.reportWrongAnswer(fmt.Errorf("commit of %x returned %v", commit.Files, committed.States))
	}
}

func (t *traffic) lookUp(group *rpc.Group, scheduled time.Time) {
	volume := 1 + rand.Uint32N(t.size.volumeCount)
	response, err := call(context.Background(), group, protocol.Lookup, &protocol.LookupRequest{Volume: volume})
	if t.lookups.record(scheduled, err); err == nil && len(response.Locations) != 3 {
		t.reportWrongAnswer(fmt.Errorf("volume %d has the locations %v", volume, response.Locations))
	}
}

// delete uses odd keys only, which leaves the even ones for verifyLoadedFiles.
func (t *traffic) delete(group *rpc.Group, scheduled time.Time) {
	file := protocol.PackFile(1+rand.Uint32N(t.size.volumeCount), rand.Uint32N(t.size.filesPerVolume-1)|1)
	_, err := call(context.Background(), group, protocol.Delete, &protocol.DeleteRequest{Files: []uint64{file}})
	t.deletes.record(scheduled, err)
}

func (t *traffic) reportWrongAnswer(err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.wrongAnswer == nil {
		t.wrongAnswer = err
	}
}

// verify returns an error for a wrong answer or an id that was assigned twice.
func (t *traffic) verify() error {
	slices.Sort(t.assigned)
	if count := len(t.assigned); len(slices.Compact(t.assigned)) != count {
		return fmt.Errorf("%d assigned ids are not distinct", count)
	}
	return t.wrongAnswer
}
