package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/signal"
	"runtime/debug"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/mosaic-lens/smalti/internal/api/gateway"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/command/cli"
	"github.com/mosaic-lens/smalti/internal/index/indexrpc"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/meta/metaserver"
	"github.com/mosaic-lens/smalti/internal/meta/statuspage"
	"github.com/mosaic-lens/smalti/internal/process/config"
	"github.com/mosaic-lens/smalti/internal/process/node"
	"github.com/mosaic-lens/smalti/internal/volume/maintenance"
	"github.com/mosaic-lens/smalti/internal/volume/volumeserver"
)

const (
	metadataGCPercent       = 50
	maxDefaultReadCacheSize = 128 << 20
)

type metadataFlags struct {
	node.Config
	config.AssignFlags
	IndexAddresses indexAddresses `embed:""`

	DataDir           string        `required:"" type:"path" placeholder:"DIR" help:"Directory for the log and the snapshots."`
	VolumeSize        config.Size   `default:"30GiB" help:"Size at which a volume stops taking uploads. It is lowered to 1/16 of its disks."`
	RepairGracePeriod time.Duration `default:"5m" help:"How long a volume server may be unreachable before its replicas are replaced."`
	GarbageThreshold  float64       `default:"0.25" help:"Fraction of a replica that must be garbage before it is compacted."`
	EncodeAfter       time.Duration `default:"720h" help:"Age of a sealed volume at which it is erasure-coded. Its last full replica stays that long again, but at most 24 hours."`
	ReclaimDeadline   time.Duration `default:"720h" help:"Time after which the bytes of a deleted file are on no disk. Each replica or stripe with a delete is rewritten once in 3/4 of it."`
}

func (f *metadataFlags) newServerConfig() (metaserver.Config, error) {
	if err := cmp.Or(f.Normalize(config.DefaultMetadataPort), f.IndexAddresses.normalizeIndex()); err != nil {
		return metaserver.Config{}, err
	}
	index := slices.Index(f.Metadata, f.Address)
	switch {
	case index < 0:
		return metaserver.Config{}, fmt.Errorf("--address %s is not in --metadata %v", f.Address, f.Metadata)
	case !(f.GarbageThreshold > 0 && f.GarbageThreshold <= 1):
		return metaserver.Config{}, fmt.Errorf("--garbage-threshold is %v, expected a fraction above 0 and up to 1", f.GarbageThreshold)
	case f.ReclaimDeadline < time.Second:
		return metaserver.Config{}, fmt.Errorf("--reclaim-deadline is %s, expected at least 1s", f.ReclaimDeadline)
	case f.EncodeAfter < 0:
		return metaserver.Config{}, fmt.Errorf("--encode-after is %s, but must not be negative", f.EncodeAfter)
	case f.VolumeSize == 0 || f.RepairGracePeriod <= 0:
		return metaserver.Config{}, fmt.Errorf("--volume-size is %s and --repair-grace-period is %s, but both must be positive", f.VolumeSize, f.RepairGracePeriod)
	}
	return metaserver.Config{
		ClusterID: f.ClusterID, Directory: f.DataDir, Addresses: f.Metadata, NodeIndex: index, Version: version.Get(),
		VolumeSizeBytes: uint64(f.VolumeSize), RepairGracePeriod: f.RepairGracePeriod, GarbageThreshold: f.GarbageThreshold,
		SharesBatchSignatures: f.SharedBatchSignatures, EncodeAfter: max(f.EncodeAfter, time.Nanosecond), ReclaimDeadline: f.ReclaimDeadline,
	}, nil
}

type bootstrapCommand struct {
	Flags         metadataFlags `embed:""`
	FirstVolumeID uint32        `default:"1" help:"Id of the first volume. The lower ones are reserved for \"smalti import\". Give every node the same."`
	AcceptLoss    bool          `group:"Index" env:"-" help:"Give up the changes after --restore-point, or all of them with --start-empty."`
	StartEmpty    bool          `group:"Index" env:"-" help:"Replace a lost index that has no restore point with one that has no buckets and access keys."`
	IndexFlags    indexFlags    `embed:""`
}

func (*bootstrapCommand) Help() string {
	return `Run it once for each metadata node of a new cluster, with the flags of "smalti metadata", and once for each node of a new name index, with the flags of "smalti index". Never run it for a node of an existing cluster: a replacement starts on an empty directory and recovers from its peers.

Example:

    smalti bootstrap --config /etc/smalti/metadata.toml`
}

func (c *bootstrapCommand) Run(ctx context.Context) error {
	if c.IndexFlags.SecretKeyFile != "" {
		return c.bootstrapIndexNode(ctx)
	}
	serverConfig, err := c.Flags.newServerConfig()
	if err != nil {
		return cli.MarkUsageError(err)
	}
	if c.FirstVolumeID == 0 || c.FirstVolumeID > metadata.MaxFirstVolumeID {
		return cli.MarkUsageError(fmt.Errorf("--first-volume-id is %d, expected 1 to %d", c.FirstVolumeID, metadata.MaxFirstVolumeID))
	}
	serverConfig.FirstVolumeID = c.FirstVolumeID
	peers, err := c.Flags.NewPeerPool()
	if err != nil {
		return err
	}
	defer peers.Close()
	if err := cmp.Or(metaserver.CheckBootstrap(ctx, serverConfig, peers), ctx.Err()); err != nil {
		return err
	}
	return metaserver.Bootstrap(serverConfig)
}

type metadataCommand struct {
	Flags   metadataFlags `embed:""`
	Migrate bool          `help:"Raise a cluster version of 1 or 2 to the current one, which ends the rollback. \"smalti admin finalize\" completes the migration."`
}

func (*metadataCommand) Help() string {
	return `SIGTERM shuts the node down gracefully. It reloads its certificates and token keys when their files change, and at SIGHUP.

Example:

    smalti metadata --config /etc/smalti/metadata.toml`
}

func (c *metadataCommand) Run(ctx context.Context) error {
	serverConfig, err := c.Flags.newServerConfig()
	if err != nil {
		return cli.MarkUsageError(err)
	}
	serverConfig.Migrates = c.Migrate
	// Most of a large heap is bitmaps, which a collection does not scan. Collecting
	// twice as often is cheap, and saves 750 MiB at 4 billion files.
	debug.SetGCPercent(metadataGCPercent)
	c.Flags.GCHeadroom *= 100 / metadataGCPercent
	return runNode(ctx, &c.Flags.Config, func(environment node.Environment) (node.Service, error) {
		indexrpc.RegisterNodeList(environment.RPC, c.Flags.IndexAddresses.Index)
		server, err := metaserver.New(serverConfig, environment)
		return gateway.WrapMetadataSubmit(statuspage.Wrap(server, serverConfig.ClusterID, environment, c.Flags.IndexAddresses.Index...), server.CheckMajority, c.Flags.Metadata, environment), err
	})
}

type volumeCommand struct {
	node.Config
	config.ReadFlags
	DataDir        []string     `required:"" type:"path" placeholder:"DIR" help:"Data directories, one for each disk."`
	DiskSize       config.Size  `placeholder:"SIZE" help:"Capacity of each data directory. Default: the file system's free space."`
	PublicAddress  string       `placeholder:"HOST[:PORT]" help:"Address or URL for browsers, used in publicUrl and in redirects. Default: --address."`
	Rack           string       `help:"Rack of this server. Replicas are placed in different racks."`
	Host           string       `help:"Machine of this server, the failure domain when there are no racks. Default: servers that share the host of --address, or a Linux kernel, are on one machine."`
	MaxFileSize    config.Size  `default:"16GiB" help:"Largest file. A larger upload gets 413."`
	MemoryLimit    *config.Size `placeholder:"SIZE" help:"Limit on file content in memory. Requests past it get 503. Default: a third of the machine's memory, at most 16GiB."`
	ReadCacheSize  *config.Size `placeholder:"SIZE" help:"Limit on the verified copies of popular content in memory. 0 keeps none. Default: 1/16 of the machine's memory, at most 128MiB."`
	RepairRate     config.Size  `default:"32MiB" help:"Bytes per second and disk that repairs and moves may copy."`
	CompactionRate config.Size  `default:"12MiB" help:"Bytes per second and disk that compaction may copy."`
	ScrubRate      config.Size  `default:"8MiB" help:"Bytes per second and disk that the scrub may read."`

	JournalDir       string `type:"path" placeholder:"DIR" help:"Directory on flash in which all disks commit their uploads. Default: each disk syncs its own files."`
	DisableJournal   bool   `help:"Write small files once instead of twice, at the cost of more fsyncs and latency."`
	DirectLargeFiles bool   `help:"Write files over 256 KiB past the page cache; their first read then waits for the disk."`

	OutageReads     bool          `help:"Serve reads without the metadata majority, if all replicas of the volume set this. Set it on all volume servers or on none."`
	OutageReadLease time.Duration `default:"5m" help:"How long outage reads continue. Deletes wait that long after all replicas of a volume have restarted at once. With 0 neither applies, and superseded servers can serve deleted files."`
}

func (*volumeCommand) Help() string {
	return `SIGTERM shuts the server down gracefully. It reloads its certificates and token keys when their files change, and at SIGHUP.

Example:

    smalti volume --config /etc/smalti/volume.toml --data-dir /mnt/disk1,/mnt/disk2`
}

func (c *volumeCommand) newServerConfig() (volumeserver.Config, error) {
	if err := cmp.Or(c.Normalize(config.DefaultVolumePort), c.CheckCacheMaxAge()); err != nil {
		return volumeserver.Config{}, err
	}
	host, port, _ := net.SplitHostPort(c.Address)
	portNumber, _ := strconv.Atoi(port)
	publicAddress, err := config.ParsePublicAddress(cmp.Or(c.PublicAddress, c.Address), portNumber, c.GetScheme())
	if err != nil {
		return volumeserver.Config{}, fmt.Errorf("--public-address: %w", err)
	}
	memoryLimit := *cmp.Or(c.MemoryLimit, new(config.GetDefaultMemoryLimit(1)))
	// In volumeserver.Config, zero selects the default, which is not what a 0 in a flag asks for.
	for name, size := range map[string]config.Size{
		"max-file-size": c.MaxFileSize, "memory-limit": memoryLimit,
		"repair-rate": c.RepairRate, "compaction-rate": c.CompactionRate, "scrub-rate": c.ScrubRate,
	} {
		if size == 0 {
			return volumeserver.Config{}, fmt.Errorf("--%s is 0, expected a positive size", name)
		}
	}
	var machineID uint64
	if c.Host == "" {
		machineID = config.GetMachineID()
	}
	return volumeserver.Config{
		ClusterID: c.ClusterID, Address: c.Address, PublicAddress: publicAddress, Rack: c.Rack, Host: cmp.Or(c.Host, host), MachineID: machineID,
		MetadataAddresses: c.Metadata, Directories: c.DataDir,
		DiskCapacity: uint64(c.DiskSize), MaxFileSize: int64(c.MaxFileSize), MemoryLimit: int64(memoryLimit),
		ReadCacheSize: int64(*cmp.Or(c.ReadCacheSize, new(config.FitToMemory(maxDefaultReadCacheSize, 16)))), CacheMaxAge: c.CacheMaxAge,
		JournalDirectory: c.JournalDir, DisableJournal: c.DisableJournal, DirectLargeFiles: c.DirectLargeFiles,
		OutageReads: c.OutageReads, OutageReadLease: c.OutageReadLease,
		Maintenance: maintenance.Config{RepairRate: int64(c.RepairRate), CompactionRate: int64(c.CompactionRate), ScrubRate: int64(c.ScrubRate)},
	}, nil
}

func (c *volumeCommand) Run(ctx context.Context) error {
	serverConfig, err := c.newServerConfig()
	if err != nil {
		return cli.MarkUsageError(err)
	}
	return runNode(ctx, &c.Config, func(environment node.Environment) (node.Service, error) {
		go trimMemory(ctx)
		defer debug.FreeOSMemory()
		defer debug.SetGCPercent(debug.SetGCPercent(recoveryGCPercent))
		server, err := volumeserver.New(serverConfig, environment)
		return gateway.WrapSubmit(server, c.Metadata, environment), err
	})
}

// exitTimeout bounds the printing of a node's fatal error, so that its supervisor restarts it even if standard error is not read.
const exitTimeout = 5 * time.Second

func runNode(ctx context.Context, nodeConfig *node.Config, newService func(node.Environment) (node.Service, error)) error {
	nodeConfig.TuneRuntime()
	reload := make(chan os.Signal, 1)
	signal.Notify(reload, syscall.SIGHUP)
	signal.Ignore(syscall.SIGPIPE) // Go otherwise exits on a write to a closed standard error.
	logger, flushLog := nodeConfig.NewLogger()
	defer flushLog()
	process := &node.Node{Config: nodeConfig, Logger: logger, NewService: newService, Reload: reload, AuditOutput: os.Stderr}
	for ; ; process = process.NewSuccessor() {
		if err := process.Run(ctx); err == nil {
			return nil
		} else if !errors.Is(err, node.ErrRestart) {
			time.AfterFunc(exitTimeout, func() { os.Exit(cli.GetExitCode(err)) })
			return err
		}
		process.Logger.Warn("restarting", "reason", node.ErrRestart)
	}
}
