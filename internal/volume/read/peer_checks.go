package read

import (
	"context"
	"sync"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/readstate"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/volume/metaclient"
)

const (
	// maxCheckCallCount bounds the calls in progress to one server. Further reads share the next call.
	maxCheckCallCount = 2
	// maxCheckedFileCount bounds the files of one call. A batch that reaches it belongs to a server that does not answer.
	maxCheckedFileCount = 1 << 14
)

// peerChecker batches the calls of protocol.CheckFiles for each server.
type peerChecker struct {
	service *Service
	// queues maps an address to its *async.Coalescer[checkBatch].
	queues sync.Map
}

// checkBatch is one call, which starts after all its reads have arrived.
type checkBatch struct {
	request protocol.CheckFilesRequest
	done    chan struct{}
	// reports is set before done is closed. It is nil after an error.
	reports []byte
}

// pendingCheck is one file of a checkBatch. Its zero value has failed.
type pendingCheck struct {
	batch *checkBatch
	index int
}

// startCheck does not block.
func (c *peerChecker) startCheck(member *protocol.VolumeMember, file, setFingerprint uint64) (check pendingCheck) {
	address := member.Location.GetAddress()
	queue, found := c.queues.Load(address)
	if !found {
		queue, _ = c.queues.LoadOrStore(address, &async.Coalescer[checkBatch]{
			MaxInFlight: maxCheckCallCount, Process: func(batch *checkBatch) { c.sendBatch(address, batch) },
		})
	}
	queue.(*async.Coalescer[checkBatch]).Join(func(batch *checkBatch) {
		if batch.done == nil {
			batch.done = make(chan struct{})
		}
		if request := &batch.request; len(request.Files) < maxCheckedFileCount {
			check = pendingCheck{batch, len(request.Files)}
			request.Files, request.Replicas = append(request.Files, file), append(request.Replicas, member.Id)
			request.SetFingerprints = append(request.SetFingerprints, setFingerprint)
		}
	})
	return check
}

func (c *peerChecker) sendBatch(address string, batch *checkBatch) {
	defer close(batch.done)
	ctx, cancel := context.WithTimeout(c.service.ctx, metaclient.RequestTimeout)
	defer cancel()
	c.service.metrics.peerCalls.Inc()
	if response, err := protocol.CheckFiles.Call(ctx, c.service.config.Peers.Client(address), &batch.request); err == nil {
		batch.reports = response.Reports
	}
}

func (c *peerChecker) waitForCalls() {
	for _, queue := range c.queues.Range {
		queue.(*async.Coalescer[checkBatch]).Wait()
	}
}

// waitForReport returns readstate.ReportOtherSet if the call fails or ctx ends.
func (p pendingCheck) waitForReport(ctx context.Context) readstate.Report {
	if p.batch != nil {
		select {
		case <-p.batch.done:
			if p.index < len(p.batch.reports) {
				return readstate.Report(p.batch.reports[p.index])
			}
		case <-ctx.Done():
		}
	}
	return readstate.ReportOtherSet
}

// handleCheckFiles answers on the connection's goroutine, since it only reads memory.
func (s *Service) handleCheckFiles(request *protocol.CheckFilesRequest, responder rpc.Responder[protocol.CheckFilesResponse]) {
	fileCount := len(request.Files)
	if len(request.Replicas) != fileCount || len(request.SetFingerprints) != fileCount || fileCount > maxCheckedFileCount {
		responder.Reply(nil, rpc.Errorf(rpc.InvalidArgument, "request has %d files, %d replicas and %d fingerprints; expected equal counts of at most %d",
			fileCount, len(request.Replicas), len(request.SetFingerprints), maxCheckedFileCount))
		return
	}
	reports := make([]byte, fileCount)
	for index, file := range request.Files {
		volume, key := protocol.UnpackFile(file)
		if r := s.manager.Get(volume); r != nil && r.ID() == request.Replicas[index] {
			reports[index] = byte(r.ReportKey(key, request.SetFingerprints[index]))
		}
	}
	responder.Reply(&protocol.CheckFilesResponse{Reports: reports}, nil)
}
