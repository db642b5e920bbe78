package imports

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/collection"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/importphase"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

func (s *Service) serveLookupImport(ctx context.Context, request *protocol.LookupImportRequest) (*protocol.LookupImportResponse, error) {
	read, err := s.config.StartRead(ctx)
	if err != nil {
		return nil, err
	}
	if request.IncludesBitmaps {
		if err := read.WaitForAll(ctx); err != nil {
			return nil, err
		}
	}
	response, err := s.getImport(ctx, read, request.Source)
	if err != nil {
		return nil, err
	}
	for _, part := range response.Parts {
		if request.IncludesBitmaps {
			part.IsLost, part.HasLostStripe = s.isPartLost(part.Volume), s.hasLostStripe(part.Volume)
			part.WithoutHolder = bitmap.New(s.config.State.ListKeysWithoutHolder(part.Volume, 0, fileid.KeyLimit))
			states, _ := s.config.State.GetFileStates(part.Volume, 0) // An import volume that was just dropped has no files.
			part.Committed, part.Deleted, part.ExpiryMarks = states.GetCommitted(), states.GetDeleted(), states.GetVolume().GetExpiryMarks()
		}
	}
	if state := response.State; request.PersistsMap && state.GetMapFile() != 0 {
		published := &protocol.ChangeImportRequest{Source: request.Source, MapFile: state.MapFile, MapVersion: state.MapVersion}
		if err := s.persistMap(ctx, published); err != nil {
			return nil, err
		}
	}
	response.IsMapPersisted = request.PersistsMap
	if request.NeedleKey != nil || request.ArchiveIndex != nil {
		err = s.addRecordedDeletes(request, response)
	}
	return response, err
}

// isPartLost returns protocol.ImportPart.IsLost.
func (s *Service) isPartLost(id uint32) bool {
	part := s.config.State.Volume(id)
	return part != nil && part.Stripe == nil && !slices.ContainsFunc(part.Replicas, func(replica metadata.ReplicaPlacement) bool {
		return !s.config.State.IsDiskLost(replica.Server, replica.Disk)
	})
}

// hasLostStripe returns protocol.ImportPart.HasLostStripe.
func (s *Service) hasLostStripe(id uint32) bool {
	state := s.config.State
	part := state.Volume(id)
	if part == nil || part.Stripe == nil {
		return false
	}
	counter := state.NewShardCounter(func(member metadata.ShardMember) bool { return !state.IsDiskLost(member.Server, member.Disk) })
	hasFullReplica := slices.ContainsFunc(part.Replicas, func(replica metadata.ReplicaPlacement) bool {
		return !replica.IsIndex && replica.IsVoter() && !state.IsDiskLost(replica.Server, replica.Disk)
	})
	return !hasFullReplica && !replicaset.CanDecode(counter.CountShards(part), part.Stripe.Group.Code.DataCount)
}

func (s *Service) addRecordedDeletes(request *protocol.LookupImportRequest, response *protocol.LookupImportResponse) error {
	state, archives := response.State, s.config.State.GetDeleteArchives(request.Source)
	if key := request.NeedleKey; key != nil {
		response.IsDeleted = state.HasDeleted(*key, request.Cookie) || archives.HasDeleted(*key, request.Cookie)
		if state != nil && (!state.IsSwitched || state.MapVersion == request.KnownMapVersion) {
			response.State = state.CloneWithoutDeletes()
		}
	}
	// A volume server of release 0.3.0 serves a map in any phase.
	if volume := importphase.Classify(request.Source, response); !response.IsDeleted && s.config.State.CheckFinalized() != nil {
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
func (s *Service) getImport(ctx context.Context, read Read, source uint32) (*protocol.LookupImportResponse, error) {
	if err := waitForImport(ctx, read, source); err != nil {
		return nil, err
	}
	response, volumeIDs := s.config.State.DescribeImport(source)
	if response.MayHaveAbsentParts = response.MayHaveAbsentParts || s.isCutoverInDoubt(ctx, source); response.MayHaveAbsentParts {
		return response, nil
	}
	for _, id := range volumeIDs {
		if s.config.Confirmation.IsVolumeConfirmed(id) {
			continue
		}
		if _, err := s.config.Confirmation.ConfirmVolume(ctx, read.Deadline(), id, nil); err != nil {
			response.UnconfirmedPart = id
			break
		}
	}
	return response, nil
}

// LookUp answers the lookup of a reserved volume id or, if isFile is set, of a file in it.
func (s *Service) LookUp(ctx context.Context, read Read, id fileid.ID, isFile bool) (*protocol.LookupResponse, error) {
	imported, err := s.getImport(ctx, read, id.Volume)
	if err != nil {
		return nil, err
	}
	if !imported.Settings.IsReserved(id.Volume) {
		return nil, rpc.Errorf(rpc.Unavailable, "a restore has just taken volume id %d", id.Volume)
	}
	// A delete starts with the lookup of its volume, and a recorded delete decides the lookup of its file in any phase.
	action, err := importphase.Classify(id.Volume, imported).Decide(importphase.Delete)
	if action == importphase.Refuse && s.config.State.IsRestoring() {
		return nil, rpc.Errorf(rpc.Unavailable, "volume id %d: %s", id.Volume, protocol.RestoreMarker)
	} else if action == importphase.Refuse {
		return nil, err
	}
	response, err := s.locateImport(ctx, read, id.Volume, imported, action)
	if err != nil {
		return nil, err
	}
	response.FirstReserved, response.EndReserved = imported.Settings.FindReservedRange(id.Volume)
	if !isFile {
		return response, nil
	}
	// Only a volume server reads the map, or asks the old cluster.
	servers := make([]*rpc.Client, len(response.Locations))
	for index, location := range response.Locations {
		servers[index] = s.config.Peers.Client(location.Address)
	}
	ctx, cancel := context.WithDeadline(ctx, read.Deadline())
	defer cancel()
	token := s.signLookupToken(id, cmp.Or(imported.State.GetClass(), imported.PrivateClass))
	_, err = protocol.Get.CallHedged(ctx, &s.hedger, servers, &protocol.GetRequest{Id: protocol.EncodeFileID(id), ReadToken: token})
	if code := rpc.CodeOf(err); code.IsNodeSpecific() || code == rpc.Unauthenticated { // The read key may just have been replaced.
		return nil, rpc.Errorf(rpc.Unavailable, "look up file %s at a volume server: %v", id, err)
	} else if err != nil {
		return nil, err
	}
	return response, nil
}

// signLookupToken returns "" unless class is private. The token goes only to volume servers, and depends on no clock.
func (s *Service) signLookupToken(id fileid.ID, class *protocol.VolumeClass) string {
	if !class.GetIsPrivate() {
		return ""
	}
	readKey := s.config.State.Collections().Find(class.Collection).GetReadKey()
	return collection.SignReadToken(readKey, collection.ReadClaims{ID: id, ExpiresAt: time.Unix(math.MaxUint32, 0)})
}

func (s *Service) locateImport(ctx context.Context, read Read, source uint32, imported *protocol.LookupImportResponse, action importphase.Action) (*protocol.LookupResponse, error) {
	if action != importphase.UseMap {
		return s.listForwarders(source)
	}
	response, err := read.LocateVolume(ctx, imported.MainPart)
	if err != nil {
		return nil, rpc.Errorf(rpc.Unavailable, "import volume %d of volume %d: %v", imported.MainPart, source, err)
	}
	return response, nil
}

// listForwarders returns reachable servers for a volume whose map is not in use. Any server can
// forward a request or record a delete, so the choice only spreads the volumes.
func (s *Service) listForwarders(source uint32) (*protocol.LookupResponse, error) {
	response, servers := new(protocol.LookupResponse), s.config.State.Servers()
	for offset := 0; offset < len(servers) && len(response.Locations) < replicaset.VoterCount; offset++ {
		if server := servers[(int(source)+offset)%len(servers)]; s.config.IsReachable(server.ID) {
			response.Locations = append(response.Locations, server.Location)
		}
	}
	if len(response.Locations) == 0 {
		return nil, rpc.Errorf(rpc.Unavailable, "no volume server is reachable to forward the requests for volume %d", source)
	}
	return response, nil
}
