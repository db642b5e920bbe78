// Command recorder checks a cluster that runs on other machines. `record` loads
// the cluster and saves the history, while something else injects faults.
// `check` verifies that history, given a list of those faults.
package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"os/signal"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/mosaic-lens/smalti/test/history"
	"github.com/mosaic-lens/smalti/test/workload"
)

type recordCommand struct {
	Metadata        []string      `required:"" help:"HTTP addresses of all metadata nodes."`
	Volume          []string      `required:"" help:"HTTP addresses of all volume servers."`
	Gateway         []string      `help:"Addresses of gateways on loopback, which get half of the HTTP requests."`
	CAFile          string        `name:"ca-file" type:"existingfile" env:"SMALTI_CA_FILE" help:"Certificate authority of the cluster. Enables TLS."`
	Token           string        `env:"SMALTI_TOKEN" help:"A token with the api scope, or with admin for --binary."`
	Duration        time.Duration `default:"20m" help:"How long to load the cluster; SIGINT ends the load early."`
	Rate            int           `default:"2000" help:"Scenarios per second, of about 3 requests each."`
	BulkRate        int           `help:"Further small files per second that are uploaded, read and deleted."`
	BulkHTTPPercent int           `name:"bulk-http-percent" help:"Share of --bulk-rate that uses HTTP instead of the Go client."`
	MediaRate       int           `help:"Further scenarios per second on photos and videos."`
	Probes          bool          `help:"Also send colliding contents and requests without permission, and with --binary check the status."`
	LiveBytes       int64         `default:"1073741824" help:"Stored size above which uploads are followed by deletes."`
	Seed            uint64        `default:"1" help:"Seed of the load."`
	Binary          string        `type:"existingfile" help:"The smalti binary. If set, the load includes moves, seals and compactions, with the credentials in the environment."`
	History         string        `arg:"" help:"Path of the history to write."`
}

// Run loads the cluster, then reads every file from each of its replicas. The
// progress that it prints takes no fault into account; check gives the verdict.
func (c *recordCommand) Run() error {
	tlsConfig, err := c.loadTLSConfig()
	if err != nil {
		return err
	}
	load, err := workload.New(workload.Config{
		TLS: tlsConfig, Token: c.Token,
		MetadataAddresses: c.Metadata, VolumeAddresses: c.Volume, GatewayAddresses: c.Gateway, Seed: c.Seed,
		Rate: c.Rate, BulkRate: c.BulkRate, BulkHTTPPercent: c.BulkHTTPPercent, MediaRate: c.MediaRate,
		MaxLiveBytes: c.LiveBytes, AdminBinary: c.Binary,
	})
	if err != nil {
		return err
	}
	monitor, err := history.StartMonitor(load.Recorder, c.History, log.Printf)
	if err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	ctx, cancel := context.WithTimeout(ctx, c.Duration)
	defer cancel()
	var running sync.WaitGroup
	if c.Probes {
		load.EnableProbes()
		if c.Binary != "" {
			running.Go(func() { load.PollStatus(ctx, nil) })
		}
	}
	load.Run(ctx)
	running.Wait()
	auditErr := load.Audit()
	_, err = monitor.Finish()
	return errors.Join(auditErr, err, load.Close())
}

func (c *recordCommand) loadTLSConfig() (*tls.Config, error) {
	if c.CAFile == "" {
		return nil, nil
	}
	certificate, err := os.ReadFile(c.CAFile)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(certificate) {
		return nil, fmt.Errorf("--ca-file %s holds no PEM certificate", c.CAFile)
	}
	return &tls.Config{RootCAs: roots}, nil
}

type checkCommand struct {
	History  string `arg:"" type:"existingfile" help:"A history that record wrote."`
	KeysFile string `help:"Where to save the issued file ids, for compare."`
	Faults   string `type:"existingfile" help:"JSON array of {kind, start, end, addresses, outage, causes_repair, cut_start, cut_end}, with Unix times. Without it, only safety is checked."`
}

// externalFault is a history.Fault with Unix times and node addresses.
type externalFault struct {
	Kind         string   `json:"kind"`
	Start        float64  `json:"start"`
	End          float64  `json:"end"`
	Addresses    []string `json:"addresses"`
	Outage       bool     `json:"outage"`
	CausesRepair bool     `json:"causes_repair"`
	CutStart     float64  `json:"cut_start"`
	CutEnd       float64  `json:"cut_end"`
}

// Run prints the report, and fails if it has violations.
func (c *checkCommand) Run() error {
	listViolations := (*history.Report).ListSafetyViolations
	var faults []externalFault
	if c.Faults != "" {
		listViolations = (*history.Report).ListViolations
		content, err := os.ReadFile(c.Faults)
		if err != nil {
			return err
		}
		if err := json.Unmarshal(content, &faults); err != nil {
			return fmt.Errorf("--faults %s: %w", c.Faults, err)
		}
	}
	checker := history.NewChecker()
	err := history.ReadSegments(c.History, func(segment *history.Segment) error {
		addFaults(segment, faults)
		checker.AddSegment(segment)
		return nil
	})
	if err != nil {
		return err
	}
	report := checker.Finish()
	fmt.Print(report)
	if c.KeysFile != "" {
		err = checker.GetGrantedKeys().WriteFile(c.KeysFile)
	}
	if violations := listViolations(report); len(violations) > 0 {
		err = errors.Join(err, fmt.Errorf("violations: %q", violations))
	}
	return err
}

type compareCommand struct {
	KeysFiles []string `arg:"" type:"existingfile" help:"The --keys-file of each recorder that loaded the cluster."`
}

// Run fails if a file id was issued to two recorders.
func (c *compareCommand) Run() error {
	var sets []history.GrantedKeys
	for _, path := range c.KeysFiles {
		keys, err := history.ReadGrantedKeys(path)
		if err != nil {
			return err
		}
		for i, other := range sets {
			if keyCount := keys.CountShared(other); keyCount > 0 {
				return fmt.Errorf("%s: %d are in both %s and %s", history.DuplicateFileID, keyCount, c.KeysFiles[i], path)
			}
		}
		sets = append(sets, keys)
	}
	return nil
}

// addFaults leaves out the addresses to which the recorder has sent nothing.
func addFaults(recorded *history.Segment, faults []externalFault) {
	convertTime := func(seconds float64) time.Duration {
		return max(0, time.UnixMicro(int64(seconds*1e6)).Sub(recorded.StartTime))
	}
	for _, f := range faults {
		fault := history.Fault{
			Kind: f.Kind, Outage: f.Outage, CausesRepair: f.CausesRepair, Start: convertTime(f.Start), End: convertTime(f.End),
			CutStart: convertTime(f.CutStart), CutEnd: convertTime(f.CutEnd),
		}
		for _, address := range f.Addresses {
			if node := slices.Index(recorded.NodeNames, address); node >= 0 {
				fault.Nodes = append(fault.Nodes, history.NodeID(node))
			}
		}
		recorded.Faults = append(recorded.Faults, fault)
	}
}

type printCommand struct {
	History string        `arg:"" type:"existingfile" help:"A history that record or a failed test wrote."`
	From    time.Duration `help:"Start of the period, from the start of the history."`
	To      time.Duration `default:"1000h" help:"End of the period."`
	Volume  uint32        `help:"Print only the operations on this volume."`
	Key     uint64        `help:"Print only the operations on this key, the first six hex digits of an id, as in 0x2a."`
}

// Run prints the period's faults and operations.
func (c *printCommand) Run() error {
	return history.Print(os.Stdout, c.History, history.Filter{From: c.From, To: c.To, Volume: c.Volume, Key: c.Key})
}

func main() {
	var commands struct {
		Record  recordCommand  `cmd:"" help:"Load a cluster and record its answers."`
		Check   checkCommand   `cmd:"" help:"Check a history against the promises."`
		Compare compareCommand `cmd:"" help:"Check that no file id was issued to two recorders."`
		Print   printCommand   `cmd:"" help:"Print a history as text."`
	}
	parsed := kong.Parse(&commands)
	parsed.FatalIfErrorf(parsed.Run())
}
