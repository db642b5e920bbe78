package protocol

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const (
	// maxGuardAttemptCount bounds the attempts of a command that concurrent commands overtake.
	maxGuardAttemptCount = 100
	// guardBackoffStep is what each attempt adds to the maximum of the random delay before the next.
	guardBackoffStep   = 20 * time.Millisecond
	staleCommandFormat = "the command has not taken effect, because other admin commands have raised the revision to %d"
)

// NewStaleCommandError states that no copy of a request with its base revision has taken effect, or ever will.
func NewStaleCommandError(currentRevision uint64) error {
	return rpc.Errorf(rpc.Conflict, staleCommandFormat, currentRevision)
}

// GuardedRequest is a request with a field "guard".
type GuardedRequest interface {
	proto.Message
	GetGuard() *CommandGuard
}

// CallGuarded sets the guard of request, and calls send. After a NewStaleCommandError it does so again with
// the revision in that error, so baseRevision may be outdated or 0. send must set IsRepetition before it sends a second copy.
func CallGuarded(ctx context.Context, request GuardedRequest, baseRevision uint64, send func() error) error {
	message, id := request.ProtoReflect(), 1+rand.Uint64N(math.MaxUint64)
	for attemptCount := 1; ; attemptCount++ {
		guard := &CommandGuard{Id: id, BaseRevision: baseRevision}
		message.Set(message.Descriptor().Fields().ByName("guard"), protoreflect.ValueOfMessage(guard.ProtoReflect()))
		err := send()
		if rpc.CodeOf(err) != rpc.Conflict || attemptCount == maxGuardAttemptCount {
			return err
		}
		if _, scanErr := fmt.Sscanf(err.Error(), staleCommandFormat, &baseRevision); scanErr != nil {
			return err
		}
		// A delay outdates the revision, so only every second attempt has one.
		if attemptCount%2 == 0 && !async.Sleep(ctx, rand.N(time.Duration(attemptCount)*guardBackoffStep)) {
			return err
		}
	}
}

// CallGuardedAny is CallGuarded for a send that hedges or repeats request across the metadata nodes of group.
func CallGuardedAny(ctx context.Context, group *rpc.Group, request GuardedRequest, send func() error) error {
	members, _ := Members.CallAny(ctx, group, new(Empty)) // After a failure, the first attempt fetches the revision.
	return CallGuarded(ctx, request, members.GetCommandRevision(), func() error {
		request.GetGuard().IsRepetition = true
		return send()
	})
}

// IsDryRun reports whether request asks only for a plan, and so needs no guard.
func IsDryRun(request any) bool {
	switch request := request.(type) {
	case *AcceptLossRequest:
		return !request.IsConfirmed
	case interface{ GetDryRun() bool }:
		return request.GetDryRun()
	}
	return false
}
