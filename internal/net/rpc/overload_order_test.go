package rpc

import (
	"net"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKeepOverloadDoesNotDependOnTheOrderOfTheFailures(t *testing.T) {
	const nodeCount = 3
	failures := [2]error{Errorf(Overloaded, "no capacity"), Errorf(Unavailable, "connect: %w", &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED})}
	for dialFailures := 1; dialFailures < 1<<nodeCount-1; dialFailures++ {
		var err error
		for index := range nodeCount {
			err = KeepOverload(err, failures[dialFailures>>index&1])
		}
		require.Equal(t, Overloaded, CodeOf(err), "dial failures %03b", dialFailures)
		require.True(t, IsDialError(err), "dial failures %03b", dialFailures)
	}
}
