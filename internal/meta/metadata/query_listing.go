package metadata

import "math/bits"

// ListLiveKeys returns the first limit keys from firstKey on that are committed and not deleted, in ascending order.
func (s *State) ListLiveKeys(volumeID, firstKey uint32, limit int) []uint32 {
	_, entry, err := s.current.Load().lookUpVolume(volumeID)
	if err != nil {
		return nil
	}
	entry.mutex.Lock()
	defer entry.mutex.Unlock()
	keys := make([]uint32, 0, min(limit, int(entry.liveCount)))
	for wordIndex, word := range entry.committed.allWords() {
		if wordIndex < firstKey/keysPerWord {
			continue
		}
		for word &^= entry.deleted.getWord(wordIndex); word != 0; word &= word - 1 {
			if len(keys) == limit {
				return keys
			}
			if key := wordIndex*keysPerWord + uint32(bits.TrailingZeros64(word)); key >= firstKey {
				keys = append(keys, key)
			}
		}
	}
	return keys
}
