// Command recorder checks a cluster that runs on other machines. `record` loads
// the cluster and saves the history, while something else injects faults.
// `check` judges that history, given a list of those faults.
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
	"syscall"
	"time"

	"github.com/alecthomas/kong"
	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/test/history"
	"github.com/mosaic-lens/smalti/test/workload"
)

type recordCommand struct {
	Metadata  []string      `required:"" help:"HTTP addresses of all metadata nodes."`
	Volume    []string      `required:"" help:"HTTP addresses of all volume servers."`
	CAFile    string        `name:"ca-file" type:"existingfile" env:"SMALTI_CA_FILE" help:"Certificate authority of the cluster. Enables TLS."`
	Token     string        `env:"SMALTI_TOKEN" help:"A token with the api scope, or with admin for --binary."`
	Duration  time.Duration `default:"20m" help:"How long to load the cluster; SIGINT ends the load early."`
	Rate      int           `default:"2000" help:"Scenarios per second, of about 3 requests each."`
	BulkRate  int           `help:"Further small files per second that the Go client uploads, reads and deletes."`
	LiveBytes int64         `default:"1073741824" help:"Stored size above which uploads are followed by deletes."`
	Seed      uint64        `default:"1" help:"Seed of the load."`
	Binary    string        `type:"existingfile" help:"The smalti binary. If set, the load includes moves, seals and compactions, with the credentials in the environment."`
	History   string        `arg:"" help:"Path of the history to write."`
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
		MetadataAddresses: c.Metadata, VolumeAddresses: c.Volume, Seed: c.Seed,
		Rate: c.Rate, BulkRate: c.BulkRate, MaxLiveBytes: c.LiveBytes, AdminBinary: c.Binary,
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
	load.Run(ctx)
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
	Histories []string `arg:"" type:"existingfile" help:"The history of each recorder that loaded the cluster."`
	Faults    string   `type:"existingfile" help:"JSON array of {kind, start, end, addresses, outage, causes_repair, cut_start, cut_end}, with Unix times. Without it, only safety is checked."`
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

// Run prints the reports, and fails if they have violations.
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
	checkers := make([]*history.Checker, len(c.Histories))
	var readers errgroup.Group
	for i, path := range c.Histories {
		checkers[i] = history.NewChecker()
		readers.Go(func() error {
			return history.ReadSegments(path, func(segment *history.Segment) error {
				addFaults(segment, faults)
				checkers[i].AddSegment(segment)
				return nil
			})
		})
	}
	if err := readers.Wait(); err != nil {
		return err
	}

	var violations []history.ViolationKind
	for i, checker := range checkers {
		report := checker.Finish()
		fmt.Printf("%s: %s", c.Histories[i], report)
		violations = append(violations, listViolations(report)...)
		for j, other := range checkers[:i] {
			if keyCount := checker.CountSharedKeys(other); keyCount > 0 {
				fmt.Printf("VIOLATION: %d file ids are also in %s\n", keyCount, c.Histories[j])
				violations = append(violations, history.DuplicateFileID)
			}
		}
	}
	if len(violations) > 0 {
		return fmt.Errorf("violations: %q", violations)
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
		Record recordCommand `cmd:"" help:"Load a cluster and record its answers."`
		Check  checkCommand  `cmd:"" help:"Check a history against the promises."`
		Print  printCommand  `cmd:"" help:"Print a history as text."`
	}
	parsed := kong.Parse(&commands)
	parsed.FatalIfErrorf(parsed.Run())
}
