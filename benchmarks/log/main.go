// Command log measures the replicated log alone, on five processes with fsync, beside etcd.
//
// It is a module of its own, which keeps the etcd client out of the product's dependencies.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"time"

	"github.com/alecthomas/kong"
)

const (
	nodeCount = 5
	keyCount  = 100_000
	valueSize = 128
	// connectionCount is the number of client connections to each node. A key uses one of them.
	connectionCount = 4
)

type clusterFlags struct {
	Directory string `help:"Parent of the data directories. The default is the temporary directory."`
	Etcd      string `help:"The etcd binary." default:"etcd"`
}

type throughputCommand struct {
	clusterFlags
	Systems  []string      `help:"Systems to measure." enum:"ordered,commutative,etcd" default:"ordered,commutative,etcd"`
	Workers  []int         `help:"Numbers of outstanding commands." default:"1,2048,24576"`
	Duration time.Duration `help:"Length of each measurement." default:"20s"`
}

type killCommand struct {
	clusterFlags
	Systems []string `help:"Systems to measure." enum:"ordered,commutative,etcd" default:"ordered,etcd"`
	Runs    int      `help:"Number of kills for each system." default:"5"`
}

type faultsCommand struct {
	clusterFlags
	Pattern string `arg:"" optional:"" help:"Regular expression that selects faults by name."`
}

func main() {
	var commands struct {
		Throughput throughputCommand `cmd:"" help:"Measure commands per second and latency in a closed loop."`
		Kill       killCommand       `cmd:"" help:"Measure the gap in commits when a node (etcd: the leader) is killed."`
		Faults     faultsCommand     `cmd:"" help:"Check the longest commit delay while one or two nodes fail and return."`
		Node       nodeCommand       `cmd:"" hidden:""`
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	parsed := kong.Parse(&commands, kong.BindTo(ctx, (*context.Context)(nil)))
	parsed.FatalIfErrorf(parsed.Run())
}

func (c *throughputCommand) Run(ctx context.Context) error {
	for _, workerCount := range c.Workers {
		for _, system := range c.Systems {
			err := c.runCluster(ctx, system, func(target *cluster) error {
				result, err := measureThroughput(ctx, target, workerCount, c.Duration)
				fmt.Printf("%-11s workers %5d  %s\n", system, workerCount, result)
				return err
			})
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *killCommand) Run(ctx context.Context) error {
	for range c.Runs {
		for _, system := range c.Systems {
			err := c.runCluster(ctx, system, func(target *cluster) error {
				faultyNode, err := target.findLeader(ctx)
				if err != nil {
					return err
				}
				gaps, err := measureGaps(ctx, target, []int{faultyNode}, func() error {
					defer time.Sleep(3 * time.Second)
					return target.killNode(faultyNode)
				}, target.client)
				if err == nil {
					fmt.Printf("%-11s longest gap %s\n", system, formatMilliseconds(gaps[0].longest))
				}
				return err
			})
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// runCluster runs measure on a new cluster of system.
func (f clusterFlags) runCluster(ctx context.Context, system string, measure func(*cluster) error) (err error) {
	directory, err := os.MkdirTemp(f.Directory, "smalti-log-")
	if err != nil {
		return err
	}
	target := &cluster{directory: directory}
	defer func() { err = errors.Join(err, target.stop()) }()
	if system == "etcd" {
		err = target.configureEtcd(f.Etcd)
	} else {
		err = target.configureSmalti(system)
	}
	if err == nil {
		err = target.start(ctx)
	}
	if err != nil {
		return fmt.Errorf("start %s: %w", system, err)
	}
	return measure(target)
}

func formatMilliseconds(duration time.Duration) string {
	return fmt.Sprintf("%7.2f ms", duration.Seconds()*1000)
}
