package deletion

import (
	"context"
	"fmt"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/volume/metaclient"
)

// maxTombstoneCallCount bounds the calls in progress to one tombstoneTarget. Further deletes share
// the next call, so a backlog of deletes does not become three times as many calls and lookups.
const maxTombstoneCallCount = 2

// tombstoneTarget includes the disk, so that a slow one delays no delete of the server's other disks.
type tombstoneTarget struct {
	address string
	disk    uint64
}

type pendingTombstone struct {
	file    uint64
	results chan<- tombstoneResult // Has room for the result.
}

type tombstoneResult struct {
	target    tombstoneTarget
	replicaID uint32 // From protocol.PersistResponse, or 0.
	err       error
	// isBatchRefused is set if err may concern only another file of the call.
	isBatchRefused bool
}

// startPersistTombstone does not block.
func (s *Service) startPersistTombstone(target tombstoneTarget, pending pendingTombstone) {
	if target.disk != 0 {
		s.queueTombstone(target, pending)
		return
	}
	s.startUnbatchedCall(target, pending)
}

func (s *Service) startUnbatchedCall(target tombstoneTarget, pending pendingTombstone) {
	s.workers.Go(func() { s.sendTombstones(target, []pendingTombstone{pending}) })
}

func (s *Service) queueTombstone(target tombstoneTarget, pending pendingTombstone) {
	queue, found := s.calls.Load(target)
	if !found {
		queue, _ = s.calls.LoadOrStore(target, &async.Coalescer[[]pendingTombstone]{
			MaxInFlight: maxTombstoneCallCount,
			Process:     func(batch *[]pendingTombstone) { s.sendTombstones(target, *batch) },
		})
	}
	queue.(*async.Coalescer[[]pendingTombstone]).Join(func(batch *[]pendingTombstone) { *batch = append(*batch, pending) })
}

func (s *Service) sendTombstones(target tombstoneTarget, batch []pendingTombstone) {
	ctx, cancel := context.WithTimeout(s.ctx, metaclient.RequestTimeout)
	defer cancel()
	request := &protocol.DeleteRequest{Files: make([]uint64, len(batch)), ExpectedDisk: target.disk}
	for index, pending := range batch {
		request.Files[index] = pending.file
	}
	response, err := s.callPersistTombstones(ctx, target.address, request)
	code := rpc.CodeOf(err)
	isBatchRefused := (code == rpc.Misdirected || code == rpc.NotFound) && len(batch) > 1
	for _, pending := range batch {
		volume, _ := protocol.UnpackFile(pending.file)
		pending.results <- tombstoneResult{target, response.GetReplicas()[volume], err, isBatchRefused}
	}
}

func (s *Service) callPersistTombstones(ctx context.Context, address string, request *protocol.DeleteRequest) (response *protocol.PersistResponse, err error) {
	if address == s.session.Address() {
		response, err = s.persistTombstones(ctx, request)
	} else {
		response, err = protocol.PersistTombstones.Call(ctx, s.config.Peers.Client(address), request)
	}
	if err == nil {
		return response, nil
	}
	return nil, fmt.Errorf("%s: %w", address, err)
}
