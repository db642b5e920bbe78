package metaserver

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/protobuf/proto"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/log/history"
	"github.com/mosaic-lens/smalti/internal/meta/imports"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/meta/scheduler"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// digestsPerPage volumes of 13,000 files take a few milliseconds to hash.
const digestsPerPage = 4096

func (s *Server) registerBackupProcedures(server *rpc.Server) {
	protocol.DescribeCluster.Handle(server, s.serveDescribeCluster)
	protocol.GetClusterLoad.Handle(server, s.serveGetClusterLoad)
	protocol.ListVolumeDigests.Handle(server, s.serveListVolumeDigests)
	protocol.ExportVolume.Handle(server, s.serveExportVolume)
	protocol.RecordBackup.Handle(server, s.serveRecordBackup)
	protocol.ChangeRestore.Handle(server, s.serveChangeRestore)
	protocol.IssueRestoreToken.Handle(server, s.serveIssueRestoreToken)
	promauto.With(s.environment.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "smalti_cluster_backup_age_seconds", Help: "Time since the start of the last complete backup. +Inf without one since the bootstrap or the last rebuild.",
	}, s.getBackupAgeSeconds)
}

// catchUpFinalized is catchUpConfirmed for a request that needs cluster version 4.
func (s *Server) catchUpFinalized(ctx context.Context) error {
	if err := s.catchUpConfirmed(ctx); err != nil {
		return err
	}
	if err := s.state.CheckFinalized(); err != nil {
		return rpc.Errorf(rpc.InvalidArgument, "%w", err)
	}
	return nil
}

func (s *Server) serveDescribeCluster(ctx context.Context, request *protocol.DescribeClusterRequest) (*protocol.ClusterDescription, error) {
	if err := s.catchUpFinalized(ctx); err != nil {
		return nil, err
	}
	bounds, err := s.clock.ReadBounds(ctx)
	if err != nil {
		return nil, err
	}
	description := &protocol.ClusterDescription{
		Position: s.log.History().GetPosition(), EarliestTimeMs: bounds.Earliest.UnixMilli(), LatestTimeMs: bounds.Latest.UnixMilli(),
		// In this order, no skipped or reserved id is above the counter for long enough to be read so.
		SkippedVolumes: s.state.ListSkippedVolumes(), ImportSettings: s.state.ImportSettings(), NextVolume: s.state.NextVolumeID(),
		Collections: s.state.Collections().List(), Backup: s.state.GetBackupRecord(), ClusterVersion: uint32(s.state.ClusterVersion()),
		MayLackVolumes: s.state.HasUnseenVolumes() || !s.IsHistoryConfirmed(), IncompleteVolumes: s.state.ListIncompleteVolumes(),
	}
	if earlier := request.EarlierPosition; earlier != nil {
		description.ContinuesLog = s.log.History().Compare(earlier) == history.Contained
		description.HasDiverged = !description.ContinuesLog || earlier.LossEpoch != description.Position.GetLossEpoch()
	}
	description.RestoreId, description.IsRestoring = s.state.GetRestore()
	if err := s.state.CheckRestorable(); err != nil {
		description.RestoreRefusal = err.Error()
	}
	return description, nil
}

func (s *Server) serveGetClusterLoad(context.Context, *protocol.Empty) (*protocol.ClusterLoad, error) {
	load := &protocol.ClusterLoad{LiveFileCount: s.state.Totals().LiveFileCount}
	for _, server := range s.state.Servers() {
		load.DiskCount += uint32(len(server.Disks))
	}
	return load, nil
}

func (s *Server) serveListVolumeDigests(ctx context.Context, request *protocol.ListVolumeDigestsRequest) (*protocol.ListVolumeDigestsResponse, error) {
	if err := s.catchUpFinalized(ctx); err != nil {
		return nil, err
	}
	isConfirmed := map[uint32]bool{}
	for _, volume := range s.state.ListVolumes(request.AfterVolume, digestsPerPage) {
		isConfirmed[volume.ID] = s.confirmation.IsVolumeConfirmed(volume.ID)
	}
	// Only a later read round has the deletes that the replicas have repeated.
	if err := s.catchUpFinalized(ctx); err != nil {
		return nil, err
	}
	response := new(protocol.ListVolumeDigestsResponse)
	for _, volume := range s.state.ListVolumes(request.AfterVolume, digestsPerPage) {
		listed := &protocol.VolumeDigest{
			Volume: volume.ID, ImportSource: volume.Import.GetSource(), MapVersion: volume.Import.GetMapVersion(),
			Collection: volume.Class.Collection, IsBeingRestored: volume.IsBeingRestored(),
		}
		if isConfirmed[volume.ID] {
			listed.Digest = s.state.ComputeVolumeDigest(volume)
		}
		response.Volumes = append(response.Volumes, listed)
	}
	return response, nil
}

func (s *Server) serveExportVolume(ctx context.Context, request *protocol.ExportVolumeRequest) (*protocol.VolumeExport, error) {
	if err := s.catchUpFinalized(ctx); err != nil {
		return nil, err
	}
	if !s.confirmation.IsVolumeConfirmed(request.Volume) {
		if _, err := s.confirmation.ConfirmVolume(ctx, time.Now().Add(requestTimeout), request.Volume, nil); err != nil {
			return nil, err
		}
	}
	// Only a later read round has the deletes that the replicas have repeated.
	if err := s.catchUpFinalized(ctx); err != nil {
		return nil, err
	}
	export := new(protocol.VolumeExport)
	volume, err := s.state.LookUpVolume(request.Volume)
	if err == nil {
		var states *protocol.GetFileStatesResponse
		export.Digest = s.state.ComputeVolumeDigest(volume)
		if states, err = s.state.GetFileStates(volume.ID, 0); err == nil {
			status, _ := s.state.GetVolumeStatus(volume.ID)
			export.Description, export.Committed, export.Deleted = volume.Describe(), states.Committed, states.Deleted
			export.SizeBytes, export.IsBeingRestored = status.SizeBytes(), volume.IsBeingRestored()
		}
	}
	export.IsDropped = errors.Is(err, metadata.ErrVolumeDropped)
	export.IsWaived = export.IsDropped && slices.Contains(s.state.GetBackupRecord().GetWaivedVolumes(), request.Volume)
	bounds, err := s.clock.ReadBounds(ctx)
	export.LatestTimeMs = bounds.Latest.UnixMilli()
	return export, err
}

// IsRestoring implements statuspage.MetadataService.
func (s *Server) IsRestoring() bool { return s.state.IsRestoring() }

func (s *Server) serveRecordBackup(ctx context.Context, record *protocol.BackupRecord) (*protocol.Empty, error) {
	if err := s.catchUpFinalized(ctx); err != nil {
		return nil, err
	}
	// A request of release 0.4.0 names no target, and has not considered the ceilings of the others.
	ceiling := s.state.GetBackupRecord().GetVolumeCeiling()
	if ceiling == 0 || record.VolumeCeiling <= ceiling || len(record.TargetHashes) > 0 {
		return new(protocol.Empty), s.recordBackup(ctx, record)
	}
	if err := s.recordBackup(ctx, &protocol.BackupRecord{VolumeCeiling: ceiling, StartTimeUnix: record.StartTimeUnix}); err != nil {
		return nil, err
	}
	return nil, rpc.Errorf(rpc.InvalidArgument, `few volume ids remain below the ceiling %d, which "smalti backup" of release 0.4.0 may not raise to %d; upgrade this host`,
		ceiling, record.VolumeCeiling)
}

func (s *Server) recordBackup(ctx context.Context, record *protocol.BackupRecord) error {
	// No backup counts as complete before the disks have the ceiling. A failed sync keeps no backup from being saved.
	if s.state.GetBackupRecord().GetStartTimeUnix() == 0 {
		begun := proto.CloneOf(record)
		begun.StartTimeUnix = 0
		if err := s.proposeRefusable(ctx, &metadata.RecordBackup{Record: begun}); err != nil {
			return err
		}
		if err := s.persistCeiling(ctx); record.StartTimeUnix == 0 {
			return nil
		} else if err != nil {
			return err
		}
	}
	return s.proposeRefusable(ctx, &metadata.RecordBackup{Record: record})
}

// proposeRefusable proposes an ordered command whose result is nil or an error.
func (s *Server) proposeRefusable(ctx context.Context, command metadata.Body) error {
	result, err := s.log.Propose(ctx, metadata.NewProposal(command))
	if refusal, isRefused := result.Value.(error); isRefused {
		return imports.ConvertError(refusal)
	}
	return err
}

func (s *Server) serveChangeRestore(ctx context.Context, request *protocol.ChangeRestoreRequest) (*protocol.Empty, error) {
	if err := s.catchUpFinalized(ctx); err != nil {
		return nil, err
	}
	command := &metadata.ChangeRestore{Request: request}
	if request.Action == protocol.ChangeRestoreRequest_CREATE_VOLUME && s.state.Volume(request.Volume.GetId()) == nil {
		placement, err := s.controller.PlanPart(request.SizeBytes)
		if err != nil {
			code := rpc.NoSpace
			if errors.Is(err, scheduler.ErrTargetsUnreachable) {
				code = rpc.Unavailable
			}
			return nil, rpc.Errorf(code, "place %d bytes of volume %d: %w", request.SizeBytes, request.Volume.GetId(), err)
		}
		placement.Secret, placement.Class, command.NewVolume = request.Volume.GetSecret(), request.Volume.GetClass(), placement
	}
	return new(protocol.Empty), s.proposeRefusable(ctx, command)
}

func (s *Server) serveIssueRestoreToken(ctx context.Context, request *protocol.IssueRestoreTokenRequest) (*protocol.IssueUploadTokenResponse, error) {
	if s.state.Volume(request.Volume) == nil {
		if err := s.catchUpFinalized(ctx); err != nil {
			return nil, err
		}
	}
	if volume := s.state.Volume(request.Volume); volume == nil || !volume.IsBeingRestored() {
		return nil, rpc.Errorf(rpc.Sealed, "volume %d is not being restored", request.Volume)
	}
	token := s.environment.Auth.IssueBatchToken(request.Volume, request.FirstKey, fileid.MaxBatchCount, time.Now().Add(imports.TokenLifetime))
	if s.state.ClusterVersion() >= version.Cluster5 {
		token = protocol.RestoreTokenPrefix + token
	}
	return &protocol.IssueUploadTokenResponse{Token: token}, nil
}

func (s *Server) getBackupAgeSeconds() float64 {
	if startTimeUnix := s.state.GetBackupRecord().GetStartTimeUnix(); startTimeUnix != 0 {
		return time.Since(time.Unix(startTimeUnix, 0)).Seconds()
	}
	return math.Inf(1)
}
