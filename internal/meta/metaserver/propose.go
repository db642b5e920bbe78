package metaserver

import (
	"context"
	"errors"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/log/replog"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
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

// startValidated builds a command when the log gives it a slot, as the window
// rule requires, and calls done once it is chosen. done must not block.
func (s *Server) startValidated(template replog.Proposal, build commandBuilder, done func(isBehind bool, err error)) {
	var isBehind bool
	template.Validate = func() ([]byte, error) {
		var body metadata.Body
		if body, isBehind = build(); body == nil {
			return nil, errNothingToPropose
		}
		return metadata.Encode(body), nil
	}
	s.log.StartProposal(template, func(_ replog.Result, err error) {
		if errors.Is(err, errNothingToPropose) {
			err = nil
		}
		done(isBehind, err)
	})
}

// proposeValidated is the blocking form of startValidated.
func (s *Server) proposeValidated(ctx context.Context, template replog.Proposal, build commandBuilder) (isBehind bool, err error) {
	return async.Await(ctx, func(done func(bool, error)) { s.startValidated(template, build, done) })
}

// proposeCommutative is proposeValidated with a second attempt if an item was unknown.
func (s *Server) proposeCommutative(ctx context.Context, template replog.Proposal, build commandBuilder) error {
	deadline := time.Now().Add(requestTimeout)
	if err := s.confirmation.WaitForHistory(ctx, deadline); err != nil {
		return err
	}
	isBehind, err := s.proposeValidated(ctx, template, build)
	if err != nil || !isBehind {
		return err
	}
	return s.proposeAfterCatchUp(ctx, deadline, template, build)
}

// proposeAfterCatchUp first applies all that was acknowledged, so an item that
// is still unknown does not exist.
func (s *Server) proposeAfterCatchUp(ctx context.Context, deadline time.Time, template replog.Proposal, build commandBuilder) error {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	read, err := s.runReadRound(ctx)
	if err != nil {
		return err
	}
	if err := read.waitForAll(ctx); err != nil {
		return err
	}
	isBehind, err := s.proposeValidated(ctx, template, build)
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
