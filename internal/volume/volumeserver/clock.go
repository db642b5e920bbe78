package volumeserver

import (
	"context"
	"time"

	"github.com/mosaic-lens/smalti/internal/api/blobapi"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/timebounds"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// A request's own time, by its caller's clock, may differ from the server's by these amounts. The lag includes the request's delay.
const (
	maxCallerLagSeconds  = 60
	maxCallerLeadSeconds = 1
)

// serveClock lets an index node check a step of its own clock.
func serveClock(context.Context, *protocol.Empty) (*protocol.ClockReading, error) {
	return &protocol.ClockReading{UnixNanoseconds: time.Now().UnixNano()}, nil
}

// selectModifiedTime sets attributes.ModifiedAt to statedUnix if that has passed, and otherwise to the start
// of firstAttempt unless the caller's clock is wrong. attributes are normalized, and so have the server's time by default.
func (s *Server) selectModifiedTime(ctx context.Context, attributes *blobapi.Attributes, statedUnix int64, firstAttempt protocol.FirstAttempt) error {
	err := keepStatedTime(ctx, attributes, statedUnix, s.session.ReadClock)
	if attributes.ModifiedAt != statedUnix && isCallerClockPlausible(firstAttempt, attributes.ModifiedAt) {
		attributes.ModifiedAt = firstAttempt.StartUnix
	}
	return err
}

func isCallerClockPlausible(firstAttempt protocol.FirstAttempt, nowUnix int64) bool {
	if firstAttempt.StartUnix <= 0 || firstAttempt.AgeSeconds < 0 {
		return false
	}
	expectedAge := nowUnix - firstAttempt.StartUnix
	return expectedAge-maxCallerLagSeconds <= firstAttempt.AgeSeconds && firstAttempt.AgeSeconds <= expectedAge+maxCallerLeadSeconds
}

// keepStatedTime sets attributes.ModifiedAt to statedUnix if that is in the future only by this server's clock.
// attributes are normalized. It calls readClock only for a time that is ahead of the server's clock.
func keepStatedTime(
	ctx context.Context, attributes *blobapi.Attributes, statedUnix int64, readClock func(context.Context) (timebounds.Bounds, error),
) error {
	if statedUnix <= attributes.ModifiedAt {
		return nil
	}
	now, err := readClock(ctx)
	if rpc.CodeOf(err) == rpc.Unimplemented { // The metadata nodes have yet to be upgraded.
		return nil
	} else if err == nil && statedUnix <= now.Latest.Unix() {
		attributes.ModifiedAt = statedUnix
	}
	return err
}
