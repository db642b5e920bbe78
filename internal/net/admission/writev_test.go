package admission

import (
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/net/tlsbatch"
)

// writeCounter counts the calls of Write, which writev bypasses.
type writeCounter struct {
	*net.TCPConn
	writeCount int
}

func (w *writeCounter) Write(data []byte) (int, error) {
	w.writeCount++
	return w.TCPConn.Write(data)
}

func TestAcceptedConnectionUsesWritev(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer client.Close()
	accepted, err := listener.AcceptTCP()
	require.NoError(t, err)
	socket := &writeCounter{TCPConn: accepted}
	conn := NewController(Config{MaxConnections: 10, ThreadCount: 1}).Accept(socket, false, OriginCaller)

	require.NoError(t, tlsbatch.Write(conn, &net.Buffers{[]byte("header "), []byte("body")}))
	require.NoError(t, conn.Close())

	received, err := io.ReadAll(client)
	require.NoError(t, err)
	require.Equal(t, "header body", string(received))
	require.Zero(t, socket.writeCount)
}
