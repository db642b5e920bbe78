package read

import (
	"context"
	"time"

	"github.com/mosaic-lens/smalti/internal/disk/storage"
)

// maxExtentDelay is how long the source of a repair waits for its disk to be idle before it reads a whole extent.
const maxExtentDelay = 150 * time.Millisecond

// waitUntilDiskIsIdle precedes the read of key from offset on, for another replica's repair. The wait is
// in proportion to the bytes: a fixed one would limit a repair to about 100 small files a second.
func (r Reader) waitUntilDiskIsIdle(ctx context.Context, key uint32, offset int64) error {
	if offset%storage.ExtentSize != 0 {
		return nil // Prefetch has put the extent in the page cache.
	}
	size, _ := r.Store().GetSize(key) // After an error there is no wait, and the read reports it.
	length := min(max(size-offset, 0), storage.ExtentSize)
	return r.Store().Disk().Guard().WaitUntilIdle(ctx, maxExtentDelay*time.Duration(length)/storage.ExtentSize)
}
