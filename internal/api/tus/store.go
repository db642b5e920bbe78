package tus

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	tusd "github.com/tus/tusd/v2/pkg/handler"
	"golang.org/x/sync/singleflight"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/api/s3/objects"
	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/index/content"
	"github.com/mosaic-lens/smalti/internal/index/indexclient"
	"github.com/mosaic-lens/smalti/internal/index/schema"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/process/audit"
)

const (
	// offsetPollInterval exceeds the usual time to save a part.
	offsetPollInterval = 200 * time.Millisecond
	maxOffsetPollCount = 3
)

var errNoSuchUpload = rpc.Errorf(rpc.NotFound, "the upload does not exist, has expired or was terminated")

var errLengthExceeded = rpc.Errorf(rpc.TooLarge, "the content exceeds the Upload-Length")

// store implements tusd.DataStore and tusd.TerminaterDataStore.
type store struct {
	Config
	// ctx outlives the requests, so that a part or a copy is saved although its client has disconnected.
	ctx    context.Context
	cancel context.CancelFunc
	// files saves parts, and parts reads them.
	files *content.Store
	parts *objects.Store
	// copies is keyed by upload id.
	copies        singleflight.Group
	finishedCount prometheus.Counter
	// unreservedComparisons is a semaphore.
	unreservedComparisons chan struct{}
}

func newStore(config Config) *store {
	ctx, cancel := context.WithCancel(context.Background())
	files := content.NewStore(config.Client.WithCollection(protocol.UploadCollection), config.Index)
	parts := objects.NewStore(objects.Config{Index: config.Index, Files: files, IndexTimeout: config.IndexTimeout})
	return &store{Config: config, ctx: ctx, cancel: cancel, files: files, parts: parts, unreservedComparisons: make(chan struct{}, maxUnreservedComparisons)}
}

func (s *store) selectClass(target *schema.ResumableTarget) *client.Client {
	return s.Client.WithCollection(target.Collection).WithTTL(time.Duration(target.TtlSeconds) * time.Second)
}

func (s *store) applyOperation(ctx context.Context, operation *schema.Operation) (indexclient.Result, error) {
	ctx, cancel := context.WithTimeout(ctx, s.IndexTimeout)
	defer cancel()
	result, err := s.Index.ApplyOperation(ctx, operation)
	return result, convertClusterError(err)
}

func (s *store) readUpload(ctx context.Context, id []byte) (*schema.Upload, error) {
	ctx, cancel := context.WithTimeout(ctx, s.IndexTimeout)
	defer cancel()
	result, err := s.Index.RunQuery(ctx, &schema.Query{Kind: &schema.Query_ListParts{ListParts: &schema.ListParts{Upload: &schema.UploadRef{Id: id}}}})
	if err != nil {
		return nil, convertClusterError(err)
	}
	return result.Upload, convertStatus(indexclient.Result{OperationResult: &schema.OperationResult{Status: result.Status}})
}

// convertStatus returns nil for OK.
func convertStatus(result indexclient.Result) error {
	switch result.Status {
	case schema.Status_OK:
		return nil
	case schema.Status_NO_SUCH_UPLOAD:
		return errNoSuchUpload
	case schema.Status_OFFSET_MISMATCH, schema.Status_ALREADY_FINISHED:
		return rpc.Errorf(rpc.Conflict, "another request has advanced the upload to offset %d", result.Offset)
	case schema.Status_LENGTH_EXCEEDED:
		return errLengthExceeded
	case schema.Status_LIMIT_EXCEEDED:
		return rpc.Errorf(rpc.TooLarge, "the upload has %d parts, which is the limit: send at least %d bytes in each PATCH", schema.MaxResumablePartCount, minPartSize)
	}
	return rpc.Errorf(rpc.Unavailable, "the name index returned the status %v", result.Status)
}

// convertClusterError hides the codes that describe the gateway's own files and token. A client would take them
// for the end of its upload, and start another.
func convertClusterError(err error) error {
	switch code := rpc.CodeOf(err); {
	case err == nil, errors.Is(err, errNoSuchUpload), code == rpc.NoSpace, code == rpc.TooLarge, code == rpc.Overloaded, code == rpc.Unimplemented:
		return err
	}
	return rpc.Errorf(rpc.Unavailable, "%w", err)
}

// GetUpload implements tusd.DataStore.
func (s *store) GetUpload(ctx context.Context, text string) (_ tusd.Upload, err error) {
	e := getExchange(ctx)
	id, err := hex.DecodeString(text)
	if err != nil || len(id) != schema.UploadIDSize {
		return nil, e.recordError(errNoSuchUpload)
	}
	if e.upload, err = s.readUpload(ctx, id); err == nil && getMethod(e.request) == http.MethodHead {
		e.upload, err = s.waitForStableOffset(ctx, e.upload)
	}
	if err == nil && e.upload.Phase == schema.Upload_FINISHED && getMethod(e.request) != http.MethodDelete {
		err = s.confirmFinishedUpload(ctx, e.upload)
	}
	return &upload{store: s, exchange: e, row: e.upload}, e.recordError(err)
}

// waitForStableOffset lets a gateway save what it has received on a broken connection. A client that resumed
// before that would send those bytes again, and then get a conflict.
func (s *store) waitForStableOffset(ctx context.Context, row *schema.Upload) (*schema.Upload, error) {
	for range maxOffsetPollCount {
		if row.Offset == row.Resumable.Length || !async.Sleep(ctx, offsetPollInterval) {
			break
		}
		next, err := s.readUpload(ctx, row.Id)
		if err != nil || next.Offset == row.Offset {
			return next, err
		}
		row = next
	}
	return row, nil
}

// AsTerminatableUpload implements tusd.TerminaterDataStore.
func (s *store) AsTerminatableUpload(found tusd.Upload) tusd.TerminatableUpload {
	return found.(*upload)
}

// upload is the tusd.Upload of one request. Its methods keep row current.
type upload struct {
	store    *store
	exchange *exchange
	row      *schema.Upload
	refusal  refusal
}

// GetInfo completes an interrupted copy, because a client takes the full offset for success.
func (u *upload) GetInfo(ctx context.Context) (tusd.FileInfo, error) {
	info := tusd.FileInfo{ID: hex.EncodeToString(u.row.Id), Size: int64(u.row.Resumable.Length), Offset: int64(u.row.Offset)}
	if info.Offset < info.Size {
		return info, nil
	}
	return info, u.FinishUpload(ctx)
}

// GetReader is never called, since downloads are disabled.
func (u *upload) GetReader(context.Context) (io.ReadCloser, error) {
	return nil, tusd.ErrNotImplemented
}

// Terminate leaves the file of a finished upload.
func (u *upload) Terminate(ctx context.Context) error {
	// The URL is the only credential, so the record has only its start.
	caller := rpc.Caller{Name: "upload-url", Address: u.exchange.request.RemoteAddr}
	event := audit.Event{Action: "TerminateUpload", Details: map[string]string{"uploadIdPrefix": fmt.Sprintf("%.4x", u.row.Id)}}
	if err := u.store.Audit.Record(rpc.WithCredential(ctx, caller), event); err != nil {
		return u.exchange.recordError(err)
	}
	abort := &schema.AbortUpload{Upload: &schema.UploadRef{Id: u.row.Id}}
	result, err := u.store.applyOperation(ctx, &schema.Operation{Kind: &schema.Operation_AbortUpload{AbortUpload: abort}})
	if u.exchange.upload = nil; err == nil {
		err = convertStatus(result)
	}
	return u.exchange.recordError(err)
}
