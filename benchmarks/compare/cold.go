package main

import (
	"context"
	"io/fs"
	"path/filepath"
	"strings"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

// evictionInterval is short enough that the disk cannot read a tenth of a cold scenario's files within it.
const evictionInterval = 30 * time.Millisecond

// isCold reports whether the scenario runs without the page cache and without Smalti's read cache.
func (s scenario) isCold() bool { return strings.HasPrefix(s.name, "cold-") }

// evictContinuously drops the cluster's content from the page cache until ctx ends. It spares the indexes,
// which SeaweedFS has in its heap.
func (c *cluster) evictContinuously(ctx context.Context) {
	for async.Sleep(ctx, evictionInterval) {
		// Files come and go while the cluster runs, so errors are expected. The report shows what the disk read.
		_ = filepath.WalkDir(c.directory, func(path string, _ fs.DirEntry, _ error) error {
			if extension := filepath.Ext(path); extension != ".data" && extension != ".chunks" && extension != ".dat" {
				return nil
			}
			if file, err := (vfs.OS{}).OpenFile(path, 0); err == nil {
				_, _ = file.EvictCache(0, 0), file.Close()
			}
			return nil
		})
	}
}
