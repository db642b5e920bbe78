package metaserver

import (
	"context"
	"errors"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/log/replog"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const (
	volumesPerPage = 1024
	// maxBulkReadCount bounds the memory and cores that reconnecting servers can take from uploads.
	maxBulkReadCount = 4
)

// serveSync answers from the log's goroutine: the work is less than a wake-up costs.
func (s *Server) serveSync(request *protocol.SyncRequest, responder rpc.Responder[protocol.SyncResponse]) {
	s.log.StartRead(func(round *replog.ReadRound, err error) {
		if err != nil {
			responder.Reply(nil, err)
		} else if slot := max(s.findPendingTakeover(round, request), round.FindConflictSlot(metadata.CollectionsConflictKey)); slot == 0 {
			responder.Reply(s.buildSyncResponse(request, round))
		} else {
			go func() {
				if err := s.log.WaitApplied(responder.Context(), slot); err != nil {
					responder.Reply(nil, err)
					return
				}
				responder.Reply(s.buildSyncResponse(request, round))
			}()
		}
	})
}

func (s *Server) buildSyncResponse(request *protocol.SyncRequest, round *replog.ReadRound) (*protocol.SyncResponse, error) {
	s.metrics.syncs.Inc()
	if err := s.checkProcess(request.Server, request.Registration, request.ProcessId); err != nil {
		return nil, err
	}
	changes := s.readChanges(request.Server, request.Cursor, round.Conflicts)
	changes.Collections = s.state.Collections().ListAfter(request.CollectionRevision)
	changes.SetLoggedHeartbeat(s.state.LastHeartbeat(request.Server))
	return changes, nil
}

func (s *Server) serveListVolumes(ctx context.Context, request *protocol.ListVolumesRequest) (*protocol.ListVolumesResponse, error) {
	if err := checkFileCount(len(request.Volumes)); err != nil {
		return nil, err
	}
	release, err := s.admitBulkRead(ctx, request.MinIndex)
	if err != nil {
		return nil, err
	}
	defer release()
	response := new(protocol.ListVolumesResponse)
	for _, id := range request.Volumes {
		if volume, err := s.state.LookUpVolume(id); err == nil {
			response.Volumes = append(response.Volumes, s.state.EncodeVolume(volume))
		} else if errors.Is(err, metadata.ErrVolumeDropped) {
			response.Volumes = append(response.Volumes, metadata.EncodeDroppedVolume(id))
		}
	}
	if len(request.Volumes) == 0 {
		var volumes []*metadata.Volume
		volumes, response.More = s.state.ListServerVolumes(request.Server, request.AfterVolume, volumesPerPage)
		response.Volumes = s.feed.EncodePage(volumes)
		response.More = response.More || len(response.Volumes) < len(volumes)
	}
	response.Index, response.History = s.feed.OrderedIndex(), s.log.History().GetPosition()
	return response, nil
}

// admitBulkRead waits until minIndex is applied, and fewer than maxBulkReadCount
// large reads are in progress.
func (s *Server) admitBulkRead(ctx context.Context, minIndex uint64) (release func(), err error) {
	if err := s.log.WaitApplied(ctx, minIndex); err != nil {
		return nil, err
	}
	select {
	case s.bulkReads <- struct{}{}:
		return func() { <-s.bulkReads }, nil
	case <-time.After(requestTimeout):
		return nil, rpc.Errorf(rpc.Unavailable, "overloaded: %d volume lists or bitmaps are being read", maxBulkReadCount)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
