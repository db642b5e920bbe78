package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/seaweed/format"
	"github.com/mosaic-lens/smalti/internal/seaweed/importclient"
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

// saveManifest saves the file that a manifest describes as one. It reads the chunks by their ids, so they may be on any host.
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
	} else {
		err = p.saveChunks(ctx, f, attributes, manifest.Size, chunks)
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

func parseChunks(listed []format.Chunk) (chunks []chunk, err error) {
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
func (p *pass) checkChunkVolumes(ctx context.Context, chunks []chunk) (isSwitched map[uint32]bool, err error) {
	isSwitched = map[uint32]bool{}
	for _, c := range chunks {
		volume := c.id.Volume
		if _, isChecked := isSwitched[volume]; isChecked {
			continue
		}
		switch isSwitched[volume], err = p.cluster.IsSwitched(ctx, volume); {
		case errors.Is(err, importclient.ErrNotReserved):
			return nil, fmt.Errorf("the file has a chunk in %w", err)
		case err != nil:
			return nil, clusterError{err}
		}
	}
	return isSwitched, nil
}

// saveChunks saves the joined chunks. It starts again with another copy after each one that fails.
func (p *pass) saveChunks(ctx context.Context, f *file, attributes client.Attributes, size int64, chunks []chunk) (err error) {
	sources := &chunkSources{Importer: p.Importer, failures: map[chunkCopy]error{}, failureCounts: map[string]int{}}
	if sources.isSwitched, err = p.checkChunkVolumes(ctx, chunks); err != nil {
		return err
	}
	for {
		failureCount := len(sources.failures)
		err = p.saveStream(ctx, f, attributes, size, func() (io.ReadCloser, error) {
			return &chunkReader{ctx: ctx, sources: sources, chunks: chunks}, nil
		})
		if err == nil || ctx.Err() != nil || len(sources.failures) == failureCount {
			return err
		}
	}
}
