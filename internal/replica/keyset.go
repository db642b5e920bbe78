package replica

// keySet is a set of file keys: key k is bit k%64 of word k/64. The zero value is empty.
type keySet []uint64

func (s *keySet) contains(key uint32) bool {
	return int(key/64) < len(*s) && (*s)[key/64]>>(key%64)&1 != 0
}

func (s *keySet) add(key uint32) {
	s.grow(int(key/64) + 1)
	(*s)[key/64] |= 1 << (key % 64)
}

func (s *keySet) addAll(other []uint64) {
	s.grow(len(other))
	for wordIndex, word := range other {
		(*s)[wordIndex] |= word
	}
}

func (s *keySet) grow(wordCount int) {
	if wordCount > len(*s) {
		*s = append(*s, make([]uint64, wordCount-len(*s))...)
	}
}
