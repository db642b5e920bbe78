package storage

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

// ErrClusterIDNeeded means that only the indexes can identify a disk, which takes the id of its cluster.
var ErrClusterIDNeeded = errors.New("both copies of the disk's identity are unusable")

// OpenDiskReadOnly recovers the disk in directory without changing it; see vfs.Overlay. clusterID may be empty, except after ErrClusterIDNeeded.
func OpenDiskReadOnly(source vfs.Source, directory, clusterID string, logger *slog.Logger) (*Disk, map[ReplicaID]ReplicaEvidence, error) {
	overlay, err := vfs.NewOverlay(source, directory)
	if err != nil {
		return nil, nil, err
	}
	names, _ := overlay.ReadDir(directory) // The names are in memory.
	if !ContainsDisk(names) {
		return nil, nil, fmt.Errorf("%s is no data directory of a volume server: it has neither %s nor a replica", directory, identityFileName)
	}
	id, idErr := readIdentity(overlay, filepath.Join(directory, identityFileName))
	if idErr != nil {
		id, idErr = readIdentity(overlay, filepath.Join(directory, identityCopyName))
	}
	options := Options{FS: overlay, Directory: directory, ClusterID: cmp.Or(clusterID, id.ClusterID), Logger: logger, DisableJournal: true, externalSource: source}
	if idErr != nil {
		if clusterID == "" {
			return nil, nil, fmt.Errorf("%s: %w: %w", directory, ErrClusterIDNeeded, idErr)
		}
		// Without an identity, OpenDisk would return a new, empty disk.
		if _, err := recoverIdentity(&options, names, idErr); err != nil {
			return nil, nil, fmt.Errorf("%s: %w", directory, err)
		}
	}
	evidence := map[ReplicaID]ReplicaEvidence{}
	options.inspectReplica = func(r *ReplicaStore) { evidence[r.id] = r.collectEvidence() }
	opened, err := OpenDisk(options)
	return opened, evidence, err
}

// HasFirstFormat reports whether the disk had stored no file since cluster version 1 when it was opened.
func (d *Disk) HasFirstFormat() bool {
	return d.identity.FormatVersion == previousFormatVersion
}
