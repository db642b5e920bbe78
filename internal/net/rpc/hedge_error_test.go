package rpc

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFailedDialDoesNotHideTheRefusalOfAnotherNode(t *testing.T) {
	_, address := startServer(t, func(context.Context, *Bytes) (*Bytes, error) { return nil, Errorf(Unavailable, "the cause") })
	closed, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	require.NoError(t, closed.Close())
	pool := newPool(t, Dialer{})
	clients := []*Client{pool.Client(address), pool.Client(closed.Addr().String())}
	_, err = echo.CallHedged(t.Context(), &Hedger{MinDelay: time.Second}, clients, newBytes(""))
	require.ErrorContains(t, err, "the cause")
}
