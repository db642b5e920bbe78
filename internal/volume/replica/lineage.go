package replica

import (
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
)

const (
	lineageFileName = "lineage.json"
	// keptGenerationCount is the number of generations that remain after a grant.
	keptGenerationCount = 8
)

// lineage is what a disk records about its own history, so that an outdated copy of it is recognized.
//
// A held bit says that some copy of the disk had the saved content of a key. If another copy was in
// use since this one was made, this one may have the content of a failed upload for the same key.
// The record is copied with the disk, so whatever it says is true of the copy that has it.
type lineage struct {
	mutex   sync.Mutex // Never held during disk I/O.
	record  lineageRecord
	isDirty bool
	// wasStored is set once the file has had this generation.
	wasStored atomic.Bool
	// closedVolumes is lineageRecord.ClosedVolumes of the previous generation, without those that were opened since.
	closedVolumes []uint32
}

var errRolledBack = errors.New("the directory was restored from a copy while it was in use")

type lineageRecord struct {
	// Generations is protocol.DiskOffer.Generations.
	Generations []uint64 `json:"generations"`
	// DivergenceSlot is the last protocol.DiskGrant.DivergenceSlot that DivergedVolumes accounts for.
	DivergenceSlot uint64 `json:"divergence_slot"`
	// DivergedVolumes have held bits that prove nothing about this copy, until their files are compared.
	DivergedVolumes []uint32 `json:"diverged_volumes"`
	// FullCatalogGeneration is the generation of a catalog that had no space for a later one, or 0.
	FullCatalogGeneration uint64 `json:"full_catalog_generation,omitempty"`
	// IsOutdated is set if another copy of the disk has been in use under the last of Generations.
	IsOutdated bool `json:"is_outdated,omitempty"`
	// ClosedVolumes are those with origin.hasLinearHistory when the last of Generations shut down.
	ClosedVolumes []uint32 `json:"closed_volumes,omitempty"`
	// IsShutDown is set if the last of Generations has shut down cleanly.
	IsShutDown bool `json:"is_shut_down,omitempty"`
}

type lineageFile struct {
	Record   json.RawMessage `json:"record"`
	Checksum uint32          `json:"checksum"`
}

// load reads the record of a disk, and starts a new generation. After an error the record
// has no earlier generation, so the disk counts as an outdated copy.
func (l *lineage) load(disk *storage.Disk) error {
	record, err := readLineage(disk)
	if record.IsOutdated {
		record.Generations, record.IsOutdated = nil, false
	}
	var random [8]byte
	rand.Read(random[:])
	record.Generations = append(record.Generations, max(1, binary.LittleEndian.Uint64(random[:])))
	l.update(func(current *lineageRecord) {
		*current = record
		l.closedVolumes, current.ClosedVolumes, current.IsShutDown = record.ClosedVolumes, nil, false
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// truncateAfter follows load, and returns the new generation. It forgets the earlier ones that followed
// catalogGeneration, unless that is 0: in a directory that is put together from two backups, the older one counts.
func (l *lineage) truncateAfter(catalogGeneration uint64) (generation uint64) {
	l.update(func(r *lineageRecord) {
		generation = r.Generations[len(r.Generations)-1]
		if keptCount := slices.Index(r.Generations, catalogGeneration) + 1; catalogGeneration != 0 && catalogGeneration != r.FullCatalogGeneration {
			r.Generations = append(r.Generations[:keptCount], generation)
		}
	})
	return generation
}

// recordCatalogResult stores whether the catalog, which has catalogGeneration, has missed the new one because startErr is a lack of space.
func (l *lineage) recordCatalogResult(disk *storage.Disk, catalogGeneration uint64, startErr error) error {
	if vfs.ClassifyError(startErr) != vfs.ClassNoSpace {
		catalogGeneration = 0
	}
	l.mutex.Lock()
	l.isDirty = l.isDirty || l.record.FullCatalogGeneration != catalogGeneration
	l.record.FullCatalogGeneration = catalogGeneration
	l.mutex.Unlock()
	return l.store(disk)
}

// isReplaced reports whether the disk has the intact record of another generation.
func (l *lineage) isReplaced(disk *storage.Disk) bool {
	stored, err := readLineage(disk)
	generations := l.listGenerations()
	return err == nil && l.wasStored.Load() && !slices.Contains(stored.Generations, generations[len(generations)-1])
}

// HasRecordedShutdown reports whether the last server that opened disk has shut down cleanly.
func HasRecordedShutdown(disk *storage.Disk) bool {
	record, err := readLineage(disk)
	return err == nil && record.IsShutDown
}

func readLineage(disk *storage.Disk) (record lineageRecord, err error) {
	encoded, err := disk.Guard().ReadFile(filepath.Join(disk.Directory(), lineageFileName))
	if err != nil {
		return record, err
	}
	var file lineageFile
	if json.Unmarshal(encoded, &file) != nil || file.Checksum != crc32.ChecksumIEEE(file.Record) {
		return record, fmt.Errorf("%s is corrupt", lineageFileName)
	}
	return record, json.Unmarshal(file.Record, &record)
}

// store writes the record durably, if it has changed.
func (l *lineage) store(disk *storage.Disk) error {
	l.mutex.Lock()
	if !l.isDirty {
		l.mutex.Unlock()
		return nil
	}
	record, _ := json.Marshal(l.record) // Integers always encode.
	l.isDirty = false
	l.mutex.Unlock()
	encoded, _ := json.Marshal(lineageFile{record, crc32.ChecksumIEEE(record)})
	path := filepath.Join(disk.Directory(), lineageFileName)
	err := vfs.WriteFileAtomic(disk.Guard(), path, append(encoded, '\n'))
	if vfs.ClassifyError(err) == vfs.ClassNoSpace {
		err = vfs.OverwriteJSON(disk.Guard(), path, encoded)
	}
	if err != nil {
		l.update(func(*lineageRecord) {})
	} else {
		l.wasStored.Store(true)
	}
	return err
}

func (l *lineage) update(change func(*lineageRecord)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	change(&l.record)
	l.isDirty = true
}

func (l *lineage) listGenerations() []uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.record.Generations)
}

// applyGrant returns the number of diverged volumes, given those on the disk that may have unverified copies.
// The change need not be durable: without it, the next start derives it again.
func (l *lineage) applyGrant(divergenceSlot uint64, unverifiedVolumes []uint32) (divergedCount int) {
	slices.Sort(unverifiedVolumes)
	l.update(func(r *lineageRecord) {
		r.Generations = r.Generations[max(0, len(r.Generations)-keptGenerationCount):]
		if divergenceSlot != r.DivergenceSlot && divergenceSlot != 0 {
			r.DivergenceSlot, r.DivergedVolumes = divergenceSlot, slices.Clone(unverifiedVolumes)
		}
		r.DivergedVolumes = slices.DeleteFunc(r.DivergedVolumes, func(volume uint32) bool { return !containsVolume(unverifiedVolumes, volume) })
		divergedCount = len(r.DivergedVolumes)
	})
	return divergedCount
}

func (l *lineage) isDiverged(volume uint32) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return containsVolume(l.record.DivergedVolumes, volume)
}

// lacksDivergence reports whether a power loss took the grant with divergenceSlot from the record.
func (l *lineage) lacksDivergence(divergenceSlot uint64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return divergenceSlot > l.record.DivergenceSlot
}

func (l *lineage) clearDiverged(volume uint32) {
	l.update(func(r *lineageRecord) {
		r.DivergedVolumes = slices.DeleteFunc(r.DivergedVolumes, func(diverged uint32) bool { return diverged == volume })
	})
}

// takeClosedVolume removes volume from closedVolumes, and reports whether it was there.
func (l *lineage) takeClosedVolume(volume uint32) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	previousCount := len(l.closedVolumes)
	l.closedVolumes = slices.DeleteFunc(l.closedVolumes, func(closed uint32) bool { return closed == volume })
	return len(l.closedVolumes) < previousCount
}

func containsVolume(sorted []uint32, volume uint32) bool {
	_, found := slices.BinarySearch(sorted, volume)
	return found
}
