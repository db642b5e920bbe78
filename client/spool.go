package client

import (
	"io"
	"os"
	"sync"
	"sync/atomic"
)

// spool copies a stream to a temporary file as it is read, so that it can be read
// again. If the file fails, for example on a full disk, the stream can still be read once.
//
// It is safe for concurrent use, because net/http may still read the body of a
// failed request while the next attempt runs.
type spool struct {
	file *os.File // nil if fileErr is set from the start.
	// isLinked is set on systems that cannot remove an open file.
	isLinked bool
	// spooledBytes is the prefix of the stream that the file has.
	spooledBytes atomic.Int64
	// loss is fileErr, once bytes have been read that the file does not have.
	loss atomic.Pointer[error]

	// mutex is held while the stream is read.
	mutex     sync.Mutex
	stream    io.Reader
	readBytes int64
	streamErr error
	fileErr   error
}

func newSpool(stream io.Reader) *spool {
	s := &spool{stream: stream}
	if s.file, s.fileErr = os.CreateTemp("", "smalti-upload-"); s.fileErr == nil {
		s.isLinked = os.Remove(s.file.Name()) != nil
	}
	return s
}

// readAt is Read at offset, which is at most the number of bytes read so far.
func (s *spool) readAt(buffer []byte, offset int64) (int, error) {
	if offset >= s.spooledBytes.Load() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if offset == s.readBytes {
			return s.readStream(buffer)
		}
	}
	remainingBytes := s.spooledBytes.Load() - offset
	if remainingBytes <= 0 {
		return 0, s.getLoss()
	}
	count, err := s.file.ReadAt(buffer[:min(remainingBytes, int64(len(buffer)))], offset)
	if err == io.EOF { // The file is shorter than what was written to it.
		err = io.ErrUnexpectedEOF
	}
	return count, err
}

func (s *spool) readStream(buffer []byte) (count int, err error) {
	if s.streamErr == nil {
		count, s.streamErr = s.stream.Read(buffer)
	}
	if count == 0 {
		return 0, s.streamErr
	}
	if s.fileErr == nil {
		_, s.fileErr = s.file.WriteAt(buffer[:count], s.readBytes)
	}
	if s.readBytes += int64(count); s.fileErr == nil {
		s.spooledBytes.Store(s.readBytes)
	} else if s.loss.CompareAndSwap(nil, new(s.fileErr)) {
		s.close() // Frees the space for others.
	}
	return count, s.streamErr
}

// getLoss returns why the stream cannot be read again, or nil.
func (s *spool) getLoss() error {
	if loss := s.loss.Load(); loss != nil {
		return *loss
	}
	return nil
}

func (s *spool) close() {
	if s.file != nil && s.file.Close() == nil && s.isLinked {
		_ = os.Remove(s.file.Name()) // The upload's outcome does not depend on it.
	}
}
