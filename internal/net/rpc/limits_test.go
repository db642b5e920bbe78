package rpc

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// servePipe serves one connection with a role. It returns the client's end, and a
// channel that is closed when the server has released the connection.
func servePipe(t *testing.T, role Role, handle func(context.Context, *Bytes) (*Bytes, error)) (net.Conn, <-chan struct{}) {
	server := NewServer("cluster-a", authorizeByToken)
	t.Cleanup(server.Close)
	echo.Handle(server, handle)
	clientEnd, serverEnd := net.Pipe()
	t.Cleanup(func() { _ = clientEnd.Close() })
	released := make(chan struct{})
	go func() {
		defer close(released)
		server.serveFrames(t.Context(), serverEnd, Grant{Role: role})
	}()
	return clientEnd, released
}

func encodeEcho(callID uint64, size int) []byte {
	return appendFrame(nil, header{tag: echo.number, callID: callID}, new(make(Bytes, size)), size)
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

func TestStalledPublicConnectionIsClosed(t *testing.T) {
	for name, sent := range map[string][]byte{
		"idle":            nil,
		"partial header":  encodeEcho(1, 100)[:headerSize-1],
		"partial payload": encodeEcho(1, 100)[:headerSize+1],
	} {
		for _, role := range []Role{RoleAnonymous, RoleClient, RoleNode} {
			t.Run(name+"/"+role.String(), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					conn, released := servePipe(t, role, handleEcho)
					go func() { _, _ = conn.Write(sent) }()
					time.Sleep(2 * publicFrameTimeout)
					require.Equal(t, role != RoleNode, isClosed(released))
				})
			})
		}
	}
}

func TestEachFrameRestartsTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, _ := servePipe(t, RoleClient, handleEcho)
		for range 5 {
			time.Sleep(publicFrameTimeout - time.Second)
			_, err := conn.Write(encodeEcho(1, 0))
			require.NoError(t, err)
			_, err = io.ReadFull(conn, make([]byte, headerSize))
			require.NoError(t, err)
		}
	})
}

func TestOnlyNodesMaySendOneWayCalls(t *testing.T) {
	for _, role := range []Role{RoleAnonymous, RoleClient, RoleAdmin, RoleNode} {
		synctest.Test(t, func(t *testing.T) {
			var wasServed atomic.Bool
			conn, released := servePipe(t, role, func(_ context.Context, request *Bytes) (*Bytes, error) {
				wasServed.Store(true)
				return request, nil
			})
			_, err := conn.Write(encodeEcho(0, 1))
			require.NoError(t, err)
			synctest.Wait()
			require.Equal(t, role == RoleNode, wasServed.Load(), "role %s", role)
			require.Equal(t, role != RoleNode, isClosed(released), "role %s", role)
		})
	}
}
