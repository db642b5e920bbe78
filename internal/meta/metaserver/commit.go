package metaserver

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/log/replog"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// commitCall is one Commit in progress. Its proposal runs in parallel with a read
// round, which finds any delete that was acknowledged before the call and must win.
// The usual call is answered from the log's callbacks, without a goroutine.
type commitCall struct {
	linearizableRead
	request   *protocol.CommitRequest
	responder rpc.Responder[protocol.CommitResponse]

	pendingCount         atomic.Int32
	readErr, proposalErr error
	isBehind             bool
	// supersededIndexes has the positions of the files that name a holder without its current token, or that other holders have saved.
	supersededIndexes []int
}

func (s *Server) serveCommit(request *protocol.CommitRequest, responder rpc.Responder[protocol.CommitResponse]) {
	if err := checkCommitRequest(request); err != nil {
		responder.Reply(nil, err)
		return
	}
	call := &commitCall{request: request, responder: responder}
	call.server, call.deadline = s, time.Now().Add(requestTimeout)
	call.pendingCount.Store(2)
	s.startValidated(replog.Proposal{Class: replog.Commutative}, call.buildCommand, func(isBehind bool, err error) {
		call.isBehind, call.proposalErr = isBehind, err
		call.finishStep()
	})
	s.log.StartRead(func(round *replog.ReadRound, err error) {
		call.round, call.readErr = round, err
		call.finishStep()
	})
}

func checkCommitRequest(request *protocol.CommitRequest) error {
	fileCount := len(request.Files)
	if len(request.FirstHolders) != fileCount || len(request.SecondHolders) != fileCount {
		return rpc.Errorf(rpc.InvalidArgument, "commit has %d files, but %d first and %d second holders",
			fileCount, len(request.FirstHolders), len(request.SecondHolders))
	}
	if tokenCount := len(request.FirstTokens); tokenCount != len(request.SecondTokens) || tokenCount != 0 && tokenCount != fileCount {
		return rpc.Errorf(rpc.InvalidArgument, "commit has %d files, but %d first and %d second tokens",
			fileCount, tokenCount, len(request.SecondTokens))
	}
	return checkFileCount(fileCount)
}

func (c *commitCall) buildCommand() (body metadata.Body, isBehind bool) {
	files := new(metadata.CommitFiles)
	state := c.server.state
	c.supersededIndexes = nil
	for index, file := range c.request.Files {
		volume, key := protocol.UnpackFile(file)
		fileState := state.FileState(volume, key)
		if fileState == metadata.Deleted {
			continue
		}
		firstHolder, secondHolder := c.request.FirstHolders[index], c.request.SecondHolders[index]
		firstToken, secondToken := c.request.GetTokens(index)
		err := cmp.Or(state.CheckToken(volume, firstHolder, firstToken), state.CheckToken(volume, secondHolder, secondToken))
		// A second pair of votes for a saved file is for the same content, unless one is from a duplicate of a process.
		if err != nil || fileState == metadata.Saved && !state.AreHolders(volume, key, firstHolder, secondHolder) {
			c.supersededIndexes = append(c.supersededIndexes, index)
		} else if err = state.CheckCommit(volume, key, firstHolder, secondHolder); err == nil {
			files.Add(volume, key, firstHolder, secondHolder)
			body = files
		}
		isBehind = isBehind || isUnknown(err)
	}
	return body, isBehind
}

func (c *commitCall) finishStep() {
	switch {
	case c.pendingCount.Add(-1) > 0:
	case c.proposalErr != nil || c.readErr != nil:
		c.reply(nil, cmp.Or(c.proposalErr, c.readErr))
	case c.isBehind || len(c.supersededIndexes) > 0 || slices.ContainsFunc(c.request.Files, c.needsWait):
		go func() { c.reply(c.waitForStates(c.responder.Context())) }()
	default:
		c.reply(slices.Repeat([]protocol.FileState{metadata.Saved}, len(c.request.Files)), nil)
	}
}

func (c *commitCall) needsWait(file uint64) bool {
	return !c.isSavedAndSettled(protocol.UnpackFile(file))
}

func (c *commitCall) waitForStates(ctx context.Context) (states []protocol.FileState, err error) {
	if c.isBehind {
		if err := c.server.proposeAfterCatchUp(ctx, c.deadline, replog.Proposal{Class: replog.Commutative}, c.buildCommand); err != nil {
			return nil, err
		}
	}
	for index, file := range c.request.Files {
		volume, key := protocol.UnpackFile(file)
		state, err := c.getFileState(ctx, volume, key)
		if err != nil {
			return nil, err
		}
		if _, isSuperseded := slices.BinarySearch(c.supersededIndexes, index); isSuperseded && state != metadata.Deleted {
			state = protocol.FileState_FILE_STATE_SUPERSEDED // Even if it is saved: that may be other content.
		} else if state == metadata.NotSaved {
			state = protocol.FileState_FILE_STATE_SEALED
		}
		states = append(states, state)
	}
	return states, nil
}

func (c *commitCall) reply(states []protocol.FileState, err error) {
	c.responder.Reply(&protocol.CommitResponse{States: states, History: c.server.log.History().GetPosition()}, err)
	if err == nil {
		c.server.metrics.commits.Add(float64(len(states)))
		c.server.metrics.commitSeconds.Observe((requestTimeout - time.Until(c.deadline)).Seconds())
	}
}

func (s *Server) serveReportHeld(ctx context.Context, request *protocol.ReportHeldRequest) (*protocol.Empty, error) {
	if err := checkReportSize(request); err != nil {
		return nil, err
	}
	err := s.proposeCommutative(ctx, replog.Proposal{Class: replog.Commutative, Background: true}, func() (body metadata.Body, isBehind bool) {
		report := new(metadata.ReportHeld)
		for _, held := range request.Replicas {
			err := cmp.Or(s.state.CheckHeld(held), s.state.CheckToken(held.Volume, held.Replica, held.Token))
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
