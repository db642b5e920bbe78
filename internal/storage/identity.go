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
	// A second copy keeps one bad sector from costing the whole disk.
	identityCopyName = "disk.copy.json"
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

// loadIdentity reads the identity of a disk from either copy and restores the
// other, or creates both if the disk has neither, and no replicas.
func loadIdentity(options *Options, hasReplicas bool) (identity, error) {
	paths := []string{filepath.Join(options.Directory, identityFileName), filepath.Join(options.Directory, identityCopyName)}
	id, err := readIdentity(options.FS, paths[0])
	duplicate, duplicateErr := readIdentity(options.FS, paths[1])
	switch {
	case err == nil && duplicateErr == nil:
		paths = nil
	case err == nil:
		paths = paths[1:]
	case duplicateErr == nil:
		options.Logger.Warn("restoring the disk's identity from its copy", "error", err)
		id, paths = duplicate, paths[:1]
	case !errors.Is(err, fs.ErrNotExist):
		return id, err
	case !errors.Is(duplicateErr, fs.ErrNotExist):
		return id, duplicateErr
	case hasReplicas:
		return id, fmt.Errorf("%w: the directory has replicas but no %s; empty it to use it as a new disk", ErrCorrupt, identityFileName)
	default:
		id = newIdentity(options.ClusterID)
	}
	switch {
	case id.FormatVersion != formatVersion:
		return id, describeVersionMismatch(id.FormatVersion)
	case id.ClusterID != options.ClusterID:
		return id, fmt.Errorf("the disk belongs to cluster %q, not to %q", id.ClusterID, options.ClusterID)
	}
	encoded, err := json.Marshal(id)
	for _, path := range paths {
		if err == nil {
			err = vfs.WriteFileAtomic(options.FS, path, append(encoded, '\n'))
		}
	}
	if len(paths) == 1 && isOutOfSpace(err) {
		return id, nil // a full disk must start, and has one good copy
	}
	return id, err
}

func readIdentity(system vfs.FS, path string) (id identity, err error) {
	encoded, err := vfs.ReadFile(system, path)
	if err != nil {
		return id, err
	}
	err = json.Unmarshal(encoded, &id)
	switch {
	case err == nil && id.Checksum == id.computeChecksum():
		return id, nil
	case id.FormatVersion > 0 && id.FormatVersion != formatVersion:
		return id, describeVersionMismatch(id.FormatVersion) // it may have another checksum
	default:
		return id, fmt.Errorf("%w: %s is invalid; empty the directory to use it as a new disk", ErrCorrupt, filepath.Base(path))
	}
}

func describeVersionMismatch(version int) error {
	relation := "newer"
	if version < formatVersion {
		relation = "older"
	}
	return fmt.Errorf("format version %d is %s than %d, which this program supports", version, relation, formatVersion)
}

func newIdentity(clusterID string) identity {
	var random [16]byte
	rand.Read(random[:])
	id := identity{
		FormatVersion: formatVersion,
		ClusterID:     clusterID,
		DiskID:        max(1, binary.LittleEndian.Uint64(random[:])),
		Salt:          binary.LittleEndian.Uint64(random[8:]),
	}
	id.Checksum = id.computeChecksum()
	return id
}
