package gateway

import (
	"context"
	"time"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
)

// startAnnouncements keeps the volume of id from a routine seal, from delay on until stop is called.
// No replica has a request for an upload while the gateway reads the fields before or after its file.
// supported ends if the replica is of release 0.2.0, which takes no announcements.
func (s *Server) startAnnouncements(id fileid.ID, token uploadToken, delay time.Duration) (supported context.Context, stop func()) {
	supported, endSupport := context.WithCancel(context.Background())
	stopAnnouncements := s.client.StartAnnouncements(context.Background(), client.Assignment{ID: id.String(), Token: token.text}, delay, token.renew, endSupport)
	return supported, func() {
		endSupport()
		stopAnnouncements()
	}
}
