package httpserver

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/textproto"
	"net/url"
	"strconv"
	"strings"
)

// byteSet is a set of bytes, for validating text with one lookup per byte.
type byteSet [256]bool

func newByteSet(contains func(b byte) bool) *byteSet {
	var set byteSet
	for b := range set {
		set[b] = contains(byte(b))
	}
	return &set
}

func newAlphanumericSet(extra string) *byteSet {
	return newByteSet(func(b byte) bool {
		return '0' <= b && b <= '9' || 'a' <= b|0x20 && b|0x20 <= 'z' || strings.IndexByte(extra, b) >= 0
	})
}

func (s *byteSet) containsAll(text string) bool {
	for i := range len(text) {
		if !s[text[i]] {
			return false
		}
	}
	return true
}

var (
	tokenBytes = newAlphanumericSet("!#$%&'*+-.^_`|~")
	hostBytes  = newAlphanumericSet("!$%&'()*+,-.:;=[]_~")
	pathBytes  = newAlphanumericSet(",-./_") // These need no escaping.
	queryBytes = newByteSet(func(b byte) bool { return ' ' < b && b < 0x7f })
	valueBytes = newByteSet(func(b byte) bool { return b >= ' ' && b != 0x7f || b == '\t' })
)

// readRequest returns the next request, or an error and the status that reports it.
func (c *connection) readRequest() (*http.Request, int, error) {
	buffered, _ := c.reader.Peek(c.reader.Buffered())
	if end := bytes.Index(buffered, []byte("\r\n\r\n")); end >= 0 && c.parseSimpleRequest(string(buffered[:end+2])) {
		_, _ = c.reader.Discard(end + 4) // The bytes are buffered.
		c.attachBody(&c.request)
		return &c.request, 0, nil
	}
	return c.readGeneralRequest()
}

// parseSimpleRequest parses the form that nearly all requests have into c.request, whose strings are
// substrings of head. It returns false for everything that could need interpretation, valid or not, and leaves
// that to net/http's parser. FuzzParseSimpleRequest checks that the two agree on what it accepts.
func (c *connection) parseSimpleRequest(head string) bool {
	line, head, _ := strings.Cut(head, "\r\n")
	line, isVersion11 := strings.CutSuffix(line, " HTTP/1.1")
	method, target, _ := strings.Cut(line, " ")
	path, query, hasQuery := strings.Cut(target, "?")
	if !isVersion11 || method == "" || isConnect(method) || !tokenBytes.containsAll(method) || !strings.HasPrefix(path, "/") ||
		!pathBytes.containsAll(path) || !queryBytes.containsAll(query) || hasQuery && query == "" {
		return false
	}
	c.url = url.URL{Path: path, RawQuery: query}
	c.request = *c.template
	request := &c.request
	request.Method, request.RequestURI = method, target
	clear(c.header)
	c.headerValues = c.headerValues[:0]
	for head != "" {
		line, head, _ = strings.Cut(head, "\r\n")
		name, value, hasColon := strings.Cut(line, ":")
		if !hasColon || name == "" || !tokenBytes.containsAll(name) || !valueBytes.containsAll(value) {
			return false
		}
		name, value = http.CanonicalHeaderKey(name), strings.Trim(value, " \t")
		switch name {
		case "Host":
			if request.Host != "" || value == "" || !hostBytes.containsAll(value) {
				return false
			}
			request.Host = value
			continue
		case "Content-Length":
			length, err := strconv.ParseUint(value, 10, 63)
			if err != nil {
				return false
			}
			request.ContentLength = int64(length)
		case "Connection":
			if !strings.EqualFold(value, "keep-alive") {
				return false
			}
		case "Transfer-Encoding", "Expect", "Pragma":
			return false
		}
		c.headerValues = append(c.headerValues, value)
		count := len(c.headerValues)
		c.header[name] = c.headerValues[count-1 : count : count]
	}
	hasRepeatedName := len(c.header) != len(c.headerValues)
	return request.Host != "" && !hasRepeatedName
}

func (c *connection) readGeneralRequest() (*http.Request, int, error) {
	config := &c.server.config
	c.readDeadline.Extend(config.HeaderTimeout)
	c.limited.N = int64(config.MaxHeaderBytes - c.reader.Buffered())
	c.skipEmptyLine()
	request, err := http.ReadRequest(c.reader)
	isTooLarge := c.limited.N <= 0
	c.limited.N = math.MaxInt64
	switch {
	case err != nil && isTooLarge:
		return nil, http.StatusRequestHeaderFieldsTooLarge, fmt.Errorf("headers exceed the limit of %d bytes", config.MaxHeaderBytes)
	case err != nil && c.readDeadline.HasExpired(): // net/http reports a timeout within a line as a malformed line.
		return nil, http.StatusRequestTimeout, fmt.Errorf("headers are incomplete after %s", config.HeaderTimeout)
	case errors.As(err, new(textproto.ProtocolError)): // Its text has the line, which may have a token.
		return nil, http.StatusBadRequest, errors.New("malformed header line: expected a name, a colon, and a value without control characters")
	case err != nil:
		return nil, http.StatusBadRequest, err
	case request.ProtoMajor != 1:
		return nil, http.StatusHTTPVersionNotSupported, fmt.Errorf("%s is not supported: use HTTP/1.1", request.Proto)
	case isConnect(request.Method):
		// After any 2xx, a proxy becomes a tunnel and applies none of its rules (RFC 9110, section 9.3.6).
		return nil, http.StatusNotImplemented, errors.New("method CONNECT is not supported")
	case request.Host == "" && request.ProtoMinor > 0 || !hostBytes.containsAll(request.Host):
		return nil, http.StatusBadRequest, fmt.Errorf("missing or malformed Host header %q", request.Host)
	}
	for name := range request.Header {
		if !tokenBytes.containsAll(name) {
			return nil, http.StatusBadRequest, fmt.Errorf("malformed header name %q", name)
		}
	}
	expectation := request.Header.Get("Expect")
	expectsContinue := strings.EqualFold(expectation, "100-continue")
	if expectation != "" && !expectsContinue && !config.IgnoresUnknownExpectations {
		return nil, http.StatusExpectationFailed, fmt.Errorf("expectation %q is not supported", expectation)
	}
	request = request.WithContext(c.template.Context())
	request.RemoteAddr, request.TLS = c.template.RemoteAddr, c.template.TLS
	c.attachBody(request)
	c.body.awaitsContinue = expectsContinue && request.ProtoMinor > 0
	if c.body.awaitsContinue && request.ContentLength == 0 {
		// Without "100 Continue", botocore takes the status of this response for that of the next one.
		_, _ = c.body.Read(nil) // If the write fails, so does that of the response.
	}
	return request, 0, nil
}

// isConnect ignores case, as HAProxy does.
func isConnect(method string) bool { return strings.EqualFold(method, http.MethodConnect) }

// skipEmptyLine ignores the CRLF that some clients send after a body (RFC 9112, section 2.2).
func (c *connection) skipEmptyLine() {
	if prefix, _ := c.reader.Peek(2); string(prefix) == "\r\n" {
		_, _ = c.reader.Discard(2) // The bytes are buffered.
	}
}

func (c *connection) attachBody(request *http.Request) {
	c.body = body{connection: c, source: c.reader, remaining: request.ContentLength}
	switch {
	case request.ContentLength == 0:
		request.Body = http.NoBody
		return
	case request.ContentLength < 0:
		c.body.source = request.Body // net/http's decoder of chunks.
	}
	request.Body = &c.body
}
