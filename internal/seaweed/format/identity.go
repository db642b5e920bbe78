package format

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"hash/fnv"
	"iter"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// IndexPrefix identifies the entries whose offsets are below Length. The zero value has none.
type IndexPrefix struct {
	Length int64  `json:"length"`
	Digest uint64 `json:"digest"`
}

// GetIndexPrefix identifies the whole index, which stays a prefix until the replica is vacuumed, replaced or damaged.
func (r *Replica) GetIndexPrefix() IndexPrefix {
	var length int64
	for e := range r.ListAllEntries() {
		length = max(length, e.offset+1)
	}
	return r.computeIndexPrefix(length)
}

// HasIndexPrefix reports whether the index starts with prefix.
func (r *Replica) HasIndexPrefix(prefix IndexPrefix) bool {
	return prefix.Length == 0 || r.computeIndexPrefix(prefix.Length) == prefix
}

// Contains reports whether an entry of a replica with this prefix is in it.
func (p IndexPrefix) Contains(e Entry) bool { return e.offset < p.Length }

func (r *Replica) computeIndexPrefix(length int64) IndexPrefix {
	prefix, hash, order := IndexPrefix{Length: length, Digest: uint64(r.Revision)}, fnv.New64a(), binary.BigEndian
	var raw []byte
	for e := range r.ListAllEntries() {
		if prefix.Contains(e) {
			raw = order.AppendUint64(order.AppendUint64(raw[:0], e.Key), uint64(e.offset))
			raw = order.AppendUint32(raw, uint32(e.size))
			hash.Reset()
			hash.Write(raw)
			prefix.Digest += hash.Sum64()
		}
	}
	return prefix
}

// ListAllEntries yields Entries, and then the superseded entries.
func (r *Replica) ListAllEntries() iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		for _, entries := range [][]Entry{r.entries, r.superseded} {
			for _, e := range entries {
				if !yield(e) {
					return
				}
			}
		}
	}
}

// ReadDirectoryID returns the UUID that SeaweedFS gave the replica's directory, or "" if that is unreadable.
func (r *Replica) ReadDirectoryID() string {
	id, err := os.ReadFile(filepath.Join(filepath.Dir(r.BasePath), "vol_dir.uuid"))
	if err != nil {
		return ""
	}
	return string(id)
}

// GetFingerprint identifies the .dat file in its present state, whatever its mount point and the name of its host.
// A copy has another, and so has the file after a change of its ctime, as by a rename or a chown.
func (r *Replica) GetFingerprint() (string, error) {
	var status unix.Stat_t
	if err := unix.Fstat(int(r.file.Fd()), &status); err != nil {
		return "", fmt.Errorf("stat %s: %w", r.file.Name(), err)
	}
	// Two file systems can agree in the inode and its time, but not in the append time of the last needle too.
	trailer := make([]byte, min(r.data.Size(), appendTimeSize+alignment))
	_ = readExactly(r.data, trailer, r.data.Size()-int64(len(trailer))) // A bad sector leaves zeros.
	return fmt.Sprintf("%d-%d-%08x", status.Ino, status.Ctim.Nano(), crc32.Checksum(trailer, castagnoli)), nil
}
