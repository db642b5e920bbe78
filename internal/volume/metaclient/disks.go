package metaclient

import (
	"context"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// GetLastDisks returns what the previous process of this server, which has diskIDs, last
// reported about its directories. It may precede Run, and fails only if ctx ends.
func (s *Session) GetLastDisks(ctx context.Context, diskIDs []uint64) (disks []*protocol.DiskStatus, err error) {
	getLastDisks := newCall(s.metadata.group, s.config.Witness, protocol.GetLastDisks, 250*time.Millisecond)
	s.retryUntilDone(ctx, "get the last disks", func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, backgroundTimeout)
		defer cancel()
		response, err := getLastDisks.call(ctx, &protocol.GetLastDisksRequest{Address: s.Address(), Disks: diskIDs})
		disks = response.GetDisks()
		return err
	})
	return disks, ctx.Err()
}
