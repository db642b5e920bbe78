package gateway

import (
	"context"
	"time"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/async"
	"github.com/mosaic-lens/smalti/internal/fileid"
	"github.com/mosaic-lens/smalti/internal/protocol"
	"github.com/mosaic-lens/smalti/internal/rpc"
)

// startAnnouncements keeps the volume of id from a routine seal, from delay on until stop is called.
// No replica has a request for an upload while the gateway reads the fields before or after its file.
// supported ends if the replica is of release 0.2.0, which takes no announcements.
func (s *Server) startAnnouncements(id fileid.ID, token uploadToken, delay time.Duration) (supported context.Context, stop func()) {
	supported, endSupport := context.WithCancel(context.Background())
	ctx, cancel := context.WithCancel(context.Background())
	timer := time.AfterFunc(delay, func() {
		assignment := client.Assignment{ID: id.String(), Token: token.text}
		for ctx.Err() == nil {
			// The upload itself reports any lasting failure.
			if err := s.client.AnnounceUpload(ctx, assignment); rpc.CodeOf(err) == rpc.Unauthenticated && token.renew != nil {
				assignment.Token, _ = token.renew(ctx) // The next round tries again.
			} else if rpc.CodeOf(err) == rpc.Unimplemented {
				endSupport()
			}
			async.Sleep(ctx, protocol.UploadAnnouncementLifetime/3)
		}
	})
	return supported, func() {
		endSupport()
		timer.Stop()
		cancel()
	}
}
