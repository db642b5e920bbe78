package metaserver

import (
	"time"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/log/replog"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// Config describes one metadata node. A zero value selects the default where one is named.
type Config struct {
	ClusterID string
	// Directory holds the write-ahead log and the snapshots.
	Directory string
	// FileSystem is nil for the operating system's.
	FileSystem vfs.FS
	// ReadWallClock is nil for time.Now.
	ReadWallClock func() time.Time
	// Addresses lists all metadata nodes as host:port, in the same order on every node.
	Addresses []string
	// NodeIndex is the index of this node in Addresses.
	NodeIndex int
	// VolumeSizeBytes is the size at which a new volume stops getting assigns. The default is 30 GiB.
	VolumeSizeBytes uint64
	// RepairGracePeriod is how long a volume server may be unreachable before its replicas are replaced.
	RepairGracePeriod time.Duration
	// GarbageThreshold is the fraction of garbage, between 0 and 1, at which a replica is compacted.
	GarbageThreshold float64
	// EncodeAfter is the age of a sealed volume at which it is erasure-coded. With 0, no volume is.
	EncodeAfter time.Duration
	// ReclaimDeadline is the time after which no disk may have the bytes of a deleted file. The default is 30 days.
	ReclaimDeadline time.Duration
	// SharesBatchSignatures makes the fid of /dir/assign valid for every file of its batch, with the suffix _N.
	SharesBatchSignatures bool
	// FirstVolumeID is used only by Bootstrap, and must be the same on every node. The default is 1.
	FirstVolumeID uint32
	// Migrates lets the node raise a cluster version below version.MinServing, which ends the rollback.
	Migrates bool
	// Version is the release that the status endpoints report.
	Version string
}

// Bootstrap initializes config.Directory as a founding node of a new cluster. It runs once for each
// node, before the first start: a node that starts on an empty directory recovers from its peers.
// The volume ids below config.FirstVolumeID are reserved for imports.
func Bootstrap(config Config) error {
	logConfig := config.newLogConfig()
	logConfig.InitialState = replog.SeedHistory(metadata.NewInitialState(config.FirstVolumeID), uint64(max(config.FirstVolumeID, 1)-1))
	return replog.Bootstrap(logConfig)
}

func (c Config) newLogConfig() replog.Config {
	return replog.Config{ClusterID: c.ClusterID, FS: c.FileSystem, Directory: c.Directory, Addresses: c.Addresses, NodeIndex: c.NodeIndex}
}
