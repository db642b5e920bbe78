package stripeclient

import (
	"bytes"
	"context"
	"errors"
	"io"

	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
	"github.com/mosaic-lens/smalti/internal/cluster/digest"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/erasure/image"
	"github.com/mosaic-lens/smalti/internal/erasure/shard"
	"github.com/mosaic-lens/smalti/internal/erasure/stripe"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const (
	// maxHeaderLength covers the header of any file that storage accepts.
	maxHeaderLength = 64 + 2*storage.MaxAttributeLength
	// maxWholeRecordLength is the longest record that is requested from the device at once. Of a longer one, an extent is.
	maxWholeRecordLength = storage.MaxAppendSize + maxHeaderLength
)

// File reads one file of a stripe, and returns only bytes whose checksums match. It is for one goroutine at a time.
// None of its errors means that the file is absent.
type File struct {
	Info storage.FileInfo

	stripe *Stripe
	shards *Shards
	// contentOffset and windowOffset are offsets in the image.
	contentOffset, windowOffset int64
	window                      *bufferpool.Buffer
	wasDecoded                  bool
}

// HasKey reports whether the manifest has key. s may be nil.
func (s *Stripe) HasKey(key uint32) bool { return s != nil && s.Manifest.Keys().Contains(key) }

// OpenFile reads the header of key, for which HasKey must hold. With prefetchesContent, the same seek brings the content of a photo.
func (s *Stripe) OpenFile(ctx context.Context, key uint32, mode Mode, prefetchesContent bool) (*File, error) {
	record, isFound := s.Manifest.FindRecord(key)
	if !isFound {
		return nil, rpc.Errorf(rpc.Internal, "stripe %s has no key %d", s.ID, key)
	}
	if mode == ForClient {
		s.client.reads.Inc()
		s.client.hedges.recordRead()
	}
	s.addOpenCount(1)
	f := &File{stripe: s, shards: s.NewShards(mode)}
	length, rangeLength := min(record.Length, maxHeaderLength), int64(0)
	if prefetchesContent && record.Length <= maxWholeRecordLength {
		length, rangeLength = min(record.Length, storage.MaxReadLength), record.Length
	}
	err := f.fetchWindow(ctx, record.Offset, length, rangeLength)
	var header image.Header
	if err == nil {
		header, _, err = image.OpenRecord(bytes.NewReader(f.window.Bytes), record)
	}
	if err != nil {
		f.Close()
		return nil, f.describeError(err)
	}
	f.contentOffset, f.Info = record.Offset+header.Length(), ConvertHeader(header)
	return f, nil
}

// ConvertHeader is the inverse of NewHeader.
func ConvertHeader(header image.Header) storage.FileInfo {
	return storage.FileInfo{
		Attributes: storage.Attributes{Name: header.Name, ContentType: header.ContentType, ModifiedAt: header.ModifiedAt},
		Size:       header.Size, Checksum: header.Checksum, Digest: header.Digest,
	}
}

// NewHeader returns the header of a stored file in an image.
func NewHeader(key uint32, info storage.FileInfo) image.Header {
	return image.Header{
		Key: key, Size: info.Size, Checksum: info.Checksum, Digest: info.Digest, ModifiedAt: info.ModifiedAt, Name: info.Name, ContentType: info.ContentType,
	}
}

func (f *File) describeError(err error) error {
	return rpc.Errorf(rpc.Unavailable, "read stripe %s of volume %d: %s", f.stripe.ID, f.stripe.Volume.Id, err.Error())
}

// Next returns a prefix, of at most maxLength bytes, of a non-empty range inside the file. It is valid until the next call or Close.
func (f *File) Next(ctx context.Context, offset, length, maxLength int64) ([]byte, error) {
	start := f.contentOffset + offset
	if f.window == nil || start < f.windowOffset || start >= f.windowOffset+int64(len(f.window.Bytes)) {
		if err := f.fetchWindow(ctx, start, min(length, maxLength, storage.MaxReadLength), length); err != nil {
			return nil, f.describeError(err)
		}
	}
	content := f.window.Bytes[start-f.windowOffset:]
	return content[:min(int64(len(content)), length, maxLength)], nil
}

// ComputeSum reads the whole file.
func (f *File) ComputeSum(ctx context.Context) (digest.Sum, error) {
	hasher := digest.NewScheme(f.stripe.Volume.FormatVersion(), f.stripe.Volume.Secret).NewHasher()
	for offset := int64(0); offset < f.Info.Size; {
		content, err := f.Next(ctx, offset, f.Info.Size-offset, storage.MaxReadLength)
		if err != nil {
			return digest.Sum{}, err
		}
		_, _ = hasher.Write(content) // It never fails.
		offset += int64(len(content))
	}
	return hasher.Sum(), nil
}

// DiscardWindow has the next call of Next read the shards, and so return as much as it may.
func (f *File) DiscardWindow() {
	f.window.Release()
	f.window = nil
}

// fetchWindow reads length bytes of the image into window. The reader expects to need rangeLength bytes from offset on.
func (f *File) fetchWindow(ctx context.Context, offset, length, rangeLength int64) error {
	f.window.Release()
	f.window, f.windowOffset = bufferpool.Get(int(length)), offset
	if rangeLength <= length {
		rangeLength = 0
	} else if rangeLength > maxWholeRecordLength {
		rangeLength = storage.ExtentSize
	}
	f.shards.prepareFetch(rangeLength, false)
	err := f.readImage(ctx, offset, f.window.Bytes)
	if errors.Is(err, stripe.ErrTooFewBlocks) && ctx.Err() == nil {
		f.shards.prepareFetch(rangeLength, true)
		err = f.readImage(ctx, offset, f.window.Bytes)
	}
	if err != nil {
		f.DiscardWindow()
	}
	return err
}

func (f *File) readImage(ctx context.Context, offset int64, output []byte) error {
	client, access := f.stripe.client, stripe.Access{Shards: f.shards}
	var releaseDecode func() // It is set while the read decodes.
	defer func() {
		if releaseDecode != nil {
			releaseDecode()
		}
	}()
	access.BeginDecode = func(ctx context.Context) (err error) {
		if releaseDecode != nil {
			return nil
		}
		if !f.wasDecoded && f.shards.mode == ForClient {
			f.wasDecoded = true
			client.decodedReads.Inc()
		}
		releaseDecode, err = client.reserveDecode(ctx, f.shards.mode, f.stripe.Code, len(output))
		return err
	}
	if f.shards.mode == ForClient {
		// A hedge within a decode adds only as many reads as there are slow shards.
		access.HedgeDelay, access.TryHedge = hedgeDelay, func() bool { return releaseDecode != nil || f.tryHedge(ctx, offset) }
	}
	source, err := f.stripe.OpenRange(ctx, access, offset, int64(len(output)))
	if err != nil {
		return err
	}
	defer source.Close()
	_, err = io.ReadFull(source, output)
	return err
}

// tryHedge decides whether to decode the shard that has offset of the image, which has not answered.
func (f *File) tryHedge(ctx context.Context, offset int64) bool {
	client := f.stripe.client
	isPermitted := client.hedges.tryTake()
	if members := listMembers(f.stripe.placement.Load(), int(offset/shard.PayloadSize/f.stripe.BlockCount())); !isPermitted && len(members) > 0 {
		isPermitted = client.peers.Client(members[0].Address).Probe(ctx, probeTimeout) != nil
	}
	if isPermitted {
		client.hedgedReads.Inc()
	}
	return isPermitted
}

// Close releases the file's memory and its lease. It must be called once.
func (f *File) Close() {
	f.DiscardWindow()
	f.stripe.addOpenCount(-1)
}
