package volumeserver

import (
	"errors"
	"fmt"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/volume/maintenance"
)

const (
	// DefaultMaxFileSize is the default of Config.MaxFileSize.
	DefaultMaxFileSize = 16 << 30
	// DefaultMemoryLimit is the default of Config.MemoryLimit.
	DefaultMemoryLimit = 512 << 20
	// DefaultClientTimeout is the default of Config.ClientTimeout.
	DefaultClientTimeout = 30 * time.Second
)

// minOutageReadLease is several times the interval at which the lease is renewed.
const minOutageReadLease = 5 * time.Second

// Config describes a volume server. The zero value of an optional field selects its default.
type Config struct {
	// ClusterID is stored on every disk. A disk of another cluster is refused.
	ClusterID string
	// Address is the host:port at which other nodes reach this server.
	Address string
	// PublicAddress is the host:port for clients. Optional; the default is Address.
	PublicAddress string
	// Rack and Host are the failure domain. Optional.
	Rack, Host string
	// MachineID, unless 0, merges Host with those of the other servers that have it.
	MachineID uint64
	// MetadataAddresses are the host:port of the metadata nodes.
	MetadataAddresses []string
	// Directories has one data directory for each disk.
	Directories []string
	// DiskCapacity limits the bytes stored in each directory. Optional; the default is the file system's space.
	DiskCapacity uint64
	// MaxFileSize is the largest content in bytes. A larger upload gets 413. Optional.
	MaxFileSize int64
	// MemoryLimit bounds the bytes of content in memory. Requests past it get 503. Optional.
	MemoryLimit int64
	// ReadCacheSize bounds the bytes of popular content that stay in memory, beyond MemoryLimit. 0 keeps none.
	ReadCacheSize int64
	// CacheMaxAge is the argument of blobapi.NewCacheControl.
	CacheMaxAge time.Duration
	// ClientTimeout ends an HTTP upload that makes no progress for this long,
	// or falls this far behind 1 KiB per second. Optional.
	ClientTimeout time.Duration
	// JournalDirectory is that of storage.ExternalJournal. Optional.
	JournalDirectory string
	// DisableJournal and DirectLargeFiles are those of storage.Options. Optional.
	DisableJournal, DirectLargeFiles bool
	// OutageReads and OutageReadLease are those of metaclient.Config. Optional.
	OutageReads     bool
	OutageReadLease time.Duration
	// Maintenance limits repair, compaction and scrub. Optional.
	Maintenance maintenance.Config
	// FileSystem is replaced by tests. Optional; the default is vfs.OS.
	FileSystem vfs.FS
}

// getReadMemory returns the part of MemoryLimit that is for reads. The rest is for uploads.
func (c *Config) getReadMemory() int64 { return c.MemoryLimit / 4 }

// getDiskMemory returns the bytes of uploads that may wait for one disk, half of them in large files.
// Even if all disks hang, they hold only half of MemoryLimit, unless that is too little to keep them busy.
func (c *Config) getDiskMemory() int64 {
	const minBytes, maxBytes = 32 << 20, 256 << 20
	return min(max(c.MemoryLimit/2/int64(len(c.Directories)), minBytes), maxBytes)
}

func (c *Config) newExternalJournal(active *version.Active) *storage.ExternalJournal {
	if c.JournalDirectory == "" {
		return nil
	}
	return &storage.ExternalJournal{
		Directory:            c.JournalDirectory,
		IsPermitted:          func() bool { return active.Get() >= version.Cluster4 },
		MayHaveUnlockedRings: func() bool { return active.Get() < version.Cluster5 },
	}
}

func (c *Config) validate() error {
	switch {
	case len(c.Directories) == 0:
		return errors.New("a volume server needs at least one data directory")
	case len(c.MetadataAddresses) == 0:
		return errors.New("a volume server needs the address of at least one metadata node")
	case c.MaxFileSize < 0 || c.MaxFileSize > storage.MaxFileSize:
		return fmt.Errorf("the maximum file size %d is not between 1 and %d bytes", c.MaxFileSize, int64(storage.MaxFileSize))
	case c.JournalDirectory != "" && c.DisableJournal:
		return errors.New("journal-dir and disable-journal contradict each other; remove one")
	case c.OutageReadLease != 0 && c.OutageReadLease < minOutageReadLease:
		return fmt.Errorf("outage-read-lease is %v; expected 0, or at least %v", c.OutageReadLease, minOutageReadLease)
	case c.MemoryLimit < 0:
		return fmt.Errorf("the memory limit %d is negative", c.MemoryLimit)
	}
	return nil
}
