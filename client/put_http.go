package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"mime"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/net/tlsbatch"
)

const maxReplySize = 64 << 10

// putRequest is an HTTP upload that can be sent to any replica, also to several at once unless its body is a stream.
type putRequest struct {
	pool *connectionPool
	// requestLine and header are the request's head, except for the fields for the replica between them.
	requestLine string
	header      []byte
	body        *source
	// info has what is known of the file before the reply.
	info FileInfo
}

func (c *Client) putOverHTTP(ctx context.Context, to target, body *source, attributes Attributes) (info FileInfo, err error) {
	request := &putRequest{pool: &c.connections, body: body, info: FileInfo{ID: to.id.String(), Attributes: attributes}}
	path := "/" + request.info.ID
	if body.pathName != "" {
		path, attributes.Name = strings.Replace(path, ",", "/", 1)+"/"+url.PathEscape(body.pathName), ""
	}
	if timestamp := attributes.getUnixTimestamp(); timestamp != 0 {
		path += "?ts=" + strconv.FormatInt(timestamp, 10)
	}
	method := http.MethodPut
	if body.rawFormType != "" || body.form != nil {
		method = http.MethodPost
	}
	request.requestLine = method + " " + path + " HTTP/1.1\r\n"
	request.header = encodePutHeader(to.token, body, attributes)
	ctx = context.WithValue(ctx, replicasKey{}, to.replicas)
	if body.isHedgeable() {
		return c.photoHedger.send(ctx, to.replicas, request)
	}
	err = errNoReplica
	for _, replica := range c.connections.orderReplicas(body.sends.sortReplicas(to.replicas)) {
		previousErr := err
		info, err = request.sendTo(ctx, replica)
		err = selectFailure(previousErr, body.describeFailure(err))
		// Content is sent again only after the metadata nodes have answered, since no replica can save it without them.
		if err == nil || body.sends.recordFailure(replica) || !isReplicaSpecific(err) {
			break
		}
	}
	return info, err
}

func encodePutHeader(token string, body *source, attributes Attributes) []byte {
	header := http.Header{}
	if body.size >= 0 {
		header.Set("Content-Length", strconv.FormatInt(body.size, 10))
	} else {
		header.Set("Transfer-Encoding", "chunked")
		if body.sizeHint > 0 {
			header.Set("X-Expected-Entity-Length", strconv.FormatInt(body.sizeHint, 10))
		}
	}
	if !body.isHedgeable() {
		// A stream may have only one attempt, so it is not read until a server has accepted it.
		header.Set("Expect", "100-continue")
	}
	if token != "" {
		header.Set("Authorization", "Bearer "+token)
	}
	header.Set("Content-Disposition", "inline") // Without it, a server parses content of the type multipart/form-data.
	if attributes.Name != "" {
		header.Set("Content-Disposition", mime.FormatMediaType("inline", map[string]string{"filename": shortenAttribute(attributes.Name)}))
	}
	if attributes.ContentType != "" {
		header.Set("Content-Type", encodeContentType(attributes.ContentType))
	}
	if body.contentMD5 != "" {
		header.Set("Content-MD5", body.contentMD5)
	}
	if body.rawFormType != "" {
		header.Del("Content-Disposition")
		header.Set("Content-Type", body.rawFormType)
	} else if body.form != nil {
		body.form.moveAttributes(header)
	}
	var encoded bytes.Buffer
	_ = header.Write(&encoded) // A Buffer does not fail. Write replaces line breaks in values.
	return append(encoded.Bytes(), "\r\n"...)
}

func (r *putRequest) sendTo(ctx context.Context, replica *rpc.Client) (info FileInfo, err error) {
	var finalErr error // It is hidden from the pool, which would try its other idle connections.
	err = r.pool.use(ctx, replica, func(c *connection) (err error) {
		if info, err = r.exchange(c); err == nil {
			r.pool.release(c)
			return nil
		}
		r.pool.discard(c)
		if _, isSourceError := errors.AsType[*sourceError](err); isSourceError || r.body.sends.lastOffset > 0 {
			finalErr, err = err, nil
		}
		return err
	})
	err = cmp.Or(finalErr, err)
	if failure, found := errors.AsType[*sourceError](err); found {
		return info, failure
	}
	if _, isReply := errors.AsType[*rpc.Error](err); err != nil && !isReply {
		err = rpc.Errorf(rpc.Unavailable, "PUT at %s: %w", replica.Address(), cmp.Or(ctx.Err(), err))
	}
	return info, err
}

// exchange reads the body on the calling goroutine. Another waits for the reply meanwhile,
// and interrupts the request if the server refuses it early or stops answering.
func (r *putRequest) exchange(c *connection) (FileInfo, error) {
	var (
		info     FileInfo
		reader   sync.WaitGroup
		firstErr atomic.Pointer[error]
	)
	fail := func(err error) {
		firstErr.CompareAndSwap(nil, &err)
		_ = c.socket.Close()
	}
	c.socket.monitor.upload = r.body
	r.body.requestCount.Add(1)
	startTime := time.Now()
	accepted := async.NewSignal()
	reader.Go(func() {
		defer close(accepted)
		var err error
		if info, err = r.readReply(c, accepted); rpc.CodeOf(err) == rpc.InvalidArgument && time.Since(startTime) >= serverStallTimeout*9/10 {
			// A server checks the request's head at once, so it has refused a body that stalled.
			fail(rpc.Errorf(rpc.Unavailable, "%s", err.Error()))
		} else if err != nil {
			fail(err)
		}
	})
	// After any other error the connection is broken, and the reader gets the reply or the cause.
	writeErr := r.writeRequest(c, accepted)
	if failure, found := errors.AsType[*sourceError](writeErr); found {
		fail(failure)
	}
	reader.Wait()
	if err := firstErr.Load(); err != nil {
		if rpc.CodeOf(*err) == rpc.TooLarge || writeErr != nil {
			r.body.rejectedCount.Add(1)
		}
		return FileInfo{}, *err
	}
	return info, nil
}

func (r *putRequest) writeRequest(c *connection, accepted async.Signal) error {
	if _, err := fmt.Fprintf(c.stream, "%sHost: %s\r\n%s: %s\r\n%s: %s\r\n%s", r.requestLine, c.replica.Address(), rpc.ClusterHeader, c.replica.ClusterID(),
		protocol.FirstAttemptHeader, r.body.describeFirstAttempt().FormatHeader(), r.header); err != nil {
		return err
	}
	if !r.body.isHedgeable() {
		if _, isAccepted := <-accepted; !isAccepted {
			return nil
		}
	}
	buffer := bufferpool.Get(bufferpool.SegmentSize)
	defer buffer.Release()
	content := monitoredReader{&sourceReader{source: r.body}, c.socket.monitor}
	if !r.body.isHedgeable() {
		defer func() {
			if r.body.sends.lastOffset = content.offset; r.body.form != nil {
				r.body.sends.lastOffset += r.body.form.trailerSize
			}
		}()
	}
	if r.body.size >= 0 {
		_, err := io.CopyBuffer(tlsbatch.Writer{Conn: c.stream}, content, buffer.Bytes)
		return err
	}
	copyContent := io.CopyBuffer
	if r.body.form != nil {
		copyContent = r.body.form.copyContent
	}
	if _, err := copyContent(httputil.NewChunkedWriter(tlsbatch.Writer{Conn: c.stream}), content, buffer.Bytes); err != nil {
		return err
	}
	_, err := io.WriteString(c.stream, "0\r\n\r\n")
	return err
}

func (r *putRequest) readReply(c *connection, accepted async.Signal) (FileInfo, error) {
	response, err := http.ReadResponse(c.reader, nil) //nolint:bodyclose // Close would read the rest of a failed reply.
	if err != nil {
		return FileInfo{}, err
	}
	if response.StatusCode == http.StatusContinue {
		accepted.Notify()
		return r.readReply(c, accepted)
	}
	if response.StatusCode != http.StatusCreated {
		return FileInfo{}, rpc.DecodeHTTPError(response)
	}
	var reply struct {
		Fid, Name, Mime, ETag string
		Size                  int64
	}
	encoded, err := io.ReadAll(io.LimitReader(response.Body, maxReplySize))
	if err := cmp.Or(err, json.Unmarshal(encoded, &reply)); err != nil {
		return FileInfo{}, fmt.Errorf("read the reply: %w", err)
	}
	info := r.info
	info.Size, info.ETag, info.ModifiedAt = reply.Size, reply.ETag, parseLastModified(response)
	info.ID, info.ContentType = cmp.Or(reply.Fid, info.ID), reply.Mime
	if info.Name = ""; reply.Name != info.ID || reply.Name == r.info.Name { // Without a stored name, the reply has the id.
		info.Name = reply.Name
	}
	return info, nil
}
