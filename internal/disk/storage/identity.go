package storage

import (
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

const (
	identityFileName = "disk.json"
	// A second copy keeps one bad sector from making the whole disk unreadable.
	identityCopyName = "disk.copy.json"
	// orphanSuffix is added to the files of a disk that has lost its identity.
	orphanSuffix = ".orphan"
	lockFileName = "lock"
)

// identity is written when a directory becomes a disk, and when its format is upgraded.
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

func (id identity) deriveSalt(replica ReplicaID) salt {
	return salt(salt(id.Salt).hash(uint64(replica.Volume)<<32 | uint64(replica.Replica)))
}

// ContainsDisk reports whether a directory with the given file names has been a disk.
func ContainsDisk(names []string) bool {
	return slices.ContainsFunc(names, func(name string) bool {
		_, _, isReplicaFile := parseFileName(name)
		return isReplicaFile || name == identityFileName || name == identityCopyName
	})
}

// errUnknownIdentity means that no file of a directory says which disk it is.
var errUnknownIdentity = errors.New("no intact copy of the disk's identity")

// loadIdentity returns the identity of a directory with the given file names,
// and restores its copies. If none is left, the directory becomes a new disk.
func loadIdentity(options *Options, names []string) (identity, error) {
	paths := []string{filepath.Join(options.Directory, identityFileName), filepath.Join(options.Directory, identityCopyName)}
	id, err := readIdentity(options.FS, paths[0])
	duplicate, duplicateErr := readIdentity(options.FS, paths[1])
	isNew := false
	switch {
	case err == nil && duplicateErr == nil:
		paths = nil
	case err == nil:
		paths = paths[1:]
	case duplicateErr == nil:
		options.Logger.Warn("restoring the disk's identity from its copy", "error", err)
		id, paths = duplicate, paths[:1]
	default:
		if id, err = recoverIdentity(options, names, err, duplicateErr); errors.Is(err, errUnknownIdentity) {
			id, isNew, err = newIdentity(options), true, orphanFiles(options, names)
		}
		if err != nil {
			return id, err
		}
	}
	switch {
	case !slices.Contains(readableFormatVersions, id.FormatVersion):
		return id, describeVersionMismatch(id.FormatVersion)
	case id.ClusterID != options.ClusterID:
		return id, fmt.Errorf("the disk belongs to cluster %q, not to %q", id.ClusterID, options.ClusterID)
	}
	err = writeIdentity(options.FS, id, paths...)
	if !isNew && isOutOfSpace(err) {
		return id, nil // a full disk must start, and has a good copy
	}
	return id, err
}

func writeIdentity(system vfs.FS, id identity, paths ...string) error {
	encoded, err := json.Marshal(id)
	for _, path := range paths {
		if err == nil {
			err = vfs.WriteFileAtomic(system, path, append(encoded, '\n'))
		}
	}
	return err
}

// recoverIdentity finds the identity in the header of an index. copyErrors say why its own files are unusable.
func recoverIdentity(options *Options, names []string, copyErrors ...error) (identity, error) {
	failure := errUnknownIdentity
	for _, err := range copyErrors {
		if isReadFault(err) {
			failure = err // the disk may be readable again later
		} else if !errors.Is(err, ErrCorrupt) && !errors.Is(err, fs.ErrNotExist) {
			return identity{}, err
		}
	}
	for _, name := range names {
		replica, segment, ok := parseFileName(name)
		if !ok || segment != 0 {
			continue
		}
		h, err := readIndexHeader(options.FS, filepath.Join(options.Directory, name))
		if err != nil {
			failure = err
		} else if id := h.getIdentity(); h.isValid(id.deriveSalt(replica)) {
			id.ClusterID = options.ClusterID
			if id.FormatVersion = id.inferFormatVersion(); id.FormatVersion == 0 {
				return id, fmt.Errorf("the disk belongs to another cluster than %q", options.ClusterID)
			}
			options.Logger.Warn("restoring the disk's identity from an index", "error", errors.Join(copyErrors...))
			return id, nil
		}
	}
	return identity{}, failure
}

// readIndexHeader pads a short file with zeros.
func readIndexHeader(system vfs.FS, path string) (indexHeader, error) {
	file, err := system.OpenFile(path, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	h := make(indexHeader, indexHeaderSize)
	if _, err := file.ReadAt(h, 0); !errors.Is(err, io.EOF) {
		return h, err
	}
	return h, nil
}

// orphanFiles durably renames the files of replicas. Without the salt, their
// records cannot be verified, but they may be the last copies of their content.
func orphanFiles(options *Options, names []string) error {
	names = slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		_, _, isReplicaFile := parseFileName(name)
		return !isReplicaFile && name != journalFileName
	})
	if len(names) == 0 {
		return nil
	}
	options.Logger.Error("the disk has lost its identity and starts as a new one; remove its old files once the cluster has repaired itself",
		"pattern", "*"+orphanSuffix, "file_count", len(names))
	for _, name := range names {
		path := filepath.Join(options.Directory, name)
		if err := options.FS.Rename(path, path+orphanSuffix); err != nil {
			return err
		}
	}
	return options.FS.SyncDir(options.Directory)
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
	case id.FormatVersion > 0 && !slices.Contains(readableFormatVersions, id.FormatVersion) && id.inferFormatVersion() == 0:
		return id, describeVersionMismatch(id.FormatVersion) // it may have another checksum
	default:
		return id, fmt.Errorf("%w: %s is invalid", ErrCorrupt, filepath.Base(path))
	}
}

func newIdentity(options *Options) identity {
	var random [16]byte
	rand.Read(random[:])
	return identity{
		ClusterID: options.ClusterID,
		DiskID:    max(1, binary.LittleEndian.Uint64(random[:])),
		Salt:      binary.LittleEndian.Uint64(random[8:]),
	}.withFormatVersion(currentFormatVersion)
}
