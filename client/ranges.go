package client

import (
	"context"
	"io"
	"mime"
	"mime/multipart"
	"net/http"
	"strings"

	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// OpenRanges is for the packages of this module. It sends rangeHeader, which lists several ranges, in one request, so that a delete
// does not end their download. parts is nil unless the reply has several parts of the version etag. Otherwise the caller calls closeParts.
func (c *Client) OpenRanges(ctx context.Context, id, etag, rangeHeader string) (parts *multipart.Reader, closeParts func(), err error) {
	parsed, err := parseID(id)
	if err != nil {
		return nil, nil, err
	}
	pool := &c.connections
	request := func(connection *connection) error {
		response, err := c.exchangeGet(connection, parsed, rangeHeader) //nolint:bodyclose // Close would read the whole body. The connection is released or discarded instead.
		if err != nil {
			pool.discard(connection)
			return rpc.Errorf(rpc.Unavailable, "GET at %s: %w", connection.replica.Address(), err)
		}
		mediaType, parameters, _ := mime.ParseMediaType(response.Header.Get("Content-Type"))
		if response.StatusCode != http.StatusPartialContent || response.Header.Get("Content-Range") != "" ||
			mediaType != "multipart/byteranges" || strings.Trim(response.Header.Get("Etag"), `"`) != etag {
			if response.StatusCode >= http.StatusMultipleChoices && response.StatusCode != http.StatusRequestedRangeNotSatisfiable {
				err = rpc.DecodeHTTPError(response)
			}
			pool.discard(connection)
			return err
		}
		body := &io.LimitedReader{R: connection.reader, N: response.ContentLength}
		parts, closeParts = multipart.NewReader(body, parameters["boundary"]), func() {
			if body.N == 0 {
				pool.release(connection)
			} else {
				pool.discard(connection)
			}
		}
		return nil
	}
	err = c.callOverHTTP(ctx, parsed, func(replica *rpc.Client) error { return pool.use(ctx, replica, request) })
	return parts, closeParts, exportError("get "+id, err)
}
