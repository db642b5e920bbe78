package s3

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/api/s3/objects"
	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/index/content"
	"github.com/mosaic-lens/smalti/internal/index/indexclient"
	"github.com/mosaic-lens/smalti/internal/index/memstore"
	"github.com/mosaic-lens/smalti/internal/index/names"
	"github.com/mosaic-lens/smalti/internal/index/schema"
	"github.com/mosaic-lens/smalti/test/s3client"
)

// backend is the index's state machine and a map of files, for one goroutine.
type backend struct {
	// The zero value provides RunLimited.
	client.ClaimingUploader
	t                 testing.TB
	rows              *memstore.Store
	sequence, leaseID uint64
	indexCallCount    int
	files             map[string][]byte
	// afterSave and beforeOpen run once, in the next such call.
	afterSave  func()
	beforeOpen func() error
}

// newBackend has the access key "admin" and the bucket "photos".
func newBackend(t testing.TB) *backend {
	b := &backend{t: t, rows: memstore.New(), files: make(map[string][]byte)}
	b.applyCommand(names.NewNodeReport(0, 1, time.Now()))
	b.leaseID = b.applyCommand(schema.NewCommand(&schema.Command_OpenLease{OpenLease: &schema.OpenLease{}})).LeaseId
	b.replaceAccessKey(&schema.AccessKey{Id: "admin", Secret: "secret"})
	b.applyBatch(&schema.Operation{Kind: &schema.Operation_CreateBucket{CreateBucket: &schema.CreateBucket{Name: "photos"}}})
	return b
}

func (b *backend) applyCommand(command *schema.Command) *schema.Result {
	require.NoError(b.t, command.Check())
	b.sequence++
	result, err := names.Apply(b.rows, b.sequence, command)
	require.NoError(b.t, err)
	require.Equal(b.t, schema.Status_OK, result.Status)
	return result
}

func (b *backend) applyBatch(operations ...*schema.Operation) *schema.Result {
	batch := &schema.Batch{LeaseId: b.leaseID, Number: b.sequence, LowWaterMark: b.sequence, Operations: operations}
	return b.applyCommand(schema.NewCommand(&schema.Command_Batch{Batch: batch}))
}

func (b *backend) replaceAccessKey(key *schema.AccessKey) {
	b.applyBatch(&schema.Operation{Kind: &schema.Operation_DeleteAccessKey{DeleteAccessKey: &schema.DeleteAccessKey{Id: key.Id}}},
		&schema.Operation{Kind: &schema.Operation_CreateAccessKey{CreateAccessKey: key}})
}

func (b *backend) RunQuery(_ context.Context, query *schema.Query) (*schema.QueryResult, error) {
	b.indexCallCount++
	return names.RunQuery(b.rows, query)
}

func (b *backend) ApplyOperations(_ context.Context, operations ...*schema.Operation) (results []indexclient.Result, err error) {
	b.indexCallCount++
	batch := b.applyBatch(operations...)
	for _, result := range batch.Operations {
		results = append(results, indexclient.Result{OperationResult: result, TimeMs: batch.TimeMs})
	}
	return results, nil
}

func (b *backend) SaveFile(_ context.Context, body io.Reader) (content.File, error) {
	data, err := io.ReadAll(body)
	if err != nil {
		return content.File{}, err
	}
	id := schema.EncodeFileID(fileid.ID{Volume: 1, BaseKey: uint32(b.sequence), BatchCount: 1})
	b.applyBatch(&schema.Operation{Kind: &schema.Operation_ClaimFiles{ClaimFiles: &schema.ClaimFiles{FileIds: [][]byte{id}}}})
	b.files[string(id)] = data
	if hook := b.afterSave; hook != nil {
		b.afterSave = nil
		hook()
	}
	return content.File{ID: id, Size: int64(len(data))}, nil
}

func (b *backend) ReleaseFile(file content.File) { delete(b.files, string(file.ID)) }

func (b *backend) OpenRange(_ context.Context, id []byte, offset, length int64) (io.ReadCloser, error) {
	if hook := b.beforeOpen; hook != nil {
		b.beforeOpen = nil
		if err := hook(); err != nil {
			return nil, err
		}
	}
	if length == 0 {
		return http.NoBody, nil
	} else if b.files[string(id)] == nil {
		return nil, content.ErrFileMissing
	}
	return io.NopCloser(bytes.NewReader(b.files[string(id)][offset : offset+length])), nil
}

// testGateway is a handler with caches of its own, and its client.
type testGateway struct {
	s3client.Client
	t       testing.TB
	handler *Handler
}

func (b *backend) newGateway() *testGateway {
	return b.newGatewayWith(objects.Config{Index: b, Files: b, IndexTimeout: time.Minute})
}

func (b *backend) newGatewayWith(config objects.Config) *testGateway {
	budget := bufferpool.NewBudget(64 << 20)
	b.t.Cleanup(func() {
		// Cached bucket configurations expire after a second.
		for deadline := time.Now().Add(10 * time.Second); budget.GetUsedBytes() != 0 && time.Now().Before(deadline); {
			time.Sleep(10 * time.Millisecond)
		}
		require.Zero(b.t, budget.GetUsedBytes(), "memory that was not released")
	})
	config.UploadBuffers = budget
	g := &testGateway{t: b.t, handler: NewHandler(Config{
		Config: config, ReadBuffers: budget, Domains: []string{"localhost", "s3.localhost"}, Logger: slog.New(slog.DiscardHandler),
	})}
	g.Client = s3client.Client{Endpoint: "http://s3.localhost", AccessKey: "admin", SecretKey: "secret", Transport: g}
	return g
}

func (g *testGateway) RoundTrip(r *http.Request) (*http.Response, error) {
	r.Header["Content-Length"] = []string{"present"}
	recorder := httptest.NewRecorder()
	g.handler.ServeHTTP(recorder, r)
	return recorder.Result(), nil
}

// expectCode requires this error code, or success for "".
func (g *testGateway) expectCode(code, method, target, body string, headers ...string) *s3client.Response {
	g.t.Helper()
	response, err := g.SendRequest(g.t.Context(), method, target, []byte(body), headers...)
	require.NoError(g.t, err)
	require.Equal(g.t, code, response.GetElement("Code"), "%s %s %q: %.400s", method, target, headers, response.Body)
	return response
}

func (g *testGateway) expectSuccess(method, target, body string, headers ...string) *s3client.Response {
	g.t.Helper()
	return g.expectCode("", method, target, body, headers...)
}

func (g *testGateway) expectContent(target, expected string, headers ...string) *s3client.Response {
	g.t.Helper()
	response := g.expectSuccess("GET", target, "", headers...)
	require.True(g.t, expected == string(response.Body), "%s %q has %d bytes: %.100q", target, headers, len(response.Body), response.Body)
	return response
}
