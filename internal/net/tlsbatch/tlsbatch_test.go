package tlsbatch

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"io"
	"math/rand/v2"
	"net"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

type countingConn struct {
	net.Conn
	writeCount int
}

func (c *countingConn) Write(buffer []byte) (int, error) {
	c.writeCount++
	return c.Conn.Write(buffer)
}

func TestRecordsShareWritesAndKeepTheirOrder(t *testing.T) {
	certified := httptest.NewTLSServer(nil)
	certified.Close()
	clientEnd, serverEnd := net.Pipe()
	received := make(chan []byte)
	go func() {
		content, _ := io.ReadAll(tls.Server(serverEnd, &tls.Config{Certificates: certified.TLS.Certificates, SessionTicketsDisabled: true}))
		received <- content
	}()
	socket := &countingConn{Conn: clientEnd}
	client := tls.Client(Wrap(socket), &tls.Config{InsecureSkipVerify: true})
	content := make([]byte, 4*Size+100)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)

	require.NoError(t, Write(client, &net.Buffers{content[:10], nil, content[10:]}))
	require.Less(t, socket.writeCount, 12)
	require.NoError(t, client.Close())
	require.True(t, bytes.Equal(content, <-received))
}

func TestCloseInterruptsABlockedBatch(t *testing.T) {
	certified := httptest.NewTLSServer(nil)
	certified.Close()
	clientEnd, serverEnd := net.Pipe()
	client := tls.Client(Wrap(clientEnd), &tls.Config{InsecureSkipVerify: true, DynamicRecordSizingDisabled: true})
	result := make(chan error)
	go func() {
		result <- cmp.Or(client.Handshake(), Write(client, &net.Buffers{make([]byte, Size)}))
	}()
	server := tls.Server(serverEnd, &tls.Config{Certificates: certified.TLS.Certificates, SessionTicketsDisabled: true})
	_, err := server.Read(make([]byte, 1))
	require.NoError(t, err)

	require.NoError(t, client.Close())
	require.ErrorIs(t, <-result, io.ErrClosedPipe)
}
