package proxy

import (
	"compress/gzip"
	"context"
	"fmt"
	"hash"
	"hash/crc32"
	"io"
	"net/http"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/seaweed/format"
)

// ListServers returns the URLs of the servers that have the volume of a file, starting with the one to read it from.
func (c *Client) ListServers(ctx context.Context, masters []string, needle fileid.Needle) ([]string, error) {
	found, err := c.lookUp(ctx, masters, needle)
	return rotateURLs(found.servers, needle.Key), err
}

// OpenVerified reads a whole file from one server. The reader returns io.EOF only if the stored data has the
// checksum in its ETag. SeaweedFS itself checks a file above 1 MiB only after it has sent the last byte.
func (c *Client) OpenVerified(ctx context.Context, server string, needle fileid.Needle) (io.ReadCloser, error) {
	// The ETag describes the data as it is stored, which may be compressed.
	response, err := c.send(ctx, http.MethodGet, server+"/"+needle.String(), http.Header{"Accept-Encoding": {"gzip"}})
	if err != nil {
		return nil, err
	}
	info, _, _ := parseResponse(response)
	var content io.Reader = &verifyingReader{body: response.Body, hash: crc32.New(crc32.MakeTable(crc32.Castagnoli)), expected: info.Checksum}
	if response.StatusCode != http.StatusOK {
		err = fmt.Errorf("the server answered %d", response.StatusCode)
	} else if response.Header.Get("Content-Encoding") == "gzip" {
		content, err = gzip.NewReader(content)
	}
	if err != nil {
		response.Body.Close()
		return nil, err
	}
	return struct {
		io.Reader
		io.Closer
	}{content, response.Body}, nil
}

type verifyingReader struct {
	body     io.ReadCloser
	hash     hash.Hash32
	expected uint32
}

func (r *verifyingReader) Read(buffer []byte) (int, error) {
	stall := time.AfterFunc(stallTimeout, func() { _ = r.body.Close() })
	defer stall.Stop()
	count, err := r.body.Read(buffer)
	r.hash.Write(buffer[:count])
	if err == io.EOF && !format.MatchesChecksum(r.expected, r.hash.Sum32()) {
		return 0, fmt.Errorf("the data has checksum %08x, expected %08x", r.hash.Sum32(), r.expected)
	}
	return count, err
}
