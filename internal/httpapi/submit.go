package httpapi

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/auth"
	"github.com/mosaic-lens/smalti/internal/rpc"
)

const (
	// A body up to maxReplayedSize is buffered, so that it can be sent again. A larger one is streamed.
	maxReplayedSize = 1 << 20
	// maxSubmitCount bounds the memory of those buffers.
	maxSubmitCount = 1024
	// maxAssignCount is how many file ids a submit tries.
	maxAssignCount = 2
)

// Assignment is a new file id and what is needed to upload it.
type Assignment struct {
	FileID string
	// Token is the result of auth.Authority.IssueUploadToken.
	Token string
	// Replicas are tried in order.
	Replicas []Location
}

// SubmitHandler serves POST /submit: it assigns a file id and forwards the body to a replica.
// It checks the method, the token and the parameters itself.
type SubmitHandler struct {
	Auth *auth.Authority
	// Client is node.Environment.HTTP.
	Client *http.Client
	// Assign returns one new file id.
	Assign func(ctx context.Context) (Assignment, error)

	activeCount, abandonedCount atomic.Int32
}

type uploadReply struct {
	Name string `json:"name"`
	Size int64  `json:"size"`
	ETag string `json:"eTag"`
}

type submitReply struct {
	ETag     string `json:"eTag"`
	FileID   string `json:"fid"`
	FileName string `json:"fileName"`
	FileURL  string `json:"fileUrl"`
	Size     int64  `json:"size"`
}

func (h *SubmitHandler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if !RequireMethod(w, r, http.MethodPost) {
		return
	}
	reply, err := h.submitFile(w, r)
	if err != nil {
		WriteError(w, err)
		return
	}
	WriteJSON(w, r, http.StatusCreated, reply)
}

// submission is what the attempts of one submit share. A hedged attempt may outlive the handler, so it
// holds no part of the request except remainder, which only one attempt at a time reads.
type submission struct {
	client *http.Client
	scheme string
	header http.Header
	size   int64
	prefix []byte
	// remainder is nil if prefix is the whole body.
	remainder *streamedBody
}

// forwardedHeaders describe the content. So do SeaweedFS's "Seaweed-" headers.
var forwardedHeaders = []string{"Content-Type", "Content-Md5", "Content-Encoding", "Content-Disposition", "Content-Range"}

func (h *SubmitHandler) submitFile(w http.ResponseWriter, r *http.Request) (reply submitReply, err error) {
	if err := h.Auth.Authorize(r, auth.ScopeAPI); err != nil {
		return reply, err
	}
	if _, err := ParseQuery(r); err != nil {
		return reply, err
	}
	if err := CheckBodyLength(r); err != nil {
		return reply, err
	}
	defer h.activeCount.Add(-1)
	if h.activeCount.Add(1) > maxSubmitCount {
		return reply, rpc.Errorf(rpc.Unavailable, "overloaded: %d submits are in progress", maxSubmitCount)
	}
	s := &submission{client: h.Client, scheme: GetScheme(r), header: make(http.Header), size: r.ContentLength}
	for name, values := range r.Header {
		if slices.Contains(forwardedHeaders, name) || strings.HasPrefix(name, "Seaweed-") {
			s.header[name] = slices.Clone(values)
		}
	}
	body := &streamedBody{source: r.Body, controller: http.NewResponseController(w)}
	if s.prefix, err = io.ReadAll(io.LimitReader(body, maxReplayedSize+1)); err != nil {
		return reply, err
	}
	upload := s.uploadBuffered
	if len(s.prefix) > maxReplayedSize {
		s.remainder, upload = body, s.uploadStreamed
	}
	for range maxAssignCount {
		var assignment Assignment
		if assignment, err = h.Assign(r.Context()); err != nil {
			return reply, err
		}
		if reply, err = upload(r.Context(), assignment); !needsNewID(err) {
			break
		}
		h.abandonID(s.scheme, assignment)
		if body.isConsumed {
			break
		}
	}
	return reply, err
}

// needsNewID reports whether an upload that failed at all replicas of its id may succeed with another.
func needsNewID(err error) bool { return isRetryable(err) || rpc.CodeOf(err) == rpc.Sealed }

// uploadBuffered may send the body to several replicas, which is safe: they save the same content once.
func (s *submission) uploadBuffered(ctx context.Context, assignment Assignment) (submitReply, error) {
	return hedgeReplicas(ctx, assignment.Replicas, func(ctx context.Context, replica Location) (submitReply, error) {
		return s.forwardUpload(ctx, assignment, replica, bytes.NewReader(s.prefix))
	})
}

// uploadStreamed can send the body only once, so it first finds a replica that answers.
func (s *submission) uploadStreamed(ctx context.Context, assignment Assignment) (submitReply, error) {
	replica, err := hedgeReplicas(ctx, assignment.Replicas, func(ctx context.Context, replica Location) (Location, error) {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, s.scheme+"://"+replica.URL+"/healthz", nil)
		if err != nil {
			return replica, err
		}
		return replica, ExchangeJSON(s.client, request, "", new(struct{}))
	})
	if err != nil {
		return submitReply{}, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	reader := &attemptReader{body: s.remainder, watchdog: time.AfterFunc(StallTimeout, cancel)}
	reply, err := s.forwardUpload(ctx, assignment, replica, io.MultiReader(bytes.NewReader(s.prefix), reader))
	reader.detach()
	if readErr := s.remainder.err; err != nil && readErr != nil && !errors.Is(readErr, io.EOF) {
		return reply, readErr
	}
	return reply, err
}

func (s *submission) forwardUpload(ctx context.Context, assignment Assignment, replica Location, body io.Reader) (submitReply, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, s.scheme+"://"+replica.URL+"/"+assignment.FileID, body)
	if err != nil {
		return submitReply{}, err
	}
	request.Header = s.header.Clone()
	if s.remainder != nil {
		request.ContentLength = s.size
	}
	var reply uploadReply
	err = ExchangeJSON(s.client, request, assignment.Token, &reply)
	if rpc.CodeOf(err) == rpc.Unauthenticated {
		// The token is ours, not the caller's: the replica has a wrong clock or lacks the key.
		err = rpc.Errorf(rpc.Unavailable, "%w", err)
	}
	return submitReply{
		ETag: reply.ETag, FileID: assignment.FileID, FileName: reply.Name, FileURL: replica.PublicURL + "/" + assignment.FileID, Size: reply.Size,
	}, err
}
