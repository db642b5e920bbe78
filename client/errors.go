package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/stagetrace"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// The kinds of error, for errors.Is. The text of an error names its cause.
var (
	// ErrInvalid means a malformed id or another invalid argument, or a forged id in Put or Delete.
	ErrInvalid = errors.New("invalid argument")
	// ErrUnauthorized means a missing, expired or insufficient token.
	ErrUnauthorized = errors.New("unauthorized")
	// ErrNotFound means that the file is deleted or was never saved.
	ErrNotFound = errors.New("not found")
	// ErrConflict means that the id is saved with other content.
	ErrConflict = errors.New("conflict")
	// ErrDeleted means that the id of a Put is deleted.
	ErrDeleted = errors.New("deleted")
	// ErrSealed means that the id of a Put can no longer be used: assign a new one.
	ErrSealed = errors.New("sealed")
	// ErrTooLarge means that the content exceeds the cluster's limit.
	ErrTooLarge = errors.New("too large")
	// ErrNoSpace means that the disks are full. A Put that returns it never takes effect.
	ErrNoSpace = errors.New("no space")
	// ErrUnavailable means that the cluster did not answer in time. A Put or a
	// Delete may still take effect, and is safe to repeat.
	ErrUnavailable = errors.New("unavailable")
	// ErrOverloaded is an ErrUnavailable whose cause is a lack of capacity. A prompt retry adds to the load.
	ErrOverloaded = fmt.Errorf("%w", ErrUnavailable)
)

var errorKinds = map[rpc.Code]error{
	rpc.InvalidArgument:  ErrInvalid,
	rpc.Unauthenticated:  ErrUnauthorized,
	rpc.PermissionDenied: ErrUnauthorized,
	rpc.NotFound:         ErrNotFound,
	rpc.Conflict:         ErrConflict,
	rpc.Gone:             ErrDeleted,
	rpc.Sealed:           ErrSealed,
	rpc.TooLarge:         ErrTooLarge,
	rpc.NoSpace:          ErrNoSpace,
	rpc.Unavailable:      ErrUnavailable,
	rpc.Overloaded:       ErrOverloaded,
	rpc.Misdirected:      ErrUnavailable,
	rpc.Internal:         ErrUnavailable,
}

// exportError returns the public form of err, which may be nil.
func exportError(operation string, err error) error {
	if err == nil {
		return nil
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		// A caller that reads would take the end of a connection for the end of the file.
		if coded, found := errors.AsType[*rpc.Error](err); found {
			err = rpc.Errorf(coded.Code, "%s", err.Error())
		}
	}
	if coded, found := errors.AsType[*rpc.Error](err); found && errorKinds[coded.Code] != nil {
		return fmt.Errorf("%s: %w: %w", operation, errorKinds[coded.Code], err)
	}
	return fmt.Errorf("%s: %w", operation, err)
}

// errNotRepeatable accompanies the failure of an upload whose content cannot be sent again.
var errNotRepeatable = errors.New("the stream cannot be sent again")

// isTransient reports whether err came from the cluster and may not recur. An
// error of the caller's reader has no code, and is never transient.
func isTransient(err error) bool {
	coded, found := errors.AsType[*rpc.Error](err)
	return found && coded.Code.IsNodeSpecific() && !errors.Is(err, errOverloaded) && !errors.Is(err, errNotRepeatable)
}

// isReplicaSpecific reports whether another replica may accept an upload that failed with err. One may lack a new token key.
func isReplicaSpecific(err error) bool {
	return isTransient(err) || rpc.CodeOf(err) == rpc.Unauthenticated && !errors.Is(err, errNotRepeatable)
}

var errTokenRefused = errors.New("another replica refused the upload token")

func hasRefusedToken(err error) bool {
	return rpc.CodeOf(err) == rpc.Unauthenticated || errors.Is(err, errTokenRefused)
}

// selectFailure returns the failure to report of two replicas. A refused token counts only if no replica may still accept it.
func selectFailure(previous, current error) error {
	switch current = rpc.KeepOverload(previous, current); {
	case rpc.CodeOf(current) == rpc.Unauthenticated && isTransient(previous) && !errors.Is(previous, errNoReplica):
		return fmt.Errorf("%w (%w)", previous, errTokenRefused)
	case hasRefusedToken(previous) && isTransient(current):
		return fmt.Errorf("%w (%w)", current, errTokenRefused)
	}
	return current
}

// writeHistory keeps the refusal of a token from being reported for a write that an earlier attempt may have applied.
type writeHistory struct{ mayBeApplied bool }

func (h *writeHistory) recordAttempt(err error) {
	h.mayBeApplied = h.mayBeApplied || errors.Is(err, rpc.ErrHedged) || isTransient(err) && !errors.Is(err, errDeferred)
}

// convertRefusal returns the error to report for a write whose last error is err.
func (h *writeHistory) convertRefusal(err error) error {
	if code := rpc.CodeOf(err); h.mayBeApplied && (code == rpc.Unauthenticated || code == rpc.PermissionDenied) {
		return rpc.Errorf(rpc.Unavailable, "an attempt without an answer may have taken effect; another was refused: %s", err.Error())
	}
	return err
}

func parseID(text string) (fileid.ID, error) {
	id, err := fileid.ParseAny(text)
	if err != nil {
		return id, rpc.Errorf(rpc.InvalidArgument, "%w", err)
	}
	return id, nil
}

const (
	minRetryDelay = 2 * time.Millisecond
	maxRetryDelay = 400 * time.Millisecond
	// minOverloadRetryDelay is the least delay after Overloaded.
	minOverloadRetryDelay = 200 * time.Millisecond
	// maxCongestedFailureCount is how many failures on a congested link start the retry timeout anew. One attempt can outlast it there.
	maxCongestedFailureCount = 8
)

// RetryCall is for the packages of this module. It retries attempt as the client retries its own calls.
func (c *Client) RetryCall(ctx context.Context, attempt func() error) error {
	return c.RetryNamedCall(ctx, "", attempt)
}

// RetryNamedCall is for the packages of this module. It is RetryCall, with a circuit breaker for each dependencyName.
func (c *Client) RetryNamedCall(ctx context.Context, dependencyName string, attempt func() error) error {
	return c.retry(ctx, callScope{kind: callToken, dependency: dependency{name: dependencyName}}, attempt)
}

// retry calls attempt, with jittered exponential backoff, until its error is not
// transient or the retry timeout has passed since its first failure.
func (c *Client) retry(ctx context.Context, scope callScope, attempt func() error) error {
	return c.retryTransfer(ctx, scope, &sendHistory{}, isTransient, attempt)
}

// retryTransfer is retry for an attempt that records its transfers in sends.
func (c *Client) retryTransfer(ctx context.Context, scope callScope, sends *sendHistory, isRetryable func(error) bool, attempt func() error) error {
	call, err := c.startCall(scope)
	if err != nil {
		return err
	}
	err = c.repeatAttempt(ctx, &call, sends, isRetryable, attempt)
	call.finish(err)
	return err
}

func (c *Client) repeatAttempt(ctx context.Context, call *guardedCall, sends *sendHistory, isRetryable func(error) bool, attempt func() error) error {
	var deadline time.Time
	congestedFailureCount := 0
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		err := attempt()
		if call.recordAttempt(err); err == nil || !isRetryable(err) {
			return err
		}
		isDueToLink := congestedFailureCount < maxCongestedFailureCount && c.pool.GetLink().IsCongested()
		if isDueToLink {
			congestedFailureCount++
		}
		if sends.renewsRetryTimeout() || deadline.IsZero() || isDueToLink {
			deadline = time.Now().Add(c.getRetryTimeout())
		} else if time.Now().After(deadline) {
			return err
		}
		if rpc.CodeOf(err) == rpc.Overloaded {
			delay = max(delay, minOverloadRetryDelay)
		}
		backoff := stagetrace.StartSpan(ctx, stagetrace.Backoff)
		select {
		case <-time.After(delay/2 + rand.N(delay/2)):
			backoff.End()
			if call.shouldEndRetries(ctx, err) {
				return err
			}
		case <-ctx.Done():
			return fmt.Errorf("%w (last error: %w)", ctx.Err(), err)
		case <-c.ctx.Done():
			return fmt.Errorf("the client is closed (last error: %w)", err)
		}
	}
}
