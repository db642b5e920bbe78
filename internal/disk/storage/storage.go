// Package storage keeps immutable files on local disks. It knows nothing of
// the network.
//
// A Disk is a directory of replicas. A Replica is an append-only log of
// checksummed records, plus a sorted index from key to record that can be
// rebuilt from the log. The log is one segment, or more while a compaction
// is unfinished. A file of up to MaxAppendSize is one record; a Writer streams
// longer content to chunks, which a record lists. The appends to all logs of a
// disk become durable together (cycle.go, journal.go). docs/formats/volume.md
// describes the bytes.
//
// The design has four invariants:
//
//   - One batch at a time decides what the keys of a replica hold (commit.go).
//     A file becomes visible only when all of its bytes are durable.
//   - A record is valid only at the location that it was written for, and of
//     two records for a key the later one wins. Any other bytes are ignored,
//     so a torn write, a hole or an abandoned upload needs no repair.
//   - Compaction moves files through the same commit path as an upload, and
//     removes a segment only when no key refers to it.
//   - A read fault never counts as the absence of a record (unscanned.go).
package storage

import (
	"context"
	"errors"
	"fmt"

	"github.com/mosaic-lens/smalti/internal/disk/diskguard"
)

// Limits on files.
const (
	// MaxKey is the highest key of a replica.
	MaxKey = 1<<24 - 1
	// MaxFileSize is the longest content that a Writer accepts.
	MaxFileSize = 32 << 30
	// MaxAppendSize is the longest content that Append accepts.
	MaxAppendSize = 8 << 20
	// MaxAttributeLength is the longest name or content type, in bytes.
	MaxAttributeLength = 4096
)

// Errors, to be matched with errors.Is.
var (
	ErrNotFound         = errors.New("file is not stored")
	ErrDeleted          = errors.New("file is deleted")
	ErrConflict         = errors.New("key holds different content")
	ErrCorrupt          = errors.New("stored data is corrupt")
	ErrChecksumMismatch = errors.New("content does not match its checksum")
	ErrNewerFormat      = errors.New("data was written by a newer release")
	ErrNoSpace          = errors.New("no space left on the disk")
	ErrTooLarge         = errors.New("limit exceeded")
	ErrOverloaded       = errors.New("disk is overloaded")
	ErrClosed           = errors.New("replica is closed")
	ErrDiskFailed       = diskguard.ErrFailed
	// ErrUnreadable accompanies ErrCorrupt if the device has failed a read. The bytes may be intact, so it justifies no erasure.
	ErrUnreadable = diskguard.ErrBadSector
	// ErrUnscanned is the ErrUnreadable of a key that has no entry, while the index may lack records of the log.
	ErrUnscanned = fmt.Errorf("part of the log is not indexed, because %w", ErrUnreadable)
)

// Digest identifies content. The caller computes it; this package stores and compares it.
type Digest [16]byte

// ReplicaID names one replica of a volume.
type ReplicaID struct {
	Volume  uint32
	Replica uint32
}

// String returns the prefix of the replica's file names.
func (id ReplicaID) String() string { return fmt.Sprintf("%d-%d", id.Volume, id.Replica) }

// Attributes are stored with a file, and are no part of its identity.
type Attributes struct {
	Name        string
	ContentType string
	// ModifiedAt is in Unix seconds.
	ModifiedAt int64
}

// FileInfo describes a stored file.
type FileInfo struct {
	Attributes
	Size int64
	// Checksum is the CRC-32C of the content.
	Checksum uint32
	Digest   Digest
}

// Mode says how an upload treats what its key already holds. In every mode, a
// deleted key fails with ErrDeleted.
type Mode uint8

const (
	// Claim stores the content if the key is free. If the key holds the same
	// content, it succeeds with the stored FileInfo; otherwise it fails with
	// ErrConflict, or with ErrCorrupt if the stored digest is unreadable.
	Claim Mode = iota
	// Confirm is like Claim, but fails with ErrNotFound if the key is free.
	Confirm
	// Replace stores the content even if the key holds a copy.
	Replace
	// Create is like Claim, but fails with ErrConflict whatever content the key holds.
	Create
	// Rewrite is like Confirm, but if the key holds the same content, the upload replaces that copy.
	Rewrite
)

// Upload describes a file to store.
type Upload struct {
	Key uint32
	Attributes
	Mode   Mode
	Digest Digest
	// ExpectedChecksum, unless it is nil, must be the CRC-32C of the content.
	ExpectedChecksum *uint32
	// BlockChecksums, unless it is nil, has been written the content. A Writer ignores it.
	BlockChecksums *BlockChecksums
	// IsCold says that this copy is unlikely to be read soon. A large one then bypasses the page cache.
	IsCold bool
	// UsesReserve lets an append, but no Writer, use half of the space that other uploads leave free.
	UsesReserve bool
}

func (upload *Upload) validate(checksum uint32) error {
	switch {
	case upload.Key > MaxKey:
		return fmt.Errorf("%w: key %d is above %d", ErrTooLarge, upload.Key, MaxKey)
	case len(upload.Name) > MaxAttributeLength:
		return fmt.Errorf("%w: name has %d bytes, more than %d", ErrTooLarge, len(upload.Name), MaxAttributeLength)
	case len(upload.ContentType) > MaxAttributeLength:
		return fmt.Errorf("%w: content type has %d bytes, more than %d", ErrTooLarge, len(upload.ContentType), MaxAttributeLength)
	case upload.ExpectedChecksum != nil && *upload.ExpectedChecksum != checksum:
		return fmt.Errorf("%w: expected CRC-32C %08x, computed %08x", ErrChecksumMismatch, *upload.ExpectedChecksum, checksum)
	}
	return nil
}

// Throttle blocks until background work may read or write byteCount more bytes. A nil Throttle does not block.
type Throttle = func(ctx context.Context, byteCount int) error
