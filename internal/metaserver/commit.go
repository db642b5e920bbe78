package metaserver

import (
	"context"
	"errors"
	"time"

	"github.com/mosaic-lens/smalti/internal/metadata"
	"github.com/mosaic-lens/smalti/internal/protocol"
	"github.com/mosaic-lens/smalti/internal/replog"
	"github.com/mosaic-lens/smalti/internal/rpc"
)

// These limits keep a command below replog.MaxCommandSize.
const (
	maxFilesPerRequest = 1 << 14
	maxReportSize      = 512 << 10
)

// errNothingToPropose ends a proposal whose items were all left out.
var errNothingToPropose = errors.New("no item needs a command")

// commandBuilder returns a commutative command of the items that pass validation
// against local state, or nil if there are none. isBehind reports an item that
// names a volume, key or replica which this node does not know yet.
type commandBuilder func() (body metadata.Body, isBehind bool)

// proposeValidated builds a command when the log gives it a slot, as the window
// rule requires, and returns once it is chosen.
func (s *Server) proposeValidated(ctx context.Context, template replog.Proposal, build commandBuilder) (isBehind bool, err error) {
	// The log may still validate after ctx has ended, so the outcome is passed with the result.
	type outcome struct {
		isBehind bool
		err      error
	}
	outcomes := make(chan outcome, 1)
	var wasBehind bool
	template.Validate = func() ([]byte, error) {
		var body metadata.Body
		if body, wasBehind = build(); body == nil {
			return nil, errNothingToPropose
		}
		return metadata.Encode(body), nil
	}
	s.log.StartProposal(template, func(_ replog.Result, err error) { outcomes <- outcome{wasBehind, err} })
	select {
	case result := <-outcomes:
		if errors.Is(result.err, errNothingToPropose) {
			return result.isBehind, nil
		}
		return result.isBehind, result.err
	case <-ctx.Done():
		return false, ctx.Err()
	}
}

// proposeCommutative is proposeValidated with one more attempt after catching
// up, if an item was unknown. An item that is still unknown does not exist.
func (s *Server) proposeCommutative(ctx context.Context, template replog.Proposal, build commandBuilder) error {
	deadline := time.Now().Add(requestTimeout)
	isBehind, err := s.proposeValidated(ctx, template, build)
	if err != nil || !isBehind {
		return err
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	read, err := s.runReadRound(ctx)
	if err == nil {
		err = read.waitForAll(ctx)
	}
	if err == nil {
		isBehind, err = s.proposeValidated(ctx, template, build)
	}
	if err == nil && isBehind {
		return rpc.Errorf(rpc.InvalidArgument, "the request names a volume, key or replica that was never issued")
	}
	return err
}

func isUnknown(err error) bool {
	return err != nil && (errors.Is(err, metadata.ErrUnknownVolume) ||
		errors.Is(err, metadata.ErrKeyNotGranted) || errors.Is(err, metadata.ErrUnknownReplica))
}

func checkFileCount(fileCount int) error {
	if fileCount > maxFilesPerRequest {
		return rpc.Errorf(rpc.TooLarge, "request has %d files, above the limit of %d", fileCount, maxFilesPerRequest)
	}
	return nil
}

func checkReportSize(report rpc.Message) error {
	if size := report.SizeVT(); size > maxReportSize {
		return rpc.Errorf(rpc.TooLarge, "report has %d bytes, above the limit of %d", size, maxReportSize)
	}
	return nil
}

// serveCommit runs a read round in parallel with the proposal. The round finds
// any delete that was acknowledged before the call, which must win.
func (s *Server) serveCommit(ctx context.Context, request *protocol.CommitRequest) (*protocol.CommitResponse, error) {
	startTime, fileCount := time.Now(), len(request.Files)
	if len(request.FirstHolders) != fileCount || len(request.SecondHolders) != fileCount {
		return nil, rpc.Errorf(rpc.InvalidArgument, "commit has %d files, but %d first and %d second holders",
			fileCount, len(request.FirstHolders), len(request.SecondHolders))
	}
	if err := checkFileCount(fileCount); err != nil {
		return nil, err
	}
	read := linearizableRead{server: s, deadline: startTime.Add(requestTimeout)}
	readErrors := make(chan error, 1)
	s.log.StartRead(func(round *replog.ReadRound, err error) {
		read.round = round
		readErrors <- err
	})
	class := replog.Commutative
	if s.config.OrderedCommits {
		class = replog.Ordered
	}
	err := s.proposeCommutative(ctx, replog.Proposal{Class: class}, func() (metadata.Body, bool) { return s.buildCommit(request) })
	if err != nil {
		return nil, err
	}
	if err := <-readErrors; err != nil {
		return nil, err
	}
	response := &protocol.CommitResponse{States: make([]protocol.FileState, fileCount)}
	for index, file := range request.Files {
		volume, key := protocol.UnpackFile(file)
		if response.States[index], err = read.getFileState(ctx, volume, key); err != nil {
			return nil, err
		}
		if response.States[index] == metadata.NotSaved {
			response.States[index] = protocol.FileState_FILE_STATE_SEALED
		}
	}
	s.metrics.commits.Add(float64(fileCount))
	s.metrics.commitSeconds.Observe(time.Since(startTime).Seconds())
	return response, nil
}

func (s *Server) buildCommit(request *protocol.CommitRequest) (body metadata.Body, isBehind bool) {
	files := new(metadata.CommitFiles)
	for index, file := range request.Files {
		volume, key := protocol.UnpackFile(file)
		firstHolder, secondHolder := request.FirstHolders[index], request.SecondHolders[index]
		err := s.state.CheckCommit(volume, key, firstHolder, secondHolder)
		if err == nil {
			files.Add(volume, key, firstHolder, secondHolder)
			body = files
		}
		isBehind = isBehind || isUnknown(err)
	}
	return body, isBehind
}

func (s *Server) serveDelete(ctx context.Context, request *protocol.DeleteRequest) (*protocol.Empty, error) {
	if err := checkFileCount(len(request.Files)); err != nil {
		return nil, err
	}
	err := s.proposeCommutative(ctx, replog.Proposal{Class: replog.Commutative}, func() (body metadata.Body, isBehind bool) {
		files := new(metadata.DeleteFiles)
		for _, file := range request.Files {
			volume, key := protocol.UnpackFile(file)
			// An applied tombstone is chosen, so every later read round finds it.
			if s.state.FileState(volume, key) == metadata.Deleted {
				continue
			}
			err := s.state.CheckDelete(volume, key)
			if err == nil {
				files.Add(volume, key)
				body = files
			}
			isBehind = isBehind || isUnknown(err)
		}
		return body, isBehind
	})
	if err != nil {
		return nil, err
	}
	s.metrics.deletes.Add(float64(len(request.Files)))
	return new(protocol.Empty), nil
}

func (s *Server) serveReportHeld(ctx context.Context, request *protocol.ReportHeldRequest) (*protocol.Empty, error) {
	if err := checkReportSize(request); err != nil {
		return nil, err
	}
	err := s.proposeCommutative(ctx, replog.Proposal{Class: replog.Commutative, Background: true}, func() (body metadata.Body, isBehind bool) {
		report := new(metadata.ReportHeld)
		for _, held := range request.Replicas {
			err := s.state.CheckHeld(held)
			if err == nil {
				report.Replicas = append(report.Replicas, held)
				body = report
			}
			isBehind = isBehind || isUnknown(err)
		}
		return body, isBehind
	})
	return new(protocol.Empty), err
}
