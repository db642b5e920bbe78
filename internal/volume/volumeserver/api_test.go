package volumeserver

import (
	"bytes"
	"compress/gzip"
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"io"
	"math"
	"mime"
	"mime/multipart"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/net/auth"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const (
	formType    = "multipart/form-data; boundary=B"
	formEnd     = "--B--\r\n"
	formField   = "--B\r\nContent-Disposition: form-data; name=caption\r\n\r\na caption\r\n"
	sampleText  = "0123456789abcdefghij"
	sampleETag  = `"c40ad636"`
	fileHeaders = "Content-Disposition: form-data; name=file; filename=a.jpg\r\nContent-Type: image/jpeg"
)

func formatPart(headers, content string) string {
	return "--B\r\n" + headers + "\r\n\r\n" + content + "\r\n"
}

func formatMD5(content string) string {
	sum := md5.Sum([]byte(content))
	return base64.StdEncoding.EncodeToString(sum[:])
}

func compress(content []byte) string {
	var compressed strings.Builder
	writer := gzip.NewWriter(&compressed)
	_, _ = writer.Write(content)
	_ = writer.Close()
	return compressed.String()
}

// hideLength makes a client send the body without Content-Length.
func hideLength(content []byte) io.Reader { return io.MultiReader(bytes.NewReader(content)) }

func (c *testCluster) requireNothingStored(id fileid.ID) {
	c.t.Helper()
	for _, server := range c.replicas {
		server.get(id).expect(http.StatusNotFound, "never saved")
		_, err := server.getStore().Stat(id.Key())
		require.ErrorIs(c.t, err, storage.ErrNotFound)
	}
}

func TestEverySizeRoundTripsOnEveryReplica(t *testing.T) {
	c := startCluster(t)
	sizes := []int{0, 1, 16 << 10, 16<<10 + 1, protocol.MaxInlineSize, protocol.MaxInlineSize + 1, 1 << 20, largeSize}
	for index, size := range sizes {
		content := makeContent(byte(index), size)
		form := formatPart(fileHeaders, string(content)) + formEnd
		coordinator := c.replicas[index%3]
		ids := []fileid.ID{c.assign(), c.assign(), c.assign()}
		expected := fmt.Sprintf(`"size":%d,`, size)
		coordinator.put(ids[0], content).expect(http.StatusCreated, expected)
		coordinator.send(http.MethodPut, ids[1].String(), hideLength(content)).expect(http.StatusCreated, expected)
		coordinator.send(http.MethodPost, ids[2].String(), strings.NewReader(form), "Content-Type", formType).expect(http.StatusCreated, expected)
		for _, id := range ids {
			for _, server := range c.replicas {
				server.get(id).expectContent(content)
			}
		}
	}
	for _, server := range c.replicas {
		c.waitUntil("released memory", func() bool { return server.uploadBuffers.GetUsedBytes() == 0 })
	}
}

func TestAllThreeCopiesAreVerifiedWithoutLookups(t *testing.T) {
	c := startCluster(t)
	content := makeContent(1, smallSize)
	id := c.save(content)
	c.waitForHolders(id, 3)
	for _, server := range c.replicas {
		server.get(id).expectContent(content)
	}
	require.Zero(t, c.metadata.getCallCount("LookupFiles"))
	require.Equal(t, 1, c.metadata.getCallCount("Commit"))
}

func TestUploadForms(t *testing.T) {
	c := startCluster(t)
	for name, upload := range map[string]struct {
		method, suffix, body string
		headers              []string
		expectedName         string
		expectedType         string
	}{
		"raw with a type":     {"PUT", "", sampleText, []string{"Content-Type", "image/png"}, "", "image/png"},
		"curl's default type": {"POST", "", sampleText, []string{"Content-Type", "application/x-www-form-urlencoded"}, "", "text/plain; charset=utf-8"},
		"name in a header":    {"PUT", "", sampleText, []string{"Content-Disposition", `inline; filename="é.png"`}, "é.png", "image/png"},
		"Content-MD5":         {"PUT", "?fsync=true", sampleText, []string{"Content-MD5", formatMD5(sampleText)}, "", "text/plain; charset=utf-8"},
		"gzip":                {"PUT", ".txt", compress([]byte(sampleText)), []string{"Content-Encoding", "GZIP"}, "", "text/plain; charset=utf-8"},
		"file between fields": {"POST", "", formField + formatPart(fileHeaders, sampleText) + formField + formEnd, []string{"Content-Type", formType}, "a.jpg", "image/jpeg"},
		"no final line break": {"POST", "", formatPart(fileHeaders, sampleText) + "--B--", []string{"Content-Type", formType}, "a.jpg", "image/jpeg"},
		"LF line breaks":      {"POST", "", strings.ReplaceAll(formatPart(fileHeaders, sampleText), "\r", "") + "--B--", []string{"Content-Type", formType}, "a.jpg", "image/jpeg"},
		"part without a name": {"POST", "", formatPart("Content-Disposition: form-data; name=file\r\nContent-Type: image/gif", sampleText) + formEnd, []string{"Content-Type", formType}, "", "image/gif"},
	} {
		id := c.assign()
		response := c.a.send(upload.method, id.String()+upload.suffix, strings.NewReader(upload.body), upload.headers...)
		response.expect(http.StatusCreated, `"size":20,"eTag":`+sampleETag)
		require.Equal(t, sampleETag, response.Header.Get("Etag"), name)
		response = c.b.get(id).expectContent([]byte(sampleText))
		_, parameters, _ := mime.ParseMediaType(response.Header.Get("Content-Disposition"))
		require.Equal(t, upload.expectedName, parameters["filename"], name)
		require.Equal(t, upload.expectedType, response.Header.Get("Content-Type"), name)
	}
}

func TestBadUploadsNameTheCauseAndStoreNothing(t *testing.T) {
	c := startCluster(t, func(config *Config) { config.MaxFileSize = 1 << 20 })
	id := c.assign()
	large := string(makeContent(1, 1<<20))
	file := formatPart(fileHeaders, sampleText)
	for _, upload := range []struct {
		suffix, body string
		headers      []string
		status       int
		cause        string
	}{
		{"?ttl=3m", sampleText, nil, 400, "parameter ttl"},
		{"", sampleText, []string{"Content-MD5", formatMD5("other")}, 400, "but the content has the MD5"},
		{"", large, []string{"Content-MD5", formatMD5("other")}, 400, "but the content has the MD5"},
		{"", sampleText, []string{"Content-MD5", "abc"}, 400, "not 16 bytes in base64"},
		{"", sampleText, []string{"Seaweed-Owner", "alice"}, 400, "header Seaweed-Owner is not supported"},
		{"", sampleText, []string{"Content-Range", "bytes 0-19/40"}, 400, "header Content-Range is not supported"},
		{"", sampleText, []string{"Content-Encoding", "br"}, 400, "use gzip or none"},
		{"", compress([]byte(sampleText))[:30], []string{"Content-Encoding", "gzip"}, 400, "truncated"},
		{"", compress(make([]byte, 2<<20)), []string{"Content-Encoding", "gzip"}, 413, "limit of 1048576 bytes"},
		{"", file + formEnd, []string{"Content-Type", "multipart/form-data"}, 400, "no multipart boundary"},
		{"", formEnd, []string{"Content-Type", formType}, 400, "no part"},
		{"", file, []string{"Content-Type", formType}, 400, "truncated"},
		{"", file + "--B", []string{"Content-Type", formType}, 400, "truncated"},
		{"", formField + "--B\r\n" + fileHeaders, []string{"Content-Type", formType}, 400, "truncated"},
		{"", file + "--B\r\n", []string{"Content-Type", formType}, 400, "truncated"},
		{"", formField + formatPart("Content-Disposition: form-data; name=file", sampleText) + formEnd, []string{"Content-Type", formType}, 400, "several parts"},
		{"", formatPart("Content-Disposition: form-data; name=file", large) + formField + formEnd, []string{"Content-Type", formType}, 400, "several parts"},
		{"", file + file + formEnd, []string{"Content-Type", formType}, 400, "second file"},
		{"", formatPart(fileHeaders+"\r\nContent-MD5: "+formatMD5("other"), sampleText) + formEnd, []string{"Content-Type", formType}, 400, "MD5"},
		{"", formatPart(fileHeaders, large+"x") + formEnd, []string{"Content-Type", formType}, 413, "limit of 1048576 bytes"},
	} {
		c.a.send(http.MethodPost, id.String()+upload.suffix, strings.NewReader(upload.body), upload.headers...).expect(upload.status, upload.cause)
	}
	c.a.send(http.MethodPut, id.String(), hideLength([]byte(large+"x"))).expect(413, "limit of 1048576 bytes")
	c.a.beginPut(id, 1<<20+1, nil).readResponse().expect(413, "limit of 1048576 bytes")
	for _, size := range []int{smallSize, 1 << 20} {
		truncated := c.a.beginPut(id, size, []byte(large[:size-1]))
		require.NoError(t, truncated.conn.CloseWrite())
		truncated.readResponse().expect(400, "truncated body")
	}
	c.requireNothingStored(id)
	c.b.put(id, []byte(large)).expect(http.StatusCreated, "")
}

func TestUploadThatMayBePartialIsRefused(t *testing.T) {
	c := startCluster(t)
	id := c.assign()
	for request, cause := range map[string]string{
		"HTTP/1.0\r\n\r\nx": "needs Content-Length",
		"HTTP/1.0\r\nTransfer-Encoding: chunked\r\n\r\n1\r\nx\r\n0\r\n\r\n":                  "needs Content-Length",
		"HTTP/1.1\r\nHost: test\r\nContent-Range: bytes 0-0/2\r\nContent-Length: 1\r\n\r\nx": "Content-Range is not supported",
	} {
		c.a.beginRequest("POST /"+id.String()+" "+request).readResponse().expect(http.StatusBadRequest, cause)
	}
	c.requireNothingStored(id)
	c.a.beginRequest("PUT /"+id.String()+" HTTP/1.0\r\nContent-Length: 0\r\n\r\n").readResponse().expect(http.StatusCreated, `"size":0`)
}

func TestUploadReplyHasTheModificationTime(t *testing.T) {
	forEachSize(t, func(t *testing.T, size int) {
		c := startCluster(t)
		id := c.assign()
		reply := c.a.put(id, makeContent(1, size)).expect(http.StatusCreated, "")
		require.Equal(t, c.a.get(id).expect(http.StatusOK, "").Header["Last-Modified"], reply.Header["Last-Modified"])
	})
}

func TestIDsThatWereNotAssigned(t *testing.T) {
	c := startCluster(t)
	var id fileid.ID
	c.metadata.update(func() { id = c.metadata.grant(2) })
	content := []byte(sampleText)
	for _, suffix := range []string{"", "_1"} {
		c.a.send(http.MethodPut, id.String()+suffix, bytes.NewReader(content)).expect(http.StatusCreated, "")
	}
	forged, widened, elsewhere := id, id, id
	forged.MAC++
	widened.BatchCount, widened.BatchIndex = 3, 2
	elsewhere.Volume++
	for path, expected := range map[string]struct {
		readStatus, writeStatus int
		cause                   string
	}{
		"7,xyz":            {400, 400, "malformed file id"},
		id.String() + "_2": {400, 400, "batch index 2"},
		forged.String():    {404, 400, "never assigned"},
		widened.String():   {404, 400, "never assigned"},
		elsewhere.String(): {404, 404, "volume 8 does not exist"},
	} {
		c.a.send(http.MethodGet, path, nil).expect(expected.readStatus, expected.cause)
		c.a.send(http.MethodPut, path, strings.NewReader("other")).expect(expected.writeStatus, expected.cause)
		c.a.send(http.MethodDelete, path, nil).expect(expected.writeStatus, expected.cause)
	}
	c.b.get(id).expectContent(content)
	c.a.send(http.MethodPatch, id.String(), nil).expect(http.StatusMethodNotAllowed, "PATCH")
}

func TestReadURLDoesNotPermitWrites(t *testing.T) {
	c := startCluster(t)
	c.authority.SetKeys([]*auth.Key{auth.GenerateKey()})
	id, other, content := c.assign(), c.assign(), []byte(sampleText)
	expiry := time.Now().Add(time.Hour)
	uploadToken := "Bearer " + c.authority.IssueUploadToken(id.Volume, id.BaseKey, expiry)

	c.a.put(id, content).expect(http.StatusUnauthorized, "token")
	require.Equal(t, rpc.Unauthenticated, rpc.CodeOf(<-c.a.startPut(id, content)))
	c.a.put(other, content, "Authorization", uploadToken).expect(http.StatusForbidden, "another file id")
	c.a.put(id, content, "Authorization", uploadToken).expect(http.StatusCreated, "")
	c.a.delete(id).expect(http.StatusUnauthorized, "token")
	c.a.delete(id, "Authorization", uploadToken).expect(http.StatusForbidden, "scope")
	c.a.send(http.MethodGet, "status", nil).expect(http.StatusUnauthorized, "token")
	c.b.get(id).expectContent(content)
	c.a.delete(id, "Authorization", "Bearer "+c.authority.IssueToken(auth.ScopeAPI, expiry)).expect(http.StatusAccepted, "")
}

func TestURLFormsAndHeaders(t *testing.T) {
	c := startCluster(t)
	id := c.assign()
	c.a.send(http.MethodPost, id.String(), strings.NewReader(formatPart(fileHeaders, sampleText)+formEnd), "Content-Type", formType).
		expect(http.StatusCreated, `{"name":"a.jpg","size":20,"eTag":"c40ad636","mime":"image/jpeg","fid":"`+id.String()+`"}`)
	slashed := strings.Replace(id.String(), ",", "/", 1)
	for path, disposition := range map[string]string{
		id.String() + ".png":          "inline; filename=a.jpg",
		id.String() + "_0?dl=true":    "attachment; filename=a.jpg",
		slashed:                       "inline; filename=a.jpg",
		slashed + "/b.html":           "inline; filename=b.html",
		slashed + "/b%0d%0aX-Set:%22": "inline; filename*=utf-8''b%0D%0AX-Set%3A%22",
	} {
		header := c.b.send(http.MethodGet, path, nil).expectContent([]byte(sampleText)).Header
		require.Equal(t, disposition, header.Get("Content-Disposition"))
		require.Equal(t, "image/jpeg", header.Get("Content-Type"))
		require.Equal(t, "no-cache", header.Get("Cache-Control"))
		require.Empty(t, header.Get("Content-Security-Policy"))
	}
	head := c.c.send(http.MethodHead, id.String(), nil).expectContent(nil)
	require.EqualValues(t, 20, head.ContentLength)
	require.Equal(t, sampleETag, head.Header.Get("Etag"))
}

func TestStoredPagesAreSandboxed(t *testing.T) {
	c := startCluster(t)
	page := []byte("<html><script>alert(1)</script>")
	for _, contentType := range []string{"", "text/html", "image/svg+xml", "application/xhtml+xml", "image/png; a=b,text/html"} {
		id := c.assign()
		c.a.put(id, page, "Content-Type", contentType).expect(http.StatusCreated, "")
		header := c.a.get(id).expectContent(page).Header
		require.Equal(t, "sandbox", header.Get("Content-Security-Policy"), contentType)
		require.Equal(t, "nosniff", header.Get("X-Content-Type-Options"))
	}
}

func TestRangesAndConditions(t *testing.T) {
	c := startCluster(t)
	id := c.assign()
	c.c.stop() // So that c serves another replica's copy.
	c.a.put(id, []byte(sampleText)).expect(http.StatusCreated, "")
	c.c.start()
	defer c.metadata.delayCalls("ReportHeld")()
	for _, server := range []*testServer{c.c, c.a} {
		for value, expected := range map[string]string{"2-5": "2345", "-4": "ghij", "15-": "fghij", "18-99": "ij"} {
			require.Equal(t, expected, string(server.get(id, "Range", "bytes="+value).expect(206, "").body))
		}
		for _, value := range []string{"bytes=20-", "bytes=5-2", "bytes=x"} {
			require.Equal(t, "bytes */20", server.get(id, "Range", value).expect(416, "20 bytes").Header.Get("Content-Range"))
		}
		response := server.get(id, "Range", "bytes=0-1,4-5").expect(206, "")
		_, parameters, err := mime.ParseMediaType(response.Header.Get("Content-Type"))
		require.NoError(t, err)
		parts := multipart.NewReader(bytes.NewReader(response.body), parameters["boundary"])
		for _, expected := range []string{"01", "45"} {
			part, err := parts.NextPart()
			require.NoError(t, err)
			content, _ := io.ReadAll(part)
			require.Equal(t, expected, string(content))
		}
		for _, value := range []string{sampleETag, "W/" + sampleETag, "*", `"0", ` + sampleETag} {
			require.Equal(t, sampleETag, server.get(id, "If-None-Match", value).expect(304, "").Header.Get("Etag"))
		}
		server.get(id, "If-Modified-Since", response.Header.Get("Last-Modified")).expect(304, "")
		server.get(id, "If-None-Match", `"0"`).expectContent([]byte(sampleText))
		server.get(id, "If-Match", `"0"`).expect(412, "If-Match")
		server.get(id, "Range", "bytes=2-5", "If-Range", `"0"`).expectContent([]byte(sampleText))
	}
	c.a.delete(id).expect(http.StatusAccepted, "")
	c.b.get(id, "If-None-Match", sampleETag).expect(http.StatusNotFound, "deleted")
}

func TestEveryReplicaAnswersADelete(t *testing.T) {
	c := startCluster(t)
	id := c.assign()
	c.c.stop()
	c.a.put(id, []byte(sampleText)).expect(http.StatusCreated, "")
	c.c.start()
	for _, server := range c.replicas[:2] {
		server.synchronize()
		server.delete(id).expect(http.StatusAccepted, `{"size":20}`)
	}
	c.c.delete(id).expect(http.StatusAccepted, "size")
	c.a.delete(c.assign()).expect(http.StatusAccepted, `{"size":0}`)
}

func TestOtherServersRedirect(t *testing.T) {
	c := startCluster(t)
	other, id := c.addServer(), c.assign()
	for _, method := range []string{http.MethodGet, http.MethodPut, http.MethodDelete} {
		response := other.send(method, id.String()+"?dl=true", nil).expect(http.StatusTemporaryRedirect, "")
		require.Equal(t, "http://"+c.a.address+"/"+id.String()+"?dl=true", response.Header.Get("Location"))
	}
	require.Equal(t, rpc.Misdirected, rpc.CodeOf(<-other.startPut(id, nil)))
}

func TestDroppedVolume(t *testing.T) {
	c := startCluster(t)
	id := c.save([]byte(sampleText))
	c.metadata.update(func() {
		c.metadata.deleteKey(id.Key())
		c.metadata.changeVolume(func(volume *protocol.Volume) { volume.Replicas = nil })
	})
	c.a.get(id).expect(http.StatusNotFound, "deleted")
	c.a.put(id, nil).expect(http.StatusServiceUnavailable, `"code":"sealed"`)
	c.a.delete(id).expect(http.StatusAccepted, "")
	c.a.delete(id, "If-Match", "*").expect(http.StatusAccepted, "")
	c.waitUntil("an erased replica", func() bool { return len(c.a.disks.ListDisks()[0].ListReplicas()) == 0 })
}

func TestProcedures(t *testing.T) {
	c := startCluster(t)
	id, content := c.assign(), makeContent(1, protocol.MaxInlineSize)
	large := makeContent(2, largeSize)
	largeID := c.save(large)
	require.NoError(t, <-c.a.startPut(id, content))
	require.Equal(t, rpc.Conflict, rpc.CodeOf(<-c.b.startPut(id, content[1:])))
	require.Equal(t, rpc.TooLarge, rpc.CodeOf(<-c.a.startPut(c.assign(), large[:protocol.MaxInlineSize+1])))
	get := func(id fileid.ID, offset, length uint64) (*protocol.GetResponse, error) {
		return protocol.Get.Call(t.Context(), c.b.getClient(), &protocol.GetRequest{Id: protocol.EncodeFileID(id), Offset: offset, Length: length})
	}
	for _, read := range []struct {
		id             fileid.ID
		offset, length uint64
		expected       []byte
	}{
		{id, 0, math.MaxUint64, content},
		{id, math.MaxUint64, 1, nil},
		{largeID, 0, math.MaxUint64, nil},
		{largeID, 1<<20 - 5, 10, large[1<<20-5:][:10]},
	} {
		response, err := get(read.id, read.offset, read.length)
		require.NoError(t, err)
		require.True(t, bytes.Equal(read.expected, response.Content), "offset %d", read.offset)
	}
	removed, err := protocol.Remove.Call(t.Context(), c.a.getClient(), protocol.EncodeFileID(largeID))
	require.NoError(t, err)
	require.EqualValues(t, largeSize, removed.Size)
	_, err = get(largeID, 0, 1)
	require.Equal(t, rpc.NotFound, rpc.CodeOf(err))
	_, err = protocol.Get.Call(t.Context(), c.b.getClient(), &protocol.GetRequest{})
	require.Equal(t, rpc.InvalidArgument, rpc.CodeOf(err))
}
