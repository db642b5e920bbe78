package admission

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// The deletes that a node has in progress. A gateway spreads its own over the volume servers, and keeps half of minRequestLimit for other requests.
const (
	VolumeServerDeleteLimit = 128
	GatewayDeleteLimit      = minRequestLimit / 2
)

// maxDeleteHoldTime is how long a delete counts as in progress, so that those of a failed volume cannot block the others.
const maxDeleteHoldTime = requestTimeout

var errTooManyDeletes = rpc.Errorf(rpc.Overloaded, "overloaded: deletes arrive faster than the node can serve them beside uploads and reads")

// DeleteLimiter bounds the deletes in progress, over HTTP and RPC. That makes a purge a closed loop: when uploads and
// reads need more of a processor or a disk, each delete takes longer, so fewer start. journal/bulk-deletes.md has the measurements.
type DeleteLimiter struct{ requests requestLimiter }

// NewDeleteLimiter returns a limiter, and registers its metrics.
func NewDeleteLimiter(limit int32, metrics prometheus.Registerer) *DeleteLimiter {
	l := new(DeleteLimiter)
	l.requests.limit = limit
	l.requests.queue.initialize(&l.requests, metrics, "delete", &l.requests.queue.length)
	return l
}

// Admit waits until a delete may start, or fails with rpc.Overloaded. The caller calls release when the delete has ended.
func (l *DeleteLimiter) Admit(ctx context.Context) (release func(), err error) {
	conn, _ := ctx.Value(connKey{}).(*Conn)
	if !l.requests.admit(conn, PriorityDefault) {
		return nil, errTooManyDeletes
	}
	holdTimer := time.AfterFunc(maxDeleteHoldTime, l.requests.release)
	return func() {
		if holdTimer.Stop() {
			l.requests.release()
		}
	}, nil
}
