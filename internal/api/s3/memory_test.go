package s3

import (
	"context"
	"fmt"
	"runtime"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/api/s3/objects"
	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
	"github.com/mosaic-lens/smalti/internal/index/indexclient"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

// hookedIndex makes a backend safe for concurrent use, and calls afterCall before it returns a result.
type hookedIndex struct {
	mutex     sync.Mutex
	backend   *backend
	afterCall func()
}

func (i *hookedIndex) RunQuery(ctx context.Context, query *schema.Query) (*schema.QueryResult, error) {
	defer i.afterCall()
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.backend.RunQuery(ctx, query)
}

func (i *hookedIndex) ApplyOperations(ctx context.Context, operations ...*schema.Operation) ([]indexclient.Result, error) {
	defer i.afterCall()
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.backend.ApplyOperations(ctx, operations...)
}

func (b *backend) newHookedGateway(afterCall func()) *testGateway {
	return b.newGatewayWith(objects.Config{Index: &hookedIndex{backend: b, afterCall: afterCall}, Files: b, IndexTimeout: time.Minute})
}

func formatCORSRules(origin string) string {
	return "<CORSConfiguration><CORSRule><AllowedOrigin>" + origin + "</AllowedOrigin><AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>"
}

func TestConcurrentRequestsApplyNoExpiredCORSRules(t *testing.T) {
	for _, latency := range []time.Duration{time.Millisecond, 900 * time.Millisecond, 3 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			b := newBackend(t)
			g, other := b.newHookedGateway(func() { time.Sleep(latency) }), b.newGateway()
			other.expectSuccess("PUT", "/photos?cors", formatCORSRules("old"))
			var requests sync.WaitGroup
			requests.Go(func() { g.expectSuccess("HEAD", "/photos", "", "Origin", "old") })
			synctest.Wait() // The gateway's query has read the old rules.
			other.expectSuccess("PUT", "/photos?cors", formatCORSRules("new"))
			time.Sleep(1001 * time.Millisecond)
			for range 6 {
				requests.Go(func() {
					response := g.expectSuccess("GET", "/photos", "", "Origin", "new")
					assert.Equal(t, "new", response.Header.Get("Access-Control-Allow-Origin"), "with a latency of %v", latency)
				})
			}
			requests.Wait()
		})
	}
}

func TestRevokedKeyMaySendNoBodyToAnIdleGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBackend(t)
		g := b.newHookedGateway(func() { time.Sleep(time.Millisecond) })
		g.expectSuccess("HEAD", "/photos", "")
		b.applyBatch(&schema.Operation{Kind: &schema.Operation_DeleteAccessKey{DeleteAccessKey: &schema.DeleteAccessKey{Id: "admin"}}})
		time.Sleep(time.Minute)
		var requests sync.WaitGroup
		for range 6 {
			requests.Go(func() { g.expectCode("InvalidAccessKeyId", "POST", "/photos?delete", "a malformed document") })
		}
		requests.Wait()
	})
}

func TestCachedBucketConfigurationsCountAndExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newBackend(t).newGateway()
		budget := g.handler.config.UploadBuffers
		var rules strings.Builder
		for index := range 1000 {
			fmt.Fprintf(&rules, "<Rule><ID>%d</ID><Status>Enabled</Status><Filter/><Expiration><Days>1</Days></Expiration></Rule>", index)
		}
		g.expectSuccess("PUT", "/photos?lifecycle", "<LifecycleConfiguration>"+rules.String()+"</LifecycleConfiguration>")
		g.expectSuccess("HEAD", "/photos", "")
		require.Greater(t, budget.GetUsedBytes(), int64(200_000))
		time.Sleep(2 * time.Second)
		require.Zero(t, budget.GetUsedBytes())

		require.NoError(t, budget.Reserve(48<<20, bufferpool.ShareRequest))
		defer budget.Unreserve(48 << 20)
		g.expectSuccess("HEAD", "/photos", "")
		require.EqualValues(t, 48<<20, budget.GetUsedBytes())
	})
}

func TestAttributesOfAnElementTakeBoundedMemory(t *testing.T) {
	g := newBackend(t).newGateway()
	for _, body := range []string{
		"<Delete" + strings.Repeat(` a=""`, 800_000) + "/>",
		"<Delete>" + strings.Repeat("<a"+strings.Repeat(` a=""`, 1000)+"/>", 800) + "</Delete>",
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		g.expectCode("MalformedXML", "POST", "/photos?delete", body)
		runtime.ReadMemStats(&after)
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(5*len(body)))
	}
}

func TestDecodedDocumentsAndLongListingsCount(t *testing.T) {
	b := newBackend(t)
	var g *testGateway
	var usedBytes int64
	g = b.newHookedGateway(func() { usedBytes = max(usedBytes, g.handler.config.UploadBuffers.GetUsedBytes()) })
	var deletions strings.Builder
	for index := range 1000 {
		key := fmt.Sprint(strings.Repeat("k", 1000), index)
		g.expectSuccess("PUT", "/photos/"+key, "")
		deletions.WriteString("<Object><Key>" + key + "</Key></Object>")
	}
	budget := g.handler.config.UploadBuffers
	const otherBytes = 64<<20 - listingMemory/2
	require.NoError(t, budget.Reserve(otherBytes, bufferpool.ShareRequest))
	g.expectSuccess("GET", "/photos?max-keys=10", "")
	g.expectCode("SlowDown", "GET", "/photos", "")
	budget.Unreserve(otherBytes)

	usedBytes = 0
	g.expectSuccess("POST", "/photos?delete", "<Delete>"+deletions.String()+"</Delete>")
	require.Greater(t, usedBytes, int64(4*deletions.Len()))
}
