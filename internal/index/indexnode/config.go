package indexnode

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"
	"path/filepath"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/index/archive"
	"github.com/mosaic-lens/smalti/internal/index/schema"
	"github.com/mosaic-lens/smalti/internal/log/replog"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/process/audit"
)

// Config describes a node.
type Config struct {
	ClusterID string
	Directory string
	// Addresses and NodeIndex are as in replog.Config.
	Addresses []string
	NodeIndex int
	Limits    Limits
	// FS is nil for the operating system's.
	FS vfs.FS
	// Archive may be nil without RestorePoint and StartsEmpty.
	Archive archive.Storage
	// RestorePoint, unless zero, is the state that Bootstrap starts from. It is part of the identity of
	// the index, so nodes and directories from before the restore are refused.
	RestorePoint archive.Point
	// StartsEmpty makes Bootstrap give up the names of an earlier index. Otherwise an empty index does not serve beside its files.
	StartsEmpty bool

	// Bootstrap does not use the remaining fields. Logger and Audit may be nil.
	Authorize func(*http.Request) (rpc.Grant, error)
	Peers     *rpc.Pool
	Logger    *slog.Logger
	Audit     *audit.Log
	SecretKey SecretKey
	// Zone is only reported in the status.
	Zone string
	// Settings, unless nil, take effect once a majority of the nodes has the same.
	Settings *schema.Settings
	// Files may be nil, in which case the garbage stays queued.
	Files Files
	// ComparedArchive is what the log is compared with. It is Archive by default, and may name files whose Err is set.
	ComparedArchive archive.Storage
	// Witnesses may be nil.
	Witnesses Witnesses
	// ReadWallClock is time.Now by default.
	ReadWallClock func() time.Time
	// HaveClocksReached tells whether the clocks of other hosts have reached a time. Without it, every step of the node's clock is reported.
	HaveClocksReached func(context.Context, time.Time) (bool, error)
	// IsFinalized reports whether the metadata is known to have version.MaxCluster. It is nil for an index without a cluster.
	IsFinalized func(context.Context) bool
}

// Files are the cluster's files that rows own.
type Files interface {
	// VisitFiles calls visit with each live file. isComplete is false if absent disks may have more. It fails during the restore of a backup.
	VisitFiles(ctx context.Context, visit func(fileid.ID)) (isComplete bool, _ error)
	// VisitUnreadableFiles calls visit with each live file that no replica serves. isFinal is false if one may return.
	VisitUnreadableFiles(ctx context.Context, visit func(fileid.ID)) (isFinal bool, _ error)
	// DeleteFile commits the tombstone of a file, which may be unsaved.
	DeleteFile(context.Context, fileid.ID) error
	// CheckArchiveConfirmed fails while a listing of the archive may come from outdated metadata.
	CheckArchiveConfirmed(context.Context) error
	// CheckUnused fails if the cluster has files that an earlier index named.
	CheckUnused(context.Context) error
}

// Limits tunes a node. No value affects safety, and a zero field selects its default.
type Limits struct {
	Log replog.Limits
	// JournalBytes is how much of the journal is retained for peers. The default is the size of the
	// store, beyond which a checkpoint is the smaller transfer, between 1 GiB and 64 GiB.
	JournalBytes int64
	SegmentBytes int64
	// MemtableBytes and CacheBytes are as in pebblestore.Config.
	MemtableBytes uint64
	CacheBytes    int64
	// RequestBytes bounds the writes in progress and, separately, the reads.
	RequestBytes int64
	// PageBytes is the size of a reply to a peer that catches up. TransferRate limits a node's
	// catching up, in bytes per second.
	PageBytes    int
	TransferRate int64
	// ArchiveJournalBytes is the least size of the archived journal between two checkpoints.
	ArchiveJournalBytes int64
}

func (c Config) withDefaults() Config {
	if c.ReadWallClock == nil {
		c.ReadWallClock = time.Now
	}
	if c.ComparedArchive == nil {
		c.ComparedArchive = c.Archive
	}
	if c.FS == nil {
		c.FS = vfs.OS{}
	}
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	c.Limits.SegmentBytes = cmp.Or(c.Limits.SegmentBytes, 64<<20)
	c.Limits.RequestBytes = cmp.Or(c.Limits.RequestBytes, 64<<20)
	c.Limits.ArchiveJournalBytes = cmp.Or(c.Limits.ArchiveJournalBytes, 64<<20)
	c.Limits.PageBytes = cmp.Or(c.Limits.PageBytes, 1<<20)
	c.Limits.TransferRate = cmp.Or(c.Limits.TransferRate, 200<<20)
	return c
}

func (l Limits) computeRetentionBytes(storeBytes int64) int64 {
	return cmp.Or(l.JournalBytes, min(max(storeBytes, 1<<30), 64<<30))
}

func (c Config) formatIndexID() string {
	if c.RestorePoint == (archive.Point{}) {
		return c.ClusterID
	}
	return c.ClusterID + "/restore-point-" + c.RestorePoint.String()
}

func (c Config) newLogConfig(server *rpc.Server) replog.Config {
	return replog.Config{
		// The suffix makes the log refuse the directories and messages of the same cluster's metadata log.
		ClusterID:    c.formatIndexID() + "/index",
		Directory:    filepath.Join(c.Directory, logDirectoryName),
		Addresses:    c.Addresses,
		NodeIndex:    c.NodeIndex,
		Limits:       c.Limits.Log,
		Service:      replog.Service{Name: "index", RecoveryAdvice: haltAdvice},
		FS:           c.FS,
		KeepsHistory: func() bool { return true },
		RPC:          server,
		Peers:        c.Peers,
		Logger:       c.Logger,
		// An index that starts empty has the ClusterID of the first one, and two restores of one point share theirs.
		SeparatesIncarnations: true,
	}
}
