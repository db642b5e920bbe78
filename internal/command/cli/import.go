package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/schollz/progressbar/v3"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/process/config"
	"github.com/mosaic-lens/smalti/internal/seaweed/format"
	"github.com/mosaic-lens/smalti/internal/seaweed/importer"
)

// progressLineInterval is the time between progress reports that are not a bar on a terminal.
const progressLineInterval = 5 * time.Second

var errRefused = errors.New("the import is incomplete")

// ImportCommand is "smalti import".
type ImportCommand struct {
	Directories   []string      `arg:"" name:"dir" type:"rawpath" help:"Directories of SeaweedFS volume servers. They are searched recursively, and never changed."`
	Volumes       []volumeRange `env:"-" placeholder:"N[-M]" help:"Import only these volume ids."`
	DryRun        bool          `env:"-" help:"Read and check every file, and report what would be refused. It needs no cluster."`
	Drop          []string      `env:"-" enum:"ttl,headers" placeholder:"ttl|headers" help:"Import files without their expiry, or without the Seaweed- headers for which they are otherwise refused."`
	SourceStopped bool          `env:"-" help:"SeaweedFS is stopped and will not serve these directories again, so their replicas count as read-only."`
	Switch        bool          `env:"-" help:"Serve a volume from this cluster although a replica is writable or not imported, or a file was refused."`
	LiveIDs       string        `name:"live-ids" env:"-" type:"rawpath" placeholder:"FILE" help:"All ids that the application has, or - for standard input. A file that some replicas lack after a vacuum is kept if it is listed, and otherwise left out."`
	PreferReplica []string      `env:"-" placeholder:"HOST[:DIR]" help:"If replicas have conflicting contents under one id, import that of the first of these."`
	ReadBack      bool          `env:"-" help:"Also read every file of a switched volume by its id, and compare its checksum."`
	DiskRate      config.Size   `env:"-" placeholder:"SIZE" help:"Read at most this much a second from each disk, such as 50MiB, to leave time for clients."`
	JSON          bool          `help:"Print one JSON object for each event."`
	config.Connection
}

// Help returns the details for --help.
func (*ImportCommand) Help() string {
	return `Files keep their ids, names, types and times. The cluster must have reserved their volume ids, and the token needs the admin scope. Run it again to resume, or to pick up later uploads and deletes; any number of hosts may run it at once. A volume is served once all its replicas were imported while read-only. It exits with 6 if it has refused a volume or a file, or if a volume is neither served nor forwarded. docs/migration.md describes a move without downtime.

Examples:

    smalti dev --first-volume-id 1000
    smalti import --source-stopped /data/seaweedfs
    smalti import --dry-run /mnt/disk*/seaweedfs
    smalti import --volumes 1-500,612 --json /mnt/disk*/seaweedfs`
}

type volumeRange struct{ first, last uint32 }

// UnmarshalText parses N, N-M, or N- for all ids from N on.
func (r *volumeRange) UnmarshalText(text []byte) error {
	firstText, lastText, isRange := strings.Cut(string(text), "-")
	if !isRange {
		lastText = firstText
	} else if strings.TrimSpace(lastText) == "" {
		lastText = strconv.FormatUint(math.MaxUint32, 10)
	}
	first, firstErr := strconv.ParseUint(strings.TrimSpace(firstText), 10, 32)
	last, lastErr := strconv.ParseUint(strings.TrimSpace(lastText), 10, 32)
	if firstErr != nil || lastErr != nil || first > last {
		return fmt.Errorf("expected a volume id or an ascending range such as 1-500, got %q", text)
	}
	r.first, r.last = uint32(first), uint32(last)
	return nil
}

// Run imports the volumes.
func (c *ImportCommand) Run(ctx context.Context) error {
	locations, err := c.findReplicas()
	if err != nil {
		return MarkUsageError(err)
	}
	preferredReplicas, err := parseReplicaPatterns(c.PreferReplica)
	if err != nil {
		return MarkUsageError(err)
	}
	liveIDs, err := c.loadLiveIDs(locations)
	if err != nil {
		return MarkUsageError(fmt.Errorf("--live-ids %s: %w", c.LiveIDs, err))
	}
	var store *client.Client
	if !c.DryRun {
		if store, err = openClient(&c.Connection); err != nil {
			return err
		}
		defer store.Close()
	}
	output := &importOutput{isJSON: c.JSON}
	im, err := importer.New(store, locations, importer.Options{
		ForcesSwitch: c.Switch, IsSourceStopped: c.SourceStopped, DropsTTL: slices.Contains(c.Drop, "ttl"), DropsHeaders: slices.Contains(c.Drop, "headers"),
		LiveIDs: liveIDs, PreferredReplicas: preferredReplicas, ReadsBack: c.ReadBack, DiskRate: int64(c.DiskRate), Report: output.print,
	})
	if err != nil {
		return err
	}
	output.bar = newProgressBar(max(im.GetProgress().TotalBytes, 1), withBytes)
	defer output.bar.Close()
	progressCtx, stopProgress := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	tasks.Go(func() { output.showProgress(progressCtx, im) })
	summary, err := im.Run(ctx)
	stopProgress()
	tasks.Wait()
	if errors.Is(err, importer.ErrSourceInUse) {
		return MarkUsageError(err)
	} else if err != nil {
		return fmt.Errorf("%w; run the command again to resume", err)
	}
	if output.print(summary); summary.RefusedVolumeCount+summary.RefusedCount > 0 {
		err = fmt.Errorf("%w: %d volumes and %d files were refused", errRefused, summary.RefusedVolumeCount, summary.RefusedCount)
	} else if unservedCount := im.CountUnservedVolumes(); unservedCount > 0 {
		err = fmt.Errorf("%w: %d volumes get 503 until all their replicas are imported while read-only; "+
			"add --source-stopped if SeaweedFS is stopped, and import the other replicas or give them up with --switch", errRefused, unservedCount)
	}
	return cmp.Or(output.err, err)
}

func (c *ImportCommand) findReplicas() ([]format.Location, error) {
	for _, directory := range c.Directories {
		if !utf8.ValidString(directory) { // The history of an import names its replicas in JSON.
			return nil, MarkUsageError(fmt.Errorf("path %q is not UTF-8", directory))
		}
	}
	locations, err := format.FindReplicas(c.Directories)
	switch {
	case err != nil:
		return nil, err
	case len(c.Volumes) > 0: // A host may have no volume of a batch.
		return slices.DeleteFunc(locations, func(location format.Location) bool {
			return !slices.ContainsFunc(c.Volumes, func(r volumeRange) bool { return r.first <= location.VolumeID && location.VolumeID <= r.last })
		}), nil
	case len(locations) == 0:
		return nil, fmt.Errorf("found no SeaweedFS volume in %s: expected files such as 17.dat and 17.idx", strings.Join(c.Directories, ", "))
	}
	return locations, nil
}

// importOutput prints the events of an import.
type importOutput struct {
	isJSON bool
	bar    *progressbar.ProgressBar
	// err is the first failure to print.
	err error
}

func (o *importOutput) showProgress(ctx context.Context, im *importer.Importer) {
	if isTerminal(os.Stderr) {
		for async.Sleep(ctx, pollInterval) {
			_ = o.bar.Set64(im.GetProgress().DoneBytes)
		}
		return
	}
	for im.Report(im.GetProgress()); async.Sleep(ctx, progressLineInterval); {
		im.Report(im.GetProgress())
	}
}

func (o *importOutput) print(event importer.Event) {
	_ = o.bar.Clear()
	if err := o.write(event); err != nil && o.err == nil {
		o.err = fmt.Errorf("%w: %w", errOutput, err)
	}
}

func (o *importOutput) write(event importer.Event) (err error) {
	if o.isJSON {
		fields, _ := json.Marshal(event) // Every field has an encoding.
		_, err = fmt.Printf("{\"type\":%q,%s\n", event.GetType(), fields[1:])
		return err
	}
	switch event.(type) {
	case importer.VolumeResult, importer.Summary:
		_, err = fmt.Println(event)
	case importer.Refusal, importer.Warning, importer.Progress:
		fmt.Fprintln(os.Stderr, sanitizeName(event.String()))
	}
	return err
}
