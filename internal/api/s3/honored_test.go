package s3

import (
	"crypto/md5"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/s3client"
)

// prepareRequest stores /photos/cat, and returns a request for the route that succeeds without further headers.
func prepareRequest(g *testGateway, key routeKey) (target, body string) {
	g.expectSuccess("PUT", "/photos/cat", "cat")
	target = map[resourceKind]string{onService: "/", onBucket: "/photos", onObject: "/photos/cat"}[key.kind] + "?" + key.subresource
	switch key.subresource {
	case "uploadId":
		target += "=" + g.expectSuccess("POST", "/photos/cat?uploads", "").GetElement("UploadId")
		g.expectSuccess("PUT", target+"&partNumber=1", "dog")
		if key.method == http.MethodPut {
			target += "&partNumber=1"
		}
		body = formatCompletion("dog")
	case "delete":
		body = "<Delete><Object><Key>cat</Key></Object></Delete>"
	case "tagging":
		body = "<Tagging><TagSet/></Tagging>"
	case "cors":
		body = formatCORSRules("*")
	}
	return target, body
}

// getETag reads the header as the handler spells it, since the recorder does not canonicalize names.
func getETag(response *s3client.Response) string {
	return map[string][]string(response.Header)["ETag"][0]
}

func TestNoRouteIgnoresAFalseConditionOrDigest(t *testing.T) {
	const pastDate = "Tue, 3 Jun 2008 11:05:30 GMT"
	for _, header := range [][2]string{
		{"If-Match", `"other"`}, {"If-Unmodified-Since", pastDate}, {"If-Unmodified-Since", "yesterday"},
		{"x-amz-if-match-size", "99"}, {"x-amz-if-match-last-modified-time", pastDate}, {"x-amz-if-later-condition", "1"},
		{"x-amz-copy-source-if-match", `"other"`}, {"x-amz-copy-source-if-unmodified-since", pastDate},
		{"x-amz-copy-source-if-modified-since", "yesterday"}, {"x-amz-copy-source-range", "bytes=98-99"}, {"x-amz-mp-object-size", "99"},
		{"Content-MD5", "AAAAAAAAAAAAAAAAAAAAAA=="}, {"x-amz-checksum-crc32", "AAAAAQ=="}, {"x-amz-content-sha256", strings.Repeat("0", 64)},
	} {
		for key := range routes {
			for _, copyHeaders := range [][]string{nil, {"x-amz-copy-source", "photos/cat", "x-amz-metadata-directive", "REPLACE"}} {
				g := newBackend(t).newGateway()
				target, body := prepareRequest(g, key)
				response, err := g.SendRequest(t.Context(), key.method, target, []byte(body), append(copyHeaders, header[0], header[1])...)
				require.NoError(t, err)
				isCopy := key == routeKey{http.MethodPut, onObject, ""} && copyHeaders != nil
				describesObject := header[0] == "Content-MD5" && (isCopy || key == routeKey{http.MethodPost, onObject, "uploads"})
				if isAccepted := response.Status < http.StatusBadRequest; isAccepted != describesObject {
					t.Errorf("%s %s %q with %q got %d", key.method, target, copyHeaders, header, response.Status)
				}
			}
		}
	}
}

func TestTrueConditionsAndDigestsAreAccepted(t *testing.T) {
	g := newBackend(t).newGateway()
	etag := getETag(g.expectSuccess("PUT", "/photos/cat", "cat"))
	g.expectSuccess("GET", "/photos/cat?attributes", "", "x-amz-object-attributes", "ETag", "If-Match", etag)
	g.expectCode("PreconditionFailed", "GET", "/photos/cat?attributes", "", "x-amz-object-attributes", "ETag", "If-Match", "other")
	require.Equal(t, http.StatusNotModified, g.expectSuccess("GET", "/photos/cat?attributes", "", "x-amz-object-attributes", "ETag", "If-None-Match", etag).Status)
	g.expectSuccess("GET", "/photos", "", "If-None-Match", etag, "Content-MD5", "1B2M2Y8AsgTpgAmY7PhCfg==")
	g.expectContent("/photos/cat", "cat", "If-Modified-Since", "0")
	for _, date := range []string{"Tue, 3 Jun 2098 11:05:30 GMT", "Tue, 03 Jun 2098 11:05:30 +0000", "Tue, 03 Jun 2098 11:05:30 UTC", "2098-06-03T11:05:30Z"} {
		g.expectContent("/photos/cat", "cat", "If-Unmodified-Since", date)
		require.Equal(t, http.StatusNotModified, g.expectSuccess("GET", "/photos/cat", "", "If-Modified-Since", date).Status, date)
	}
	g.expectSuccess("PUT", "/photos/copy", "", "x-amz-copy-source", "photos/cat", "x-amz-copy-source-if-match", etag, "x-amz-checksum-crc32", "AAAAAA==")
	g.expectSuccess("DELETE", "/photos/cat", "", "If-Match", etag, "x-amz-if-match-size", "3")
}

func TestDigestIsNotDisabledByAnotherValue(t *testing.T) {
	g := newBackend(t).newGateway()
	g.expectCode("InvalidRequest", "PUT", "/photos/cat", "3\r\ncat\r\n0\r\nx-amz-checksum-crc32:nl5DqA==\r\n\r\n",
		"x-amz-trailer", "x-amz-checksum-crc32", "x-amz-content-sha256", strings.Repeat("0", 64))
	g.expectCode("InvalidArgument", "PUT", "/photos/cat?x-amz-sdk-checksum-algorithm=CRC32&x-amz-checksum-crc32=AAAAAA%3D%3D", "cat",
		"x-amz-checksum-crc32", "AAAAAQ==")
	g.expectCode("BadDigest", "PUT", "/photos/cat?x-amz-checksum-crc32=AAAAAQ%3D%3D", "cat")
	g.expectCode("InvalidArgument", "PUT", "/photos/cat?x-amz-checksum-crc32=nl5DqA%3D%3D&x-amz-checksum-crc32=zAAAAQ%3D%3D", "cat")
	g.expectCode("NoSuchKey", "GET", "/photos/cat", "")
}

func TestCopyOntoItselfRewritesAMultipartObjectOnlyForAChecksum(t *testing.T) {
	g := newBackend(t).newGateway()
	target, completion := prepareRequest(g, routeKey{http.MethodPost, onObject, "uploadId"})
	g.expectSuccess("POST", target, completion)
	etag := getETag(g.expectContent("/photos/cat", "dog"))
	headers := []string{"x-amz-copy-source", "photos/cat", "x-amz-metadata-directive", "REPLACE", "Content-Type", "video/mp4"}
	g.expectSuccess("PUT", "/photos/cat", "", headers...)
	changed := g.expectContent("/photos/cat", "dog")
	require.Equal(t, etag, getETag(changed))
	require.Equal(t, "video/mp4", changed.Header.Get("Content-Type"))
	g.expectSuccess("PUT", "/photos/cat", "", append(headers, "x-amz-checksum-algorithm", "SHA256")...)
	require.Equal(t, fmt.Sprintf(`"%x"`, md5.Sum([]byte("dog"))), getETag(g.expectContent("/photos/cat", "dog")))
}
