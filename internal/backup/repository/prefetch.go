package repository

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
)

// Prefetch returns f with a Content that needs no request to the target. An upload would stall during such a request, which a replica
// tolerates for only 30 s. A file over ChunkSize is copied below os.TempDir, and release frees that space.
func (f File) Prefetch() (_ File, release func(), err error) {
	if f.isResident {
		return f, func() {}, nil
	}
	source := io.NewSectionReader(f.Content, 0, f.Size)
	if f.Size <= ChunkSize {
		content := make([]byte, f.Size)
		_, err := io.ReadFull(source, content)
		f.Content = io.NewSectionReader(bytes.NewReader(content), 0, f.Size)
		return f, func() {}, err
	}
	spool, err := os.CreateTemp("", "smalti-restore-")
	if err == nil {
		if err = os.Remove(spool.Name()); err == nil {
			_, err = io.Copy(spool, source)
		}
		if err != nil {
			err = errors.Join(err, spool.Close())
		}
	}
	if err != nil {
		return f, nil, fmt.Errorf("copy a file of %d bytes to %s: %w", f.Size, os.TempDir(), err)
	}
	f.Content = io.NewSectionReader(spool, 0, f.Size)
	return f, func() { _ = spool.Close() }, nil
}
