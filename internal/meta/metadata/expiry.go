package metadata

import (
	"math/bits"
)

// maxImportMarkCount bounds the record of an import volume. Further files go to another one.
const maxImportMarkCount = 1024

// publishExpiringGrant records the expiry of keys with their grant, so no key is ever assigned without one.
// It changes the epoch, which takes the marks to the catalogs of the replicas.
func (t transition) publishExpiringGrant(previous *Volume, granted KeyRange, command *GrantKeyRanges) {
	volume, expiresAtUnix := previous.cloneNextEpoch(), command.ExpiresAtUnix
	volume.NextKey += granted.Count
	// A delayed grant must not advance the expiry of the keys before it.
	if lastUnix, found := volume.ExpiryMarks.FindExpiry(granted.FirstKey - 1); found {
		expiresAtUnix = max(expiresAtUnix, lastUnix)
	}
	volume.ExpiryMarks = volume.ExpiryMarks.MergeExpired(command.PastUnix).Limit(volume.NextKey, expiresAtUnix)
	t.publishVolume(previous, volume)
}

// AddExpiredKeys adds to files the keys of a volume that have expired at nowUnix and have no tombstone, whether or not they
// are committed. It stops once it has added keyLimit keys or more, and returns their number. The keys pass CheckDelete.
func (s *State) AddExpiredKeys(files *DeleteFiles, volumeID uint32, nowUnix int64, keyLimit int) (keyCount int) {
	volume, entry, err := s.current.Load().lookUpVolume(volumeID)
	if err != nil {
		return 0
	}
	entry.mutex.Lock()
	defer entry.mutex.Unlock()
	key := uint32(0)
	for _, mark := range volume.ExpiryMarks {
		for endKey := min(mark.EndKey, volume.NextKey); mark.ExpiresAtUnix <= nowUnix && key < endKey && keyCount < keyLimit; {
			wordIndex := key / keysPerWord
			length := min(endKey, (wordIndex+1)*keysPerWord) - key
			if word := (uint64(1)<<length - 1) << (key % keysPerWord) &^ entry.deleted.getWord(wordIndex); word != 0 {
				files.Volumes, files.WordIndexes, files.Words = append(files.Volumes, volumeID), append(files.WordIndexes, wordIndex), append(files.Words, word)
				keyCount += bits.OnesCount64(word)
			}
			key += length
		}
		key = mark.EndKey
	}
	return keyCount
}

// GetCommittedEndKey returns the highest committed key of a volume plus one, or 0.
func (s *State) GetCommittedEndKey(volumeID uint32) (endKey uint32) {
	_, entry, err := s.current.Load().lookUpVolume(volumeID)
	if err != nil {
		return 0
	}
	entry.mutex.Lock()
	defer entry.mutex.Unlock()
	for wordIndex, word := range entry.committed.allWords() {
		if word != 0 {
			endKey = max(endKey, wordIndex*keysPerWord+uint32(bits.Len64(word)))
		}
	}
	return endKey
}

// GetKeyRange returns the lowest key that one call of AddExpiredKeys has added, and the highest plus one. x must not be empty.
func (x *DeleteFiles) GetKeyRange() (firstKey, endKey uint32) {
	last := len(x.Words) - 1
	return x.WordIndexes[0]*keysPerWord + uint32(bits.TrailingZeros64(x.Words[0])), x.WordIndexes[last]*keysPerWord + uint32(bits.Len64(x.Words[last]))
}
