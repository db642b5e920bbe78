package main

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"syscall"
	"time"

	"github.com/mosaic-lens/smalti/internal/log/replog"
)

// maxCommitDelay is the promised bound on a commit at a healthy node.
const maxCommitDelay = time.Second

// fault impairs nodes for duration, restores them for the same time, and repeats that.
type fault struct {
	name        string
	begin, end  func(target *cluster, node int) error
	duration    time.Duration
	repeatCount int
}

func sendSignal(signal syscall.Signal) func(*cluster, int) error {
	return func(target *cluster, node int) error { return target.processes[node].Process.Signal(signal) }
}

var (
	pauseNode, resumeNode = sendSignal(syscall.SIGSTOP), sendSignal(syscall.SIGCONT)

	faults = []fault{
		{"none", sendSignal(0), sendSignal(0), 2 * time.Second, 1},
		{"crash", (*cluster).killNode, (*cluster).launchNode, 2 * time.Second, 1},
		{"crash-loop", (*cluster).killNode, (*cluster).launchNode, 300 * time.Millisecond, 5},
		{"pause-20ms", pauseNode, resumeNode, 20 * time.Millisecond, 1},
		{"pause-200ms", pauseNode, resumeNode, 200 * time.Millisecond, 1},
		{"pause-2s", pauseNode, resumeNode, 2 * time.Second, 1},
		{"pause-10s", pauseNode, resumeNode, 10 * time.Second, 1},
		{"flap-40ms", pauseNode, resumeNode, 40 * time.Millisecond, 40},
		{"slow-disk", sendSignal(syscall.SIGUSR1), sendSignal(syscall.SIGUSR2), 3 * time.Second, 1},
	}
)

// inject returns once the faulty nodes commit again, so that the measurement covers their return.
func (f fault) inject(ctx context.Context, target *cluster, faultyNodes []int) error {
	changeFaultyNodes := func(change func(*cluster, int) error) (err error) {
		for _, node := range faultyNodes {
			err = errors.Join(err, change(target, node))
		}
		return err
	}
	for repeat := range f.repeatCount {
		if repeat > 0 {
			time.Sleep(f.duration)
		}
		if err := changeFaultyNodes(f.begin); err != nil {
			return err
		}
		time.Sleep(f.duration)
		if err := changeFaultyNodes(f.end); err != nil {
			return err
		}
	}
	defer time.Sleep(500 * time.Millisecond)
	return target.waitUntilServing(ctx)
}

func (c *faultsCommand) Run(ctx context.Context) error {
	pattern, err := regexp.Compile(c.Pattern)
	if err != nil {
		return err
	}
	var violations error
	fmt.Println("longest commit delay at a healthy node")
	for _, f := range faults {
		if !pattern.MatchString(f.name) {
			continue
		}
		// Adjacent faulty nodes are the worse case: the second is the first one's preferred revoker.
		for _, faultyNodes := range [][]int{{0}, {0, 1}} {
			err := c.runCluster(ctx, "ordered", func(target *cluster) error {
				commutative := target.client.(smaltiClient)
				commutative.procedure = putProcedures[replog.Commutative]
				gaps, err := measureGaps(ctx, target, faultyNodes, func() error { return f.inject(ctx, target, faultyNodes) }, target.client, commutative)
				if err != nil {
					return err
				}
				failureCount := gaps[0].failureCount + gaps[1].failureCount
				fmt.Printf("%-12s nodes %d  ordered %s  commutative %s  failed %d\n",
					f.name, len(faultyNodes), formatMilliseconds(gaps[0].longest), formatMilliseconds(gaps[1].longest), failureCount)
				if failureCount > 0 || max(gaps[0].longest, gaps[1].longest) >= maxCommitDelay {
					violations = errors.Join(violations, fmt.Errorf("%s of nodes %v failed a commit or delayed it by %v", f.name, faultyNodes, maxCommitDelay))
				}
				return nil
			})
			if err != nil {
				return fmt.Errorf("%s of nodes %v: %w", f.name, faultyNodes, err)
			}
		}
	}
	return violations
}
