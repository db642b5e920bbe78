package cli

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// waitUntilErased returns nil once the server at address stores no file on disk, or on any disk if that is 0.
// It asks the server, since the metadata does not record retired replicas.
func (s *adminSession) waitUntilErased(ctx context.Context, address string, disk uint64) error {
	for timer := new(idleTimer); ; {
		callCtx, cancel := context.WithTimeout(ctx, callTimeout)
		content, err := protocol.ListRemainingContent.Call(callCtx, s.pool.Client(address), &protocol.ListRemainingContentRequest{Disk: disk})
		cancel()
		switch {
		case err != nil:
			return fmt.Errorf(`the replicas have moved, but %s was not checked for files that only it has; start or upgrade it, and repeat the command. `+
				`If the server is lost, run "smalti admin remove-server": %w`, address, err)
		case len(content.Kept) > 0 || timer.measureIdleTime(progress{remainingCount: int(content.PendingCount), isIdle: true}, time.Now()) > idleTimeout:
			printObstacles(slices.Concat(content.Kept, content.Pending))
			return fmt.Errorf(`the replicas have moved, but %s may have files that no other server has. Resolve the lines above, and repeat the command; `+
				`or stop the server, and export them with "smalti salvage" before you erase its disks`, address)
		case content.PendingCount == 0:
			return nil
		case !async.Sleep(ctx, pollInterval):
			return errInterrupted
		}
	}
}
