package volumeserver

import (
	"context"
	"time"

	"github.com/mosaic-lens/smalti/internal/api/blobapi"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/timebounds"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// serveClock lets an index node check a step of its own clock.
func serveClock(context.Context, *protocol.Empty) (*protocol.ClockReading, error) {
	return &protocol.ClockReading{UnixNanoseconds: time.Now().UnixNano()}, nil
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
