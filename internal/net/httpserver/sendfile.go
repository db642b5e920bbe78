package httpserver

import (
	"net/http"
	"os"
	"syscall"
)

// minSendFileSize is the length from which a second system call, and its smaller packets, cost less than a copy.
const minSendFileSize = 128 << 10

// WriteMapped is like Write, for content that source also has at offset. Over plain TCP, the
// socket refers to the pages of source instead of copying them, so they must never change.
func (r *response) WriteMapped(content []byte, source *os.File, offset int64) (int, error) {
	r.WriteHeader(http.StatusOK)
	c := r.connection
	socket, isPlain := c.socket.(syscall.Conn)
	if !canSendFile || !isPlain || len(content) < minSendFileSize || r.err != nil || r.isHead || !r.isBodyAllowed() ||
		int64(len(content)) > r.declaredSize-r.writtenSize {
		return r.Write(content)
	}
	c.beginWrite()
	defer c.endWrite()
	if r.err = sendFile(socket, r.output, source, offset, len(content)); r.err != nil {
		return 0, r.err
	}
	r.output, r.isCommitted = r.output[:0], true
	r.writtenSize += int64(len(content))
	return len(content), nil
}
