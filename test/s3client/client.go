// Package s3client sends signed S3 requests for tests. Unlike an SDK, it never retries, and sends any request,
// however invalid. It shares no code with the server.
package s3client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"html"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"
)

// Client is anonymous without an AccessKey.
type Client struct {
	// Endpoint is a URL without a path.
	Endpoint             string
	AccessKey, SecretKey string
	// ClockOffset is added to the signed date.
	ClockOffset time.Duration
	// Transport defaults to http.DefaultTransport.
	Transport http.RoundTripper
}

// Response is a response with its whole body.
type Response struct {
	Status int
	Header http.Header
	Body   []byte
}

// NewRequest returns a signed request. target is an escaped path with an optional query, and headers alternates names and values.
func (c *Client) NewRequest(ctx context.Context, method, target string, body []byte, headers ...string) (*http.Request, error) {
	request, err := http.NewRequestWithContext(ctx, method, c.Endpoint+target, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	if c.AccessKey != "" {
		c.signRequest(request)
	}
	return request, nil
}

// SendRequest is NewRequest and ExchangeRequest.
func (c *Client) SendRequest(ctx context.Context, method, target string, body []byte, headers ...string) (*Response, error) {
	request, err := c.NewRequest(ctx, method, target, body, headers...)
	if err != nil {
		return nil, err
	}
	return c.ExchangeRequest(request)
}

// ExchangeRequest sends request, and reads the response.
func (c *Client) ExchangeRequest(request *http.Request) (*Response, error) {
	response, err := cmp.Or(c.Transport, http.DefaultTransport).RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body := bytes.NewBuffer(nil)
	if request.Method == http.MethodGet {
		body.Grow(int(response.ContentLength) + bytes.MinRead)
	}
	_, err = io.Copy(body, response.Body)
	return &Response{Status: response.StatusCode, Header: response.Header, Body: body.Bytes()}, err
}

// signRequest adds a signature of version 4. The payload is unsigned unless a header has its hash.
func (c *Client) signRequest(request *http.Request) {
	timestamp := time.Now().Add(c.ClockOffset).UTC().Format("20060102T150405Z")
	payloadHash := cmp.Or(request.Header.Get("X-Amz-Content-Sha256"), "UNSIGNED-PAYLOAD")
	request.Header.Set("X-Amz-Date", timestamp)
	request.Header.Set("X-Amz-Content-Sha256", payloadHash)
	headers := map[string]string{"host": request.URL.Host}
	for name, values := range request.Header {
		headers[strings.ToLower(name)] = values[0]
	}
	names := slices.Sorted(maps.Keys(headers))
	lines := []string{request.Method, request.URL.EscapedPath(), strings.ReplaceAll(request.URL.Query().Encode(), "+", "%20")}
	for _, name := range names {
		lines = append(lines, name+":"+headers[name])
	}
	signedHeaders, scope := strings.Join(names, ";"), timestamp[:8]+"/us-east-1/s3/aws4_request"
	digest := sha256.Sum256([]byte(strings.Join(append(lines, "", signedHeaders, payloadHash), "\n")))
	sum := []byte("AWS4" + c.SecretKey)
	for _, message := range append(strings.Split(scope, "/"), fmt.Sprintf("AWS4-HMAC-SHA256\n%s\n%s\n%x", timestamp, scope, digest)) {
		mac := hmac.New(sha256.New, sum)
		mac.Write([]byte(message))
		sum = mac.Sum(nil)
	}
	request.Header.Set("Authorization", fmt.Sprintf("AWS4-HMAC-SHA256 Credential=%s/%s, SignedHeaders=%s, Signature=%x", c.AccessKey, scope, signedHeaders, sum))
}

// ListElements returns the text of each XML element with this name.
func (r *Response) ListElements(name string) (texts []string) {
	for _, piece := range strings.Split(string(r.Body), "<"+name+">")[1:] {
		text, _, _ := strings.Cut(piece, "</"+name+">")
		texts = append(texts, html.UnescapeString(text))
	}
	return texts
}

// GetElement returns the first result of ListElements, or "".
func (r *Response) GetElement(name string) string { return append(r.ListElements(name), "")[0] }
