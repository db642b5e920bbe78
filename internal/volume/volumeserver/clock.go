package volumeserver

import (
	"context"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// serveClock lets an index node check a step of its own clock.
func serveClock(context.Context, *protocol.Empty) (*protocol.ClockReading, error) {
	return &protocol.ClockReading{UnixNanoseconds: time.Now().UnixNano()}, nil
}
