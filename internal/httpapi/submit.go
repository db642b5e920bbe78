package httpapi

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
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
	// replayTimeout bounds an attempt with a buffered body, so that a paused replica does not block the submit.
	replayTimeout = 5 * time.Second
	// maxAssignCount is how many file ids a submit tries.
	maxAssignCount = 2
	maxReplySize   = 64 << 10
)

// Location is the address of a replica, as host:port.
type Location struct {
	URL       string `json:"url"`
	PublicURL string `json:"publicUrl"`
}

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

	activeCount atomic.Int32
}

type uploadReply struct {
	Name  string `json:"name"`
	Size  int64  `json:"size"`
	ETag  string `json:"eTag"`
	Error string `json:"error"`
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
	defer h.activeCount.Add(-1)
	if h.activeCount.Add(1) > maxSubmitCount {
		WriteError(w, rpc.Errorf(rpc.Unavailable, "overloaded: %d submits are in progress", maxSubmitCount))
		return
	}
	body, err := h.acceptRequest(w, r)
	if err != nil {
		WriteError(w, err)
		return
	}
	var failure error
	for range maxAssignCount {
		assignment, err := h.Assign(r.Context())
		if err != nil {
			WriteError(w, err)
			return
		}
		for _, replica := range assignment.Replicas {
			status, reply, err := h.forwardUpload(r, body, assignment, replica.URL)
			switch {
			case body.readErr != nil:
				WriteError(w, rpc.Errorf(rpc.InvalidArgument, "truncated body: %v", body.readErr))
				return
			case err != nil:
				failure = err
			case status == http.StatusCreated:
				WriteJSON(w, r, status, submitReply{
					ETag: reply.ETag, FileID: assignment.FileID, FileName: reply.Name,
					FileURL: replica.PublicURL + "/" + assignment.FileID, Size: reply.Size,
				})
				return
			case status == http.StatusServiceUnavailable:
				failure = errors.New(reply.Error)
			default:
				WriteErrorStatus(w, status, reply.Error)
				return
			}
			if body.isConsumed {
				WriteError(w, rpc.Errorf(rpc.Unavailable, "upload to %s failed: %v", replica.URL, failure))
				return
			}
		}
	}
	WriteError(w, rpc.Errorf(rpc.Unavailable, "upload failed at every replica: %v", failure))
}

func (h *SubmitHandler) acceptRequest(w http.ResponseWriter, r *http.Request) (*submitBody, error) {
	if err := h.Auth.Authorize(r, auth.ScopeAPI); err != nil {
		return nil, err
	}
	if _, err := ParseQuery(r); err != nil {
		return nil, err
	}
	source := &stallLimitedReader{body: r.Body, controller: http.NewResponseController(w)}
	prefix, err := io.ReadAll(io.LimitReader(source, maxReplayedSize+1))
	if err != nil {
		return nil, rpc.Errorf(rpc.InvalidArgument, "truncated body: %v", err)
	}
	body := &submitBody{prefix: prefix}
	if len(prefix) > maxReplayedSize {
		body.remainder = source
	}
	return body, nil
}

// submitBody can be sent again until an attempt has read past prefix.
type submitBody struct {
	prefix    []byte
	remainder io.Reader // nil if prefix is the whole body

	isConsumed bool
	readErr    error
}

// forwardedHeaders describe the content. So do SeaweedFS's "Seaweed-" headers.
var forwardedHeaders = []string{"Content-Type", "Content-Md5", "Content-Encoding", "Content-Disposition"}

func (h *SubmitHandler) forwardUpload(r *http.Request, body *submitBody, assignment Assignment, address string) (int, uploadReply, error) {
	ctx := r.Context()
	var reader io.Reader = bytes.NewReader(body.prefix)
	if body.remainder == nil {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, replayTimeout)
		defer cancel()
	} else {
		remainder := &remainderReader{body: body}
		defer remainder.detach()
		reader = io.MultiReader(reader, remainder)
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, GetScheme(r)+"://"+address+"/"+assignment.FileID, reader)
	if err != nil {
		return 0, uploadReply{}, err
	}
	if body.remainder != nil {
		request.ContentLength = r.ContentLength
	}
	for name, values := range r.Header {
		if slices.Contains(forwardedHeaders, name) || strings.HasPrefix(name, "Seaweed-") {
			request.Header[name] = slices.Clone(values)
		}
	}
	if assignment.Token != "" {
		request.Header.Set("Authorization", "Bearer "+assignment.Token)
	}
	response, err := h.Client.Do(request)
	if err != nil {
		return 0, uploadReply{}, err
	}
	defer response.Body.Close()
	var reply uploadReply
	err = json.NewDecoder(io.LimitReader(response.Body, maxReplySize)).Decode(&reply)
	return response.StatusCode, reply, err
}

// remainderReader gives one attempt access to the client's body. http.Transport may still read after
// Do has returned, and such a read must not take bytes from the next attempt or outlive the handler.
type remainderReader struct {
	mu   sync.Mutex
	body *submitBody // nil once detached
}

func (r *remainderReader) Read(buffer []byte) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.body == nil {
		return 0, io.ErrClosedPipe
	}
	r.body.isConsumed = true
	size, err := r.body.remainder.Read(buffer)
	if err != nil && err != io.EOF {
		r.body.readErr = err
	}
	return size, err
}

func (r *remainderReader) detach() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.body = nil
}

// stallLimitedReader lets a body take any time, as long as it makes progress.
type stallLimitedReader struct {
	body       io.Reader
	controller *http.ResponseController
	hasEnded   bool
}

func (r *stallLimitedReader) Read(buffer []byte) (int, error) {
	if r.hasEnded {
		return 0, io.EOF
	}
	_ = r.controller.SetReadDeadline(time.Now().Add(StallTimeout)) // A closed connection fails the read too.
	size, err := r.body.Read(buffer)
	r.hasEnded = err == io.EOF
	return size, err
}
