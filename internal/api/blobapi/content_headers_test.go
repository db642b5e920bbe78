package blobapi

import (
	"compress/gzip"
	"crypto/md5"
	"encoding/base64"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// getUploadCode reads an upload whose file may have 7 bytes, and returns the code of its error.
func getUploadCode(body string, header http.Header) rpc.Code {
	request := httptest.NewRequest(http.MethodPost, "/", strings.NewReader(body))
	request.Header = header
	handler := &Handler{Buffers: bufferpool.NewBudget(bufferpool.Unlimited), MaxFileSize: 7, ClientTimeout: time.Minute}
	content, err := (&Upload{Request: request, handler: handler, writer: httptest.NewRecorder()}).OpenContent()
	if err == nil {
		_, err = io.ReadAll(content)
	}
	return rpc.CodeOf(err)
}

func TestSizeLimitAppliesAfterDecompression(t *testing.T) {
	for content, expected := range map[string]rpc.Code{"1234567": 0, "12345678": rpc.TooLarge} {
		var body strings.Builder
		writer := gzip.NewWriter(&body)
		_, _ = io.WriteString(writer, content) // Close reports a failure.
		require.NoError(t, writer.Close())
		require.Equal(t, expected, getUploadCode(body.String(), http.Header{"Content-Encoding": {"gzip"}}), content)
	}
}

func TestChecksumsOfTheRequestAndThePartBothCount(t *testing.T) {
	encodeMD5 := func(content string) string {
		checksum := md5.Sum([]byte(content))
		return base64.StdEncoding.EncodeToString(checksum[:])
	}
	for stated, expected := range map[[2]string]rpc.Code{{"a", "a"}: 0, {"b", "a"}: rpc.InvalidArgument, {"a", "b"}: rpc.InvalidArgument} {
		header := http.Header{"Content-Type": {"multipart/form-data; boundary=b"}, "Content-Md5": {encodeMD5(stated[0])}}
		require.Equal(t, expected, getUploadCode(formatPart("filename=a\r\nContent-MD5: "+encodeMD5(stated[1]), "a")+"--b--", header), stated)
	}
}
