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
	// response is set before done is closed. It is nil after an error.
	response *protocol.CheckFilesResponse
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
		batch.response = response
	}
}

func (c *peerChecker) waitForCalls() {
	for _, queue := range c.queues.Range {
		queue.(*async.Coalescer[checkBatch]).Wait()
	}
}

// waitForReport returns readstate.ReportOtherSet if the call fails or ctx ends.
func (p pendingCheck) waitForReport(ctx context.Context) (report readstate.Report, tokens []uint64) {
	if p.batch != nil {
		select {
		case <-p.batch.done:
			response := p.batch.response
			if p.index < len(response.GetTokens()) {
				tokens = response.Tokens[p.index].Tokens
			}
			if p.index < len(response.GetReports()) {
				return readstate.Report(response.Reports[p.index]), tokens
			}
		case <-ctx.Done():
		}
	}
	return readstate.ReportOtherSet, nil
}

// handleCheckFiles answers on the connection's goroutine, since it only reads memory.
func (s *Service) handleCheckFiles(request *protocol.CheckFilesRequest, responder rpc.Responder[protocol.CheckFilesResponse]) {
	fileCount := len(request.Files)
	if len(request.Replicas) != fileCount || len(request.SetFingerprints) != fileCount || fileCount > maxCheckedFileCount {
		responder.Reply(nil, rpc.Errorf(rpc.InvalidArgument, "request has %d files, %d replicas and %d fingerprints; expected equal counts of at most %d",
			fileCount, len(request.Replicas), len(request.SetFingerprints), maxCheckedFileCount))
		return
	}
	response := &protocol.CheckFilesResponse{Reports: make([]byte, fileCount), Tokens: make([]*protocol.ReplicaTokens, fileCount)}
	for index, file := range request.Files {
		report, tokens := s.manager.ReportFile(file, request.Replicas[index], request.SetFingerprints[index])
		response.Reports[index], response.Tokens[index] = byte(report), &protocol.ReplicaTokens{Tokens: tokens}
	}
	responder.Reply(response, nil)
}
