package metaserver

import (
	"context"

	"github.com/mosaic-lens/smalti/internal/cluster/importphase"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// waitForImport makes the local settings, and the local state of a reserved volume, linearizable.
func (r linearizableRead) waitForImport(ctx context.Context, source uint32) error {
	return r.waitForSlots(ctx, r.round.ListConflictSlots(metadata.ImportSettingsConflictKey, metadata.VolumeConflictKey(source)))
}

func (s *Server) serveLookupImport(ctx context.Context, request *protocol.LookupImportRequest) (*protocol.LookupImportResponse, error) {
	read, err := s.runClientRound(ctx)
	if err != nil {
		return nil, err
	}
	if request.IncludesBitmaps {
		if err := read.waitForAll(ctx); err != nil {
			return nil, err
		}
	}
	response, err := read.getImport(ctx, request.Source)
	if err != nil {
		return nil, err
	}
	for _, part := range response.Parts {
		if request.IncludesBitmaps {
			states, _ := s.state.GetFileStates(part.Volume, 0) // An import volume that was just dropped has no files.
			part.Committed, part.Deleted, part.ExpiryMarks = states.GetCommitted(), states.GetDeleted(), states.GetVolume().GetExpiryMarks()
		}
	}
	if request.NeedleKey != nil || request.ArchiveIndex != nil {
		err = s.addRecordedDeletes(request, response)
	}
	return response, err
}

func (s *Server) addRecordedDeletes(request *protocol.LookupImportRequest, response *protocol.LookupImportResponse) error {
	state, archives := response.State, s.state.GetDeleteArchives(request.Source)
	if key := request.NeedleKey; key != nil {
		response.IsDeleted = state.HasDeleted(*key, request.Cookie) || archives.HasDeleted(*key, request.Cookie)
		if state != nil && (!state.IsSwitched || state.MapVersion == request.KnownMapVersion) {
			response.State = state.CloneWithoutDeletes()
		}
	}
	// A volume server of release 0.3.0 serves a map in any phase.
	if volume := importphase.Classify(request.Source, response); !response.IsDeleted && s.state.CheckFinalized() != nil {
		if err := volume.CheckResumed(); err != nil {
			return err
		}
	}
	if index := request.ArchiveIndex; index != nil && int(*index) < len(archives) {
		response.Archive = archives[*index]
	}
	return nil
}

// getImport is linearizable. It asks the replicas of each import volume that is not confirmed yet.
func (r linearizableRead) getImport(ctx context.Context, source uint32) (*protocol.LookupImportResponse, error) {
	if err := r.waitForImport(ctx, source); err != nil {
		return nil, err
	}
	response, volumeIDs := r.server.state.DescribeImport(source)
	if response.MayHaveAbsentParts = response.MayHaveAbsentParts || r.server.isCutoverInDoubt(ctx, source); response.MayHaveAbsentParts {
		return response, nil
	}
	for _, id := range volumeIDs {
		if r.server.confirmation.IsVolumeConfirmed(id) {
			continue
		}
		if _, err := r.server.confirmation.ConfirmVolume(ctx, r.deadline, id, nil); err != nil {
			response.UnconfirmedPart = id
			break
		}
	}
	return response, nil
}

// finishImportLookup is finishLookup for a reserved volume id.
func (r linearizableRead) finishImportLookup(ctx context.Context, l lookup) (*protocol.LookupResponse, error) {
	imported, err := r.getImport(ctx, l.Volume)
	if err != nil {
		return nil, err
	}
	if !imported.Settings.IsReserved(l.Volume) {
		return nil, rpc.Errorf(rpc.Unavailable, "a restore has just taken volume id %d", l.Volume)
	}
	// A delete starts with the lookup of its volume, and a recorded delete decides the lookup of its file in any phase.
	action, err := importphase.Classify(l.Volume, imported).Decide(importphase.Delete)
	if action == importphase.Refuse && r.server.state.IsRestoring() {
		return nil, rpc.Errorf(rpc.Unavailable, "volume id %d: %s", l.Volume, protocol.RestoreMarker)
	} else if action == importphase.Refuse {
		return nil, err
	}
	response, err := r.locateImport(ctx, l.Volume, imported, action)
	if err != nil {
		return nil, err
	}
	response.FirstReserved, response.EndReserved = imported.Settings.FindReservedRange(l.Volume)
	if !l.isFile {
		return response, nil
	}
	// Only a volume server reads the map, or asks the old cluster.
	servers := make([]*rpc.Client, len(response.Locations))
	for index, location := range response.Locations {
		servers[index] = r.server.environment.Peers.Client(location.Address)
	}
	ctx, cancel := context.WithDeadline(ctx, r.deadline)
	defer cancel()
	_, err = protocol.Get.CallHedged(ctx, &r.server.importHedger, servers, &protocol.GetRequest{Id: protocol.EncodeFileID(l.ID)})
	if rpc.CodeOf(err).IsNodeSpecific() {
		return nil, rpc.Errorf(rpc.Unavailable, "look up file %s at a volume server: %v", l.ID, err)
	} else if err != nil {
		return nil, err
	}
	return response, nil
}

func (r linearizableRead) locateImport(ctx context.Context, source uint32, imported *protocol.LookupImportResponse, action importphase.Action) (*protocol.LookupResponse, error) {
	if action != importphase.UseMap {
		return r.server.listForwarders(source)
	}
	part, err := r.getVolume(ctx, imported.MainPart)
	if err != nil {
		return nil, rpc.Errorf(rpc.Unavailable, "import volume %d of volume %d: %v", imported.MainPart, source, err)
	}
	return r.locateVolume(ctx, part)
}

// listForwarders returns reachable servers for a volume whose map is not in use. Any server can
// forward a request or record a delete, so the choice only spreads the volumes.
func (s *Server) listForwarders(source uint32) (*protocol.LookupResponse, error) {
	response, servers := new(protocol.LookupResponse), s.state.Servers()
	for offset := 0; offset < len(servers) && len(response.Locations) < replicaset.VoterCount; offset++ {
		if server := servers[(int(source)+offset)%len(servers)]; s.liveness.IsReachable(server.ID) {
			response.Locations = append(response.Locations, server.Location)
		}
	}
	if len(response.Locations) == 0 {
		return nil, rpc.Errorf(rpc.Unavailable, "no volume server is reachable to forward the requests for volume %d", source)
	}
	return response, nil
}
