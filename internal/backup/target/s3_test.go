package target

import (
	"crypto/md5"
	"crypto/x509"
	"encoding/base64"
	"io"
	"net/http"
	"net/http/httptest"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestS3WriteHasAChecksumAndNoTrailer(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		assert.NoError(t, err)
		assert.Equal(t, "content", string(body))
		assert.Empty(t, request.Header.Get("X-Amz-Trailer"))
		checksum := md5.Sum(body)
		assert.Equal(t, base64.StdEncoding.EncodeToString(checksum[:]), request.Header.Get("Content-MD5"))
	}))
	defer server.Close()
	options := S3Options{Endpoint: server.URL, AccessKey: "key", SecretKey: "secret", Authorities: x509.NewCertPool()}
	options.Authorities.AddCert(server.Certificate())
	objects, err := Open("s3://bucket", options)
	require.NoError(t, err)
	require.NoError(t, objects.Put(t.Context(), "name", []byte("content")))
}

func TestS3RetriesOutlastARestartOfOneMinute(t *testing.T) {
	objects, err := Open("s3://bucket", S3Options{Endpoint: "http://127.0.0.1:1", AccessKey: "key", SecretKey: "secret"})
	require.NoError(t, err)
	retryer, totalDelay := objects.(*s3Target).client.Options().Retryer, time.Duration(0)
	for attempt := 1; attempt < retryer.MaxAttempts(); attempt++ {
		delay, err := retryer.RetryDelay(attempt, syscall.ECONNREFUSED)
		require.NoError(t, err)
		totalDelay += delay
	}
	require.Greater(t, totalDelay, time.Minute)
}
