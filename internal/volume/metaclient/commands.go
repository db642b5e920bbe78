package metaclient

import (
	"context"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// Commit is a file whose content two replicas have fsynced. Here and below, a file is a protocol.PackFile.
type Commit struct {
	File    uint64
	Holders [replicaset.Quorum]Holder
	Size    int64
}

// Holder is a replica that has fsynced a file, with the fencing token of its vote.
type Holder struct {
	Replica uint32
	Token   uint64
}

// StartCommit calls done within a second, with SAVED, DELETED, SEALED or SUPERSEDED. done must not block.
func (s *Session) StartCommit(commit Commit, done func(protocol.FileState, error)) {
	s.commits.start(commit, done)
}

func (s *Session) sendCommits(ctx context.Context, commits []Commit) ([]protocol.FileState, error) {
	request := &protocol.CommitRequest{
		Files: make([]uint64, len(commits)), Sizes: make([]uint64, len(commits)),
		FirstHolders: make([]uint32, len(commits)), SecondHolders: make([]uint32, len(commits)),
		FirstTokens: make([]uint64, len(commits)), SecondTokens: make([]uint64, len(commits)),
	}
	for index, commit := range commits {
		request.Files[index], request.Sizes[index] = commit.File, uint64(commit.Size)
		request.FirstHolders[index], request.SecondHolders[index] = commit.Holders[0].Replica, commit.Holders[1].Replica
		request.FirstTokens[index], request.SecondTokens[index] = commit.Holders[0].Token, commit.Holders[1].Token
	}
	startTime := time.Now()
	response, err := s.metadata.commit.call(ctx, request)
	s.metrics.commitSeconds.Observe(time.Since(startTime).Seconds())
	if rpc.CodeOf(err) == rpc.InvalidArgument { // Each id has a valid signature, so no uploader has made a mistake.
		return nil, rpc.Errorf(rpc.Unavailable, "the metadata nodes refused a batch of commits, as during a rebuild: %v", err)
	}
	return response.GetStates(), err
}

// LookupFile returns the linearizable state of a file, within a second.
func (s *Session) LookupFile(ctx context.Context, file uint64) (*protocol.FileRecord, error) {
	return s.lookups.call(ctx, file)
}

// LookupFiles is LookupFile for background work.
func (s *Session) LookupFiles(ctx context.Context, files []uint64) ([]*protocol.FileRecord, error) {
	ctx, cancel := context.WithTimeout(ctx, backgroundTimeout)
	defer cancel()
	return s.sendLookups(ctx, files)
}

func (s *Session) sendLookups(ctx context.Context, files []uint64) ([]*protocol.FileRecord, error) {
	s.metrics.lookups.Add(float64(len(files)))
	response, err := s.metadata.lookupFiles.call(ctx, &protocol.LookupFilesRequest{Files: files})
	return response.GetRecords(), err
}

// LookupVolume returns the linearizable locations of a volume, which may be unconfirmed. It retries until ctx ends.
func (s *Session) LookupVolume(ctx context.Context, volume uint32) (*protocol.LookupResponse, error) {
	return s.metadata.lookup.call(ctx, &protocol.LookupRequest{Volume: volume, IsForRouting: true})
}

// MayHaveReplica returns false if a metadata node places all replicas of volume on other servers. It retries until ctx ends.
func (s *Session) MayHaveReplica(ctx context.Context, volume uint32) (bool, error) {
	response, err := s.metadata.listVolumes.call(ctx, &protocol.ListVolumesRequest{MinIndex: s.feed.getCursor(), Volumes: []uint32{volume}})
	if len(response.GetVolumes()) == 0 {
		return true, err // The node has not applied the creation yet.
	}
	return slices.ContainsFunc(response.Volumes[0].Replicas, func(member *protocol.VolumeMember) bool { return member.Server == s.ServerID() }), nil
}

// FindVolumes returns the volumes with the given ids, as of the feed's cursor or later. It omits those that the metadata does not know.
func (s *Session) FindVolumes(ctx context.Context, ids []uint32) (map[uint32]*protocol.Volume, error) {
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	volumes := map[uint32]*protocol.Volume{}
	for page := range slices.Chunk(ids, maxNamedVolumeCount) {
		response, err := s.metadata.listVolumes.call(ctx, &protocol.ListVolumesRequest{MinIndex: s.feed.getCursor(), Volumes: page})
		if err != nil {
			return nil, err
		}
		for _, volume := range response.Volumes {
			volumes[volume.Id] = volume
		}
	}
	return volumes, nil
}

// GetFileStates returns the linearizable file states of a replica. They, and the
// tombstones that the feed applies after the call has started, miss no delete.
func (s *Session) GetFileStates(ctx context.Context, volume, replica uint32) (*protocol.GetFileStatesResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, backgroundTimeout)
	defer cancel()
	return s.metadata.getFileStates.call(ctx, &protocol.GetFileStatesRequest{Volume: volume, Replica: replica, MinIndex: s.feed.getCursor()})
}

// ReportHeld records that replicas of this server have durable, verified copies.
func (s *Session) ReportHeld(ctx context.Context, reports ...*protocol.HeldKeys) error {
	ctx, cancel := context.WithTimeout(ctx, backgroundTimeout)
	defer cancel()
	_, err := s.metadata.reportHeld.call(ctx, &protocol.ReportHeldRequest{Replicas: reports})
	return err
}

// ReportDelay asks every metadata node to assign fewer ids, the longer delay is. It does not block.
func (s *Session) ReportDelay(delay time.Duration) {
	request := &protocol.ReportDelayRequest{Address: s.Address(), DelayMicroseconds: uint64(delay.Microseconds())}
	for _, client := range s.metadata.group.Clients() {
		protocol.ReportDelay.Send(client, request)
	}
}

// Announce tells every configured or learned metadata node where this server is. It does not block.
func (s *Session) Announce() {
	addresses := slices.Clone(s.config.MetadataAddresses)
	for _, client := range s.metadata.group.Clients() {
		addresses = append(addresses, client.Address())
	}
	slices.Sort(addresses)
	for _, address := range slices.Compact(addresses) {
		protocol.AnnounceServer.Send(s.config.Peers.Client(address), s.config.Location)
	}
}

// DescribeSource describes this server to a recovery, except for its disks.
func (s *Session) DescribeSource() *protocol.RecoverySource {
	return &protocol.RecoverySource{
		Positions: s.config.Witness.ListPositions(),
		Location:  s.config.Location, Rack: s.config.Rack, Host: s.config.Host,
	}
}
