package replog

import (
	"cmp"
	"fmt"
	"log/slog"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/log/consensus"
)

// DefaultWindow is the default of Config.Window: several seconds of slots at peak traffic.
const DefaultWindow = uint64(consensus.DefaultWindow)

const formatVersion = 1

// NodeConfig describes a Node.
type NodeConfig struct {
	ClusterID string
	NodeIndex int
	NodeCount int
	// Window is Config.Window.
	Window uint64
	// Process must be random and new for each Node.
	Process   ProcessID
	FS        vfs.FS
	Directory string
	Limits    Limits
	Logger    *slog.Logger
	// Service, InitialState and KeepsHistory are as in Config.
	Service      Service
	InitialState Changes
	KeepsHistory func() bool
	// PaceSnapshots makes long snapshot jobs sleep on the real clock, which a simulation must not.
	PaceSnapshots bool
}

// Limits tunes a node. No value affects safety, and a zero field selects its default.
type Limits struct {
	// RevocationTimeout is consensus.Config.RevocationTimeout.
	RevocationTimeout time.Duration
	// PipelineDepth is the number of batches that may await a quorum before commands accumulate
	// for a larger batch.
	PipelineDepth int
	// SegmentBytes is the size at which a segment of the write-ahead log is closed.
	SegmentBytes int64
	// A snapshot is due once SnapshotBytes were logged and SnapshotInterval has passed, or
	// RetentionBytes were logged.
	SnapshotBytes    int64
	SnapshotInterval time.Duration
	// Slots that a snapshot covers stay in memory for lagging peers for RetentionTime, or until
	// RetentionBytes more were logged.
	RetentionTime  time.Duration
	RetentionBytes int64
	// BacklogBytes is how much a node logs while it downloads or writes a snapshot, before it stops
	// voting until that ends.
	BacklogBytes int64
	// ChunkBytes is the size of a snapshot chunk, and TransferRate limits a download, in bytes per second.
	ChunkBytes   int
	TransferRate int64
	// TransferTimeout is the time after which a request for a manifest or a chunk is repeated.
	TransferTimeout time.Duration
}

func (l Limits) withDefaults() Limits {
	return Limits{
		RevocationTimeout: cmp.Or(l.RevocationTimeout, consensus.DefaultRevocationTimeout),
		PipelineDepth:     cmp.Or(l.PipelineDepth, 4),
		SegmentBytes:      cmp.Or(l.SegmentBytes, 4<<20),
		SnapshotBytes:     cmp.Or(l.SnapshotBytes, 4<<20),
		SnapshotInterval:  cmp.Or(l.SnapshotInterval, 5*time.Second),
		RetentionTime:     cmp.Or(l.RetentionTime, 30*time.Second),
		RetentionBytes:    cmp.Or(l.RetentionBytes, 128<<20),
		BacklogBytes:      cmp.Or(l.BacklogBytes, 512<<20),
		ChunkBytes:        cmp.Or(l.ChunkBytes, 512<<10),
		TransferRate:      cmp.Or(l.TransferRate, 200<<20),
		TransferTimeout:   cmp.Or(l.TransferTimeout, 500*time.Millisecond),
	}
}

func (c NodeConfig) withDefaults() NodeConfig {
	c.Window = cmp.Or(c.Window, DefaultWindow)
	c.Limits = c.Limits.withDefaults()
	c.Service = cmp.Or(c.Service, metadataService)
	if c.Logger == nil {
		c.Logger = slog.New(slog.DiscardHandler)
	}
	return c
}

func (c NodeConfig) validate() error {
	if c.NodeIndex < 0 || c.NodeIndex >= c.NodeCount {
		return fmt.Errorf("node index is %d, expected 0 to %d", c.NodeIndex, c.NodeCount-1)
	}
	return nil
}

func (c NodeConfig) newIdentity() *Identity {
	return &Identity{
		FormatVersion: formatVersion,
		ClusterId:     c.ClusterID,
		NodeCount:     uint32(c.NodeCount),
		Window:        c.Window,
		NodeIndex:     uint32(c.NodeIndex),
	}
}

// checkCluster reports how the identity of a disk or a peer differs from this node's cluster.
func (c NodeConfig) checkCluster(identity *Identity) error {
	switch {
	case identity.GetFormatVersion() != formatVersion:
		return fmt.Errorf("format version is %d, but this binary supports version %d", identity.GetFormatVersion(), formatVersion)
	case identity.ClusterId != c.ClusterID:
		return fmt.Errorf("cluster id is %q, expected %q", identity.ClusterId, c.ClusterID)
	case int(identity.NodeCount) != c.NodeCount:
		return fmt.Errorf("node count is %d, expected %d", identity.NodeCount, c.NodeCount)
	case identity.Window != c.Window:
		return fmt.Errorf("window is %d slots, expected %d", identity.Window, c.Window)
	case identity.NodeIndex >= identity.NodeCount:
		return fmt.Errorf("node index is %d, expected less than %d", identity.NodeIndex, identity.NodeCount)
	}
	return nil
}
