package storage

// NewBitmap returns the set of keys.
func NewBitmap(keys []uint32) (b Bitmap) {
	for _, key := range keys {
		b.Add(key)
	}
	return b
}
