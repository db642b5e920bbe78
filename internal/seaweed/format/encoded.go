package format

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// An erasure-coded volume has no .dat and no .idx file. Each server with a shard has an .ecx file, which has the index entries of the files
// that were live at the encoding, in key order. A later delete reaches only some of those servers. Each appends the key (8)
// to its .ecj file, and sets the size in its .ecx file to -1, at once or when it next rebuilds a shard.
const journalEntrySize = 8

// joinEncodedFiles replaces the locations that have shards or .ecx files of one volume, and no .dat file, by a single one.
func joinEncodedFiles(locations []Location) []Location {
	byName, isEncoded := map[string][]string{}, map[string]bool{}
	for _, location := range locations {
		name := filepath.Base(location.BasePath)
		byName[name] = append(byName[name], location.encodedPaths...)
		isEncoded[name] = isEncoded[name] || location.has(".ec") && !location.has(".dat")
	}
	var joined []Location
	for _, location := range locations {
		name := filepath.Base(location.BasePath)
		if location.encodedPaths = nil; !isEncoded[name] || location.has(".dat") {
			joined = append(joined, location)
		} else if paths := byName[name]; paths != nil {
			slices.Sort(paths)
			location = Location{VolumeID: location.VolumeID, Collection: location.Collection, extensions: []string{".ec"}, encodedPaths: paths}
			location.IndexPath = append(location.listEncodedFiles(".ecx"), paths...)[0]
			location.BasePath = strings.TrimSuffix(location.IndexPath, filepath.Ext(location.IndexPath))
			joined, byName[name] = append(joined, location), nil
		}
	}
	return joined
}

// IsEncoded reports whether l is the shards of an erasure-coded volume, in all directories.
func (l Location) IsEncoded() bool { return l.encodedPaths != nil }

func (l Location) listEncodedFiles(extension string) []string {
	return slices.DeleteFunc(slices.Clone(l.encodedPaths), func(path string) bool { return filepath.Ext(path) != extension })
}

// GetDataPath returns the path of a file with content, and how many files of its size the content fills.
func (l Location) GetDataPath() (path string, fileCount int64) {
	for _, path := range l.encodedPaths {
		if extension := filepath.Ext(path); len(extension) == len(".ec00") {
			return path, defaultDataShardCount
		}
	}
	return l.BasePath + ".dat", 1
}

// HasReplica is false if nothing remains at the BasePath of a former Location.
func HasReplica(basePath string) bool {
	return slices.ContainsFunc([]string{".dat", ".ecx"}, func(extension string) bool {
		_, err := os.Stat(basePath + extension)
		return !errors.Is(err, fs.ErrNotExist)
	})
}

func openEncodedVolume(location Location) (_ *Replica, err error) {
	r := &Replica{Location: location, indexStatuses: map[string]fs.FileInfo{}}
	defer func() {
		if err != nil {
			r.Close()
		}
	}()
	var info volumeInfo
	for _, path := range location.listEncodedFiles(".vif") {
		other := readVolumeInfo(strings.TrimSuffix(path, ".vif"))
		if info.Code = cmp.Or(info.Code, other.Code); other.hasContiguousShards() {
			info.Code = other.Code // A server of an earlier release omits BlockSize when it rewrites the file.
		}
	}
	if r.shards, err = r.openShards(info); err != nil {
		return nil, err
	}
	indexes, deletedKeys, err := r.readIndexFiles()
	if err != nil {
		return nil, err
	}
	if r.file, err = os.Open(location.IndexPath); err != nil {
		return nil, err
	}
	r.files, r.MissingShards = append(r.files, r.file), r.shards.listMissingShards()
	return r, r.loadEncoded(indexes, deletedKeys)
}

// readIndexFiles fails if one is unreadable, since it may have the only record of a delete.
func (r *Replica) readIndexFiles() (indexes [][]byte, deletedKeys []uint64, err error) {
	journalPaths := r.listEncodedFiles(".ecj")
	for _, path := range r.listEncodedFiles(".ecx") {
		index, err := r.readIndexFile(path)
		if err != nil {
			return nil, nil, err
		}
		if !slices.ContainsFunc(indexes, func(other []byte) bool { return bytes.Equal(other, index) }) {
			indexes = append(indexes, index)
		}
		journalPaths = append(journalPaths, strings.TrimSuffix(path, ".ecx")+".ecj") // A delete may create it.
	}
	if len(indexes) == 0 {
		return nil, nil, errors.New("the volume is erasure-coded, and no directory has its .ecx file: name the -dir.idx of its servers too")
	}
	slices.Sort(journalPaths)
	for _, path := range slices.Compact(journalPaths) {
		journal, err := r.readIndexFile(path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, nil, err
		}
		deletedKeys = append(deletedKeys, decodeJournal(journal)...)
	}
	return indexes, deletedKeys, nil
}

// readIndexFile records the status from before the read, or nil for a missing file.
func (r *Replica) readIndexFile(path string) ([]byte, error) {
	r.indexStatuses[path], _ = os.Stat(path) // The read has the same error.
	return os.ReadFile(path)
}

func (r *Replica) areIndexFilesCurrent() bool {
	for path, earlier := range r.indexStatuses {
		status, _ := os.Stat(path)
		if (status == nil) != (earlier == nil) || status != nil && (status.Size() != earlier.Size() || !status.ModTime().Equal(earlier.ModTime())) {
			return false
		}
	}
	return true
}

// decodeJournal ignores an incomplete last entry.
func decodeJournal(journal []byte) (keys []uint64) {
	for ; len(journal) >= journalEntrySize; journal = journal[journalEntrySize:] {
		keys = append(keys, binary.BigEndian.Uint64(journal))
	}
	return keys
}

// loadEncoded restores the index that the volume had before its encoding, and appends the later deletes. Its entries then
// have the counts of that replica, which an earlier run may have imported.
func (r *Replica) loadEncoded(indexes [][]byte, deletedKeys []uint64) error {
	r.data = io.NewSectionReader(r.shards, 0, r.shards.getSize())
	firstOffset, err := r.loadSuperblock(volumeInfo{})
	if err != nil {
		return err
	}
	r.CopyCount = 1
	listed, markedKeys, err := r.mergeIndexes(indexes)
	if err != nil {
		return err
	}
	deletedKeys = append(deletedKeys, markedKeys...)
	isListed, indexedEnd := map[uint64]bool{}, firstOffset
	for _, e := range listed {
		isListed[e.Key], indexedEnd = true, max(indexedEnd, e.offset+r.GetRecordSize(e))
	}
	for _, key := range markedKeys {
		isListed[key] = true
	}
	entries := slices.Clone(listed)
	// An entry without a key marks the end of the needles, so that those after the last listed one are scanned too.
	for _, needles := range r.findUnindexedNeedles(append(listed, Entry{offset: r.findDataEnd(indexedEnd)}), firstOffset) {
		if last := needles[len(needles)-1]; isListed[last.Key] || last.IsDeleted() {
			entries = append(entries, needles...)
		} else {
			r.UnlistedFileCount++
		}
	}
	slices.SortStableFunc(entries, func(a, b Entry) int { return cmp.Compare(a.offset, b.offset) })
	slices.Sort(deletedKeys)
	for _, key := range slices.Compact(deletedKeys) {
		if isListed[key] {
			entries = append(entries, newEntry(key, 0, -1))
		}
	}
	r.entries = r.keepLastEntries(entries)
	return nil
}

// mergeIndexes returns one entry for each key that some index lists as live, and the keys that some index marks as deleted.
func (r *Replica) mergeIndexes(indexes [][]byte) (listed []Entry, markedKeys []uint64, err error) {
	positions := map[uint64]int{}
	for _, index := range indexes {
		entrySize, matchCount, mismatchCount := r.findEntrySize(io.NewSectionReader(bytes.NewReader(index), 0, int64(len(index))))
		if matchCount == 0 && mismatchCount > 0 {
			return nil, nil, fmt.Errorf("an .ecx file of %d bytes does not describe the shards", len(index))
		}
		for ; int64(len(index)) >= entrySize; index = index[entrySize:] {
			e := decodeEntry(index[:entrySize])
			switch position, isKnown := positions[e.Key]; {
			case e.Key == 0 && e.offset == 0: // A power loss can leave zeros.
			case e.IsDeleted():
				markedKeys = append(markedKeys, e.Key)
			case !isKnown:
				positions[e.Key], listed = len(listed), append(listed, e)
			case e != listed[position] && !r.hasHeader(listed[position]):
				listed[position] = e
			}
		}
	}
	return listed, markedKeys, nil
}

// findDataEnd returns the end of the consecutive needles from offset on. Zeros follow the last one.
func (r *Replica) findDataEnd(offset int64) int64 {
	for {
		e, isValid := r.scanHeader(offset)
		if !isValid {
			return offset
		}
		offset += r.GetRecordSize(e)
	}
}
