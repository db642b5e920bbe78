// Package s3load measures the S3 API under load, through faults, and beside other stores. It has only benchmarks,
// which need -benchtime 1x. docs/s3.md has their results.
package s3load

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"flag"
	"fmt"
	"net"
	"net/http"
	"os"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/mosaic-lens/smalti/test/cluster"
	"github.com/mosaic-lens/smalti/test/s3client"
)

const (
	bucketPath     = "/photos"
	smallSize      = 4 << 10
	largeSize      = 1 << 20
	listedKeyCount = 1000
	requestTimeout = time.Minute
	startTimeout   = 2 * time.Minute
)

var (
	duration         = flag.Duration("duration", 5*time.Second, "time of each measurement")
	smallWorkerCount = flag.Int("workers", 512, "number of concurrent requests for small objects")
)

func TestMain(m *testing.M) {
	debug.SetGCPercent(800)
	os.Exit(cluster.RunInNamespaces(m))
}

// store is a running cluster of any product.
type store struct {
	// addresses serve S3.
	addresses            []string
	accessKey, secretKey string
	// processIDs is keyed by role.
	processIDs map[string][]int
}

// sharedContent is the content of every object, after its first 8 bytes. Those have its index, which prevents deduplication.
var sharedContent = func() []byte {
	content := make([]byte, largeSize)
	rand.Read(content)
	return content
}()

// connection sends one request at a time, never retries, and checks every response. It avoids the
// goroutines of http.Transport, whose CPU time the servers would lack.
type connection struct {
	address string
	signer  s3client.Client
	socket  net.Conn // nil before the first request, and after a transport error
	stream  *bufio.ReadWriter
	content []byte
	body    bytes.Buffer
}

func (s *store) newConnection(index int) *connection {
	address := s.addresses[index%len(s.addresses)]
	return &connection{address: address, signer: s3client.Client{Endpoint: "http://" + address, AccessKey: s.accessKey, SecretKey: s.secretKey}}
}

func (c *connection) close() {
	if c.socket != nil {
		c.socket.Close()
		c.socket = nil
	}
}

// sendRequest requires the status 200, and leaves the response's content in c.body.
func (c *connection) sendRequest(method, target string, content []byte) (err error) {
	isReusable := false
	defer func() {
		if !isReusable {
			c.close()
		}
		if err != nil {
			err = fmt.Errorf("%s %s: %w", method, target, err)
		}
	}()
	request, err := c.signer.NewRequest(context.Background(), method, target, content)
	if err != nil {
		return err
	}
	if c.socket == nil {
		if c.socket, err = net.Dial("tcp", c.address); err != nil {
			return err
		}
		c.stream = bufio.NewReadWriter(bufio.NewReaderSize(c.socket, 2*smallSize), bufio.NewWriterSize(c.socket, 2*smallSize))
	}
	fmt.Fprintf(c.stream, "%s %s HTTP/1.1\r\nHost: %s\r\nContent-Length: %d\r\n", method, target, c.address, len(content))
	_ = request.Header.Write(c.stream) // Flush repeats the errors of writes.
	_, _ = c.stream.WriteString("\r\n")
	_, _ = c.stream.Write(content)
	if err := cmp.Or(c.socket.SetDeadline(time.Now().Add(requestTimeout)), c.stream.Flush()); err != nil {
		return err
	}
	response, err := http.ReadResponse(c.stream.Reader, request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	c.body.Reset()
	if _, err := c.body.ReadFrom(response.Body); err != nil {
		return err
	}
	if isReusable = !response.Close; response.StatusCode != http.StatusOK {
		return fmt.Errorf("status %d, expected 200: %.300s", response.StatusCode, c.body.Bytes())
	}
	return nil
}

func formatTarget(size int, index uint64) string {
	return fmt.Sprintf("%s/%d/%016x.jpg", bucketPath, size, index*0x9e3779b97f4a7c15)
}

func (c *connection) generateContent(size int, index uint64) []byte {
	if len(c.content) != size {
		c.content = slices.Clone(sharedContent[:size])
	}
	binary.BigEndian.PutUint64(c.content, index)
	return c.content
}

func (c *connection) putObject(size int, index uint64) error {
	return c.sendRequest(http.MethodPut, formatTarget(size, index), c.generateContent(size, index))
}

func (c *connection) checkObject(size int, index uint64) error {
	err := c.sendRequest(http.MethodGet, formatTarget(size, index), nil)
	if err == nil && !bytes.Equal(c.body.Bytes(), c.generateContent(size, index)) {
		err = fmt.Errorf("%s has other content than its PUT", formatTarget(size, index))
	}
	return err
}

// checkListing lists the small objects after a random key in the first eighth of their range.
func (c *connection) checkListing(randomNumber uint64) error {
	err := c.sendRequest(http.MethodGet, fmt.Sprintf("%s?list-type=2&start-after=%d%%2F%016x", bucketPath, smallSize, randomNumber/8), nil)
	if keyCount := bytes.Count(c.body.Bytes(), []byte("</Key>")); err == nil && keyCount != listedKeyCount {
		err = fmt.Errorf("the listing has %d keys, expected %d", keyCount, listedKeyCount)
	}
	return err
}
