package metaclient

import (
	"context"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// RefreshServerList returns a newer list with other servers than known, which may be nil. Otherwise, and after an error, it returns known.
func (s *Session) RefreshServerList(ctx context.Context, known *protocol.ServerList) *protocol.ServerList {
	ctx, cancel := context.WithTimeout(ctx, backgroundTimeout)
	defer cancel()
	request := &protocol.GetServerListRequest{Positions: s.config.Witness.ListPositions(), KnownDigest: known.GetDigest()}
	list, _ := newCall(s.metadata.group, s.config.Witness, protocol.GetServerList, 500*time.Millisecond).callOnce(ctx, request)
	list = known.SelectNewer(list)
	return list
}
