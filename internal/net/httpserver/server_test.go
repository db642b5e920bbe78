package httpserver

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/mosaic-lens/smalti/internal/net/admission"
)

const (
	testHeaderLimit = 16 << 10
	testTimeout     = 10 * time.Second
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func newTestConfig(handler http.HandlerFunc) Config {
	return Config{
		Handler: handler, Logger: slog.New(slog.DiscardHandler), MaxHeaderBytes: testHeaderLimit,
		HeaderTimeout: time.Minute, IdleTimeout: time.Minute, StallTimeout: time.Minute,
		Admission:  admission.NewController(admission.Config{MaxConnections: 1000, ThreadCount: 1}),
		Prioritize: func(*http.Request) admission.Priority { return admission.PriorityDefault },
	}
}

func startServer(t *testing.T, config Config) (*Server, string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := New(config)
	go func() { _ = server.Serve(listener, admission.OriginCaller) }()
	t.Cleanup(func() { _ = server.Close() })
	return server, listener.Addr().String()
}

func sendText(t *testing.T, address, text string) (*net.TCPConn, *bufio.Reader) {
	conn, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	require.NoError(t, conn.SetDeadline(time.Now().Add(testTimeout)))
	_, err = io.WriteString(conn, text)
	require.NoError(t, err)
	return conn.(*net.TCPConn), bufio.NewReader(conn)
}

func readResponse(t *testing.T, reader *bufio.Reader) (status int, body string, closes bool) {
	response, err := http.ReadResponse(reader, nil)
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(content), response.Close
}

// serveScript behaves as the path says, and otherwise describes the request.
func serveScript(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "text/plain")
	size, _ := strconv.Atoi(r.URL.Query().Get("size"))
	switch r.URL.Path {
	case "/sized":
		w.Header().Set("Content-Length", strconv.Itoa(size))
		fallthrough
	case "/unsized":
		for index := 0; size > 0; index++ {
			count := min(size, 7<<(index%13))
			_, _ = w.Write([]byte(strings.Repeat(strconv.Itoa(index%10), count)))
			size -= count
		}
	case "/short":
		w.Header().Set("Content-Length", "10")
		_, _ = io.WriteString(w, "12345")
	case "/flush":
		_, _ = io.WriteString(w, "first")
		_ = http.NewResponseController(w).Flush()
		_, _ = io.WriteString(w, "second")
	case "/status":
		w.WriteHeader(size)
		w.Header().Set("X-Value", "too late")
		_, _ = io.WriteString(w, "body")
	case "/header":
		w.Header().Set("X-Value", "a\r\nSet-Cookie: b")
	case "/close":
		w.Header().Set("Connection", "close")
	case "/abort":
		w.Header().Set("Content-Length", "100000")
		_, _ = w.Write(make([]byte, 50000))
		_ = http.NewResponseController(w).Flush()
		panic(http.ErrAbortHandler)
	case "/ignore":
	default:
		content, err := io.ReadAll(r.Body)
		fmt.Fprintln(w, r.Method, r.URL.Path, r.URL.RawQuery, r.Proto, r.Host, r.Header, r.ContentLength, string(content), err != nil)
	}
}

// recordExchange sends text and a last request, and describes every response until the connection closes.
func recordExchange(t *testing.T, address, text string) []string {
	conn, reader := sendText(t, address, text+"GET /last HTTP/1.1\r\nHost: h\r\nConnection: close\r\n\r\n")
	require.NoError(t, conn.CloseWrite())
	method, _, _ := strings.Cut(text, " ")
	var records []string
	for request := (&http.Request{Method: method}); ; request = nil {
		response, err := http.ReadResponse(reader, request)
		if err != nil {
			return records
		}
		content, err := io.ReadAll(response.Body)
		require.NoError(t, response.Body.Close())
		if response.StatusCode >= http.StatusBadRequest {
			content = nil // The servers word their errors differently.
		}
		records = append(records, fmt.Sprintf("%d %q %v %q", response.StatusCode, response.Header["X-Value"], err, content))
	}
}

func TestBehavesLikeNetHTTP(t *testing.T) {
	reference := httptest.NewUnstartedServer(http.HandlerFunc(serveScript))
	reference.Config.MaxHeaderBytes = testHeaderLimit
	reference.Start()
	defer reference.Close()
	_, address := startServer(t, newTestConfig(serveScript))

	const version = " HTTP/1.1\r\nHost: h\r\n"
	const chunked = "POST /" + version + "Transfer-Encoding: chunked\r\n"
	large := strings.Repeat("x", 100_000)
	requests := map[string]string{
		"query":                   "GET /3,01ab?x=1&y=%20" + version + "\r\n",
		"escaped path":            "GET /3%2C01/a%20b.jpg" + version + "\r\n",
		"absolute target":         "GET http://other/x" + version + "\r\n",
		"header case and spaces":  "GET /" + version + "x-value:  a b\t\r\nEmpty:\r\n\r\n",
		"repeated header":         "GET /" + version + "A: 1\r\nB: 2\r\na: 3\r\n\r\n",
		"folded header":           "GET /" + version + "A: 1\r\n 2\r\n\r\n",
		"headers past the buffer": "GET /" + version + "A: " + large[:12_000] + "\r\n\r\n",
		"headers past the limit":  "GET /" + version + "A: " + large[:30_000] + "\r\n\r\n",
		"line feeds only":         "GET / HTTP/1.1\nHost: h\n\n",
		"version 1.0":             "GET / HTTP/1.0\r\n\r\n",
		"version 1.0 keep-alive":  "GET / HTTP/1.0\r\nConnection: keep-alive\r\n\r\n",
		"version 1.0 streamed":    "GET /unsized?size=100000 HTTP/1.0\r\nConnection: keep-alive\r\n\r\n",
		"version 2.0":             "GET / HTTP/2.0\r\nHost: h\r\n\r\n",
		"missing host":            "GET / HTTP/1.1\r\n\r\n",
		"two hosts":               "GET /" + version + "Host: i\r\n\r\n",
		"space before colon":      "PUT /" + version + "Content-Length : 1\r\n\r\nx",
		"control character":       "GET /" + version + "A: a\x00b\r\n\r\n",
		"not HTTP":                "hello\r\n\r\n",
		"small body":              "PUT /" + version + "Content-Length: 5\r\n\r\nhello",
		"large body":              "PUT /" + version + "Content-Length: 100000\r\n\r\n" + large,
		"empty line after body":   "POST /" + version + "Content-Length: 1\r\n\r\nx\r\n",
		"truncated body":          "PUT /" + version + "Content-Length: 5000\r\n\r\nhello",
		"unread body":             "PUT /ignore" + version + "Content-Length: 100000\r\n\r\n" + large,
		"unread huge body":        "PUT /ignore" + version + "Content-Length: 900000000\r\n\r\n" + large,
		"signed length":           "PUT /" + version + "Content-Length: +1\r\n\r\nx",
		"conflicting lengths":     "PUT /" + version + "Content-Length: 1\r\nContent-Length: 2\r\n\r\nxx",
		"chunks":                  chunked + "\r\n3\r\nabc\r\n2;x=y\r\nde\r\n0\r\n\r\n",
		"chunks and trailer":      chunked + "\r\n3\r\nabc\r\n0\r\nA: b\r\n\r\n",
		"chunks and length":       chunked + "Content-Length: 1\r\n\r\n3\r\nabc\r\n0\r\n\r\n",
		"malformed chunk":         chunked + "\r\n3\r\nabc\r\nzz\r\n",
		"continue":                "PUT /" + version + "Expect: 100-continue\r\nContent-Length: 2\r\n\r\nab",
		"refused continue":        "PUT /ignore" + version + "Expect: 100-continue\r\nContent-Length: 900000\r\n\r\n",
		"unknown expectation":     "PUT /" + version + "Expect: other\r\n\r\n",
		"head with length":        "HEAD /sized?size=50000" + version + "\r\n",
		"head without length":     "HEAD /unsized?size=50000" + version + "\r\n",
	}
	for _, target := range []string{"/short", "/flush", "/header", "/close", "/abort", "/status?size=204", "/status?size=304", "/status?size=201"} {
		requests[target] = "GET " + target + version + "\r\n"
	}
	for _, size := range []int{0, 1, maxBufferedSize - 100, maxBufferedSize, maxBufferedSize + 1, 300_000} {
		for _, path := range []string{"/sized", "/unsized"} {
			target := fmt.Sprintf("%s?size=%d", path, size)
			requests[target] = "GET " + target + version + "\r\n"
		}
	}
	for name, text := range requests {
		t.Run(name, func(t *testing.T) {
			expected := recordExchange(t, reference.Listener.Addr().String(), text)
			require.NotEmpty(t, expected)
			require.Equal(t, expected, recordExchange(t, address, text))
		})
	}
}

func TestRequestsDoNotShareState(t *testing.T) {
	_, address := startServer(t, newTestConfig(serveScript))
	_, reader := sendText(t, address, "PUT /a?q=1 HTTP/1.1\r\nHost: h\r\nAuthorization: secret\r\nContent-Length: 1\r\n\r\nx"+
		"GET /b HTTP/1.1\r\nHost: i\r\n\r\n")
	readResponse(t, reader)
	_, body, _ := readResponse(t, reader)
	require.Equal(t, "GET /b  HTTP/1.1 i map[] 0  false\n", body)
}

func TestEmptyBodyGetsTheContinueThatItExpects(t *testing.T) {
	_, address := startServer(t, newTestConfig(serveScript))
	_, reader := sendText(t, address, "PUT / HTTP/1.1\r\nHost: h\r\nExpect: 100-continue\r\nContent-Length: 0\r\n\r\n")
	for _, expected := range []int{http.StatusContinue, http.StatusOK} {
		status, _, closes := readResponse(t, reader)
		require.Equal(t, expected, status)
		require.False(t, closes)
	}
}

func TestTimeouts(t *testing.T) {
	const timeout = 50 * time.Millisecond
	t.Run("idle", func(t *testing.T) {
		config := newTestConfig(serveScript)
		config.IdleTimeout = timeout
		_, address := startServer(t, config)
		_, reader := sendText(t, address, "")
		_, err := reader.ReadByte()
		require.ErrorIs(t, err, io.EOF)
	})
	t.Run("headers", func(t *testing.T) {
		config := newTestConfig(serveScript)
		config.HeaderTimeout = timeout
		_, address := startServer(t, config)
		_, reader := sendText(t, address, "GET / HTTP/1.1\r\nHost: h\r\n")
		status, _, closes := readResponse(t, reader)
		require.Equal(t, http.StatusRequestTimeout, status)
		require.True(t, closes)
	})
	for name, stallTimeout := range map[string]time.Duration{"stalled body": timeout, "handler's deadline": time.Minute} {
		t.Run(name, func(t *testing.T) {
			config := newTestConfig(func(w http.ResponseWriter, r *http.Request) {
				if stallTimeout != timeout {
					_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(timeout))
				}
				serveScript(w, r)
			})
			config.StallTimeout = stallTimeout
			_, address := startServer(t, config)
			_, reader := sendText(t, address, "PUT / HTTP/1.1\r\nHost: h\r\nContent-Length: 9\r\n\r\npart")
			_, body, closes := readResponse(t, reader)
			require.Contains(t, body, "part true")
			require.True(t, closes)
		})
	}
	t.Run("stalled reader", func(t *testing.T) {
		result := make(chan error, 1)
		config := newTestConfig(func(w http.ResponseWriter, _ *http.Request) {
			var err error
			for block := make([]byte, 1<<20); err == nil; {
				_, err = w.Write(block)
			}
			result <- err
		})
		config.StallTimeout = timeout
		_, address := startServer(t, config)
		sendText(t, address, "GET / HTTP/1.1\r\nHost: h\r\n\r\n")
		require.ErrorContains(t, <-result, "timeout")
	})
}

func TestShutdownFinishesRequestsAndSparesHijackedConnections(t *testing.T) {
	started := make(chan struct{})
	server, address := startServer(t, newTestConfig(func(w http.ResponseWriter, r *http.Request) {
		started <- struct{}{}
		if r.URL.Path != "/hijack" {
			serveScript(w, r)
			return
		}
		conn, buffered, err := http.NewResponseController(w).Hijack()
		if err == nil {
			defer conn.Close()
			_, _ = io.WriteString(conn, "hijacked\n")
			_, _ = io.Copy(conn, buffered)
		}
	}))
	hijacked, hijackedReader := sendText(t, address, "GET /hijack HTTP/1.1\r\nHost: h\r\n\r\nearly ")
	<-started
	_, err := hijackedReader.ReadString('\n')
	require.NoError(t, err)
	_, idleReader := sendText(t, address, "")
	active, activeReader := sendText(t, address, "PUT / HTTP/1.1\r\nHost: h\r\nContent-Length: 2\r\n\r\na")
	<-started

	result := make(chan error, 1)
	go func() { result <- server.Shutdown(context.Background()) }()
	_, err = idleReader.ReadByte()
	require.ErrorIs(t, err, io.EOF)
	require.Empty(t, result)
	_, err = io.WriteString(active, "b")
	require.NoError(t, err)
	_, body, closes := readResponse(t, activeReader)
	require.Contains(t, body, "ab false")
	require.True(t, closes)
	require.NoError(t, <-result)

	_, err = io.WriteString(hijacked, "late\n")
	require.NoError(t, err)
	line, err := hijackedReader.ReadString('\n')
	require.NoError(t, err)
	require.Equal(t, "early late\n", line)
}

func FuzzParseSimpleRequest(f *testing.F) {
	f.Add("GET /3,01ab?x=1 HTTP/1.1\r\nHost: h:1\r\nconnection: Keep-Alive\r\nA:  b \r\n")
	f.Add("PUT /a HTTP/1.1\r\nHost: h\r\nContent-Length: 012\r\nTrailer: x\r\n")
	f.Fuzz(func(t *testing.T, head string) {
		head, _, _ = strings.Cut(head, "\r\n\r\n")
		head = strings.TrimSuffix(head, "\r\n") + "\r\n"
		c := &connection{socket: new(addressOnlyConn)}
		c.initialize(t.Context())
		if !c.parseSimpleRequest(head) {
			return
		}
		expected, err := http.ReadRequest(bufio.NewReader(strings.NewReader(head + "\r\n")))
		require.NoError(t, err)
		listFields := func(r *http.Request) []any {
			return []any{r.Method, r.URL, r.RequestURI, r.Proto, r.Host, r.Header, r.ContentLength, r.Close, r.TransferEncoding}
		}
		require.Equal(t, listFields(expected), listFields(&c.request))
	})
}

// addressOnlyConn has only what newConnection calls.
type addressOnlyConn struct{ net.Conn }

func (addressOnlyConn) RemoteAddr() net.Addr { return &net.TCPAddr{} }
