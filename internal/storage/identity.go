package storage

import (
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"path/filepath"

	"github.com/mosaic-lens/smalti/internal/vfs"
)

const (
	// formatVersion covers every file of a disk.
	formatVersion    = 2
	identityFileName = "disk.json"
	lockFileName     = "lock"
)

// identity is written once, when a directory becomes a disk.
type identity struct {
	FormatVersion int    `json:"format_version"`
	ClusterID     string `json:"cluster_id"`
	DiskID        uint64 `json:"disk_id,string"`
	Salt          uint64 `json:"salt,string"`
	// Checksum matters because with a wrong salt every record would look torn.
	Checksum uint32 `json:"checksum"`
}

func (id identity) computeChecksum() uint32 {
	return crc32.Checksum(fmt.Appendf(nil, "%d %s %d %d", id.FormatVersion, id.ClusterID, id.DiskID, id.Salt), castagnoli)
}

// loadIdentity reads the identity of a disk, or creates it if the disk has no replicas.
func loadIdentity(options *Options, hasReplicas bool) (identity, error) {
	path := filepath.Join(options.Directory, identityFileName)
	encoded, err := vfs.ReadFile(options.FS, path)
	if errors.Is(err, fs.ErrNotExist) {
		if hasReplicas {
			return identity{}, fmt.Errorf("%w: the directory has replicas but no %s; empty it to use it as a new disk", ErrCorrupt, identityFileName)
		}
		return createIdentity(options, path)
	}
	if err != nil {
		return identity{}, err
	}
	var id identity
	err = json.Unmarshal(encoded, &id)
	switch {
	case id.FormatVersion > formatVersion:
		return id, fmt.Errorf("format version %d is newer than %d, which this program supports", id.FormatVersion, formatVersion)
	case id.FormatVersion > 0 && id.FormatVersion < formatVersion:
		return id, fmt.Errorf("format version %d is older than %d, which this program supports", id.FormatVersion, formatVersion)
	case err != nil || id.Checksum != id.computeChecksum():
		return id, fmt.Errorf("%w: %s is invalid; empty the directory to use it as a new disk", ErrCorrupt, identityFileName)
	case id.ClusterID != options.ClusterID:
		return id, fmt.Errorf("the disk belongs to cluster %q, not to %q", id.ClusterID, options.ClusterID)
	}
	return id, nil
}

func createIdentity(options *Options, path string) (identity, error) {
	var random [16]byte
	rand.Read(random[:])
	id := identity{
		FormatVersion: formatVersion,
		ClusterID:     options.ClusterID,
		DiskID:        max(1, binary.LittleEndian.Uint64(random[:])),
		Salt:          binary.LittleEndian.Uint64(random[8:]),
	}
	id.Checksum = id.computeChecksum()
	encoded, err := json.Marshal(id)
	if err != nil {
		return id, err
	}
	return id, vfs.WriteFileAtomic(options.FS, path, append(encoded, '\n'))
}
