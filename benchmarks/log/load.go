package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"golang.org/x/sync/errgroup"
)

const warmupDuration = time.Second

// register is a key with one writer. It knows the range in which the stored version must lie.
type register struct {
	key                    uint64
	acknowledged, lastSent uint64
}

var errWrongAnswer = errors.New("wrong answer")

// putNext writes the next version. An ordered put must find the version of an earlier put, and none
// older than the last acknowledged: otherwise a command was lost, or applied twice.
func (r *register) putNext(ctx context.Context, c client, node int) error {
	r.lastSent++
	previous, err := c.put(ctx, node, r.key, r.lastSent)
	if err != nil {
		return err
	}
	if previous != unknownVersion && (previous < r.acknowledged || previous >= r.lastSent) {
		return fmt.Errorf("%w: put %d of key %d found version %d, expected at least %d", errWrongAnswer, r.lastSent, r.key, previous, r.acknowledged)
	}
	r.acknowledged = r.lastSent
	return nil
}

// verifyRegisters reads each register from the nodes in turn.
func verifyRegisters(ctx context.Context, target *cluster, registers []register) error {
	var nodes []int
	for node, process := range target.processes {
		if process != nil {
			nodes = append(nodes, node)
		}
	}
	var group errgroup.Group
	group.SetLimit(256)
	for index, r := range registers {
		group.Go(func() error {
			version, err := target.get(ctx, nodes[index%len(nodes)], r.key)
			if err == nil && (version < r.acknowledged || version > r.lastSent) {
				return fmt.Errorf("%w: key %d has version %d, expected %d to %d", errWrongAnswer, r.key, version, r.acknowledged, r.lastSent)
			}
			return err
		})
	}
	return group.Wait()
}

func newRegisters(count int) []register {
	registers := make([]register, count)
	for key := range registers {
		registers[key].key = uint64(key)
	}
	return registers
}

// latencyRecorder is a histogram of microseconds that many workers fill.
type latencyRecorder struct {
	mutex     sync.Mutex
	histogram *hdrhistogram.Histogram
}

func (r *latencyRecorder) record(latencies []time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, latency := range latencies {
		_ = r.histogram.RecordValue(min(latency, time.Minute).Microseconds())
	}
}

func (r *latencyRecorder) formatPercentile(percentile float64) string {
	return formatMilliseconds(time.Duration(r.histogram.ValueAtPercentile(percentile)) * time.Microsecond)
}

// measureThroughput runs a closed loop whose workers are spread over the nodes, starting at the
// leader. Each worker writes random keys of its own share. A failed put counts as one minute.
func measureThroughput(ctx context.Context, target *cluster, workerCount int, duration time.Duration) (string, error) {
	leader, err := target.findLeader(ctx)
	if err != nil {
		return "", err
	}
	registers, share := newRegisters(keyCount), keyCount/workerCount
	recorder := latencyRecorder{histogram: hdrhistogram.New(1, time.Minute.Microseconds(), 3)}
	var failureCount atomic.Int64
	start := time.Now().Add(warmupDuration)
	end := start.Add(duration)
	var group errgroup.Group
	for worker := range workerCount {
		group.Go(func() error {
			latencies := make([]time.Duration, 0, 256)
			defer func() { recorder.record(latencies) }()
			for sent := time.Now(); sent.Before(end) && ctx.Err() == nil; {
				err := registers[worker*share+rand.IntN(share)].putNext(context.WithoutCancel(ctx), target, (leader+worker)%nodeCount)
				if errors.Is(err, errWrongAnswer) {
					return err
				}
				now := time.Now()
				if err != nil {
					failureCount.Add(1)
					latencies = append(latencies, time.Minute)
				} else if sent.After(start) {
					latencies = append(latencies, now.Sub(sent))
				}
				if sent = now; len(latencies) == cap(latencies) {
					recorder.record(latencies)
					latencies = latencies[:0]
				}
			}
			return nil
		})
	}
	time.Sleep(time.Until(start))
	startCPU, startErr := target.measureCPUSeconds()
	loadErr := group.Wait()
	endCPU, endErr := target.measureCPUSeconds()
	count := float64(recorder.histogram.TotalCount() - failureCount.Load())
	summary := fmt.Sprintf("%8.0f commands/s  p50 %s  p99 %s  p99.9 %s  CPU %6.1f µs  failed %d", count/duration.Seconds(),
		recorder.formatPercentile(50), recorder.formatPercentile(99), recorder.formatPercentile(99.9),
		(endCPU-startCPU)/count*1e6, failureCount.Load())
	return summary, errors.Join(ctx.Err(), startErr, loadErr, endErr, verifyRegisters(ctx, target, registers))
}

// gapResult describes the writers of one client at the healthy nodes.
type gapResult struct {
	// longest is the longest time that one writer waited between two acknowledgments.
	longest      time.Duration
	failureCount int
}

// measureGaps runs inject while each client has four writers at every node, faulty nodes included.
func measureGaps(ctx context.Context, target *cluster, faultyNodes []int, inject func() error, clients ...client) ([]gapResult, error) {
	const writersPerClient = 4 * nodeCount
	registers := newRegisters(len(clients) * writersPerClient)
	results := make([]gapResult, len(registers))
	start := time.Now().Add(warmupDuration)
	var isStopped atomic.Bool
	var group errgroup.Group
	for writer := range registers {
		group.Go(func() error {
			for lastSuccess := start; !isStopped.Load(); {
				putCtx, cancel := context.WithTimeout(ctx, target.retryTimeout)
				err := registers[writer].putNext(putCtx, clients[writer/writersPerClient], writer%nodeCount)
				cancel()
				results[writer].longest = max(results[writer].longest, time.Since(lastSuccess))
				switch {
				case errors.Is(err, errWrongAnswer):
					return err
				case err != nil:
					results[writer].failureCount++
					time.Sleep(time.Millisecond)
				case time.Now().After(start):
					lastSuccess = time.Now()
				}
			}
			return nil
		})
	}
	time.Sleep(time.Until(start))
	err := inject()
	isStopped.Store(true)
	if err := errors.Join(ctx.Err(), err, group.Wait()); err != nil {
		return nil, err
	}
	totals := make([]gapResult, len(clients))
	for writer, result := range results {
		if total := &totals[writer/writersPerClient]; !slices.Contains(faultyNodes, writer%nodeCount) {
			total.longest = max(total.longest, result.longest)
			total.failureCount += result.failureCount
		}
	}
	return totals, verifyRegisters(ctx, target, registers)
}
