// Compare measures Smalti and SeaweedFS side by side, with one load generator.
// By default every run has a new cluster, and the systems alternate.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/command/bench"
)

type command struct {
	Scenarios []regexp.Regexp `arg:"" default:"." help:"Patterns of the scenarios to run, in this order."`
	Protocols []string        `default:"client,client-http,http,raw,seaweedfs" help:"The values of 'smalti bench --protocol' to run. raw: synced appends to plain files, beside each upload scenario."`
	Runs      int             `default:"3"`
	Duration  time.Duration   `default:"20s" help:"Length of a run, unless its scenario sets one."`
	Extra     string          `help:"More flags for 'smalti bench', which override the scenario's."`
	Smalti    string          `default:"bin/smalti" type:"path"`
	Diskbench string          `default:"bin/diskbench" type:"path"`
	Weed      string          `default:"weed"`
	Output    string          `default:"dist/compare" help:"Directory for the reports and timelines."`
	Reuse     bool            `help:"Keep a cluster for the next run of the same system and size. It saves SeaweedFS's start-up of 18 s."`

	current *cluster
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	var c command
	kong.Parse(&c).FatalIfErrorf(c.run(ctx))
}

func (c *command) run(ctx context.Context) (err error) {
	defer func() { err = errors.Join(err, c.stopCluster()) }()
	if err := os.MkdirAll(c.Output, 0o755); err != nil {
		return err
	}
	selected, err := selectScenarios(c.Scenarios)
	if err != nil {
		return err
	}
	for _, s := range selected {
		for run := range c.Runs {
			for _, protocol := range s.protocols {
				if !slices.Contains(c.Protocols, protocol) {
					continue
				}
				name := fmt.Sprintf("%s.%s.%d", s.name, protocol, run+1)
				if protocol == rawProtocol {
					err = c.measureRaw(ctx, name)
				} else {
					err = c.measure(ctx, s, protocol, name)
				}
				if err != nil {
					return fmt.Errorf("%s: %w", name, err)
				}
			}
		}
	}
	return nil
}

func (c *command) stopCluster() error {
	if c.current == nil {
		return nil
	}
	defer func() { c.current = nil }()
	return c.current.stop()
}

func (c *command) prepareCluster(ctx context.Context, s scenario, isSeaweedFS bool) error {
	kind := clusterKind{isSeaweedFS, s.volumeServerCount, len(s.faults) > 0, s.isCold() && !isSeaweedFS, s.hasTinyVolumes()}
	if c.Reuse && c.current != nil && c.current.kind == kind && !kind.hasFaults {
		syscall.Sync()
		return nil
	}
	if err := c.stopCluster(); err != nil {
		return err
	}
	directory, err := os.MkdirTemp("", "smalti-compare-")
	if err != nil {
		return err
	}
	c.current = &cluster{kind: kind, directory: directory}
	if isSeaweedFS {
		return c.current.startSeaweedFS(ctx, c.Weed, s.volumeServerCount)
	}
	return c.current.startSmalti(ctx, c.Smalti, s.volumeServerCount)
}

func (c *command) measure(ctx context.Context, s scenario, protocol, name string) error {
	var load bench.Command
	flags := fmt.Sprintf("--protocol %s --duration %v %s %s", protocol, c.Duration, s.flags, c.Extra)
	if _, err := kong.Must(&load).Parse(strings.Fields(flags)); err != nil {
		return err
	}
	if err := c.prepareCluster(ctx, s, protocol == "seaweedfs"); err != nil {
		return err
	}
	target := c.current

	if s.isCold() {
		evictionCtx, stop := context.WithCancel(ctx)
		defer stop()
		go target.evictContinuously(evictionCtx)
	}

	var usage serverUsage
	var disk diskUsage
	observed := make(chan error, 1)
	report, err := load.Measure(ctx, client.Config{Addresses: target.addresses}, func() {
		end := time.After(load.Duration)
		getWriteRates := sampleWriteRates(target.directory, load.Duration)
		var err error
		if len(s.faults) > 0 {
			err = injectFaults(target, s.faults)
			<-end
		} else {
			usage, err = target.measureUsage(end)
		}
		disk = diskUsage{float64(usage.readBytes) / load.Duration.Seconds(), getWriteRates()}
		observed <- err
	})
	if err = errors.Join(err, ctx.Err()); err != nil {
		return err
	}
	if err := <-observed; err != nil {
		return err
	}
	printReport(name, s, report, load.Interval, usage.cpuSeconds, disk)
	return writeReport(filepath.Join(c.Output, name), report)
}

// printReport prints the first operation of the mix; the others only if they failed.
func printReport(name string, s scenario, report *bench.Report, faultWindow time.Duration, cpuSeconds float64, disk diskUsage) {
	if err := report.Check(); err != nil {
		fmt.Printf("%s: %.200v\n", name, err)
	}
	if len(report.Results) == 0 {
		return
	}
	r := report.Results[0]
	fmt.Printf("%s %.0f/s %.0fMB/s p50=%.1f p99=%.1f p99.9=%.1f gap=%.0f", name, r.PerSecond, r.MegabytesPerSecond, r.P50, r.P99, r.P999, r.LongestGap)
	if len(s.faults) == 0 {
		fmt.Printf(" cpu=%.1fus", cpuSeconds*1e6/float64(r.Succeeded))
	}
	if s.isCold() {
		fmt.Printf(" disk=%.0fMB/s", disk.readRate/1e6)
	}
	if r.Operation == bench.Upload.String() {
		fmt.Print(formatWriteRates("device", disk.writeRates))
	}
	for _, interval := range r.Timeline {
		for _, f := range s.faults {
			if f.at.Seconds() == interval.Second {
				fmt.Printf(" %s=%.1f", f.name, interval.P999)
				fmt.Print(formatWriteRates(f.name+"-device", disk.getWriteRates(f.at, faultWindow)))
			}
		}
	}
	fmt.Println()
}

// writeReport writes the whole report, and the first timeline in gnuplot's format.
func writeReport(path string, report *bench.Report) error {
	encoded, err := json.Marshal(report)
	if err != nil {
		return err
	}
	timeline := []byte("# second p50 p99.9 failed\n")
	for _, result := range report.Results[:min(1, len(report.Results))] {
		for _, i := range result.Timeline {
			timeline = fmt.Appendf(timeline, "%g %g %g %d\n", i.Second, min(i.P50, 1e9), min(i.P999, 1e9), i.Failed)
		}
	}
	return errors.Join(os.WriteFile(path+".json", encoded, 0o644), os.WriteFile(path+".dat", timeline, 0o644))
}
