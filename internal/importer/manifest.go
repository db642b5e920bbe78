package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/fileid"
	"github.com/mosaic-lens/smalti/internal/importclient"
	"github.com/mosaic-lens/smalti/internal/seaweedfs"
)

// chunkError is the failure to read a chunk, which may succeed once its volume is imported.
type chunkError struct {
	volume uint32
	cause  error
}

func (e *chunkError) Error() string {
	return fmt.Sprintf("the file has a chunk in volume %d that cannot be read: %v", e.volume, e.cause)
}

type chunk struct {
	id   fileid.Needle
	size int64
}

// saveManifest saves the file that a manifest describes as one. It reads the chunks by their ids from the cluster,
// which has imported or forwards them, so they may be on any host.
func (p *pass) saveManifest(ctx context.Context, f *file) error {
	manifest, err := f.ReadManifest()
	if err != nil {
		return err
	}
	chunks, err := parseChunks(manifest.Chunks)
	if err != nil {
		return err
	}
	for _, c := range chunks {
		f.chunks = append(f.chunks, c.id)
	}
	attributes := client.Attributes{Name: cmp.Or(manifest.Name, f.Name), ContentType: manifest.ContentType}
	if p.isDryRun() {
		err = p.save(ctx, f, io.NewSectionReader(nil, 0, manifest.Size), attributes, nil)
	} else if err = p.checkChunkVolumes(ctx, chunks); err == nil {
		err = p.saveStream(ctx, f, attributes, manifest.Size, func() (io.ReadCloser, error) {
			return &chunkReader{ctx: ctx, store: p.store, chunks: chunks}, nil
		})
	}
	if err == nil {
		event := Manifest{Volume: p.job.volumeID, ID: f.subject.ID, Chunks: []string{}}
		for _, c := range chunks {
			event.Chunks = append(event.Chunks, c.id.String())
		}
		p.Report(event)
	}
	return err
}

func parseChunks(listed []seaweedfs.Chunk) (chunks []chunk, err error) {
	for _, c := range listed {
		id, err := fileid.ParseNeedle(c.ID)
		if err != nil {
			return nil, fmt.Errorf("the chunk manifest has a %w", err)
		}
		if c.Size > 0 {
			chunks = append(chunks, chunk{id, c.Size})
		}
	}
	return chunks, nil
}

// checkChunkVolumes fails at once where a read would be retried until its timeout.
func (p *pass) checkChunkVolumes(ctx context.Context, chunks []chunk) error {
	checked := map[uint32]bool{}
	for _, c := range chunks {
		if checked[c.id.Volume] {
			continue
		}
		checked[c.id.Volume] = true
		switch isSwitched, err := p.cluster.IsSwitched(ctx, c.id.Volume); {
		case errors.Is(err, importclient.ErrNotReserved):
			return fmt.Errorf("the file has a chunk in %w", err)
		case err != nil:
			return clusterError{err}
		case !isSwitched && !p.isForwarding():
			return &chunkError{c.id.Volume, errors.New("import that volume, and then this one again")}
		}
	}
	return nil
}

// chunkReader reads chunks one after another.
type chunkReader struct {
	ctx    context.Context
	store  *client.Client
	chunks []chunk
	// current reads chunks[0], or is nil.
	current *client.File
}

func (r *chunkReader) Read(buffer []byte) (int, error) {
	if len(r.chunks) == 0 {
		return 0, io.EOF
	}
	size, err := r.readChunk(r.chunks[0], buffer)
	if err == io.EOF { //nolint:errorlint // A wrapped io.EOF is a truncation.
		r.chunks, err = r.chunks[1:], r.Close()
	}
	if err != nil {
		return 0, &chunkError{r.chunks[0].id.Volume, err}
	}
	return size, nil
}

func (r *chunkReader) readChunk(c chunk, buffer []byte) (_ int, err error) {
	if r.current == nil {
		if r.current, err = r.store.Get(r.ctx, c.id.String()); err != nil {
			return 0, err
		}
	}
	if r.current.Size != c.size {
		return 0, fmt.Errorf("%s has %d bytes, expected %d", c.id, r.current.Size, c.size)
	}
	return r.current.Read(buffer)
}

// Close ends the read of the current chunk. It always returns nil.
func (r *chunkReader) Close() error {
	if r.current != nil {
		r.current.Close()
		r.current = nil
	}
	return nil
}
