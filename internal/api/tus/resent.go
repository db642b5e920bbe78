package tus

import (
	"bytes"
	"context"
	"crypto/sha256"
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

// maxComparedSize is a multiple of comparedBlockSize. It bounds the time for which one comparison holds its memory.
const maxComparedSize = maxPartSize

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
	if u.refusal.hasGap {
		rest = http.NoBody
	}
	return u.checkRefusedBytes(ctx, io.MultiReader(readers...), rest)
}

// checkRefusedBytes compares parts and then rest. An error of rest ends the body, but one of parts leaves received bytes uncompared.
func (u *upload) checkRefusedBytes(ctx context.Context, parts, rest io.Reader) error {
	reader := &errorRecorder{source: parts}
	err := u.store.checkResentBytes(ctx, u.row.Id, int64(u.row.Offset), io.MultiReader(reader, rest))
	if err == nil && reader.err != nil {
		return errUncomparedContent
	}
	return err
}

// errorRecorder keeps the error of source, unless that is io.EOF.
type errorRecorder struct {
	source io.Reader
	err    error
}

func (r *errorRecorder) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	if err != nil && err != io.EOF {
		r.err = err
	}
	return count, err
}

// checkResentBytes returns nil if sent, which starts at offset, equals the stored bytes in every block that it covers.
// It hashes each range of sent before it opens the stored one, so a slow client holds no memory of a comparison.
func (s *store) checkResentBytes(ctx context.Context, id []byte, offset int64, sent io.Reader) error {
	alignedOffset := (offset + comparedBlockSize - 1) / comparedBlockSize * comparedBlockSize
	if !skipBytes(sent, alignedOffset-offset) {
		return nil
	}
	row, err := s.readUpload(ctx, id)
	switch {
	case errors.Is(err, errNoSuchUpload):
		return err
	case err != nil && skipBytes(sent, comparedBlockSize):
		return errUncomparedContent
	case err != nil, alignedOffset > 0 && int64(row.Offset)-alignedOffset < comparedBlockSize:
		return nil
	}
	for offset, endOffset := alignedOffset, int64(row.Offset); offset < endOffset; offset += maxComparedSize {
		digest, length, _ := hashBlocks(sent, min(maxComparedSize, endOffset-offset)) // Any error ends the body.
		if length == 0 {
			break
		}
		if err := s.checkStoredRange(ctx, row, objects.Range{Offset: offset, Length: length}, digest); err != nil || length < maxComparedSize {
			return err
		}
	}
	return nil
}

// checkStoredRange returns nil if the selected bytes of the upload have expectedDigest.
func (s *store) checkStoredRange(ctx context.Context, row *schema.Upload, selected objects.Range, expectedDigest []byte) error {
	digest, err := s.hashStoredRange(ctx, row, selected)
	if err != nil { // The parts disappear when the upload is finished.
		if row, err = s.readUpload(ctx, row.Id); errors.Is(err, errNoSuchUpload) {
			return err
		} else if err == nil {
			digest, err = s.hashStoredRange(ctx, row, selected)
		}
	}
	if err != nil {
		return errUncomparedContent
	} else if !bytes.Equal(digest, expectedDigest) {
		return errOtherContent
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

func (s *store) hashStoredRange(ctx context.Context, row *schema.Upload, selected objects.Range) ([]byte, error) {
	unreserve, err := s.reserveComparison(ctx)
	if err != nil {
		return nil, err
	}
	defer unreserve()
	stored, err := s.openStoredRange(ctx, row, selected)
	if err != nil {
		return nil, err
	}
	defer stored.Close()
	digest, _, err := hashBlocks(stored, selected.Length)
	return digest, err
}

func (s *store) openStoredRange(ctx context.Context, row *schema.Upload, selected objects.Range) (io.ReadCloser, error) {
	if row.Phase != schema.Upload_FINISHED {
		return s.parts.OpenParts(ctx, &schema.UploadRef{Id: row.Id}, selected)
	}
	id, err := schema.DecodeFileID(row.FinishedFileId)
	if err != nil {
		return nil, err
	}
	file, err := s.Client.GetRangeAsOwner(ctx, id.String(), selected.Offset, selected.Length)
	if err != nil {
		return nil, err
	}
	return file, nil
}

// skipBytes reports whether source had byteCount more bytes.
func skipBytes(source io.Reader, byteCount int64) bool {
	_, err := io.CopyN(io.Discard, source, byteCount)
	return err == nil
}

// hashBlocks hashes maxLength bytes of source. With an error, digest and length cover only the whole blocks before it.
func hashBlocks(source io.Reader, maxLength int64) (digest []byte, length int64, err error) {
	hash, buffer := sha256.New(), make([]byte, comparedBlockSize)
	for length < maxLength {
		block := buffer[:min(comparedBlockSize, maxLength-length)]
		if _, err = io.ReadFull(source, block); err != nil {
			break
		}
		hash.Write(block)
		length += int64(len(block))
	}
	return hash.Sum(nil), length, err
}
