package cli

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/backup/capture"
	"github.com/mosaic-lens/smalti/internal/backup/clusterclient"
	"github.com/mosaic-lens/smalti/internal/backup/repository"
	"github.com/mosaic-lens/smalti/internal/backup/restore"
	"github.com/mosaic-lens/smalti/internal/backup/target"
	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/collection"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/auth"
	"github.com/mosaic-lens/smalti/internal/process/config"
)

const maxSegmentConcurrency = 1024

var errErasureRefused = errors.New("the backup is complete, but erases no deleted file")

// backupFlags are those of every command that uses a backup.
type backupFlags struct {
	EncryptionKeyFile string       `required:"" type:"path" placeholder:"FILE" help:"64 hex digits, such as those of \"openssl rand -hex 32\". Without them, the backup cannot be read."`
	S3Endpoint        string       `name:"s3-endpoint" env:"SMALTI_S3_ENDPOINT,AWS_ENDPOINT_URL_S3,AWS_ENDPOINT_URL" placeholder:"URL" help:"Endpoint of an S3 store other than AWS. The key is in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY."`
	S3Region          string       `name:"s3-region" env:"SMALTI_S3_REGION,AWS_REGION,AWS_DEFAULT_REGION" placeholder:"us-east-1" help:"Region of the bucket."`
	S3CAFile          string       `name:"s3-ca-file" env:"SMALTI_S3_CA_FILE,AWS_CA_BUNDLE" type:"path" placeholder:"FILE" help:"Certificate authority of the S3 store, instead of those of the system."`
	Volumes           *volumeRange `env:"-" placeholder:"N-[M]" help:"This host's volume ids, if several hosts share the work. Together they must cover every id once."`
	Concurrency       int          `default:"16" env:"-" help:"Objects that are transferred at once. Each takes up to 32 MiB of memory."`
	JSON              bool         `help:"Print JSON."`
	config.Connection
}

func (f *backupFlags) getRange() *protocol.VolumeIDRange {
	if f.Volumes == nil {
		return &protocol.VolumeIDRange{First: 1, Last: math.MaxUint32}
	}
	return &protocol.VolumeIDRange{First: max(f.Volumes.first, 1), Last: max(f.Volumes.last, 1)}
}

func (f *backupFlags) openTarget(location string) (_ target.Target, key [repository.KeySize]byte, err error) {
	if f.Concurrency < 1 || f.Concurrency > maxSegmentConcurrency {
		return nil, key, MarkUsageError(fmt.Errorf("--concurrency is %d, expected 1 to %d", f.Concurrency, maxSegmentConcurrency))
	}
	if key, err = config.ReadSecretKey(f.EncryptionKeyFile); err != nil {
		return nil, key, MarkUsageError(fmt.Errorf("--encryption-key-file: %w", err))
	}
	getVariable := func(name string) string { return strings.TrimSpace(os.Getenv(name)) }
	options := target.S3Options{
		Endpoint: strings.TrimSpace(f.S3Endpoint), Region: strings.TrimSpace(f.S3Region),
		AccessKey: getVariable("AWS_ACCESS_KEY_ID"), SecretKey: getVariable("AWS_SECRET_ACCESS_KEY"), SessionToken: getVariable("AWS_SESSION_TOKEN"),
	}
	if f.S3CAFile != "" {
		if options.Authorities, err = auth.ReadCertificatePool(f.S3CAFile); err != nil {
			return nil, key, MarkUsageError(fmt.Errorf("--s3-ca-file: %w", err))
		}
	}
	objects, err := target.Open(location, options)
	return objects, key, MarkUsageError(err)
}

// openSource opens the last complete backup at location.
func (f *backupFlags) openSource(ctx context.Context, location string) (source restore.Source, _ error) {
	objects, key, err := f.openTarget(location)
	if err != nil {
		return source, err
	}
	source = restore.Source{SegmentConcurrency: f.Concurrency, Counters: new(clusterclient.Counters)}
	if source.Repository, err = repository.Open(ctx, objects, key); err == nil {
		source.Manifest, err = source.Repository.ReadLastManifest(ctx)
	}
	if err == nil {
		err = source.Repository.CheckDataDirectory(ctx, source.Manifest)
	}
	if err != nil {
		return source, fmt.Errorf("%s: %w", location, err)
	}
	return source, nil
}

func (f *backupFlags) openCluster() (*client.Client, error) {
	clientConfig, err := NewClientConfig(&f.Connection)
	if err != nil {
		return nil, err
	}
	clientConfig.RetryTimeout = clusterclient.RetryTimeout
	return client.New(clientConfig)
}

// showProgress writes counters to standard error, until stop.
func showProgress(ctx context.Context, counters *clusterclient.Counters) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var printer sync.WaitGroup
	printer.Go(func() {
		for lastByteCount := int64(0); async.Sleep(ctx, progressLineInterval); {
			byteCount := counters.ByteCount.Load()
			fmt.Fprintf(os.Stderr, "%d of %d volumes, %d files, %s, %s/s\n", counters.DoneVolumeCount.Load(), counters.VolumeCount.Load(),
				counters.FileCount.Load(), humanize.IBytes(uint64(byteCount)), humanize.IBytes(uint64(float64(byteCount-lastByteCount)/progressLineInterval.Seconds())))
			lastByteCount = byteCount
		}
	})
	return func() {
		cancel()
		printer.Wait()
	}
}

// backupSummary describes a backup, and what one command has done with it.
type backupSummary struct {
	Generation uint64    `json:"generation"`
	StartedAt  time.Time `json:"startedAt"`
	FileCount  uint64    `json:"fileCount"`
	ByteCount  uint64    `json:"byteCount"`
	// FirstVolumeID is the lowest --first-volume-id for a restore.
	FirstVolumeID        uint64 `json:"firstVolumeId"`
	TransferredFileCount int64  `json:"transferredFileCount"`
	TransferredByteCount int64  `json:"transferredByteCount"`
	ErasureRefusal       string `json:"erasureRefusal,omitempty"`
	Omission             string `json:"omission,omitempty"`
}

// printSummary reports that the command has done action to the files of counters.
func (f *backupFlags) printSummary(manifest *repository.Manifest, counters *clusterclient.Counters, action string) error {
	summary := backupSummary{
		Generation: manifest.Generation, StartedAt: manifest.GetStartTime(), FirstVolumeID: uint64(manifest.VolumeCeiling) + 1,
		TransferredFileCount: counters.FileCount.Load(), TransferredByteCount: counters.ByteCount.Load(), ErasureRefusal: manifest.ErasureRefusal,
		Omission: manifest.Omission,
	}
	for _, volume := range manifest.Volumes {
		summary.FileCount, summary.ByteCount = summary.FileCount+volume.LiveCount, summary.ByteCount+volume.LiveBytes
	}
	if f.JSON {
		return printJSON(summary)
	}
	_, err := fmt.Printf("%s %d files (%s).\nBackup %d began at %s, and has %d live files (%s). It restores with --first-volume-id %d.\n",
		action, summary.TransferredFileCount, humanize.IBytes(uint64(summary.TransferredByteCount)),
		summary.Generation, summary.StartedAt.Format(time.RFC3339), summary.FileCount, humanize.IBytes(summary.ByteCount), summary.FirstVolumeID)
	if err == nil && summary.Omission != "" {
		_, err = fmt.Printf("It may lack saved files: when it was taken, %s.\n", summary.Omission)
	}
	return err
}

// BackupCommand is "smalti backup" and "smalti backup verify".
type BackupCommand struct {
	Arguments         []string      `arg:"" name:"target" help:"A directory or s3://BUCKET/PREFIX. After \"verify\", the command reads that backup back instead."`
	Retention         string        `default:"7d" placeholder:"DURATION" help:"How long a deleted file stays in the backup. Default: ${default}."`
	MassDeletePercent float64       `default:"20" placeholder:"PERCENT" help:"Stop erasing if more of a collection, and at least 100 files, is deleted within the retention. Default: ${default}."`
	ConfirmErasure    bool          `env:"-" help:"Resume erasing, for the causes that the previous backup has reported."`
	NewTarget         bool          `env:"-" help:"Start a new backup in an empty target, although the cluster has had one there, or may have."`
	RaiseCeiling      uint32        `env:"-" placeholder:"ID" help:"Permit volume ids up to this one, which a backup has printed. Back up to every other target first."`
	Repair            []uint32      `env:"-" placeholder:"VOLUME" help:"Replace the damaged objects of these volumes."`
	MaxRate           config.Size   `placeholder:"SIZE" help:"Read at most this much a second. Default: 16 MiB for each disk of the cluster, and no limit while no file is saved or deleted."`
	PeerTimeout       time.Duration `default:"10m" help:"With --volumes, how long to wait while no other host works."`
	backupFlags
}

// Help returns the details for --help.
func (*BackupCommand) Help() string {
	return `Each run adds what is new, and continues an interrupted one. It needs an admin token; "verify" needs no cluster. It exits with 6 if the backup is complete, but refuses to erase deleted files. See docs/backup.md.

Examples:

    smalti backup /mnt/backup --encryption-key-file backup.key
    smalti backup s3://backups/photos --s3-endpoint https://s3.example.com --encryption-key-file backup.key
    smalti backup verify /mnt/backup --encryption-key-file backup.key`
}

// Run backs the cluster up, or verifies the backup.
func (c *BackupCommand) Run(ctx context.Context) error {
	switch isVerify := c.Arguments[0] == "verify"; {
	case isVerify && len(c.Arguments) == 2:
		return c.verifyBackup(ctx, c.Arguments[1])
	case !isVerify && len(c.Arguments) == 1:
		return c.writeBackup(ctx, c.Arguments[0])
	}
	return MarkUsageError(fmt.Errorf(`the arguments are %q, expected TARGET or "verify" TARGET`, c.Arguments))
}

func (c *BackupCommand) writeBackup(ctx context.Context, location string) error {
	retentionSeconds, err := collection.ParseSeconds(c.Retention)
	if err != nil {
		return MarkUsageError(fmt.Errorf("--retention: %w", err))
	} else if isValid := c.MassDeletePercent >= 0 && c.MassDeletePercent <= 100; !isValid {
		return MarkUsageError(fmt.Errorf("--mass-delete-percent is %v, expected 0 to 100", c.MassDeletePercent))
	}
	settings := capture.Config{
		Volumes: c.getRange(), Retention: time.Duration(retentionSeconds) * time.Second, MassDeletePercent: c.MassDeletePercent, ConfirmsErasure: c.ConfirmErasure,
		RepairedVolumes: c.Repair, MaxBytesPerSecond: int64(c.MaxRate), SegmentConcurrency: c.Concurrency, PeerTimeout: c.PeerTimeout, Counters: new(clusterclient.Counters),
	}
	if settings.Target, settings.Key, err = c.openTarget(location); err != nil {
		return err
	}
	settings.IsNewTarget, settings.ConfirmedCeiling = c.NewTarget, c.RaiseCeiling
	if settings.Location, err = target.NormalizeLocation(location); err != nil {
		return err
	}
	if settings.Cluster, err = c.openCluster(); err != nil {
		return err
	}
	defer settings.Cluster.Close()
	stopProgress := showProgress(ctx, settings.Counters)
	manifest, err := capture.Run(ctx, settings)
	if stopProgress(); manifest == nil {
		return err
	}
	err = errors.Join(err, c.printSummary(manifest, settings.Counters, "Copied"))
	if manifest.ErasureRefusal == "" {
		return err
	}
	advice := fmt.Sprintf(`because of %s; save what you need with "smalti restore --deleted-since", and then pass --confirm-erasure`, manifest.ErasureRefusal)
	if err != nil {
		return fmt.Errorf("%w\nthe backup also erases no deleted file, %s", err, advice)
	}
	return fmt.Errorf("%w, %s", errErasureRefused, advice)
}

func (c *BackupCommand) verifyBackup(ctx context.Context, location string) error {
	source, err := c.openSource(ctx, location)
	if err != nil {
		return err
	}
	stopProgress := showProgress(ctx, source.Counters)
	err = restore.Verify(ctx, source, c.getRange())
	if stopProgress(); err != nil {
		return err
	}
	return c.printSummary(source.Manifest, source.Counters, "Verified")
}
