package httpserver

import (
	"io"
	"net"
	"net/http"
	"os"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
)

func TestSlowReaderOutlastsStallTimeoutInOneWrite(t *testing.T) {
	const size, stallTimeout = 32 << 20, time.Second
	config := newTestConfig(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Length", strconv.Itoa(size))
		_, _ = w.Write(make([]byte, size))
	})
	config.StallTimeout = stallTimeout
	_, address := startServer(t, config)
	_, reader := sendText(t, address, "GET / HTTP/1.1\r\nHost: h\r\n\r\n")
	response, err := http.ReadResponse(reader, nil)
	require.NoError(t, err)
	defer response.Body.Close()
	for range 100 {
		_, err = io.CopyN(io.Discard, response.Body, 64<<10)
		require.NoError(t, err)
		time.Sleep(stallTimeout / 50)
	}
	_, err = io.Copy(io.Discard, response.Body)
	require.NoError(t, err)
}

func TestContextEndsOnlyAfterTheClientDisconnects(t *testing.T) {
	const stallTimeout = 50 * time.Millisecond
	canceled := make(chan struct{}, 1)
	config := newTestConfig(func(_ http.ResponseWriter, r *http.Request) {
		<-r.Context().Done()
		canceled <- struct{}{}
	})
	config.StallTimeout = stallTimeout
	_, address := startServer(t, config)
	conn, _ := sendText(t, address, "GET / HTTP/1.1\r\nHost: h\r\n\r\n")
	time.Sleep(4 * stallTimeout)
	require.Empty(t, canceled)
	require.NoError(t, conn.Close())
	require.Eventually(t, func() bool { return len(canceled) == 1 }, testTimeout, time.Millisecond)
}

func TestConnectionIsResetWithoutFreeDescriptors(t *testing.T) {
	goleak.VerifyNone(t) // It waits for the connections of earlier tests, which would free descriptors.
	_, address := startServer(t, newTestConfig(serveScript))
	requireResponse := func() {
		_, reader := sendText(t, address, "GET / HTTP/1.1\r\nHost: h\r\n\r\n")
		status, _, _ := readResponse(t, reader)
		require.Equal(t, http.StatusOK, status)
	}
	requireResponse()
	t.Run("at the limit", func(t *testing.T) {
		requireReset := prepareResetCheck(t, address)
		exhaustDescriptors(t)
		requireReset()
	})
	requireResponse()
}

// prepareResetCheck allocates a socket, which requireReset connects to address.
func prepareResetCheck(t *testing.T, address string) (requireReset func()) {
	descriptor, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM|syscall.SOCK_NONBLOCK, 0)
	require.NoError(t, err)
	socket := os.NewFile(uintptr(descriptor), "socket")
	t.Cleanup(func() { _ = socket.Close() })
	target, err := net.ResolveTCPAddr("tcp", address)
	require.NoError(t, err)
	return func() {
		_ = syscall.Connect(descriptor, &syscall.SockaddrInet4{Port: target.Port, Addr: [4]byte(target.IP.To4())}) // The read reports the outcome.
		require.NoError(t, socket.SetReadDeadline(time.Now().Add(testTimeout)))
		_, err = socket.Read(make([]byte, 1))
		require.ErrorIs(t, err, syscall.ECONNRESET)
	}
}

// exhaustDescriptors leaves the process without a free descriptor until the test ends.
func exhaustDescriptors(t *testing.T) {
	var limit syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 512, Max: limit.Max}))
	t.Cleanup(func() { require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit)) })
	for {
		file, err := os.Open(os.DevNull)
		if err != nil {
			require.ErrorIs(t, err, syscall.EMFILE)
			return
		}
		t.Cleanup(func() { _ = file.Close() })
	}
}
