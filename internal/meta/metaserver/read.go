package metaserver

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/log/replog"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// requestTimeout bounds all waits of one request, so that a node that cannot
// answer says so within a second.
const requestTimeout = timeouts.Request

var errNodeNeverJoined = rpc.Errorf(rpc.Unavailable,
	"the id is unknown, but a metadata node has not run since this bootstrap of the cluster, and may have the log of an earlier one")

// linearizableRead is a read round with the deadline of its request. Local state
// is linearizable for a file or volume once the matching wait has returned.
type linearizableRead struct {
	server   *Server
	round    *replog.ReadRound
	deadline time.Time
}

// runReadRound checks that a majority is reachable and its history confirmed, and learns what it has accepted.
func (s *Server) runReadRound(ctx context.Context) (linearizableRead, error) {
	read, err := s.runUnconfirmedRound(ctx)
	if err != nil {
		return read, err
	}
	return read, s.confirmation.WaitForHistory(ctx, read.deadline)
}

// catchUp waits until the local state has every ordered command that was acknowledged before the call.
func (s *Server) catchUp(ctx context.Context) error {
	round, err := s.log.Read(ctx)
	if err != nil {
		return err
	}
	return s.log.WaitApplied(ctx, round.HighestSlot)
}

// CheckMajority returns nil if the node itself reaches a majority of the metadata nodes.
func (s *Server) CheckMajority(ctx context.Context) error {
	_, err := s.log.Read(ctx)
	return err
}

func (s *Server) runUnconfirmedRound(ctx context.Context) (linearizableRead, error) {
	deadline := time.Now().Add(requestTimeout)
	round, err := s.log.Read(ctx)
	return linearizableRead{s, round, deadline}, err
}

func (r linearizableRead) waitForSlots(ctx context.Context, slots []uint64) error {
	if len(slots) == 0 || slices.Max(slots) <= r.server.log.AppliedIndex() {
		return nil
	}
	ctx, cancel := context.WithDeadline(ctx, r.deadline)
	defer cancel()
	if err := r.server.log.WaitSlots(ctx, slots); err != nil {
		return rpc.Errorf(rpc.Unavailable, "wait for %d pending slots of the log: %w", len(slots), err)
	}
	return nil
}

// waitForAll waits for every reported slot. Only that proves an absence.
func (r linearizableRead) waitForAll(ctx context.Context) error {
	return r.waitForSlots(ctx, r.round.Slots)
}

// mayChangeReplicas reports whether the round found a command on the volume's replica set.
func (r linearizableRead) mayChangeReplicas(volume uint32) bool {
	return r.round.FindConflictSlot(metadata.VolumeConflictKey(volume)) != 0
}

// isVolumeSettled reports that neither getVolume nor locateVolume would wait.
func (r linearizableRead) isVolumeSettled(id uint32) bool {
	return id < r.server.state.NextVolumeID() && !r.mayChangeReplicas(id) && len(r.listTakeoverSlots(r.server.state.Volume(id))) == 0
}

// listTakeoverSlots returns the slots of the registrations that may give a disk of volume, which may be nil, another address.
func (r linearizableRead) listTakeoverSlots(volume *metadata.Volume) (slots []uint64) {
	for index := 0; volume != nil && index < len(volume.Replicas); index++ {
		slots = append(slots, r.round.ListConflictSlots(metadata.DiskConflictKey(volume.Replicas[index].Disk))...)
	}
	return slots
}

// locateVolume returns the current addresses of a result of getVolume.
func (r linearizableRead) locateVolume(ctx context.Context, volume *metadata.Volume) (*protocol.LookupResponse, error) {
	if err := r.waitForSlots(ctx, r.listTakeoverSlots(volume)); err != nil {
		return nil, err
	}
	return r.server.listLocations(cmp.Or(r.server.state.Volume(volume.ID), volume))
}

// isSavedAndSettled reports that getFileState would return Saved without waiting.
func (r linearizableRead) isSavedAndSettled(volume, key uint32) bool {
	return r.round.FindConflictSlot(protocol.PackFile(volume, key)) == 0 && r.server.state.FileState(volume, key) == metadata.Saved
}

// getVolume returns a volume with its current replica set, or
// metadata.ErrVolumeDropped, or an error for the caller.
func (r linearizableRead) getVolume(ctx context.Context, id uint32) (*metadata.Volume, error) {
	slots := r.round.ListConflictSlots(metadata.VolumeConflictKey(id))
	if id >= r.server.state.NextVolumeID() {
		slots = r.round.Slots
	}
	if err := r.waitForSlots(ctx, slots); err != nil {
		return nil, err
	}
	volume, err := r.server.state.LookUpVolume(id)
	switch {
	case errors.Is(err, metadata.ErrUnseenVolume):
		return nil, rpc.Errorf(rpc.Unavailable, "volume id %d: %w", id, err)
	case err != nil && id >= r.server.state.NextVolumeID() && r.server.state.MayLackVolumes():
		return nil, rpc.Errorf(rpc.Unavailable, "volume id %d: %w", id, metadata.ErrUnseenVolume)
	case err != nil && id >= r.server.state.NextVolumeID() && !r.server.log.HaveAllNodesJoined():
		return nil, errNodeNeverJoined
	case errors.Is(err, metadata.ErrUnknownVolume):
		return nil, rpc.Errorf(rpc.NotFound, "volume id %d not found", id)
	}
	return volume, err
}

// getFileState returns the state of a file. A tombstone is permanent, and a
// saved file can only be changed by a delete, so most calls do not wait.
func (r linearizableRead) getFileState(ctx context.Context, volume, key uint32) (protocol.FileState, error) {
	slots := r.round.Slots
	switch r.server.state.FileState(volume, key) {
	case metadata.Deleted:
		return metadata.Deleted, nil
	case metadata.Saved:
		slots = r.round.ListConflictSlots(protocol.PackFile(volume, key))
	}
	err := r.waitForSlots(ctx, slots)
	return r.server.state.FileState(volume, key), err
}

// waitForEarlierDeletes runs a second round for files whose commit was applied
// during the first. Such a commit may follow a delete that was acknowledged
// after the first round, in which case the file was saved in no order of events.
func (r linearizableRead) waitForEarlierDeletes(ctx context.Context, files ...uint64) error {
	if len(files) == 0 {
		return nil
	}
	ctx, cancel := context.WithDeadline(ctx, r.deadline)
	defer cancel()
	second, err := r.server.runReadRound(ctx)
	if err != nil {
		return err
	}
	return second.waitForSlots(ctx, second.round.ListConflictSlots(files...))
}

// catchUpConfirmed waits until the local state has every command that was acknowledged before the call, in a confirmed history.
func (s *Server) catchUpConfirmed(ctx context.Context) error {
	read, err := s.runClientRound(ctx)
	if err != nil {
		return err
	}
	return read.waitForAll(ctx)
}
