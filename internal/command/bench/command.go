// Package bench is a load generator that verifies every answer.
//
// In an open loop, latency runs from the scheduled send time, so a stall counts
// against every request that it delays. A failed request has infinite latency.
package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/mosaic-lens/smalti/client"
)

// Command holds the flags of "smalti bench".
type Command struct {
	Protocol    string        `default:"client" enum:"client,client-http,http,seaweedfs" help:"client: the Go client. client-http: the same, with content over HTTP. http: a plain HTTP client. seaweedfs: that HTTP client against SeaweedFS, with fsync=true."`
	Mix         Mix           `default:"upload" help:"Operations with optional weights, such as upload=20,read=20,delete=1. One of assign, upload, read, range, lookup, delete."`
	Sizes       Sizes         `default:"4KiB" help:"File sizes or log-uniform ranges with optional weights, such as 1KiB-16KiB=99,1MiB=1."`
	Collection  string        `env:"-" placeholder:"NAME" help:"Collection of the uploads. Reads need a public one."`
	Rate        int           `help:"Operations per second, in an open loop. 0 runs a closed loop."`
	Concurrency int           `help:"Limit of operations in flight (default: 256 in a closed loop, 4096 in an open loop)."`
	Connections int           `help:"Limit of HTTP connections to each node (default: none in a closed loop, 512 in an open loop)."`
	MaxDelay    time.Duration `help:"In an open loop, fail an operation unsent if --concurrency has delayed it for this long (default: --timeout)."`
	RetryAfter  bool          `help:"Obey the Retry-After of a 503 instead of retrying after 20 ms with backoff (http and seaweedfs)."`
	Duration    time.Duration `default:"10s" help:"Length of the measurement."`
	Warmup      time.Duration `default:"1s" help:"Load before the measurement."`
	Timeout     time.Duration `default:"10s" help:"Time after which an operation has failed."`
	Preload     int           `default:"1000" help:"Files to upload first, if the mix needs files."`
	Zipf        float64       `default:"0.99" help:"Exponent of the files' popularity. 0 is uniform."`
	RangeSize   Size          `default:"256KiB" help:"Length of a range read."`
	Multipart   bool          `help:"Upload by multipart POST instead of PUT (http and seaweedfs)."`
	ReadBack    bool          `help:"Afterwards, read every file that the run saved or deleted."`
	Interval    time.Duration `default:"1s" help:"Resolution of the timeline."`
	GCPercent   int           `name:"gc-percent" default:"800" help:"GOGC of the generator, whose collections add to the measured latency. Use --gc-percent=-1 for none, if memory allows."`
	Threads     int           `help:"Threads of the generator (default: all cores). Lower it if the servers share the machine: a collection occupies every thread."`
	Seed        uint64        `help:"Seed of the workload (default: random)."`
	JSON        bool          `name:"json" help:"Print the report as JSON."`
}

// Help is the long help of the command.
func (*Command) Help() string {
	return `Examples:

    smalti bench --rate 5000 --duration 30s
    smalti bench --mix upload=20,read=20,delete=1 --sizes 1KiB-16KiB --read-back
    smalti bench --protocol http --mix read --preload 100000`
}

func (c *Command) check() error {
	if c.Rate < 0 || c.Concurrency < 0 || c.Connections < 0 || c.MaxDelay < 0 || c.Preload < 0 || c.Zipf < 0 || c.Warmup < 0 {
		return errors.New("--rate, --concurrency, --connections, --max-delay, --preload, --zipf and --warmup must not be negative")
	}
	if c.Duration <= 0 || c.Timeout <= 0 || c.Interval <= 0 || c.RangeSize <= 0 {
		return errors.New("--duration, --timeout, --interval and --range-size must be positive")
	}
	if count := c.Duration / c.Interval; count > maxIntervalCount {
		return fmt.Errorf("--duration %v has %d intervals of %v; the limit is %d", c.Duration, count, c.Interval, maxIntervalCount)
	}
	return nil
}

// Execute runs the workload and prints its report. It returns an error if an
// operation failed or an answer was wrong.
func (c *Command) Execute(ctx context.Context, config client.Config, output io.Writer) error {
	report, err := c.Measure(ctx, config, func() {})
	if err != nil {
		return err
	}
	if c.JSON {
		err = json.NewEncoder(output).Encode(report)
	} else {
		err = report.WriteTable(output)
	}
	return errors.Join(err, report.Check())
}
