package storage

import (
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"
)

// A format version covers every file of a disk.
const (
	// previousFormatVersion is that of release 0.1.0, which refuses any other.
	previousFormatVersion = 2
	// currentFormatVersion adds payloads of over 1 MiB, extents, and header lengths in the index.
	currentFormatVersion = 3
)

var readableFormatVersions = []int{previousFormatVersion, currentFormatVersion}

// diskFormat is the format version of an open disk.
type diskFormat struct {
	// isCurrent is set once the identity on the disk has currentFormatVersion.
	isCurrent    atomic.Bool
	upgradeMutex sync.Mutex
}

// upgradeFormat durably raises the version in the disk's identity. It precedes each new file record.
func (d *Disk) upgradeFormat() error {
	if d.format.isCurrent.Load() {
		return nil
	}
	d.format.upgradeMutex.Lock()
	defer d.format.upgradeMutex.Unlock()
	if d.format.isCurrent.Load() {
		return nil
	}
	// The copy goes first, so that an upgrade that a crash interrupts is repeated.
	directory := d.options.Directory
	err := writeIdentity(d.options.FS, d.identity.withFormatVersion(currentFormatVersion),
		filepath.Join(directory, identityCopyName), filepath.Join(directory, identityFileName))
	d.format.isCurrent.Store(err == nil)
	return d.checkWrite(err)
}

// getIdentity returns the identity that is on the disk.
func (d *Disk) getIdentity() identity {
	if d.format.isCurrent.Load() {
		return d.identity.withFormatVersion(currentFormatVersion)
	}
	return d.identity
}

func (id identity) withFormatVersion(formatVersion int) identity {
	id.FormatVersion = formatVersion
	id.Checksum = id.computeChecksum()
	return id
}

// inferFormatVersion returns the readable version that matches the identity's checksum, or 0.
func (id identity) inferFormatVersion() int {
	for _, formatVersion := range readableFormatVersions {
		if id.withFormatVersion(formatVersion).Checksum == id.Checksum {
			return formatVersion
		}
	}
	return 0
}

func describeVersionMismatch(formatVersion int) error {
	if formatVersion < previousFormatVersion {
		return fmt.Errorf("format version %d is older than %d, the oldest that this program supports", formatVersion, previousFormatVersion)
	}
	return fmt.Errorf("%w: format version %d is newer than %d, the newest that this program supports", ErrNewerFormat, formatVersion, currentFormatVersion)
}
