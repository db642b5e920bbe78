package metadata

import (
	"iter"
	"math/bits"
	"slices"
)

// UnheldFiles are the keys of the live files that a replica was not known to hold at one instant, as
// the nonzero words of a bitmap. Some are uploads in flight, whose third copy is about to be reported.
type UnheldFiles map[uint32]uint64

// ListUnheldFiles returns nil if the replica holds every live file.
func (s *State) ListUnheldFiles(volumeID, replica uint32) (files UnheldFiles) {
	_, entry, err := s.current.Load().lookUpVolume(volumeID)
	if err != nil {
		return nil
	}
	entry.mutex.Lock()
	defer entry.mutex.Unlock()
	for wordIndex, word := range entry.unheldWords(new(entry.getReplica(replica))) {
		files.setWord(wordIndex, word)
	}
	return files
}

// ListKeysWithoutHolder is ListLiveKeys for the files that no replica is known to hold, apart from those on lost disks.
// While a stripe has a shard on another disk, it counts as the holder of all files, as its index replicas do: only those can tell which files it still has.
func (s *State) ListKeysWithoutHolder(volumeID, firstKey uint32, limit int) (keys []uint32) {
	volume := s.Volume(volumeID)
	isUndeclared := func(member ShardMember) bool { return !s.IsDiskLost(member.Server, member.Disk) }
	if volume == nil || s.NewShardCounter(isUndeclared).CountShards(volume) > 0 {
		return nil
	}
	survivors := slices.DeleteFunc(slices.Clone(volume.Replicas), func(replica ReplicaPlacement) bool { return s.IsDiskLost(replica.Server, replica.Disk) })
	if len(survivors) == 0 {
		return s.ListLiveKeys(volumeID, firstKey, limit)
	}
	files := s.ListUnheldFiles(volumeID, survivors[0].ID)
	for _, replica := range survivors[1:] {
		files = files.Intersect(s.ListUnheldFiles(volumeID, replica.ID))
	}
	for wordIndex, word := range files {
		for ; word != 0; word &= word - 1 {
			if key := wordIndex*keysPerWord + uint32(bits.TrailingZeros64(word)); key >= firstKey {
				keys = append(keys, key)
			}
		}
	}
	slices.Sort(keys)
	return keys[:min(len(keys), limit)]
}

// CountUnheldFiles returns the number of live files that a replica is not known
// to hold. If it is 0 for a volume that was Sealed before the call, it stays 0.
func (s *State) CountUnheldFiles(volumeID, replica uint32) (fileCount int) {
	_, entry, err := s.current.Load().lookUpVolume(volumeID)
	if err != nil {
		return 0
	}
	entry.mutex.Lock()
	defer entry.mutex.Unlock()
	return entry.countUnheldFiles(new(entry.getReplica(replica)))
}

func (e *volumeEntry) countUnheldFiles(data *replicaData) (fileCount int) {
	for _, word := range e.unheldWords(data) {
		fileCount += bits.OnesCount64(word)
	}
	return fileCount
}

func (e *volumeEntry) unheldWords(data *replicaData) iter.Seq2[uint32, uint64] {
	return func(yield func(uint32, uint64) bool) {
		if data.complete {
			return
		}
		for wordIndex, word := range e.committed.allWords() {
			if unheld := word &^ data.held.getWord(wordIndex); unheld != 0 && !yield(wordIndex, unheld&^e.deleted.getWord(wordIndex)) {
				return
			}
		}
	}
}

func (f *UnheldFiles) setWord(wordIndex uint32, word uint64) {
	if word == 0 {
		return
	}
	if *f == nil {
		*f = UnheldFiles{}
	}
	(*f)[wordIndex] = word
}

// Intersect returns the files that are also in other.
func (f UnheldFiles) Intersect(other UnheldFiles) (common UnheldFiles) {
	for wordIndex, word := range f {
		common.setWord(wordIndex, word&other[wordIndex])
	}
	return common
}

// Count returns the number of files.
func (f UnheldFiles) Count() (fileCount int) {
	for _, word := range f {
		fileCount += bits.OnesCount64(word)
	}
	return fileCount
}
