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
	// maxBatchBytes ends a buffer. One that grew with the queue would be copied many times, and stay that large in the pool.
	maxBatchBytes = 512 << 10
	writeTimeout  = 30 * time.Second
)

// Buffers are pooled so that an idle connection holds none.
var bufferPool = sync.Pool{New: func() any { return new([]byte) }}

// sendQueue collects the frames of many goroutines for one write.
type sendQueue struct {
	filled  async.Signal // Signaled when the first frame is queued.
	drained async.Signal // Signaled when the writer takes the frames.

	mutex     sync.Mutex
	buffers   []*[]byte
	byteCount int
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
	if q.byteCount == 0 {
		q.filled.Notify()
	} else if q.byteCount >= limit {
		return Errorf(Unavailable, "the send queue is full: %d bytes are waiting to be sent", q.byteCount)
	}
	if q.byteCount == 0 || len(*q.buffers[len(q.buffers)-1])+size > maxBatchBytes {
		q.buffers = append(q.buffers, bufferPool.Get().(*[]byte))
	}
	buffer := q.buffers[len(q.buffers)-1]
	previousLength := len(*buffer)
	*buffer = appendFrame(*buffer, h, message, size)
	q.byteCount += len(*buffer) - previousLength
	return nil
}

func (q *sendQueue) isFull() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.byteCount >= maxQueuedBytes
}

// writeTo writes queued frames to conn until a write fails or ctx ends.
func (q *sendQueue) writeTo(ctx context.Context, conn net.Conn) error {
	defer context.AfterFunc(ctx, q.filled.Notify)()
	writeDeadline := deadline.NewCoarse(conn.SetWriteDeadline)
	var buffers []*[]byte
	for {
		if <-q.filled; ctx.Err() != nil {
			return ctx.Err()
		}
		// Goroutines that are already runnable add their frames to this write.
		runtime.Gosched()
		q.mutex.Lock()
		buffers, q.buffers, q.byteCount = q.buffers, buffers[:0], 0
		q.mutex.Unlock()
		q.drained.Notify()

		writeDeadline.Extend(writeTimeout)
		for index, buffer := range buffers {
			if _, err := conn.Write(*buffer); err != nil {
				return err
			}
			*buffer, buffers[index] = (*buffer)[:0], nil
			bufferPool.Put(buffer)
		}
	}
}
