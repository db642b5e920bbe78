package cluster

import (
	"io"
	"net"
	"strconv"
	"testing"
	"time"
)

// Ports come from below Linux's ephemeral range, so that no outgoing
// connection takes the port of a node while that node is down.
const (
	firstPort     = 26000
	lastPort      = 32767
	portBlockSize = 128
	s3BlockOffset = -8 * portBlockSize
	portTimeout   = 2 * time.Minute
)

// ReservePorts returns the first of portCount consecutive free TCP ports, which
// no other caller in any process receives until the test ends.
func ReservePorts(t testing.TB, portCount int) int {
	t.Helper()
	return reserveClusterPorts(t, portCount, false)
}

// reserveClusterPorts is ReservePorts. With hasS3, it also reserves the block that has the S3 ports of `smalti dev`.
func reserveClusterPorts(t testing.TB, portCount int, hasS3 bool) int {
	t.Helper()
	var basePort int
	WaitUntil(t, portTimeout, strconv.Itoa(portCount)+" consecutive ports are free", func() bool {
		for basePort = firstPort; basePort+portCount <= lastPort; basePort += portBlockSize {
			locks, locked := lockPortBlocks(basePort, portCount)
			if locked && hasS3 {
				s3Locks, isS3Locked := lockPortBlocks(basePort+s3BlockOffset, portBlockSize)
				locks, locked = append(locks, s3Locks...), isS3Locked && arePortsFree(basePort+s3BlockOffset, portBlockSize)
			}
			if locked && arePortsFree(basePort, portCount) {
				t.Cleanup(func() { closeAll(locks) })
				return true
			}
			closeAll(locks)
		}
		return false
	})
	return basePort
}

// lockPortBlocks binds the UDP port at the start of each block. The socket is a
// machine-wide lock that leaves TCP alone and ends with its process.
func lockPortBlocks(basePort, portCount int) (locks []io.Closer, locked bool) {
	for port := basePort; port < basePort+portCount; port += portBlockSize {
		lock, err := net.ListenPacket("udp4", formatLoopbackAddress(port))
		if err != nil {
			return locks, false
		}
		locks = append(locks, lock)
	}
	return locks, true
}

func arePortsFree(basePort, portCount int) bool {
	for port := basePort; port < basePort+portCount; port++ {
		listener, err := net.Listen("tcp4", formatLoopbackAddress(port))
		if err != nil {
			return false
		}
		_ = listener.Close()
	}
	return true
}

func formatLoopbackAddress(port int) string {
	return net.JoinHostPort("127.0.0.1", strconv.Itoa(port))
}

func closeAll(closers []io.Closer) {
	for _, closer := range closers {
		_ = closer.Close()
	}
}
