package s3

import (
	"crypto/md5"
	"fmt"
	"net/url"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/index/schema"
)

func formatCompletion(parts ...string) string {
	text := "<CompleteMultipartUpload>"
	for index, part := range parts {
		text += fmt.Sprintf(`<Part><PartNumber>%d</PartNumber><ETag>"%x"</ETag></Part>`, index+1, md5.Sum([]byte(part)))
	}
	return text + "</CompleteMultipartUpload>"
}

// createUpload returns the target of a new multipart upload.
func (g *testGateway) createUpload(path string) string {
	return path + "?uploadId=" + g.expectSuccess("POST", path+"?uploads", "").GetElement("UploadId")
}

func TestCopiesOutliveTheFileOfTheirSource(t *testing.T) {
	b := newBackend(t)
	g := b.newGateway()
	g.expectSuccess("PUT", "/photos/source", "cat")
	var sourceID string
	for sourceID = range b.files {
	}
	g.expectSuccess("PUT", "/photos/copy", "", "x-amz-copy-source", "photos/source")
	upload := g.createUpload("/photos/video")
	g.expectSuccess("PUT", upload+"&partNumber=1", "", "x-amz-copy-source", "photos/source")
	g.expectSuccess("POST", upload, formatCompletion("cat"))

	g.expectSuccess("DELETE", "/photos/source", "")
	delete(b.files, sourceID)
	g.expectContent("/photos/copy", "cat")
	g.expectContent("/photos/video", "cat")
}

// The HTTP server closes a connection whose body is shorter than its Content-Length.
func TestMissingPartTruncatesTheDownloadAndFailsTheCopy(t *testing.T) {
	b := newBackend(t)
	g := b.newGateway()
	upload, parts := g.createUpload("/photos/video"), []string{strings.Repeat("a", schema.MinPartSize), "last"}
	for index, part := range parts {
		g.expectSuccess("PUT", fmt.Sprint(upload, "&partNumber=", index+1), part)
	}
	g.expectSuccess("POST", upload, formatCompletion(parts...))
	for id, data := range b.files {
		if string(data) == parts[1] {
			delete(b.files, id)
		}
	}
	require.Equal(t, strconv.Itoa(len(parts[0]+parts[1])), g.expectContent("/photos/video", parts[0]).Header.Get("Content-Length"))
	g.expectCode("ServiceUnavailable", "GET", "/photos/video?partNumber=2", "")
	g.expectCode("ServiceUnavailable", "PUT", "/photos/copy", "", "x-amz-copy-source", "photos/video")
	g.expectCode("NoSuchKey", "GET", "/photos/copy", "")
}

func TestResponsesOmitTheChunkedEncoding(t *testing.T) {
	g := newBackend(t).newGateway()
	for encoding, expected := range map[string][]string{"aws-chunked": nil, "aws-chunked, gzip": {"gzip"}, "gzip,aws-chunked": {"gzip"}} {
		g.expectSuccess("PUT", "/photos/a", "3\r\ncat\r\n0\r\n\r\n", "x-amz-content-sha256", unsignedChunks, "Content-Encoding", encoding)
		require.Equal(t, expected, g.expectContent("/photos/a", "cat").Header["Content-Encoding"], encoding)
		require.Equal(t, expected, g.expectSuccess("HEAD", "/photos/a", "").Header["Content-Encoding"], encoding)
	}
}

func TestChunksAreDecodedWithoutAStreamingPayloadHash(t *testing.T) {
	g := newBackend(t).newGateway()
	headers := []string{"x-amz-content-sha256", "UNSIGNED-PAYLOAD", "Content-Encoding", "aws-chunked", "x-amz-decoded-content-length", "3"}
	for _, body := range []string{"3\r\ncat\r\n0\r\n\r\n", "cat"} {
		g.expectSuccess("PUT", "/photos/a", body, headers...)
		g.expectContent("/photos/a", "cat")
	}
	g.expectCode("IncompleteBody", "PUT", "/photos/a", "2\r\nca\r\n0\r\n\r\n", headers...)
}

func TestOnlyTheLastPageOfAListingIsComplete(t *testing.T) {
	g, expected := newBackend(t).newGateway(), []string{"p/x/1", "p/x/2", "p/xy/3"}
	for _, key := range append([]string{"p/w", "p/y"}, expected...) {
		g.expectSuccess("PUT", "/photos/"+key, "")
	}
	for pageSize := 1; pageSize <= len(expected)+1; pageSize++ {
		for _, listing := range []string{"", "list-type=2&"} {
			var keys []string
			for position := ""; len(keys) < len(expected); {
				page := g.expectSuccess("GET", fmt.Sprintf("/photos?%sprefix=p%%2Fx&max-keys=%d%s", listing, pageSize, position), "")
				require.NotEmpty(t, page.ListElements("Key"))
				keys = append(keys, page.ListElements("Key")...)
				require.Equal(t, strconv.FormatBool(len(keys) < len(expected)), page.GetElement("IsTruncated"))
				if position = "&marker=" + url.QueryEscape(keys[len(keys)-1]); listing != "" {
					position = "&continuation-token=" + url.QueryEscape(page.GetElement("NextContinuationToken"))
				}
			}
			require.Equal(t, expected, keys)
		}
	}
}
