package blobapi

import "github.com/mosaic-lens/smalti/internal/base/bufferpool"

// The memory that parsing an upload allocates, in bytes.
const (
	// formMemory covers a multipart.Reader and the two buffers of its input.
	formMemory = 9 << 10
	// headerLineMemory covers the map entry of one header of a part, without its text.
	headerLineMemory = 128
	// gzipMemory covers the window and the tables of a gzip.Reader.
	gzipMemory = 48 << 10
)

// reservation is the memory that the parsers of one request hold.
type reservation struct {
	budget    *bufferpool.Budget
	byteCount int
}

func (r *reservation) grow(byteCount int) error {
	err := r.budget.Reserve(byteCount, bufferpool.ShareStream)
	if err == nil {
		r.byteCount += byteCount
	}
	return err
}

func (r *reservation) release() {
	if r.byteCount > 0 {
		r.budget.Unreserve(r.byteCount)
		r.byteCount = 0
	}
}
