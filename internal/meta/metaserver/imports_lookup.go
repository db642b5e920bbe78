package metaserver

import (
	"context"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// waitForImport makes the local settings, and the local state of a reserved volume, linearizable.
func (r linearizableRead) waitForImport(ctx context.Context, source uint32) error {
	return r.waitForSlots(ctx, r.round.ListConflictSlots(metadata.ImportSettingsConflictKey, metadata.VolumeConflictKey(source)))
}

func (s *Server) serveLookupImport(ctx context.Context, request *protocol.LookupImportRequest) (*protocol.LookupImportResponse, error) {
	read, err := s.runReadRound(ctx)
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
			states, _ := s.state.GetFileStates(part.Volume, 0) // A part that was just dropped has no files.
			part.Committed, part.Deleted = states.GetCommitted(), states.GetDeleted()
		}
	}
	if request.NeedleKey != nil || request.ArchiveIndex != nil || needsInlineArchives(request) {
		err = s.addRecordedDeletes(request, response)
	}
	return response, err
}

// needsInlineArchives reports whether the importer or the "ls" of release 0.2.0 asks for the deletes of a volume.
func needsInlineArchives(request *protocol.LookupImportRequest) bool {
	return request.IncludesBitmaps && !request.ReadsArchives
}

func (s *Server) addRecordedDeletes(request *protocol.LookupImportRequest, response *protocol.LookupImportResponse) error {
	state, archives := response.State, s.state.GetDeleteArchives(request.Source)
	if key := request.NeedleKey; key != nil {
		response.IsDeleted = state.HasDeleted(*key, request.Cookie) || archives.HasDeleted(*key, request.Cookie)
		if response.IsForwarded() && !response.IsDeleted {
			response.MayHaveAbsentParts = s.state.MayLackParts() // An absent part may have the delete of this file.
		}
		if state != nil && (!state.IsSwitched || state.MapVersion == request.KnownMapVersion) {
			response.State = state.CloneWithoutDeletes()
		}
	}
	if len(archives) < int(state.GetArchiveCount()) && !response.IsDeleted && s.state.HasUnseenVolumes() {
		return rpc.Errorf(rpc.Unavailable, "volume %d has recorded deletes in a part that %w", request.Source, protocol.ErrPartAbsent)
	}
	if index := request.ArchiveIndex; index != nil && int(*index) < len(archives) {
		response.Archive = archives[*index]
	}
	if needsInlineArchives(request) && state != nil && len(archives) > 0 {
		response.State = state.CloneWithoutDeletes()
		for _, list := range append(metadata.DeleteArchives{state}, archives...) {
			response.State.DeletedKeys = append(response.State.DeletedKeys, list.DeletedKeys...)
			response.State.DeletedCookies = append(response.State.DeletedCookies, list.DeletedCookies...)
		}
	}
	return nil
}

func (r linearizableRead) getImport(ctx context.Context, source uint32) (*protocol.LookupImportResponse, error) {
	if err := r.waitForImport(ctx, source); err != nil {
		return nil, err
	}
	state, parts := r.server.state.GetImport(source)
	response := &protocol.LookupImportResponse{Settings: r.server.state.ImportSettings(), State: state}
	// An ordinary restart leaves unseen ids too, and must not turn the 404 of a volume into a lasting 503.
	isAbsenceUnproven := state == nil && !response.IsForwarded() && r.server.log.History().GetPosition().GetRecoveryCount() > 0 && r.server.state.HasUnseenVolumes()
	// The old cluster may have files whose deletes only the absent parts record.
	response.MayHaveAbsentParts = isAbsenceUnproven || (state == nil || !state.IsSwitched && !response.IsForwarded()) && r.server.state.MayLackParts()
	var mainFileCount uint32
	for _, part := range parts {
		response.Parts = append(response.Parts, &protocol.ImportPart{Volume: part.ID, Secret: part.Secret[:], NextKey: part.NextKey})
		if status, _ := r.server.state.GetVolumeStatus(part.ID); status.LiveCount >= mainFileCount {
			response.MainPart, mainFileCount = part.ID, status.LiveCount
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
	// A delete starts with the lookup of its volume, and must not end with NotFound while an import can bring its file.
	if err := imported.CheckServed(l.Volume); err != nil && (l.isFile || !imported.AwaitsImport()) {
		return nil, err
	}
	response, err := r.locateImport(ctx, l.Volume, imported)
	if err != nil {
		return nil, err
	}
	response.FirstReserved, response.EndReserved = imported.Settings.FirstReserved, imported.Settings.EndReserved
	response.AwaitsImport = imported.AwaitsImport()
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

func (r linearizableRead) locateImport(ctx context.Context, source uint32, imported *protocol.LookupImportResponse) (*protocol.LookupResponse, error) {
	if !imported.State.GetIsSwitched() {
		return r.server.listForwarders(source)
	}
	part, err := r.getVolume(ctx, imported.MainPart)
	if err != nil {
		return nil, rpc.Errorf(rpc.Unavailable, "part %d of volume %d: %v", imported.MainPart, source, err)
	}
	return r.server.listLocations(part)
}

// listForwarders returns reachable servers for a volume that is not switched. Any server can
// forward a request, so the choice only spreads the volumes.
func (s *Server) listForwarders(source uint32) (*protocol.LookupResponse, error) {
	response, servers := new(protocol.LookupResponse), s.state.Servers()
	for offset := 0; offset < len(servers) && len(response.Locations) < metadata.ReplicaCount; offset++ {
		if server := servers[(int(source)+offset)%len(servers)]; s.liveness.IsReachable(server.ID) {
			response.Locations = append(response.Locations, server.Location)
		}
	}
	if len(response.Locations) == 0 {
		return nil, rpc.Errorf(rpc.Unavailable, "no volume server is reachable to forward the requests for volume %d", source)
	}
	return response, nil
}
