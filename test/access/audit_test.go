package access

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/net/auth"
	"github.com/mosaic-lens/smalti/test/cluster"
	"github.com/mosaic-lens/smalti/test/s3client"
)

func TestAuditLog(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	s.RunCommand("put", "audit_test.go", "--collection", "stories", "--ttl", "1s")
	application, operator := s.createToken("application"), s.createToken("alice", "--scope", "admin")
	checkFileRecords(s, application)
	secrets := []string{application, operator, s.Token, checkAdminRecords(s, operator), checkS3Records(s, operator)}
	s.waitForRecord(auditRecord{Caller: "system", Action: "ExpireFiles", Collection: "stories"})
	text, _ := s.readAuditLog()
	for _, secret := range secrets {
		require.NotContains(t, string(text), secret)
	}
	checkFailingLog(s, application)
}

func checkFileRecords(s *site, token string) {
	requireDelete := func(expected auditRecord, deleteFile func(id string)) {
		s.t.Helper()
		expected.Action, expected.Collection, expected.File = "DeleteFile", "stories", s.uploadFile("stories")
		deleteFile(expected.File)
		s.requireRecord(expected)
	}
	hash := auth.HashToken(s.Token)
	for token, name := range map[string]string{token: "token:application", s.Token: fmt.Sprintf("token-file:admin:%x", hash[:4])} {
		for _, node := range s.listEntryNodes() {
			expected := auditRecord{Caller: name}
			if node == s.gateway {
				expected.Gateway = "token:gateway"
			}
			requireDelete(expected, func(id string) { s.requireStatus(http.StatusAccepted, token, "DELETE", node.URL("/"+id)) })
		}
		requireDelete(auditRecord{Caller: name}, func(id string) { require.NoError(s.t, s.newClient(token).Delete(s.t.Context(), id)) })
		requireDelete(auditRecord{Caller: name}, func(id string) { s.RunCommand("rm", id, "--token", token) })
	}
	requireDelete(auditRecord{Caller: "token:gateway"}, func(id string) { s.requireStatus(http.StatusAccepted, "", "DELETE", s.gateway.URL("/"+id)) })

	location := s.requireStatus(http.StatusCreated, token, "POST", s.gateway.URL("/files/"), "Tus-Resumable", "1.0.0", "Upload-Length", "100")["location"].(string)
	s.requireStatus(http.StatusNoContent, "", "DELETE", s.gateway.URL(location[strings.Index(location, "/files/"):]), "Tus-Resumable", "1.0.0")
	s.requireRecord(auditRecord{Caller: "upload-url", Action: "TerminateUpload"})
}

func checkAdminRecords(s *site, token string) (readKey string) {
	for action, arguments := range map[string][]string{
		"Pause": {"pause", "compaction"}, "ChangeNamedTokens": {"token", "create", "bob"}, "Finalize": {"finalize"}, "IndexAudit": {"index", "audit"},
	} {
		s.RunCommand(append([]string{"admin", "--token", token}, arguments...)...)
		s.requireRecord(auditRecord{Caller: "token:alice", Action: action})
	}
	readKey = strings.TrimSpace(string(s.RunCommand("admin", "collection", "key", "albums", "--replace", "--token", token)))
	s.requireRecord(auditRecord{Caller: "token:alice", Action: "GetCollection"})
	s.requireRecord(auditRecord{Caller: "token:alice", Action: "ConfigureCollection"})
	return readKey
}

func checkS3Records(s *site, token string) (secretKey string) {
	store := s3client.Client{Endpoint: "http://" + s.gateway.S3Address}
	require.NoError(s.t, json.Unmarshal(s.RunCommand("admin", "access-key", "create", "--id", "cdn", "--json", "--token", token), &store))
	s.requireRecord(auditRecord{Caller: "token:alice", Action: "CreateAccessKey"})
	send := func(method, target, body string) {
		response, err := store.SendRequest(s.t.Context(), method, target, []byte(body))
		require.NoError(s.t, err)
		require.Less(s.t, response.Status, http.StatusMultipleChoices, "%s", response.Body)
	}
	const key = "a\"}\n{\"caller\":\"forged\x1b[2J"
	send("PUT", "/photos", "")
	for _, name := range []string{key, "expiring"} {
		send("PUT", "/photos/"+url.QueryEscape(name), "content")
	}
	send("DELETE", "/photos/"+url.QueryEscape(key), "")
	s.requireRecord(auditRecord{Caller: "access-key:cdn", Action: "DeleteObject", Bucket: "photos", Key: key})
	s.RunCommand("admin", "bucket", "set", "photos", "--public", "--token", token)
	s.requireRecord(auditRecord{Caller: "token:alice", Action: "ConfigureBucket", Bucket: "photos"})
	send("PUT", "/photos?lifecycle", "<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter/><Expiration><Days>1</Days></Expiration></Rule></LifecycleConfiguration>")
	s.requireRecord(auditRecord{Caller: "access-key:cdn", Action: "ConfigureBucket", Bucket: "photos"})
	s.waitForRecord(auditRecord{Caller: "system", Action: "ExpireObject", Bucket: "photos", Key: "expiring"})
	send("PUT", "/empty", "")
	send("DELETE", "/empty", "")
	s.requireRecord(auditRecord{Caller: "access-key:cdn", Action: "DeleteBucket", Bucket: "empty"})
	return store.SecretKey
}

// checkFailingLog shows that a log that cannot be written stops deletes, and neither uploads nor reads.
func checkFailingLog(s *site, token string) {
	directory := filepath.Dir(s.auditPath)
	require.NoError(s.t, os.Rename(directory, directory+".moved"))
	id := s.uploadFile("stories")
	require.Contains(s.t, s.requireStatus(http.StatusServiceUnavailable, token, "DELETE", s.VolumeServers[0].URL("/"+id))["error"], "audit log")
	s.requireStatus(http.StatusOK, "", "GET", s.gateway.URL("/"+id))
	waitForProblem := func(isExpected bool) {
		cluster.WaitUntil(s.t, time.Minute, fmt.Sprint("the status names the audit log: ", isExpected), func() bool {
			output, err := s.runAs(s.Token, "status", "--check")
			return isExpected == (err != nil && strings.Contains(output, "cannot write their audit log"))
		})
	}
	waitForProblem(true)
	require.NoError(s.t, os.Mkdir(directory, 0o700))
	waitForProblem(false)
	s.requireStatus(http.StatusAccepted, token, "DELETE", s.VolumeServers[0].URL("/"+id))
	s.requireRecord(auditRecord{Caller: "token:application", Action: "DeleteFile", Collection: "stories", File: id})
}
