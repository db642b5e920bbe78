// Package cli implements the commands that work with files and operate a running cluster.
package cli

import (
	"errors"
	"slices"

	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// The exit codes of every command. docs/cli.md lists them.
const (
	ExitFailure     = 1
	ExitUsage       = 2
	ExitNotFound    = 3
	ExitDenied      = 4
	ExitUnavailable = 5
	ExitRefused     = 6
)

// GetExitCode returns the exit code that reports err.
func GetExitCode(err error) int {
	if errors.Is(err, errRefused) || errors.Is(err, errErasureRefused) {
		return ExitRefused
	}
	switch rpc.CodeOf(err) {
	case rpc.InvalidArgument:
		return ExitUsage
	case rpc.NotFound, rpc.Gone:
		return ExitNotFound
	case rpc.Unauthenticated, rpc.PermissionDenied:
		return ExitDenied
	case rpc.Unavailable, rpc.Overloaded, rpc.Sealed:
		return ExitUnavailable
	default:
		return ExitFailure
	}
}

// selectSeverestError returns the error whose exit code reports both. ExitNotFound thus means that nothing else failed.
func selectSeverestError(first, second error) error {
	ascending := []int{ExitNotFound, ExitUsage, ExitFailure, ExitDenied, ExitUnavailable}
	if first == nil || second != nil && slices.Index(ascending, GetExitCode(second)) > slices.Index(ascending, GetExitCode(first)) {
		return second
	}
	return first
}

// joinErrors is errors.Join with the exit code of selectSeverestError.
func joinErrors(first, second error) error {
	if first == nil || second == nil {
		return errors.Join(first, second)
	}
	return rpc.Errorf(rpc.CodeOf(selectSeverestError(first, second)), "%w", errors.Join(first, second))
}

// MarkUsageError gives err, which may be nil, the exit code ExitUsage.
func MarkUsageError(err error) error {
	if err == nil {
		return nil
	}
	return rpc.Errorf(rpc.InvalidArgument, "%w", err)
}
