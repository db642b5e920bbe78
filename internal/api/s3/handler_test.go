package s3

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/api/s3/s3xml"
	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

func TestSmallRequestsCallTheIndexOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBackend(t)
		g := b.newGateway()
		g.expectSuccess("PUT", "/photos/cat", "old")
		b.indexCallCount = 0
		g.expectSuccess("PUT", "/photos/cat", "new")
		g.Endpoint = "http://photos.S3.localhost:8333"
		g.expectContent("/cat", "new")
		require.Equal(t, 2, b.indexCallCount)
	})
}

func TestCachedAccessKeyDecidesNothing(t *testing.T) {
	b := newBackend(t)
	g := b.newGateway()
	g.expectSuccess("PUT", "/photos/cat", "cat")
	b.replaceAccessKey(&schema.AccessKey{Id: "admin", Secret: "secret", IsReadOnly: true})
	for _, request := range [][2]string{{"PUT", "/photos/cat"}, {"DELETE", "/photos/cat"}, {"POST", "/photos/cat?uploads"}, {"DELETE", "/photos/cat?tagging"},
		{"POST", "/photos?delete"}, {"DELETE", "/photos?cors"}, {"DELETE", "/photos"}, {"PUT", "/videos"}} {
		g.expectCode("AccessDenied", request[0], request[1], "dog")
	}
	require.Len(t, b.files, 1)

	b.replaceAccessKey(&schema.AccessKey{Id: "admin", Secret: "secret", BucketNames: []string{"videos"}})
	g.expectSuccess("PUT", "/videos", "")
	g.expectCode("AccessDenied", "PUT", "/videos/cat", "", "x-amz-copy-source", "photos/cat")
	require.Equal(t, []string{"videos"}, g.expectSuccess("GET", "/?max-buckets=1", "").ListElements("Name"))

	b.replaceAccessKey(&schema.AccessKey{Id: "admin", Secret: "second"})
	g.expectCode("SignatureDoesNotMatch", "GET", "/videos", "")
	b.replaceAccessKey(&schema.AccessKey{Id: "admin", Secret: "third"})
	g.SecretKey = "third"
	g.expectContent("/photos/cat", "cat")
}

func TestPutRacesWithDeleteBucket(t *testing.T) {
	b := newBackend(t)
	g, other := b.newGateway(), b.newGateway()
	b.afterSave = func() {
		other.expectSuccess("DELETE", "/photos", "")
		other.expectSuccess("PUT", "/photos", "")
	}
	g.expectSuccess("PUT", "/photos/cat", "cat")
	other.expectContent("/photos/cat", "cat")
	other.expectSuccess("DELETE", "/photos/cat", "")
	clear(b.files)
	b.afterSave = func() { other.expectSuccess("DELETE", "/photos", "") }
	g.expectCode("NoSuchBucket", "PUT", "/photos/cat", "cat")
	require.Empty(t, b.files)
}

func TestPublicBucketAllowsOnlyDownloads(t *testing.T) {
	b := newBackend(t)
	g := b.newGateway()
	g.expectSuccess("PUT", "/photos/cat", "cat", "Content-Type", "image/png")
	g.expectSuccess("PUT", "/photos/page", "<script>", "Content-Type", "image/svg+xml")
	require.Equal(t, "sandbox", g.expectContent("/photos/cat?response-content-type=text/html", "cat").Header.Get("Content-Security-Policy"))
	g.AccessKey = ""
	g.expectCode("AccessDenied", "GET", "/photos/missing", "")
	found, err := b.RunQuery(t.Context(), &schema.Query{Kind: &schema.Query_GetBucket{GetBucket: &schema.GetBucket{Name: "photos"}}})
	require.NoError(t, err)
	b.applyBatch(&schema.Operation{Kind: &schema.Operation_ConfigureBucket{ConfigureBucket: &schema.ConfigureBucket{BucketId: found.Bucket.Id, IsPublic: new(true)}}})
	owner := b.newGateway()
	owner.expectCode("NotImplemented", "PUT", "/photos?acl", "", "x-amz-acl", "private")
	require.Contains(t, string(owner.expectSuccess("GET", "/photos?acl", "").Body), "AllUsers")
	require.Empty(t, g.expectContent("/photos/cat?v", "cat").Header.Get("Content-Security-Policy"))
	require.Equal(t, "sandbox", g.expectContent("/photos/page", "<script>").Header.Get("Content-Security-Policy"))
	g.expectCode("NoSuchKey", "GET", "/photos/missing", "")
	g.expectCode("InvalidRequest", "GET", "/photos/cat?response-content-type=text/html", "")
	g.expectCode("AccessDenied", "PUT", "/photos/cat", "dog")
	g.expectCode("AccessDenied", "DELETE", "/photos/cat", "")
	for _, target := range []string{"/", "/photos", "/photos?uploads", "/photos?cors", "/photos/cat?tagging"} {
		g.expectCode("AccessDenied", "GET", target, "")
	}
}

func TestReadsRaceWithOverwrites(t *testing.T) {
	b := newBackend(t)
	g, other := b.newGateway(), b.newGateway()
	overwriteBeforeOpen := func(content string) {
		b.beforeOpen = func() error {
			clear(b.files)
			other.expectSuccess("PUT", "/photos/cat", content, "x-amz-tagging", "content="+content)
			return nil
		}
	}
	g.expectSuccess("PUT", "/photos/cat", "first")
	overwriteBeforeOpen("second")
	g.expectContent("/photos/cat", "ond", "Range", "bytes=-3")

	overwriteBeforeOpen("third")
	g.expectSuccess("PUT", "/photos/cat", "", "x-amz-copy-source", "/photos/cat", "x-amz-metadata-directive", "REPLACE", "Content-Type", "image/png")
	require.Equal(t, "image/png", g.expectContent("/photos/cat", "third").Header.Get("Content-Type"))
	require.Equal(t, "third", g.expectSuccess("GET", "/photos/cat?tagging", "").GetElement("Value"))

	b.afterSave = func() { other.expectSuccess("PUT", "/photos/cat", "fourth") }
	g.expectSuccess("PUT", "/photos/cat", "", "x-amz-copy-source", "/photos/cat", "x-amz-checksum-algorithm", "SHA512")
	g.expectContent("/photos/cat", "fourth")

	b.beforeOpen = func() error { return fmt.Errorf("get 7,0123456789abcdef: %w", client.ErrUnavailable) }
	require.NotContains(t, string(g.expectCode("ServiceUnavailable", "GET", "/photos/cat", "").Body), "0123456789abcdef")
	clear(b.files)
	g.expectCode("ServiceUnavailable", "GET", "/photos/cat", "")
}

func TestRefusedRequestsChangeNothing(t *testing.T) {
	b := newBackend(t)
	g := b.newGateway()
	g.expectSuccess("PUT", "/photos/cat", "cat")
	for _, test := range [][3]string{
		{"BadDigest", "Content-MD5", "AAAAAAAAAAAAAAAAAAAAAA=="}, {"BadDigest", "x-amz-checksum-crc32", "AAAAAA=="},
		{"XAmzContentSHA256Mismatch", "x-amz-content-sha256", strings.Repeat("0", 64)}, {"InvalidRequest", "x-amz-checksum-crc16", "AAA="},
		{"PreconditionFailed", "If-None-Match", "*"}, {"PreconditionFailed", "If-Match", `""`},
		{"NotImplemented", "x-amz-server-side-encryption", "AES256"}, {"NotImplemented", "x-amz-object-lock-mode", "COMPLIANCE"},
		{"NotImplemented", "x-amz-write-offset-bytes", "3"}, {"NotImplemented", "Content-Range", "bytes 3-5/6"},
		{"MetadataTooLarge", "x-amz-meta-a", strings.Repeat("a", 2048)},
	} {
		for _, size := range []int{3, 8<<20 + 1} {
			g.expectCode(test[0], "PUT", "/photos/cat", strings.Repeat("x", size), test[1], test[2])
		}
	}
	truncated, err := g.NewRequest(t.Context(), http.MethodPut, "/photos/cat", []byte("dog"))
	require.NoError(t, err)
	truncated.Body = io.NopCloser(strings.NewReader("do"))
	response, err := g.ExchangeRequest(truncated)
	require.NoError(t, err)
	require.Equal(t, "IncompleteBody", response.GetElement("Code"))

	for _, target := range []string{"/photos/cat?retention", "/photos/cat?laterOperation", "/photos/cat?versionId=3", "/photos?policy", "/photos?versioning"} {
		g.expectCode("NotImplemented", "PUT", target, "dog")
		g.expectCode("NotImplemented", "DELETE", target, "")
	}
	g.expectCode("InvalidRequest", "PUT", "/photos/cat?partNumber=1", "dog")
	g.expectCode("NoSuchUpload", "DELETE", "/photos/cat?uploadId=", "")
	const deletion = "<Delete><Object><Key>cat</Key></Object>"
	g.expectCode("MalformedXML", "POST", "/photos?delete", deletion)
	g.expectCode("BadDigest", "POST", "/photos?delete", deletion+"</Delete>", "x-amz-checksum-crc32", "AAAAAA==")
	g.expectCode("MaxMessageLengthExceeded", "POST", "/photos?delete", deletion+"</Delete>"+strings.Repeat(" ", s3xml.MaxDocumentSize))
	g.expectContent("/photos/cat", "cat")
	require.Len(t, b.files, 1)
}

func TestChunkedBodyWithTrailer(t *testing.T) {
	g := newBackend(t).newGateway()
	headers := []string{"x-amz-content-sha256", unsignedChunks, "x-amz-trailer", "x-amz-checksum-crc32", "Content-Encoding", "aws-chunked,gzip"}
	const body = "4\r\n1234\r\n5\r\n56789\r\n0\r\n"
	g.expectCode("BadDigest", "PUT", "/photos/a", body+"x-amz-checksum-crc32:AAAAAA==\r\n\r\n", headers...)
	g.expectCode("MalformedTrailerError", "PUT", "/photos/a", body+"\r\n", headers...)
	g.expectCode("NoSuchKey", "GET", "/photos/a", "")
	g.expectSuccess("PUT", "/photos/a", body+"x-amz-checksum-crc32:y/Q5Jg==\r\n\r\n", headers...)
	require.Subset(t, g.expectContent("/photos/a", "123456789", "x-amz-checksum-mode", "ENABLED").Header,
		http.Header{"Content-Encoding": {"gzip"}, "x-amz-checksum-crc32": {"y/Q5Jg=="}})
	require.NotContains(t, g.expectContent("/photos/a", "23", "x-amz-checksum-mode", "ENABLED", "Range", "bytes=1-2").Header, "x-amz-checksum-crc32")
}

func TestMultipartUploadWithGapsAndALatePart(t *testing.T) {
	b := newBackend(t)
	g := b.newGateway()
	upload := "/photos/video?uploadId=" + g.expectSuccess("POST", "/photos/video?uploads", "").GetElement("UploadId")
	parts, completion := []string{strings.Repeat("a", schema.MinPartSize), strings.Repeat("b", schema.MinPartSize), ""}, "<CompleteMultipartUpload>"
	for index, part := range parts {
		g.expectSuccess("PUT", fmt.Sprint(upload, "&partNumber=", 10*index+5), part)
		completion += fmt.Sprintf("<Part><PartNumber>%d</PartNumber><ETag>%s</ETag></Part>", 10*index+5, g.expectSuccess("GET", upload, "").ListElements("ETag")[index])
	}
	completion += "</CompleteMultipartUpload>"
	g.expectCode("InvalidRequest", "POST", upload, completion, "x-amz-mp-object-size", "1")
	b.afterSave = func() { g.expectSuccess("POST", upload, completion) }
	g.expectCode("NoSuchUpload", "PUT", upload+"&partNumber=25", "late")
	require.Len(t, b.files, 2)
	g.expectCode("NoSuchUpload", "DELETE", upload, "")
	g.expectContent("/photos/video", parts[0]+parts[1])
	g.expectContent("/photos/video", "abb", "Range", fmt.Sprintf("bytes=%d-%d", schema.MinPartSize-1, schema.MinPartSize+1))
	for index, part := range parts {
		g.expectContent(fmt.Sprint("/photos/video?partNumber=", index+1), part)
	}
	g.expectSuccess("PUT", "/photos/video", "replaced")
	g.expectSuccess("POST", upload, completion)
	g.expectContent("/photos/video", "replaced")
}

func TestMemoryLimitRefusesRequests(t *testing.T) {
	g := newBackend(t).newGateway()
	budget := g.handler.config.UploadBuffers
	require.NoError(t, budget.Reserve(40<<20, bufferpool.ShareRequest))
	defer budget.Unreserve(64 << 20)
	photo := strings.Repeat("0123456", 1<<18)
	g.expectSuccess("PUT", "/photos/cat", photo)
	g.expectContent("/photos/cat", photo)
	require.NoError(t, budget.Reserve(24<<20, bufferpool.ShareRequest))
	require.Equal(t, "1", g.expectCode("SlowDown", "PUT", "/photos/cat", photo).Header.Get("Retry-After"))
}
