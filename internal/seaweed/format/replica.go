package format

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strconv"
	"time"
)

const (
	superblockSize = 8
	// A vacuum commits with two renames. A replica that is opened between them is opened again.
	maxOpenAttempts = 4
	openRetryDelay  = 50 * time.Millisecond
)

var errVacuumCommit = errors.New("a vacuum has replaced the .dat file but not the .idx file")

// Replica is a snapshot of one copy of a volume. It stays readable when the server appends to the files,
// or replaces them in a vacuum. Its methods are safe for concurrent use.
type Replica struct {
	Location
	// Revision counts the vacuums.
	Revision uint16
	// ModifiedAt is the time of the last append or vacuum, or a later one if the files were copied.
	ModifiedAt time.Time
	// CopyCount is how many replicas the volume should have.
	CopyCount int
	// TTL is 0 unless the volume was created for files that expire.
	TTL time.Duration
	// IsReadOnly is set if "volume.mark -readonly", which also refuses deletes, was in effect before the snapshot.
	IsReadOnly bool
	// UnreadableTailSize counts the bytes at the end of the .dat file that are neither indexed nor intact needles.
	UnreadableTailSize int64
	// MissingShards has the indexes of the shards of an erasure-coded volume that no directory has, or only in part.
	MissingShards []int
	// UnlistedFileCount counts the files in those shards that were not deleted, and that no .ecx file lists. They have no entry.
	UnlistedFileCount int

	// shards is nil unless the volume is erasure-coded. indexStatuses then has the status of each .ecx and .ecj file.
	shards        *shardSet
	indexStatuses map[string]fs.FileInfo
	// files are all that are open, and file is the one of them that identifies the replica.
	files   []*os.File
	file    *os.File
	status  fs.FileInfo
	data    *io.SectionReader
	version uint8
	// entries has the last entry of each key, in key order.
	entries []Entry
	// superseded has all other entries.
	superseded []Entry
}

// volumeInfo is the content of the .vif file.
type volumeInfo struct {
	RemoteFiles []json.RawMessage `json:"files"`
	IsReadOnly  bool              `json:"readOnly"`
	// AcceptsDeletes is set with IsReadOnly by "volume.mark -readonlyCanDelete".
	AcceptsDeletes bool `json:"readOnlyCanDelete"`
	// Replication, unless empty, overrides that of the superblock. "volume.configure.replication" sets it.
	Replication string `json:"replication"`
	// Code is zero unless the volume was erasure-coded by a release that records it.
	Code struct {
		DataCount   int `json:"dataShards"`
		ParityCount int `json:"parityShards"`
		// BlockSize, unless absent or 0, is the size of each shard, which is then one contiguous range of the .dat file.
		BlockSize json.Number `json:"blockSize"`
	} `json:"ecShardConfig"`
}

func (info volumeInfo) hasContiguousShards() bool { return cmp.Or(info.Code.BlockSize, "0") != "0" }

// readVolumeInfo returns the zero value if the file is missing or malformed, as it may be on a working server.
func readVolumeInfo(basePath string) (info volumeInfo) {
	text, err := os.ReadFile(basePath + ".vif")
	if err != nil || json.Unmarshal(text, &info) != nil {
		return volumeInfo{}
	}
	return info
}

// OpenReplica reads the index of a replica. Its error names the replica.
func OpenReplica(location Location) (*Replica, error) {
	for attempt := 1; ; attempt++ {
		replica, err := openReplica(location)
		if err == nil {
			return replica, nil
		}
		if !errors.Is(err, errVacuumCommit) || attempt == maxOpenAttempts {
			return nil, fmt.Errorf("%s: %w", location.BasePath, err)
		}
		time.Sleep(openRetryDelay)
	}
}

func openReplica(location Location) (_ *Replica, err error) {
	if location.IsEncoded() {
		return openEncodedVolume(location)
	}
	info := readVolumeInfo(location.BasePath)
	if err := checkKind(location, info); err != nil {
		return nil, err
	}
	// The index comes first, so every needle that it lists is in the snapshot of the data.
	indexFile, indexStatus, err := openFile(location.IndexPath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, errors.New(`the .idx file is missing: name its directory too, or rebuild it with "weed fix"`)
	} else if err != nil {
		return nil, err
	}
	defer indexFile.Close()
	dataFile, dataStatus, err := openFile(location.BasePath + ".dat")
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			dataFile.Close()
		}
	}()
	isCommitting := hasOnlyNewIndex(location)
	if status, err := os.Stat(location.IndexPath); err != nil || !os.SameFile(status, indexStatus) {
		return nil, errVacuumCommit
	}

	r := &Replica{
		Location: location, ModifiedAt: dataStatus.ModTime(), IsReadOnly: info.IsReadOnly && !info.AcceptsDeletes,
		files: []*os.File{dataFile}, file: dataFile, status: dataStatus, data: io.NewSectionReader(dataFile, 0, dataStatus.Size()),
	}
	return r, r.load(io.NewSectionReader(indexFile, 0, indexStatus.Size()), info, isCommitting)
}

func openFile(path string) (*os.File, fs.FileInfo, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, nil, err
	}
	status, err := file.Stat()
	if err != nil {
		return nil, nil, errors.Join(err, file.Close())
	}
	return file, status, nil
}

// checkKind refuses what is not a complete volume on the local disk.
func checkKind(location Location, info volumeInfo) error {
	if location.has(".note") {
		return errors.New("a .note file marks the volume as incomplete: a copy to this server has not finished")
	}
	if location.has(".dat") {
		return nil
	}
	if len(info.RemoteFiles) > 0 {
		return errors.New(`the volume is in remote storage: fetch it with "volume.tier.download" in "weed shell"`)
	}
	return errors.New("the .dat file is missing")
}

// hasOnlyNewIndex reports whether a vacuum's new index exists without its new data, as between the renames of a commit.
func hasOnlyNewIndex(location Location) bool {
	_, dataErr := os.Stat(location.BasePath + ".cpd")
	_, indexErr := os.Stat(location.IndexPath[:len(location.IndexPath)-len(".idx")] + ".cpx")
	return dataErr != nil && indexErr == nil
}

func (r *Replica) load(index *io.SectionReader, info volumeInfo, isCommitting bool) error {
	firstOffset, err := r.loadSuperblock(info)
	if err != nil {
		return err
	}
	return r.readIndex(index, firstOffset, isCommitting)
}

// loadSuperblock returns the offset of the first needle.
//
//	version (1) | replication (1) | TTL (2) | revision (2) | length of the extension that follows (2)
func (r *Replica) loadSuperblock(info volumeInfo) (firstOffset int64, err error) {
	var superblock [superblockSize]byte
	if _, err := r.data.ReadAt(superblock[:], 0); err != nil {
		return 0, fmt.Errorf("read the superblock: %w", err)
	}
	r.version, r.Revision = superblock[0], binary.BigEndian.Uint16(superblock[4:])
	if r.version != 2 && r.version != 3 {
		return 0, fmt.Errorf("the needle version is %d, expected 2 or 3", r.version)
	}
	replication, err := strconv.ParseUint(cmp.Or(info.Replication, strconv.Itoa(int(superblock[1]))), 10, 8)
	if err != nil {
		return 0, fmt.Errorf("the .vif file has the replication %.20q, expected three digits", info.Replication)
	}
	r.CopyCount = countCopies(int(replication))
	r.TTL = decodeTTL(binary.BigEndian.Uint16(superblock[2:]))
	firstOffset = int64(superblockSize) + int64(binary.BigEndian.Uint16(superblock[6:]))
	return (firstOffset + alignment - 1) / alignment * alignment, nil
}

// countCopies decodes a replication: a decimal number, whose digits count the further copies at three levels.
func countCopies(replication int) int {
	return 1 + replication/100 + replication/10%10 + replication%10
}

// IsCurrent reports whether the replica has had no upload, delete or vacuum since the snapshot.
func (r *Replica) IsCurrent() bool {
	if r.shards != nil {
		return r.areIndexFilesCurrent()
	}
	status, err := os.Stat(r.BasePath + ".dat")
	return err == nil && os.SameFile(status, r.status) && status.Size() == r.status.Size()
}

// Close releases the replica. Content that was not read into memory becomes unreadable.
func (r *Replica) Close() error { return closeFiles(r.files) }
