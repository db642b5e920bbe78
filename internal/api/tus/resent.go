package tus

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/mosaic-lens/smalti/internal/api/s3/objects"
	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
	"github.com/mosaic-lens/smalti/internal/index/content"
	"github.com/mosaic-lens/smalti/internal/index/schema"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// comparedBlockSize is the unit of a comparison. Only whole, aligned blocks are compared, because the holder of
// an upload's URL could otherwise read a private file by guessing one byte at a time.
const comparedBlockSize = 4 << 10

// maxUnreservedComparisons may run while the memory limit refuses streams.
const maxUnreservedComparisons = 4

// errOtherContent replaces a 409, after which a client would resume, and take the joined file for its own.
var errOtherContent = rpc.Errorf(rpc.InvalidArgument, "the upload already has other bytes at the offsets of this request: create a new upload for this content")

// errUncomparedContent has the status of errOtherContent, since clients also resume after 423 and 503.
var errUncomparedContent = rpc.Errorf(rpc.InvalidArgument,
	"the upload already has bytes at the offsets of this request, which cannot be compared now: resume it only if they are from this content, or else create a new upload")

// checkRefusedPatch compares the body of a request that tusd has refused for its Upload-Offset.
func (s *store) checkRefusedPatch(ctx context.Context, e *exchange) {
	if e.status != http.StatusConflict || e.storeErr != nil || e.upload == nil {
		return
	}
	offset, err := strconv.ParseInt(e.request.Header.Get("Upload-Offset"), 10, 64)
	if err == nil && offset < int64(e.upload.Offset) {
		e.storeErr = s.checkResentBytes(ctx, e.upload.Id, offset, e.body)
	}
}

// refusal has the parts of a request from the first one that another request has overtaken.
type refusal struct {
	files []content.File
	// hasGap is set if the part after files was not saved.
	hasGap bool
}

// checkRefusedParts compares and releases the refused parts. rest is the body after them.
func (u *upload) checkRefusedParts(ctx context.Context, rest io.Reader) error {
	var readers []io.Reader
	for _, file := range u.refusal.files {
		defer u.store.files.ReleaseFile(file)
	}
	for _, file := range u.refusal.files {
		reader, err := u.store.files.OpenRange(ctx, file.ID, 0, file.Size)
		if err != nil {
			return errUncomparedContent
		}
		defer reader.Close()
		readers = append(readers, reader)
	}
	if !u.refusal.hasGap {
		readers = append(readers, rest)
	}
	return u.store.checkResentBytes(ctx, u.row.Id, int64(u.row.Offset), io.MultiReader(readers...))
}

// checkResentBytes returns nil if sent, which starts at offset, equals the stored bytes in every block that it covers.
func (s *store) checkResentBytes(ctx context.Context, id []byte, offset int64, sent io.Reader) error {
	c := &comparison{sent: sent, offset: (offset + comparedBlockSize - 1) / comparedBlockSize * comparedBlockSize}
	if !c.skipBytes(c.offset - offset) {
		return nil
	}
	blockSize := int64(comparedBlockSize)
	for range 2 { // The parts disappear when the upload is finished.
		row, err := s.readUpload(ctx, id)
		if errors.Is(err, errNoSuchUpload) {
			return err
		} else if err != nil {
			break
		}
		if blockSize = min(comparedBlockSize, int64(row.Offset)-c.offset); blockSize < min(c.offset+1, comparedBlockSize) {
			return nil
		}
		if isDifferent, err := s.compareStoredBytes(ctx, row, c); isDifferent {
			return errOtherContent
		} else if err == nil {
			return nil
		}
	}
	if c.skipBytes(blockSize) {
		return errUncomparedContent
	}
	return nil
}

// reserveComparison fails only when ctx ends: no status lets equal content resume and stops other content.
// The waiting requests may themselves use up the memory, so some comparisons run without a reservation.
func (s *store) reserveComparison(ctx context.Context) (unreserve func(), _ error) {
	for s.Buffers.Reserve(bufferpool.SegmentSize, bufferpool.ShareStream) != nil {
		select {
		case s.unreservedComparisons <- struct{}{}:
			return func() { <-s.unreservedComparisons }, nil
		case <-time.After(offsetPollInterval):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return func() { s.Buffers.Unreserve(bufferpool.SegmentSize) }, nil
}

func (s *store) compareStoredBytes(ctx context.Context, row *schema.Upload, c *comparison) (isDifferent bool, _ error) {
	unreserve, err := s.reserveComparison(ctx)
	if err != nil {
		return false, err
	}
	defer unreserve()
	stored, err := s.openStoredBytes(ctx, row, c.offset)
	if err != nil {
		return false, err
	}
	defer stored.Close()
	return c.compareBlocks(stored, int64(row.Offset))
}

func (s *store) openStoredBytes(ctx context.Context, row *schema.Upload, offset int64) (io.ReadCloser, error) {
	length := int64(row.Offset) - offset
	if row.Phase != schema.Upload_FINISHED {
		return s.parts.OpenParts(ctx, &schema.UploadRef{Id: row.Id}, objects.Range{Offset: offset, Length: length})
	}
	id, err := schema.DecodeFileID(row.FinishedFileId)
	if err != nil {
		return nil, err
	}
	file, err := s.Client.GetRangeAsOwner(ctx, id.String(), offset, length)
	if err != nil {
		return nil, err
	}
	return file, nil
}

// comparison is the unread rest of a request's body.
type comparison struct {
	sent   io.Reader
	offset int64
}

// skipBytes reports whether the body had byteCount more bytes.
func (c *comparison) skipBytes(byteCount int64) bool {
	_, err := io.CopyN(io.Discard, c.sent, byteCount)
	return err == nil
}

// compareBlocks ends at endOffset, or with the body. After an error of stored, it can continue with another reader.
func (c *comparison) compareBlocks(stored io.Reader, endOffset int64) (isDifferent bool, _ error) {
	var storedBlock, sentBlock [comparedBlockSize]byte
	for c.offset < endOffset {
		size := min(comparedBlockSize, endOffset-c.offset)
		if _, err := io.ReadFull(stored, storedBlock[:size]); err != nil {
			return false, err
		}
		if count, _ := io.ReadFull(c.sent, sentBlock[:size]); int64(count) < size {
			break
		}
		if !bytes.Equal(storedBlock[:size], sentBlock[:size]) {
			return true, nil
		}
		c.offset += size
	}
	return false, nil
}
