package capture

import (
	"context"
	"errors"
	"io"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/backup/clusterclient"
	"github.com/mosaic-lens/smalti/internal/backup/repository"
	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/collection"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/erasure/image"
)

const (
	// segmentBytes is the length that a segment aims at. The erasure of one file rewrites as much.
	segmentBytes = 8 << 20
	// maxKeysPerSegment spreads a volume of tiny files over the writers.
	maxKeysPerSegment = 2048
	// readTokenLifetime outlasts the read of a video, and a wrong clock of this host.
	readTokenLifetime = 24 * time.Hour
)

// copyMissingFiles copies the files of live that the record lacks. After one file has failed for the retry timeout, others fail at once,
// so they get a second attempt after that timeout. It holds no segment writer meanwhile.
func (v *volumeCopy) copyMissingFiles(ctx context.Context, live bitmap.Bitmap) error {
	err := v.copyFiles(ctx, live.Subtract(v.record.ListStoredKeys()))
	retryTime, needsRetry := v.readFailures.getRetryTime()
	if err != nil || !needsRetry {
		return err
	}
	if !async.Sleep(ctx, time.Until(retryTime)) {
		return ctx.Err()
	}
	v.hasSkippedFiles = false
	return v.copyFiles(ctx, live.Subtract(v.record.ListStoredKeys()))
}

// copyFiles adds segments with keys. Each writer reads consecutive keys, which are mostly neighbors on a disk too.
func (v *volumeCopy) copyFiles(ctx context.Context, keys bitmap.Bitmap) error {
	meanSize := v.export.SizeBytes / uint64(max(bitmap.Bitmap(v.export.Committed).Count(), 1))
	group, ctx := errgroup.WithContext(ctx)
	for batch := range slices.Chunk(slices.Collect(keys.Keys()), int(min(max(segmentBytes/max(meanSize, 1), 1), maxKeysPerSegment))) {
		v.startWithWriter(ctx, group, func(writer *repository.SegmentWriter) (err error) {
			for len(batch) > 0 && err == nil {
				batch, err = v.copySegment(ctx, writer, batch)
			}
			return err
		})
	}
	return group.Wait()
}

// copySegment writes one segment with the first of keys, and returns the others.
func (v *volumeCopy) copySegment(ctx context.Context, writer *repository.SegmentWriter, keys []uint32) (remaining []uint32, _ error) {
	writer.Start(v.generation, v.id)
	signer, endIndex := v.record.NewSigner(), 0
	// The limit leaves room for the error of the mean size, and for a photo in the first chunk.
	for ; endIndex < len(keys) && writer.Length() < segmentBytes*5/4; endIndex++ {
		lengthBefore := writer.Length()
		isCopied, err := v.copyAvailableFile(ctx, writer, signer.Sign(keys[endIndex], 1))
		if err != nil {
			return nil, err
		} else if isCopied {
			continue
		}
		v.mutex.Lock()
		v.hasSkippedFiles = true
		v.mutex.Unlock()
		if writer.Length() != lengthBefore {
			return slices.Concat(keys[:endIndex], keys[endIndex+1:]), nil
		}
	}
	segment, err := writer.Finish(ctx)
	if err == nil && segment != nil {
		v.progress.addSegment(&repository.PendingSegment{Volume: v.id, Secret: v.record.Description.Secret, Segment: segment.Encode()})
		v.mutex.Lock()
		defer v.mutex.Unlock()
		v.record.Segments = append(v.record.Segments, segment)
	}
	return keys[endIndex:], err
}

// copyAvailableFile skips a file that is unavailable, or was deleted after the export.
func (v *volumeCopy) copyAvailableFile(ctx context.Context, writer *repository.SegmentWriter, id fileid.ID) (isCopied bool, _ error) {
	if v.readFailures.isTimedOut() {
		return false, nil
	}
	if err := v.pacer.waitFor(ctx, minFileCost); err != nil {
		return false, err
	}
	startTime := time.Now()
	switch err := v.copyFile(ctx, writer, id); {
	case err == nil || errors.Is(err, client.ErrNotFound):
		v.readFailures.recordRead(startTime, nil)
		return err == nil, nil
	case clusterclient.IsUnavailable(err) && ctx.Err() == nil:
		v.readFailures.recordRead(startTime, err)
		return false, nil
	default:
		return false, err
	}
}

func (v *volumeCopy) copyFile(ctx context.Context, writer *repository.SegmentWriter, id fileid.ID) error {
	file, err := v.openFile(ctx, id)
	if err != nil {
		return err
	}
	defer file.Close()
	checksum, err := strconv.ParseUint(file.ETag, 16, 32)
	if err != nil {
		return err
	}
	header := image.Header{Key: id.Key(), Size: file.Size, Checksum: uint32(checksum), ModifiedAt: file.ModifiedAt.Unix(), Name: file.Name, ContentType: file.ContentType}
	if err := writer.AddFile(ctx, header, &pacedReader{ctx: ctx, source: file, pacer: v.pacer, paidBytes: minFileCost}); err != nil {
		return err
	}
	v.Counters.AddFile(file.Size)
	return nil
}

func (v *volumeCopy) openFile(ctx context.Context, id fileid.ID) (*client.File, error) {
	class, cluster := v.record.Description.Class, v.Cluster
	if v.readFailures.getFirstError() != nil {
		cluster = cluster.WithoutRetryTimeout() // The first failure has already lasted for the retry timeout.
	}
	if collection.IsReserved(class.GetCollection()) {
		return cluster.WithCollection(class.Collection).Get(ctx, id.String())
	}
	if class.GetIsPrivate() {
		if index := slices.IndexFunc(v.start.Collections, func(settings *protocol.Collection) bool { return settings.Name == class.Collection }); index >= 0 {
			token := collection.SignReadToken(v.start.Collections[index].ReadKey, collection.ReadClaims{ID: id, ExpiresAt: time.Now().Add(readTokenLifetime)})
			if file, err := cluster.WithReadToken(token).Get(ctx, id.String()); !errors.Is(err, client.ErrUnauthorized) {
				return file, err
			}
		}
	}
	// A collection that was created, or got a new key, during the backup costs a call for each token.
	return cluster.GetRangeAsOwner(ctx, id.String(), 0, -1)
}

// pacedReader charges a pacer for the bytes after the first paidBytes.
type pacedReader struct {
	ctx       context.Context
	source    io.Reader
	pacer     pacer
	paidBytes int64
}

func (r *pacedReader) Read(output []byte) (int, error) {
	count, err := r.source.Read(output)
	if r.paidBytes -= int64(count); r.paidBytes < 0 {
		if err := r.pacer.waitFor(r.ctx, -r.paidBytes); err != nil {
			return count, err
		}
		r.paidBytes = 0
	}
	return count, err
}
