package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/command/salvage"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
)

const manifestName = "manifest.jsonl"

// SalvageCommand is "smalti salvage".
type SalvageCommand struct {
	Directories []string `arg:"" name:"dir" type:"rawpath" help:"Data directories of stopped volume servers."`
	Output      string   `short:"o" env:"-" type:"rawpath" default:"salvaged" placeholder:"DIR" help:"Directory for the files and for manifest.jsonl. Default: ./salvaged."`
	List        bool     `env:"-" help:"Only list the files and the tombstones. Neither export nor verify any content."`
	ClusterID   string   `env:"-" placeholder:"ID" help:"Id of the cluster. Only a disk that has lost disk.json and its copy needs it."`
	JSON        bool     `help:"Print one JSON object for each line."`
}

// Help returns the details for --help.
func (*SalvageCommand) Help() string {
	return `It needs no cluster, and changes nothing in the data directories. Name all of them in one command, so that the deletes on each apply to the copies on the others.

Each line has a state, the file id, the exported path, the media type and the name. The states are saved, unproven (maybe a failed upload), unconfirmed (maybe deleted or expired), internal (of S3 or of an import), expired, damaged, incomplete (further files may be missing), deleted, dropped (a whole volume) and tombstoned (maybe not by a client). A disk lacks the deletes that followed its last run.

Examples:

    smalti salvage /mnt/disk1 /mnt/disk2 --output /srv/salvaged
    smalti rm --manifest /srv/salvaged/manifest.jsonl
    smalti put --manifest /srv/salvaged/manifest.jsonl`
}

// Run fails if any file is damaged or may be missing, after it has exported the others.
func (c *SalvageCommand) Run(ctx context.Context) (err error) {
	config := salvage.Config{Source: vfs.NewReadOnlyOS(), ClusterID: c.ClusterID, Logger: slog.New(slog.NewTextHandler(os.Stderr, nil))}
	for _, directory := range c.Directories {
		if resolved := resolvePath(directory); !slices.Contains(config.Directories, resolved) {
			config.Directories = append(config.Directories, resolved)
		}
	}
	counts := map[salvage.State]int{}
	config.Report = func(record salvage.Record) error {
		counts[record.State]++
		return c.printRecord(record)
	}
	if c.List {
		err = salvage.Run(ctx, config)
	} else {
		err = exportWithManifest(ctx, config, resolvePath(c.Output))
	}
	switch {
	case errors.Is(err, vfs.ErrLocked):
		return fmt.Errorf("%w; stop its volume server first", err)
	case errors.Is(err, storage.ErrClusterIDNeeded):
		return fmt.Errorf("%w; add --cluster-id with the value from a volume server's configuration", err)
	case err != nil:
		return err
	}
	fmt.Fprintf(os.Stderr, "Files: %d saved, %d unproven, %d unconfirmed, %d internal, %d expired, %d deleted, %d tombstoned. Dropped volumes: %d.\n",
		counts[salvage.Saved], counts[salvage.Unproven], counts[salvage.Unconfirmed], counts[salvage.Internal], counts[salvage.Expired],
		counts[salvage.Deleted], counts[salvage.Tombstoned], counts[salvage.Dropped])
	if counts[salvage.Damaged]+counts[salvage.Incomplete] > 0 {
		return fmt.Errorf("damaged or missing files: %d; disks and replicas that may lack further files: %d; their lines have the causes",
			counts[salvage.Damaged], counts[salvage.Incomplete])
	}
	return nil
}

// exportWithManifest gives the manifest its name only when the export is complete.
func exportWithManifest(ctx context.Context, config salvage.Config, outputDirectory string) error {
	for _, directory := range config.Directories {
		if relative, err := filepath.Rel(directory, outputDirectory); err == nil && filepath.IsLocal(relative) {
			return fmt.Errorf("the output directory %s is inside the data directory %s; set --output to another", outputDirectory, directory)
		}
	}
	manifestPath := filepath.Join(outputDirectory, manifestName)
	if _, err := os.Stat(manifestPath); !errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(err, fmt.Errorf("%s has an earlier export; set --output to another directory", outputDirectory))
	}
	if err := (vfs.OS{}).MkdirAll(outputDirectory); err != nil {
		return err
	}
	manifest, err := os.Create(manifestPath + vfs.TemporarySuffix)
	if err != nil {
		return err
	}
	encoder, printRecord := json.NewEncoder(manifest), config.Report
	config.OutputDirectory = outputDirectory
	config.Report = func(record salvage.Record) error { return errors.Join(encoder.Encode(record), printRecord(record)) }
	if err := errors.Join(salvage.Run(ctx, config), manifest.Sync(), manifest.Close()); err != nil {
		return err
	}
	return errors.Join(os.Rename(manifest.Name(), manifestPath), vfs.OS{}.SyncDir(outputDirectory))
}

func (c *SalvageCommand) printRecord(record salvage.Record) (err error) {
	id := getSalvagedName(record)
	switch {
	case c.JSON:
		return printJSON(record)
	case record.State == salvage.Damaged:
		_, err = fmt.Printf("%s\t%s\t%s\n", record.State, id, quoteText(record.Error))
	case record.State == salvage.Incomplete:
		_, err = fmt.Printf("%s\tvolume-%d\t%s\n", record.State, record.Volume, quoteText(record.Error))
	case record.State == salvage.Dropped:
		_, err = fmt.Printf("%s\tvolume-%d\n", record.State, record.Volume)
	case record.State == salvage.Deleted, record.State == salvage.Expired:
		_, err = fmt.Printf("%s\t%s\n", record.State, id)
	default:
		_, err = fmt.Printf("%s\t%s\t%s\t%s\t%s\n", record.State, id, quoteText(record.Path), quoteText(record.ContentType), quoteText(record.Name))
	}
	return err
}

// resolvePath returns the absolute form of path, without the links in its existing part. The first use of the result reports any error.
func resolvePath(path string) string {
	resolved, err := filepath.EvalSymlinks(path)
	if parent := filepath.Dir(filepath.Clean(path)); err != nil && parent != path {
		return filepath.Join(resolvePath(parent), filepath.Base(path))
	}
	if filepath.IsAbs(resolved) {
		return resolved
	}
	workingDirectory, _ := syscall.Getwd() // Unlike os.Getwd, it returns no link.
	return filepath.Join(workingDirectory, resolved)
}
