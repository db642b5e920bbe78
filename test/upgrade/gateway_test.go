package upgrade

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/cluster"
	"github.com/mosaic-lens/smalti/test/s3client"
)

// generateContent repeats size and a newline, so that an archive is small.
func generateContent(size int) string { return strings.Repeat(fmt.Sprintln(size), size/2+1)[:size] }

// gateway sends the requests of an application, without retries.
type gateway struct {
	*cluster.Node
	t *testing.T
}

// sendRequest fails unless the reply has expectedStatus. headers alternates names and values.
func (g gateway) sendRequest(expectedStatus int, method, target, body string, headers ...string) (*s3client.Response, error) {
	response, err := (&s3client.Client{Endpoint: g.URL("")}).SendRequest(g.t.Context(), method, target, []byte(body), headers...)
	if err == nil && response.Status != expectedStatus {
		err = fmt.Errorf("%s %s at %s: status %d, expected %d: %.300s", method, target, g.Name(), response.Status, expectedStatus, response.Body)
	}
	return response, err
}

func (g gateway) requireStatus(expectedStatus int, method, target, body string, headers ...string) *s3client.Response {
	g.t.Helper()
	response, err := g.sendRequest(expectedStatus, method, target, body, headers...)
	require.NoError(g.t, err)
	return response
}

func (g gateway) checkContent(id, expected string) error {
	response, err := g.sendRequest(http.StatusOK, http.MethodGet, "/"+id, "")
	if err == nil && string(response.Body) != expected {
		return fmt.Errorf("GET %s at %s: the %d bytes differ from the %d that were saved", id, g.Name(), len(response.Body), len(expected))
	}
	return err
}

func (g gateway) submitFile(query, content string, headers ...string) (id string, err error) {
	response, err := g.sendRequest(http.StatusCreated, http.MethodPost, "/submit?"+query, content, headers...)
	if err != nil {
		return "", err
	}
	var reply struct{ FID string }
	err = json.Unmarshal(response.Body, &reply)
	return reply.FID, err
}

func (g gateway) saveFile(query, content string, headers ...string) string {
	g.t.Helper()
	id, err := g.submitFile(query, content, headers...)
	require.NoError(g.t, err)
	return id
}

func (g gateway) requirePrivateFile(id, expected string) {
	g.t.Helper()
	g.requireStatus(http.StatusUnauthorized, http.MethodGet, "/"+id, "")
	var reply struct{ Auth string }
	require.NoError(g.t, json.Unmarshal(g.requireStatus(http.StatusOK, http.MethodGet, "/dir/lookup?read=yes&fileId="+id, "").Body, &reply))
	require.NoError(g.t, g.checkContent(id+"?jwt="+reply.Auth, expected))
}

func (g gateway) waitUntilExpired(id string) {
	cluster.WaitUntil(g.t, waitTimeout, id+" has expired", func() bool {
		_, err := g.sendRequest(http.StatusNotFound, http.MethodGet, "/"+id, "")
		return err == nil
	})
}

// beginResumableUpload sends the first half of content, and returns the path of the upload.
func (g gateway) beginResumableUpload(content string) string {
	g.t.Helper()
	response := g.requireStatus(http.StatusCreated, http.MethodPost, "/files/", content[:len(content)/2],
		"Tus-Resumable", "1.0.0", "Upload-Length", fmt.Sprint(len(content)), "Content-Type", "application/offset+octet-stream")
	location, err := url.Parse(response.Header.Get("Location"))
	require.NoError(g.t, err)
	return location.Path
}

// finishResumableUpload sends the second half of content, and reads the file.
func (g gateway) finishResumableUpload(path, content string) {
	g.t.Helper()
	response := g.requireStatus(http.StatusNoContent, http.MethodPatch, path, content[len(content)/2:],
		"Tus-Resumable", "1.0.0", "Upload-Offset", fmt.Sprint(len(content)/2), "Content-Type", "application/offset+octet-stream")
	require.NoError(g.t, g.checkContent(response.Header.Get("Smalti-File-Id"), content))
}

func (g gateway) runFileLifecycle(content string) error {
	id, err := g.submitFile("", content)
	if err != nil {
		return err
	}
	if err := g.checkContent(id, content); err != nil {
		return err
	}
	if _, err := g.sendRequest(http.StatusAccepted, http.MethodDelete, "/"+id, ""); err != nil {
		return err
	}
	_, err = g.sendRequest(http.StatusNotFound, http.MethodGet, "/"+id, "")
	return err
}

// startGatewayLoad saves, reads and deletes files through each gateway. One failed request fails the test.
func startGatewayLoad(t *testing.T, gateways ...gateway) (stop func()) {
	var workers sync.WaitGroup
	stopped := make(chan struct{})
	for _, g := range gateways {
		workers.Go(func() {
			for fileCount := 1; assert.NoError(t, g.runFileLifecycle(generateContent(fileCount%5000))); fileCount++ {
				select {
				case <-stopped:
					t.Logf("%s has saved, read and deleted %d files", g.Name(), fileCount)
					return
				case <-t.Context().Done():
					return
				case <-time.After(20 * time.Millisecond):
				}
			}
		})
	}
	return sync.OnceFunc(func() {
		close(stopped)
		workers.Wait()
	})
}

// bucket is the S3 bucket "photos".
type bucket struct {
	client *s3client.Client
	t      *testing.T
}

// openBucket takes the output of "smalti admin access-key create".
func (g gateway) openBucket(accessKey string) bucket {
	fields := strings.FieldsFunc(accessKey, func(r rune) bool { return r == '=' || r == '\n' })
	getValue := func(name string) string { return fields[slices.Index(fields, name)+1] }
	return bucket{&s3client.Client{Endpoint: "http://" + g.S3Address, AccessKey: getValue("AWS_ACCESS_KEY_ID"), SecretKey: getValue("AWS_SECRET_ACCESS_KEY")}, g.t}
}

func (b bucket) requireStatus(expectedStatus int, method, target, body string) *s3client.Response {
	b.t.Helper()
	response, err := b.client.SendRequest(b.t.Context(), method, "/photos"+target, []byte(body))
	require.NoError(b.t, err)
	require.Equal(b.t, expectedStatus, response.Status, "%s %s: %.300s", method, target, response.Body)
	return response
}

func (b bucket) requireObject(key, expected string) {
	b.t.Helper()
	isEqual := string(b.requireStatus(http.StatusOK, http.MethodGet, "/"+key, "").Body) == expected
	require.True(b.t, isEqual, "content of %s", key)
}
