// Package commandguard makes an operator's command take effect at most once, and never after a later one,
// however often it is sent and however late a copy arrives. It does nothing below version.Cluster5.
//
// A procedure is registered with Handle, and its handler proposes with Propose or ProposeStep.
package commandguard

import (
	"context"
	"slices"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/log/replog"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// maxErrorTextSize bounds a recorded error, which may quote the request.
const maxErrorTextSize = 4 << 10

var errOutcomeUnknown = rpc.Errorf(rpc.Conflict,
	"the command may or may not have taken effect, and will not later: its record is gone after a rebuild or many other admin commands; "+
		"check the state, and repeat the command if necessary")

// errRepetition ends a handler, whose caller then gets the recorded outcome.
var errRepetition = rpc.Errorf(rpc.Conflict, "another copy of the command has been answered")

// Log is the part of replog.Log that this package uses.
type Log interface {
	Propose(ctx context.Context, proposal replog.Proposal) (replog.Result, error)
}

// Service belongs to one metadata node.
type Service struct {
	State *metadata.State
	Log   Log
	// CatchUp waits until State has every command that was acknowledged before the call.
	CatchUp func(context.Context) error
	// GetRecoveryCount returns the number of rebuilds before this log.
	GetRecoveryCount func() uint32
}

func (s *Service) getMinRevision() uint64 {
	return uint64(s.GetRecoveryCount())*protocol.EpochsPerRecovery + 1
}

// GetRevision returns protocol.MembersResponse.CommandRevision.
func (s *Service) GetRevision() uint64 {
	if s.State.ClusterVersion() < version.Cluster5 {
		return 0
	}
	return s.State.GetCommandHistory(s.getMinRevision()).Revision
}

// call is the part of a handler's context that its proposals need.
type call struct {
	guard       *protocol.CommandGuard
	minRevision uint64
	// hasAppliedStep is set by ProposeStep.
	hasAppliedStep *atomic.Bool
	// isResumed is set if an earlier copy of the command has applied a step.
	isResumed bool
	// response may be nil.
	response proto.Message
}

type callKey struct{}

// Handle registers handler for a procedure whose request is a protocol.GuardedRequest. With a nil service it adds no guard.
// A request without a guard, as from an earlier release, takes effect whenever it arrives.
func Handle[Request, Response any](
	s *Service, server *rpc.Server, procedure rpc.Procedure[Request, Response], handler func(context.Context, *Request) (*Response, error),
) {
	if s == nil {
		procedure.Handle(server, handler)
		return
	}
	procedure.Handle(server, func(ctx context.Context, request *Request) (response *Response, _ error) {
		if protocol.IsDryRun(request) {
			return handler(ctx, request)
		}
		guard := any(request).(protocol.GuardedRequest).GetGuard()
		recorded, err := s.serveOnce(ctx, guard, func(ctx context.Context) (_ proto.Message, err error) {
			response, err = handler(ctx, request)
			return any(response).(proto.Message), err
		})
		if recorded == nil {
			return response, err
		} else if recorded.ErrorCode != 0 {
			return nil, rpc.Errorf(rpc.Code(recorded.ErrorCode), "%s", recorded.ErrorText)
		}
		response = new(Response)
		return response, proto.Unmarshal(recorded.Response, any(response).(proto.Message))
	})
}

// serveOnce returns the recorded outcome of the command, or else the error of serve.
func (s *Service) serveOnce(
	ctx context.Context, guard *protocol.CommandGuard, serve func(context.Context) (proto.Message, error),
) (*metadata.CommandOutcome, error) {
	if guard != nil && guard.Id == 0 {
		return nil, rpc.Errorf(rpc.InvalidArgument, "guard.id is 0, expected a random number")
	}
	if err := s.CatchUp(ctx); err != nil {
		return nil, err
	}
	if s.State.ClusterVersion() < version.Cluster5 {
		_, err := serve(ctx)
		return nil, err
	}
	c := call{guard: guard, minRevision: s.getMinRevision(), hasAppliedStep: new(atomic.Bool)}
	history := s.State.GetCommandHistory(c.minRevision)
	if refusal := history.CheckGuard(guard); refusal != nil && !needsCompletion(refusal) {
		return refusal.Record.GetOutcome(), c.convertRefusal(refusal)
	}
	c.isResumed = slices.Contains(history.StartedIds, guard.GetId())
	response, serveErr := serve(context.WithValue(ctx, callKey{}, c))
	if guard == nil || rpc.CodeOf(serveErr).IsNodeSpecific() {
		return nil, serveErr
	}
	refusal := s.State.GetCommandHistory(c.minRevision).CheckGuard(guard)
	if refusal == nil {
		// A refusal, or a success without a recorded command, must also keep a late copy from taking effect.
		command := &metadata.GuardedCommand{Guard: guard, MinRevision: c.minRevision, Outcome: newOutcome(response, serveErr)}
		result, err := s.Log.Propose(ctx, metadata.NewProposal(command))
		if err != nil {
			return nil, err
		}
		if refusal, _ = result.Value.(*metadata.GuardRefusal); refusal == nil {
			return nil, serveErr
		}
		if needsCompletion(refusal) {
			return nil, rpc.Errorf(rpc.Unavailable, "another copy of the command is in progress")
		}
	}
	// Another command may follow the last step. It has outdated every late copy, and a repetition could refuse the steps' effect.
	isComplete := refusal.Record == nil && serveErr == nil && c.hasAppliedStep.Load()
	if isComplete || needsCompletion(refusal) {
		return nil, serveErr
	}
	return refusal.Record.GetOutcome(), c.convertRefusal(refusal)
}

// needsCompletion reports whether the command has taken effect, and its handler must still produce the response.
func needsCompletion(refusal *metadata.GuardRefusal) bool {
	return refusal.Record != nil && refusal.Record.Outcome == nil
}

func (c call) convertRefusal(refusal *metadata.GuardRefusal) error {
	switch {
	case needsCompletion(refusal):
		return nil
	case refusal.Record != nil:
		return errRepetition
	case refusal.MayBeEvicted && c.guard.IsRepetition:
		return errOutcomeUnknown
	}
	return protocol.NewStaleCommandError(refusal.Revision)
}

func newOutcome(response proto.Message, err error) *metadata.CommandOutcome {
	outcome := new(metadata.CommandOutcome)
	if err == nil {
		outcome.Response, err = proto.Marshal(response)
	}
	if err != nil {
		text := []byte(err.Error())
		outcome.ErrorCode, outcome.ErrorText = uint32(rpc.CodeOf(err)), text[:min(len(text), maxErrorTextSize)]
	}
	return outcome
}

// HasGuard reports whether the log will refuse the handler's command after any other admin command.
func HasGuard(ctx context.Context) bool {
	c, _ := ctx.Value(callKey{}).(call)
	return c.guard != nil
}

// IsResumed reports whether an earlier copy of the command has applied a step. The request has then
// passed the handler's checks, and the handler must not refuse it for the state that those steps have left.
func IsResumed(ctx context.Context) bool {
	c, _ := ctx.Value(callKey{}).(call)
	return c.isResumed
}

// WithResponse makes Propose record response, as it is then, with its command.
// A repetition then gets it without a call of the handler.
func WithResponse(ctx context.Context, response proto.Message) context.Context {
	c, isGuarded := ctx.Value(callKey{}).(call)
	if !isGuarded {
		return ctx
	}
	c.response = response
	return context.WithValue(ctx, callKey{}, c)
}

// Propose proposes the only successful command of a handler. Without WithResponse, a repetition calls the
// handler again, and Propose then changes nothing, and returns the value nil. Outside a handler it is log.Propose.
func Propose(ctx context.Context, log Log, proposal replog.Proposal) (replog.Result, error) {
	return proposeGuarded(ctx, log, proposal, false)
}

// ProposeStep is Propose for a handler with several commands, which plans each from the current state.
// It fails once the outcome of this or any later admin command is recorded.
func ProposeStep(ctx context.Context, log Log, proposal replog.Proposal) (replog.Result, error) {
	return proposeGuarded(ctx, log, proposal, true)
}

func proposeGuarded(ctx context.Context, log Log, proposal replog.Proposal, isStep bool) (replog.Result, error) {
	c, isGuarded := ctx.Value(callKey{}).(call)
	if !isGuarded {
		return log.Propose(ctx, proposal)
	}
	command := &metadata.GuardedCommand{Guard: c.guard, MinRevision: c.minRevision, Command: proposal.Command, IsStep: isStep}
	if c.response != nil && c.guard != nil {
		command.Outcome = newOutcome(c.response, nil)
	}
	proposal.Command = metadata.Encode(command)
	result, err := log.Propose(ctx, proposal)
	if refusal, isRefused := result.Value.(*metadata.GuardRefusal); isRefused {
		result.Value, err = nil, c.convertRefusal(refusal)
	} else if isStep && err == nil {
		c.hasAppliedStep.Store(true)
	}
	return result, err
}
