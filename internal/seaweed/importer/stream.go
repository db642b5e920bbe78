package importer

import (
	"bytes"
	"cmp"
	"context"
	"hash/crc32"
	"io"
	"sync"

	"github.com/mosaic-lens/smalti/client"
)

// maxBufferedSize is that of the content which the client may send to two replicas at once.
const maxBufferedSize = 8 << 20

// saveStream saves content that can be read only from its start. open returns a reader of size bytes.
func (p *pass) saveStream(ctx context.Context, f *file, attributes client.Attributes, size int64, open func() (io.ReadCloser, error)) error {
	release, err := acquire(ctx, p.expandedBytes, min(size, maxBufferedSize))
	if err != nil {
		return err
	}
	defer release()
	stream := &reopeningReader{open: open}
	defer stream.close()
	var content io.ReaderAt = stream
	if size <= maxBufferedSize {
		buffer := make([]byte, size)
		if _, err := stream.ReadAt(buffer, 0); err != nil {
			return err
		}
		content = bytes.NewReader(buffer)
	}
	if err := p.save(ctx, f, io.NewSectionReader(content, 0, size), attributes, stream.getChecksum); err != nil {
		return cmp.Or(stream.close(), err)
	}
	return nil
}

// reopeningReader gives random access to a stream. An upload reads in order, and goes back only to start again.
type reopeningReader struct {
	open func() (io.ReadCloser, error)

	mutex  sync.Mutex
	stream io.ReadCloser
	offset int64
	// checksum is the CRC-32C of the bytes before checkedSize, which is the highest offset so far.
	checksum    uint32
	checkedSize int64
	// failure is the first error of the stream, or of a read after close.
	failure error
}

func (r *reopeningReader) ReadAt(buffer []byte, offset int64) (int, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.failure == nil {
		r.failure = r.readAt(buffer, offset)
	}
	if r.failure != nil {
		return 0, r.failure
	}
	return len(buffer), nil
}

func (r *reopeningReader) readAt(buffer []byte, offset int64) (err error) {
	if r.stream != nil && offset < r.offset {
		r.stream.Close()
		r.stream = nil
	}
	if r.stream == nil {
		stream, err := r.open()
		if err != nil {
			return err
		}
		r.stream, r.offset = stream, 0
	}
	for r.offset < offset && len(buffer) > 0 && err == nil {
		err = r.readNext(buffer[:min(int64(len(buffer)), offset-r.offset)])
	}
	if err != nil {
		return err
	}
	return r.readNext(buffer)
}

func (r *reopeningReader) readNext(buffer []byte) error {
	if _, err := io.ReadFull(r.stream, buffer); err != nil {
		return err
	}
	if end := r.offset + int64(len(buffer)); end > r.checkedSize {
		r.checksum, r.checkedSize = crc32.Update(r.checksum, castagnoli, buffer[r.checkedSize-r.offset:]), end
	}
	r.offset += int64(len(buffer))
	return nil
}

func (r *reopeningReader) getChecksum() uint32 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.checksum
}

// close returns the failure of the stream, if it had one.
func (r *reopeningReader) close() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.stream != nil {
		r.stream.Close()
	}
	failure := r.failure
	r.stream, r.failure = nil, cmp.Or(failure, io.ErrClosedPipe)
	return failure
}
