package read

import (
	"context"
	"io"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/volume/replica"
)

const (
	partLength = protocol.MaxInlineSize
	// The window is the number of parts of one file that a repair fetches at once.
	initialWindow, maxWindow = 4, 2 * storage.ExtentSize / partLength
	// maxPartLatency halves the window, so that the queue on a slow link causes neither hedges nor timeouts.
	maxPartLatency = replica.BackgroundHedgeDelay / 2
)

// partFetch is the fetch of partLength bytes into file. The other fields are set before done is closed.
type partFetch struct {
	file    *File
	done    chan struct{}
	latency time.Duration
	err     error
}

// run asks for the rest of the file, so that the source reads ahead on its disk. Unless previous is nil, it waits for that first.
func (p *partFetch) run(ctx context.Context, offset int64, previous *partFetch) {
	defer close(p.done)
	if previous != nil {
		<-previous.done
	}
	startTime := time.Now()
	p.err = p.file.fetch(ctx, offset, p.file.Info.Size-offset)
	p.latency = time.Since(startTime)
}

// writePipelined writes all of a remote file to writer, and fetches its parts ahead of that.
func (f *File) writePipelined(ctx context.Context, writer io.Writer) error {
	// The first part has usually come with the file's attributes.
	if err := f.WriteRange(ctx, writer, 0, min(partLength, f.Info.Size)); err != nil {
		return err
	}
	var fetches sync.WaitGroup
	defer fetches.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var pending []*partFetch
	var idleFiles []*File
	// The source reads an extent from its disk for the first part, once uploads leave it idle. The other parts must not overtake that.
	var extentStart *partFetch
	window := initialWindow
	for offset, nextOffset := int64(partLength), int64(partLength); offset < f.Info.Size; offset += partLength {
		for ; nextOffset < f.Info.Size && len(pending) < window; nextOffset += partLength {
			if len(idleFiles) == 0 {
				idleFiles = append(idleFiles, f.replica.OpenByDigest(f.key, f.Info))
			}
			part, partOffset, previous := &partFetch{file: idleFiles[0], done: make(chan struct{})}, nextOffset, extentStart
			if partOffset%storage.ExtentSize == 0 {
				extentStart, previous = part, nil
			}
			pending, idleFiles = append(pending, part), idleFiles[1:]
			fetches.Go(func() { part.run(ctx, partOffset, previous) })
		}
		part := pending[0]
		if <-part.done; part.err != nil {
			return f.explainMissingCopies(ctx, part.err)
		}
		if window = min(window+1, maxWindow); part.latency > maxPartLatency {
			window /= 2
		}
		// This fetches again if the source has sent only a prefix of the part.
		if err := part.file.WriteRange(ctx, writer, offset, min(partLength, f.Info.Size-offset)); err != nil {
			return err
		}
		pending, idleFiles = pending[1:], append(idleFiles, part.file)
	}
	return nil
}
