package volumeserver

import (
	"net"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// dropPackets makes the server's present connections ignore all packets, as after a firewall has lost its state.
func (s *testServer) dropPackets() {
	const minTTL = 255 // Packets are sent with a lower one. Unlike a socket filter, this option needs no privilege.
	for socket := range s.sockets.Range {
		raw, err := socket.(*net.TCPConn).SyscallConn()
		require.NoError(s.cluster.t, err)
		_ = raw.Control(func(descriptor uintptr) { // Fails for a closed socket.
			require.NoError(s.cluster.t, unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_MINTTL, minTTL))
		})
	}
}

func TestPhotoReplacesDeadIdleStreams(t *testing.T) {
	c := startCluster(t)
	c.save(makeContent(1, largeSize))
	c.b.dropPackets()
	c.c.dropPackets()
	c.waitForSmallUpload()
	c.a.put(c.assign(), makeContent(2, largeSize)).expect(http.StatusCreated, "")
}

func TestVideoReplacesDeadStream(t *testing.T) {
	c := startCluster(t)
	upload := c.beginStream(3)
	upload.sendExtents(1, c.a, c.b, c.c)
	c.b.dropPackets()
	upload.sendExtents(1, c.a, c.c)
	c.c.stop()
	c.waitForSmallUpload()
	upload.finish()
	c.b.get(upload.id).expectContent(upload.content)
}

// waitForSmallUpload returns once server a has replaced its connection for calls to a peer.
func (c *testCluster) waitForSmallUpload() {
	c.waitUntil("a small upload", func() bool { return <-c.a.startPut(c.assign(), []byte("small")) == nil })
}
