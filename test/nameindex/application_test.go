// Package nameindex tests "smalti index" in clusters of processes, through the layers that a gateway uses.
package nameindex

import (
	"context"
	"crypto/md5"
	"encoding/json"
	"errors"
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/index/content"
	"github.com/mosaic-lens/smalti/internal/index/indexclient"
	"github.com/mosaic-lens/smalti/internal/index/indexrpc"
	"github.com/mosaic-lens/smalti/internal/index/schema"
	"github.com/mosaic-lens/smalti/test/cluster"
)

const waitTimeout = time.Minute

// startCluster shortens the settings, and with them the interval of archiving, to fractions of a second.
func startCluster(t *testing.T) *cluster.Cluster {
	return cluster.Start(t, cluster.Options{MetadataNodeCount: 3, VolumeServerCount: 3, HasIndex: true, ExtraArguments: []string{"--garbage-delay=1s", "--lifecycle-day=1s", "--gateways=0"}})
}

type application struct {
	t        *testing.T
	ctx      context.Context
	client   *client.Client
	index    *indexclient.Client
	files    *content.Store
	bucketID uint64
}

func newApplication(t *testing.T, c *cluster.Cluster, token string) *application {
	files, err := client.New(client.Config{Addresses: cluster.ListAddresses(c.MetadataNodes), TLS: c.TLS, Token: token})
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 3*waitTimeout)
	a := &application{t: t, ctx: ctx, client: files, index: indexclient.Connect(files.MetadataNodes())}
	a.files = content.NewStore(files.WithCollection(protocol.ObjectCollection), a.index)
	var sender sync.WaitGroup
	sender.Go(func() { a.index.Run(ctx) })
	t.Cleanup(func() {
		cancel()
		sender.Wait()
		_ = files.Close()
	})
	return a
}

func (a *application) applyOperation(operation *schema.Operation) indexclient.Result {
	result, err := a.index.ApplyOperation(a.ctx, operation)
	require.NoError(a.t, err)
	require.Equal(a.t, schema.Status_OK, result.Status)
	return result
}

func (a *application) createBucket() {
	a.bucketID = a.applyOperation(&schema.Operation{Kind: &schema.Operation_CreateBucket{CreateBucket: &schema.CreateBucket{Name: "photos"}}}).Id
}

func (a *application) saveFile(text string) content.File {
	file, err := a.files.SaveFile(a.ctx, strings.NewReader(text))
	require.NoError(a.t, err)
	return file
}

func (a *application) putObject(name, text string) content.File {
	file, sum := a.saveFile(text), md5.Sum([]byte(text))
	put := &schema.PutObject{BucketId: a.bucketID, Name: name, Content: &schema.Content{FileId: file.ID, Size: uint64(file.Size), Md5: sum[:]}}
	a.applyOperation(&schema.Operation{Kind: &schema.Operation_PutObject{PutObject: put}})
	return file
}

// getObject returns "" if the name does not exist.
func (a *application) getObject(name string) string {
	result, err := a.index.RunQuery(a.ctx, &schema.Query{Kind: &schema.Query_GetObject{GetObject: &schema.GetObject{BucketId: a.bucketID, Name: name}}})
	require.NoError(a.t, err)
	if result.Status == schema.Status_NO_SUCH_OBJECT {
		return ""
	}
	require.Equal(a.t, schema.Status_OK, result.Status)
	body, err := a.files.OpenRange(a.ctx, result.Object.FileId, 0, int64(result.Object.Size))
	require.NoError(a.t, err)
	defer body.Close()
	text, err := io.ReadAll(body)
	require.NoError(a.t, err)
	return string(text)
}

func (a *application) waitUntilDeleted(file content.File) {
	cluster.WaitUntil(a.t, waitTimeout, "the file is deleted", func() bool {
		body, err := a.files.OpenRange(a.ctx, file.ID, 0, file.Size)
		if err == nil {
			_ = body.Close()
		}
		return errors.Is(err, content.ErrFileMissing)
	})
}

// runAudit also requires the exit code that the report implies.
func runAudit(t *testing.T, c *cluster.Cluster) *indexrpc.AuditResponse {
	output, exitErr := c.NewCommand("admin", "index", "audit", "--json").Output()
	report := new(indexrpc.AuditResponse)
	require.NoError(t, protojson.Unmarshal(output, report), "exit: %v", exitErr)
	require.Equal(t, report.LostFileCount+report.OrphanCount > 0, exitErr != nil)
	return report
}

func listRestorePoints(t *testing.T, c *cluster.Cluster) (points []string) {
	var records []struct{ RestorePoint string }
	require.NoError(t, json.Unmarshal(c.RunCommand("admin", "index", "restore-points", "--json"), &records))
	for _, record := range records {
		points = append(points, record.RestorePoint)
	}
	return points
}

func requireFailure(t *testing.T, c *cluster.Cluster, expectedText string, arguments ...string) {
	t.Helper()
	output, err := c.NewCommand(arguments...).CombinedOutput()
	require.Error(t, err, "%s", output)
	require.Contains(t, string(output), expectedText)
}
