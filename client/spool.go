package client

import (
	"fmt"
	"io"
	"os"
	"sync/atomic"
)

// spoolBudget bounds the temporary files of a Client.
type spoolBudget struct {
	// limitBytes is Config.SpoolLimit.
	limitBytes int64
	usedBytes  atomic.Int64
}

// spool copies a stream to a temporary file as it is read, so that it can be read
// again. If the file fails, for example on a full disk, the stream can still be read once.
// Only getLoss is safe for concurrent use.
type spool struct {
	stream    io.Reader
	readBytes int64
	streamErr error

	// prefix has the first prefixLimit bytes of the stream, which precede those in file.
	prefix      []byte
	prefixLimit int

	budget *spoolBudget
	file   *os.File // nil before the first bytes, and after a loss.
	// isLinked is set on systems that cannot remove an open file.
	isLinked bool
	// spooledBytes is the size of the file.
	spooledBytes int64
	// loss is why bytes have been read that the file does not have.
	loss atomic.Pointer[error]
}

func newSpool(stream io.Reader, budget *spoolBudget) *spool {
	return &spool{stream: stream, budget: budget}
}

// readAt is Read at offset, which is at most the number of bytes read so far.
func (s *spool) readAt(buffer []byte, offset int64) (int, error) {
	if offset == s.readBytes {
		return s.readStream(buffer)
	}
	if loss := s.getLoss(); loss != nil {
		return 0, loss
	}
	if offset < int64(len(s.prefix)) {
		return copy(buffer, s.prefix[offset:]), nil
	}
	offset -= int64(len(s.prefix))
	count, err := s.file.ReadAt(buffer[:min(s.spooledBytes-offset, int64(len(buffer)))], offset)
	if err == io.EOF { // The file is shorter than what was written to it.
		err = io.ErrUnexpectedEOF
	}
	return count, err
}

func (s *spool) readStream(buffer []byte) (count int, err error) {
	if s.streamErr == nil {
		count, s.streamErr = s.stream.Read(buffer)
	}
	s.readBytes += int64(count)
	prefixCount := min(count, s.prefixLimit-len(s.prefix))
	s.prefix = append(s.prefix, buffer[:prefixCount]...)
	if count > prefixCount && s.getLoss() == nil {
		if err := s.appendToFile(buffer[prefixCount:count]); err != nil {
			s.loss.Store(&err)
			s.close() // Frees the space for others.
		}
	}
	return count, s.streamErr
}

func (s *spool) appendToFile(content []byte) (err error) {
	s.spooledBytes += int64(len(content))
	if usedBytes, limit := s.budget.usedBytes.Add(int64(len(content))), s.budget.limitBytes; limit != 0 && usedBytes > limit {
		return fmt.Errorf("the temporary files would exceed the limit of %d bytes", max(limit, 0))
	}
	if s.file == nil {
		if s.file, err = os.CreateTemp("", "smalti-upload-"); err != nil {
			return err
		}
		s.isLinked = os.Remove(s.file.Name()) != nil
	}
	_, err = s.file.Write(content)
	return err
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
	s.budget.usedBytes.Add(-s.spooledBytes)
	s.file, s.spooledBytes = nil, 0
}
