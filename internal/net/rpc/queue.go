package rpc

import (
	"context"
	"net"
	"runtime"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/net/deadline"
)

const (
	// maxQueuedBytes is the size at which a send queue refuses frames.
	maxQueuedBytes = 16 << 20
	writeTimeout   = 30 * time.Second
)

// Buffers are pooled so that an idle connection holds none.
var bufferPool = sync.Pool{New: func() any { return new([]byte) }}

// sendQueue collects the frames of many goroutines for one write.
type sendQueue struct {
	filled  async.Signal // Signaled when buffer becomes non-nil.
	drained async.Signal // Signaled when buffer becomes nil.

	mutex  sync.Mutex
	buffer *[]byte
}

func newSendQueue() *sendQueue {
	return &sendQueue{filled: async.NewSignal(), drained: async.NewSignal()}
}

// push queues a frame, unless the queue holds limit bytes or more.
func (q *sendQueue) push(h header, message Message, limit int) error {
	size := message.SizeVT()
	if size > MaxPayloadSize {
		return Errorf(TooLarge, "message of %d bytes exceeds the limit of %d", size, MaxPayloadSize)
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.buffer == nil {
		q.buffer = bufferPool.Get().(*[]byte)
		q.filled.Notify()
	} else if len(*q.buffer) >= limit {
		return Errorf(Unavailable, "the send queue is full: %d bytes are waiting to be sent", len(*q.buffer))
	}
	*q.buffer = appendFrame(*q.buffer, h, message, size)
	return nil
}

func (q *sendQueue) isFull() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.buffer != nil && len(*q.buffer) >= maxQueuedBytes
}

// writeTo writes queued frames to conn until a write fails or ctx ends.
func (q *sendQueue) writeTo(ctx context.Context, conn net.Conn) error {
	defer context.AfterFunc(ctx, q.filled.Notify)()
	writeDeadline := deadline.NewCoarse(conn.SetWriteDeadline)
	for {
		if <-q.filled; ctx.Err() != nil {
			return ctx.Err()
		}
		// Goroutines that are already runnable add their frames to this write.
		runtime.Gosched()
		q.mutex.Lock()
		buffer := q.buffer
		q.buffer = nil
		q.mutex.Unlock()
		q.drained.Notify()

		writeDeadline.Extend(writeTimeout)
		if _, err := conn.Write(*buffer); err != nil {
			return err
		}
		*buffer = (*buffer)[:0]
		bufferPool.Put(buffer)
	}
}
