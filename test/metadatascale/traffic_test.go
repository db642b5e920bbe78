package metadatascale

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/test/metadataload"
)

const (
	trafficTick = time.Millisecond
	// The rates of the other requests, as divisors of the rate of assign calls.
	assignsPerLookup = 10
	assignsPerDelete = 20
	// trafficGroupCount spreads the calls over the nodes, since a group prefers one.
	trafficGroupCount = 20
)

// traffic is an open-loop load of assigns, each followed by the commit of its
// ids, with lookups and deletes of loaded files beside them.
type traffic struct {
	size                               size
	tokens                             *fencingTokens
	groups                             []*rpc.Group
	idsPerAssign                       uint32
	assigns, commits, lookups, deletes metadataload.Latencies
	start, end                         time.Time
	// stop ends the load, and waits for the calls in progress.
	stop func()

	// areServersRestarting is set while a commit may have the fencing token of a previous process.
	areServersRestarting atomic.Bool

	mutex    sync.Mutex
	assigned []uint64
	// wrongAnswer is the first response that contradicts an earlier one.
	wrongAnswer error
}

func (d *deployment) startTraffic(assignCallsPerSecond int, idsPerAssign uint32) *traffic {
	load := &traffic{size: d.size, tokens: &d.tokens, idsPerAssign: idsPerAssign}
	// Growing these while calls wait for their locks would show as latency.
	callCount := assignCallsPerSecond * int((*steadyDuration + time.Minute).Seconds())
	load.assigns.Grow(callCount)
	load.commits.Grow(callCount)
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
	t.assigns.Record(scheduled, err)
	if err != nil {
		return
	}
	err = t.tokens.waitForVolumes(response)
	commit := t.newCommit(response)
	if err != nil {
		t.commits.Record(scheduled, err)
		return
	}
	scheduled = time.Now()
	committed, err := call(context.Background(), group, protocol.Commit, commit)
	if t.areServersRestarting.Load() && slices.Contains(committed.GetStates(), protocol.FileState_FILE_STATE_SUPERSEDED) {
		committed, err = nil, metadata.ErrSuperseded
	}
	t.commits.Record(scheduled, err)
	t.checkCommit(commit, committed)
}

// newCommit records the ids of response as assigned, and returns their commit.
func (t *traffic) newCommit(response *protocol.AssignResponse) *protocol.CommitRequest {
	commit := metadataload.NewCommit(response)
	for _, run := range response.Runs {
		firstToken, secondToken := t.tokens.get(run.Volume, 1), t.tokens.get(run.Volume, 2)
		for range run.Macs {
			commit.FirstTokens, commit.SecondTokens = append(commit.FirstTokens, firstToken), append(commit.SecondTokens, secondToken)
		}
	}
	t.mutex.Lock()
	t.assigned = append(t.assigned, commit.Files...)
	t.mutex.Unlock()
	return commit
}

// checkCommit accepts a nil response.
func (t *traffic) checkCommit(commit *protocol.CommitRequest, committed *protocol.CommitResponse) {
	if err := metadataload.CheckCommit(commit, committed); err != nil {
		t.reportWrongAnswer(err)
	}
}

func (t *traffic) lookUp(group *rpc.Group, scheduled time.Time) {
	volume := 1 + rand.Uint32N(t.size.volumeCount)
	response, err := call(context.Background(), group, protocol.Lookup, &protocol.LookupRequest{Volume: volume})
	t.lookups.Record(scheduled, err)
	if err == nil && len(response.Locations) != 3 {
		t.reportWrongAnswer(fmt.Errorf("volume %d has the locations %v", volume, response.Locations))
	}
}

// delete uses odd keys only, which leaves the even ones for verifyLoadedFiles.
func (t *traffic) delete(group *rpc.Group, scheduled time.Time) {
	file := protocol.PackFile(1+rand.Uint32N(t.size.volumeCount), rand.Uint32N(t.size.filesPerVolume-1)|1)
	_, err := call(context.Background(), group, protocol.Delete, &protocol.DeleteRequest{Files: []uint64{file}, IsRepeat: true})
	t.deletes.Record(scheduled, err)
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
