package cluster

import (
	"bytes"
	"net"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const (
	delayDevice      = "delay0"
	delayQueueLength = 8192
	maxFrameSize     = 1 << 16
)

// delayDeviceMAC must be a frame's destination for the kernel to accept it.
var delayDeviceMAC = net.HardwareAddr{2, 0, 0, 0, 0, 1}

// delayLine is a TAP device that returns each frame to the kernel after a
// delay. It replaces netem, which small virtual machine kernels leave out.
type delayLine struct {
	device *os.File
	delay  atomic.Int64 // a time.Duration
}

type delayedFrame struct {
	content []byte
	dueTime time.Time
}

func startDelayLine(t testing.TB) *delayLine {
	t.Helper()
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	require.NoError(t, err)
	request, err := unix.NewIfreq(delayDevice)
	require.NoError(t, err)
	request.SetUint16(unix.IFF_TAP | unix.IFF_NO_PI)
	require.NoError(t, unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request))
	line := &delayLine{device: os.NewFile(uintptr(descriptor), delayDevice)}
	t.Cleanup(func() { _ = line.device.Close() })

	runTool(t, "ip", "link", "set", delayDevice, "address", delayDeviceMAC.String(), "mtu", loopbackMTU, "up")
	// The returned frames carry loopback addresses on another device.
	for setting, value := range map[string]string{
		delayDevice + "/route_localnet": "1", delayDevice + "/accept_local": "1",
		delayDevice + "/rp_filter": "0", "all/rp_filter": "0",
	} {
		require.NoError(t, os.WriteFile("/proc/sys/net/ipv4/conf/"+setting, []byte(value), 0))
	}

	queue := make(chan delayedFrame, delayQueueLength)
	go line.receiveFrames(queue)
	go line.returnFrames(queue)
	return line
}

func (l *delayLine) receiveFrames(queue chan<- delayedFrame) {
	defer close(queue)
	buffer := make([]byte, maxFrameSize)
	for {
		size, err := l.device.Read(buffer)
		if err != nil {
			return
		}
		queue <- delayedFrame{bytes.Clone(buffer[:size]), time.Now().Add(time.Duration(l.delay.Load()))}
	}
}

func (l *delayLine) returnFrames(queue <-chan delayedFrame) {
	for frame := range queue {
		time.Sleep(time.Until(frame.dueTime))
		copy(frame.content, delayDeviceMAC)
		_, _ = l.device.Write(frame.content) // a failed write is a lost packet
	}
}
