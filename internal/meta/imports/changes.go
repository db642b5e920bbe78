package imports

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/mosaic-lens/smalti/internal/cluster/collection"
	"github.com/mosaic-lens/smalti/internal/cluster/importphase"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/meta/commandguard"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/meta/scheduler"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const (
	// TokenLifetime covers a batch of videos.
	TokenLifetime  = time.Hour
	importsPerPage = 4096
	// persistTimeout is several times the delay with which an idle volume server learns of a change.
	persistTimeout = 3 * time.Second
)

func (s *Service) serveConfigureImports(ctx context.Context, request *protocol.ConfigureImportsRequest) (*protocol.ImportSettings, error) {
	if err := s.config.CatchUp(ctx); err != nil {
		return nil, err
	}
	reopens := request.IsFinished != nil && !*request.IsFinished
	if err := s.config.State.CheckFinalized(); err != nil && (reopens || request.IsSuspended != nil) {
		return nil, rpc.Errorf(rpc.InvalidArgument, "%w", err)
	}
	if resumes := request.IsSuspended != nil && !*request.IsSuspended; resumes {
		if err := s.config.CheckReturnedDisks(ctx); err != nil {
			return nil, err
		}
	}
	command := &metadata.ConfigureImports{Request: request, BaseRevision: uint64(s.config.Log.History().GetPosition().GetRecoveryCount()) * protocol.EpochsPerRecovery}
	result, err := commandguard.Propose(ctx, s.config.Log, metadata.NewProposal(command))
	if err != nil {
		return nil, err
	}
	if err, isRefused := result.Value.(error); isRefused {
		return nil, ConvertError(err)
	}
	return s.config.State.ImportSettings(), s.config.PersistSettings(ctx, request.EndReserved != nil)
}

// ConvertError returns the error for a caller whose command the state has refused.
func ConvertError(err error) error {
	switch {
	case errors.Is(err, metadata.ErrConflict):
		return rpc.Errorf(rpc.Conflict, "%w", err)
	case errors.Is(err, metadata.ErrVolumeSealed):
		return rpc.Errorf(rpc.Sealed, "the import volume takes no more files")
	case errors.Is(err, metadata.ErrTooManyRecordedDeletes):
		return rpc.Errorf(rpc.TooLarge, "%w", err)
	case errors.Is(err, metadata.ErrInvalid) || rpc.CodeOf(err) == rpc.InvalidArgument:
		return rpc.Errorf(rpc.InvalidArgument, "%w", err)
	}
	return rpc.Errorf(rpc.Unavailable, "%w", err)
}

func (s *Service) serveChangeImport(ctx context.Context, request *protocol.ChangeImportRequest) (*protocol.ChangeImportResponse, error) {
	command, err := s.buildImportCommand(ctx, request)
	if err != nil {
		return nil, err
	}
	if request.Action == protocol.ChangeImportRequest_RECORD_DELETE && !request.RestoresRecord && !request.BypassesMap && s.config.State.ImportSettings().GetIsFinished() {
		return new(protocol.ChangeImportResponse), nil // The command would change nothing.
	}
	proposed, err := s.config.Log.Propose(ctx, metadata.NewProposal(command))
	if err != nil {
		return nil, err
	}
	result := proposed.Value.(metadata.ImportResult)
	if command.NewPart != nil && errors.Is(result.Err, metadata.ErrInvalid) {
		return nil, rpc.Errorf(rpc.Unavailable, "a disk changed while an import volume was placed: %w", result.Err)
	} else if result.Err != nil {
		return nil, ConvertError(result.Err)
	}
	response := &protocol.ChangeImportResponse{LastPart: result.LastPart, ExpiresAtUnix: request.ExpiresAtUnix}
	switch batch := result.Batch; request.Action {
	case protocol.ChangeImportRequest_OPEN:
		response.RestartCount = new(s.getRestartCount())
	case protocol.ChangeImportRequest_GRANT_KEYS:
		response.Batch = batch.String()
		response.Token = s.config.IssueUploadToken(batch.Volume, batch.BaseKey, time.Now().Add(TokenLifetime))
	case protocol.ChangeImportRequest_PUBLISH:
		response.State, err = result.State, s.persistMap(ctx, request)
	case protocol.ChangeImportRequest_RECORD_DELETE:
		if err = s.persistRecord(ctx, request, result); err != nil {
			err = fmt.Errorf("%s %w", protocol.RecordedMarker, err)
		}
	}
	return response, err
}

func (s *Service) buildImportCommand(ctx context.Context, request *protocol.ChangeImportRequest) (*metadata.ChangeImport, error) {
	read, err := s.config.StartRead(ctx)
	if err != nil {
		return nil, err
	}
	if err := s.checkImportChange(ctx, read, request); err != nil {
		return nil, err
	}
	if err := s.config.PrepareClass(ctx, request); err != nil {
		return nil, err
	}
	command := &metadata.ChangeImport{Request: request}
	switch state, _ := s.config.State.GetImport(request.Source); {
	case state == nil || request.Action == protocol.ChangeImportRequest_ADD_PART:
		if command.NewPart, err = s.config.PlanPart(request.PartSizeBytes); err != nil {
			code := rpc.NoSpace
			if errors.Is(err, scheduler.ErrTargetsUnreachable) {
				code = rpc.Unavailable
			}
			return nil, rpc.Errorf(code, "place %d bytes of volume %d: %w", request.PartSizeBytes, request.Source, err)
		}
	case request.Action == protocol.ChangeImportRequest_RECORD_DELETE && len(state.DeletedKeys) >= metadata.MaxRecordedDeleteCount:
		command.NewPart, _ = s.config.PlanPart(0) // The list has room until an archive can be placed.
	case request.Action == protocol.ChangeImportRequest_GRANT_KEYS && !replicaset.HasUploadQuorum(s.countReachableReplicas(request.Part)):
		return nil, ConvertError(metadata.ErrVolumeSealed)
	}
	return command, nil
}

// checkImportChange makes the state of request.Source linearizable, and returns why request must not be proposed, or nil.
func (s *Service) checkImportChange(ctx context.Context, read Read, request *protocol.ChangeImportRequest) error {
	if err := waitForImport(ctx, read, request.Source); err != nil {
		return err
	}
	switch state := s.config.State; {
	case !state.ImportSettings().IsReserved(request.Source):
		return rpc.Errorf(rpc.InvalidArgument, "volume id %d is not reserved for imports", request.Source)
	case request.BypassesMap && state.CheckFinalized() != nil:
		return rpc.Errorf(rpc.InvalidArgument, "%w", metadata.ErrNotFinalized)
	case request.Action == protocol.ChangeImportRequest_ADD_PART:
		return cmp.Or(s.checkRestartCount(ctx, request), s.checkAddedPart(ctx, request.Source))
	case request.Action != protocol.ChangeImportRequest_OPEN:
		return s.checkRestartCount(ctx, request)
	}
	described, err := s.getImport(ctx, read, request.Source)
	if err == nil {
		_, err = importphase.Classify(request.Source, described).Decide(importphase.Import)
	}
	return cmp.Or(err, s.config.State.GetImportPhase().CheckImporter())
}

func (s *Service) checkAddedPart(ctx context.Context, source uint32) error {
	imported, _ := s.config.State.GetImport(source)
	if collection.CheckAddedImportVolume(imported, s.config.State.ClusterVersion()) == nil {
		return nil
	}
	if err := s.config.CatchUp(ctx); err != nil { // The node may lack the finalize.
		return err
	}
	if err := collection.CheckAddedImportVolume(imported, s.config.State.ClusterVersion()); err != nil {
		return rpc.Errorf(rpc.InvalidArgument, "%w", err)
	}
	return nil
}

func (s *Service) getRestartCount() uint64 { return uint64(s.config.State.GetLastRestart().GetCount()) }

// checkRestartCount ends a session that began before a restart of a metadata majority. Their disks may be copies that lack
// commits of its files, and no replica repeats an upload to an import volume, so its map could refer to files that get 404.
func (s *Service) checkRestartCount(ctx context.Context, request *protocol.ChangeImportRequest) error {
	if request.RestartCount == nil {
		return nil
	}
	if request.Action == protocol.ChangeImportRequest_PUBLISH { // The refusal of other actions only saves work.
		if err := s.config.CatchUp(ctx); err != nil {
			return err
		}
	}
	if s.getRestartCount() > *request.RestartCount {
		return rpc.Errorf(rpc.Conflict, "a majority of the metadata nodes has restarted since the importer opened volume %d", request.Source)
	}
	return nil
}

func (s *Service) countReachableReplicas(id uint32) (replicaCount int) {
	if volume := s.config.State.Volume(id); volume != nil {
		for _, replica := range volume.Replicas {
			if s.config.IsReachable(replica.Server) && s.config.State.Server(replica.Server).HasDisk(replica.Disk) {
				replicaCount++
			}
		}
	}
	return replicaCount
}

// persistMap returns once two disks have a published map in their catalogs. Only then may the previous map be
// deleted, and the old cluster's copy, because a rebuild finds the map through the catalogs. After the cutover that
// holds for each import volume that is not lost, so whichever a rebuild finds and confirms names the last map.
func (s *Service) persistMap(ctx context.Context, request *protocol.ChangeImportRequest) error {
	mapPart, _ := protocol.UnpackFile(request.MapFile)
	persist := func(part uint32) error {
		return s.persistState(ctx, request.Source, &protocol.PersistImportRequest{Part: part, MapVersion: request.MapVersion})
	}
	var group errgroup.Group
	group.Go(func() error { return persist(mapPart) })
	state, parts := s.config.State.GetImport(request.Source)
	for _, part := range parts {
		if state.IsSwitched && part.ID != mapPart && !s.isPartLost(part.ID) {
			group.Go(func() error {
				if err := persist(part.ID); s.config.State.Volume(part.ID) != nil {
					return err
				}
				return nil // The volume was dropped meanwhile.
			})
		}
	}
	return group.Wait()
}

// persistRecord returns once two disks have a recorded delete in their catalogs, so that a recovery does not undo it.
func (s *Service) persistRecord(ctx context.Context, request *protocol.ChangeImportRequest, result metadata.ImportResult) error {
	if result.State == nil {
		return nil // The import is finished.
	}
	expected := &protocol.PersistImportRequest{Part: result.LastPart, Revision: result.State.Revision}
	if !result.State.HasDeleted(request.NeedleKey, request.Cookie) {
		expected = &protocol.PersistImportRequest{Part: s.config.State.FindDeleteArchive(request.Source, request.NeedleKey, request.Cookie)}
	}
	return s.persistState(ctx, request.Source, expected)
}

// persistState counts the same replicas as a delete does: any two of them can confirm the import volume.
func (s *Service) persistState(ctx context.Context, source uint32, request *protocol.PersistImportRequest) (err error) {
	for previous := []string(nil); ; {
		part := s.config.State.Volume(request.Part)
		if part == nil {
			return rpc.Errorf(rpc.Conflict, "import volume %d of volume %d was dropped", request.Part, source)
		}
		// The calls are repeated only if a move has started or ended during them.
		encoded := s.config.State.EncodeVolume(part)
		addresses := encoded.ListWitnessAddresses()
		if err != nil && slices.Equal(addresses, previous) {
			return err
		}
		if err = s.persistStateAt(ctx, encoded, source, request); err == nil {
			return nil
		}
		previous = addresses
	}
}

func (s *Service) persistStateAt(ctx context.Context, part *protocol.Volume, source uint32, request *protocol.PersistImportRequest) error {
	var addresses []string
	for _, member := range part.Replicas {
		addresses = append(addresses, member.Location.GetAddress())
	}
	addresses = slices.Compact(slices.Sorted(slices.Values(addresses)))
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithTimeout(ctx, persistTimeout)
	defer cancel()
	type result struct {
		isWitness bool
		replicaID uint32
		err       error
	}
	results := make(chan result, len(addresses))
	for _, address := range addresses {
		calls.Go(func() {
			request := proto.CloneOf(request)
			request.ExpectedDisk = part.FindNewestDiskAt(address)
			response, err := protocol.PersistImport.Call(ctx, s.config.Peers.Client(address), request)
			results <- result{part.HasWitnessAt(address), response.GetReplicas()[part.Id], err}
		})
	}
	var failures []error
	var replicaIDs []uint32
	witnessCount := 0
	for range addresses {
		answer := <-results
		if answer.err != nil {
			failures = append(failures, answer.err)
		} else if answer.isWitness {
			witnessCount++
		}
		if replicaIDs = append(replicaIDs, answer.replicaID); part.HasDeleteQuorum(witnessCount, replicaIDs) {
			return nil
		}
	}
	return rpc.Errorf(rpc.Unavailable, "fewer than two replicas have stored the state of volume %d, counting a move as one: %v", source, errors.Join(failures...))
}

func (s *Service) serveListImports(ctx context.Context, request *protocol.ListImportsRequest) (*protocol.ListImportsResponse, error) {
	if err := s.config.CatchUp(ctx); err != nil {
		return nil, err
	}
	response := &protocol.ListImportsResponse{Settings: s.config.State.ImportSettings(), AreImportsBlocked: s.config.State.AreImportsBlocked()}
	for _, source := range s.config.State.ListImportSources(request.AfterSource, importsPerPage) {
		state, parts := s.config.State.GetImport(source)
		summary := &protocol.ImportSummary{
			Volume: source, IsSwitched: state.GetIsSwitched(), RecordedDeleteCount: uint32(len(state.GetDeletedKeys())), Importer: state.GetOwner(),
		}
		for _, archive := range s.config.State.GetDeleteArchives(source) {
			summary.RecordedDeleteCount += uint32(len(archive.DeletedKeys))
		}
		for _, part := range parts {
			summary.Parts = append(summary.Parts, part.ID)
		}
		response.Imports = append(response.Imports, summary)
	}
	return response, nil
}
