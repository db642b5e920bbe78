package importer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/seaweed/importclient"
)

// chunkSources chooses where the chunks of one file are read. A chunk of a forwarded volume comes from an old server,
// since only that gives its stored checksum. Any other comes from the cluster, whose storage verifies it.
type chunkSources struct {
	*Importer
	// isSwitched is by volume.
	isSwitched map[uint32]bool
	// failures has the copies that could not be read, and failureCounts their number for each server.
	failures      map[chunkCopy]error
	failureCounts map[string]int
}

// chunkCopy has no server if it is that of the cluster.
type chunkCopy struct {
	chunk
	server string
}

func (s *chunkSources) chooseCopy(ctx context.Context, c chunk) (chunkCopy, error) {
	if s.isSwitched[c.id.Volume] || !s.isForwarding() {
		return chunkCopy{chunk: c}, nil
	}
	servers, err := s.old.ListServers(ctx, s.settings.OldMasters, c.id)
	slices.SortStableFunc(servers, func(a, b string) int { return s.failureCounts[a] - s.failureCounts[b] })
	for _, server := range servers {
		if err = s.failures[chunkCopy{c, server}]; err == nil {
			return chunkCopy{c, server}, nil
		}
	}
	return chunkCopy{chunk: c}, err
}

func (s *chunkSources) openCopy(ctx context.Context, c chunkCopy) (_ io.ReadCloser, err error) {
	if c.server != "" {
		return s.old.OpenVerified(ctx, c.server, c.id)
	}
	var saved *client.File
	if s.isSwitched[c.id.Volume] {
		saved, err = s.store.GetRangeAsOwner(ctx, c.id.String(), 0, -1)
	} else if saved, err = s.cluster.OpenCopy(ctx, c.id); errors.Is(err, importclient.ErrNotCopied) {
		err = fmt.Errorf("%w: import that volume, and then this one again", err)
	}
	if err != nil {
		return nil, err
	}
	return saved, nil
}

func (s *chunkSources) recordFailure(c chunkCopy, err error) error {
	if c.server != "" {
		err = fmt.Errorf("%s at %s: %w", c.id, c.server, err)
		s.failures[c] = err
		s.failureCounts[c.server]++
	}
	return &chunkError{c.id.Volume, err}
}

// chunkReader reads chunks one after another. It withholds the last bytes of a chunk that fails its verification.
type chunkReader struct {
	ctx     context.Context
	sources *chunkSources
	chunks  []chunk
	// current, unless nil, has read offset bytes of source, which is a copy of chunks[0].
	current io.ReadCloser
	source  chunkCopy
	offset  int64
}

func (r *chunkReader) Read(buffer []byte) (int, error) {
	if len(r.chunks) == 0 {
		return 0, io.EOF
	}
	size, err := r.readChunk(r.chunks[0], buffer)
	if err != nil {
		return 0, r.sources.recordFailure(r.source, err)
	}
	return size, nil
}

func (r *chunkReader) readChunk(c chunk, buffer []byte) (size int, err error) {
	if r.current == nil {
		if r.source, err = r.sources.chooseCopy(r.ctx, c); err != nil {
			return 0, err
		}
		if r.current, err = r.sources.openCopy(r.ctx, r.source); err != nil {
			return 0, err
		}
	}
	size, err = io.ReadFull(r.current, buffer[:min(int64(len(buffer)), c.size-r.offset)])
	if r.offset += int64(size); err == nil && r.offset < c.size {
		return size, nil
	}
	if err == nil {
		var excessSize int64
		excessSize, err = io.Copy(io.Discard, r.current) // The checksum is compared at the end.
		r.offset += excessSize
	}
	if err != nil && !errors.Is(err, io.EOF) {
		return 0, fmt.Errorf("read %s at offset %d of %d: %w", c.id, r.offset, c.size, err)
	} else if err != nil || r.offset != c.size {
		return 0, fmt.Errorf("%s has %d bytes, expected %d", c.id, r.offset, c.size)
	}
	r.chunks = r.chunks[1:]
	return size, r.Close()
}

// Close ends the read of the current chunk. It always returns nil.
func (r *chunkReader) Close() error {
	if r.current != nil {
		r.current.Close()
		r.current, r.offset = nil, 0
	}
	return nil
}
