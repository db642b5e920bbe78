package httpapi

import (
	"errors"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/rpc"
)

// streamedBody lets the body of a submit take any time, as long as it makes progress.
type streamedBody struct {
	source     io.Reader
	controller *http.ResponseController
	// isConsumed means that an attempt has read bytes which are not buffered.
	isConsumed bool
	err        error
}

func (b *streamedBody) Read(buffer []byte) (size int, _ error) {
	if b.err != nil {
		return 0, b.err
	}
	_ = b.controller.SetReadDeadline(time.Now().Add(StallTimeout)) // A closed connection fails the read too.
	if size, b.err = b.source.Read(buffer); b.err != nil && !errors.Is(b.err, io.EOF) {
		b.err = rpc.Errorf(rpc.InvalidArgument, "truncated body: %w", b.err)
	}
	return size, b.err
}

// attemptReader gives one attempt access to a streamedBody. http.Transport may still read after Do has
// returned, and such a read must not take bytes from the next attempt or outlive the handler.
type attemptReader struct {
	mutex sync.Mutex
	body  *streamedBody // nil once detached
	// watchdog cancels the attempt if the replica stops reading or does not answer.
	watchdog *time.Timer
}

func (r *attemptReader) Read(buffer []byte) (int, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.body == nil {
		return 0, io.ErrClosedPipe
	}
	r.watchdog.Stop()
	defer r.watchdog.Reset(StallTimeout)
	r.body.isConsumed = true
	return r.body.Read(buffer)
}

func (r *attemptReader) detach() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.body = nil
	r.watchdog.Stop()
}
