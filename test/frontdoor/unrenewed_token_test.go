package frontdoor

import (
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/net/auth"
)

func TestLateFormWithANameInTheURLAtAGatewayThatCannotRenew(t *testing.T) {
	t.Parallel()
	const remainingTime = 4 * time.Second
	d := newDeployment(t)
	require.NoError(t, os.WriteFile(d.getSetupPath("gateway/api.token"), []byte(d.issueToken("monitor")), 0o600))
	d.start(t)
	id, err := fileid.Parse(d.connectDirectly(t).assign("").FID)
	require.NoError(t, err)
	gateway, form := d.connectToGateway(t), formatForm("late.txt", "content")
	conn := gateway.beginRequest("POST", d.gateway.URL("/"+strings.Replace(id.String(), ",", "/", 1)+"/late.txt"), fmt.Sprintf(
		"Authorization: Bearer %s\r\nContent-Type: multipart/form-data; boundary=BOUNDARY\r\nContent-Length: %d\r\n", d.issueEndingToken(t, id, remainingTime), len(form)))
	time.Sleep(remainingTime + time.Second)
	_, _ = io.WriteString(conn, form) // The reply has the cause.
	result := gateway.receiveReply(conn)
	require.Equal(t, 201, result.StatusCode, result.body)
	require.Contains(t, result.body, "late.txt")
}

func TestFieldsOutlastTheFileDeadlineAtAGatewayThatCannotRenew(t *testing.T) {
	t.Parallel()
	d := newDeployment(t)
	require.NoError(t, os.WriteFile(d.getSetupPath("gateway/api.token"), []byte(d.issueToken("monitor")), 0o600))
	d.start(t)
	field := "--BOUNDARY\r\nContent-Disposition: form-data; name=field\r\n\r\n" + strings.Repeat("#", 20<<10) + "\r\n"
	gateway, rest := d.connectToGateway(t), field+formatForm("late.txt", "content")
	for statedContent, expectedStatus := range map[string]int{"content": 201, "other content": 400} {
		f, checksum := d.connectDirectly(t).assign(""), md5.Sum([]byte(statedContent))
		id, err := fileid.Parse(f.FID)
		require.NoError(t, err)
		token := d.issueEndingToken(t, id, time.Minute+2*time.Second)
		conn := gateway.beginRequest("POST", d.gateway.URL("/"+f.FID), fmt.Sprintf(
			"Authorization: Bearer %s\r\nContent-Type: multipart/form-data; boundary=BOUNDARY\r\nContent-Length: %d\r\nContent-MD5: %s\r\n",
			token, len(field)+len(rest), base64.StdEncoding.EncodeToString(checksum[:])))
		_, _ = io.WriteString(conn, field) // The reply has the cause.
		time.Sleep(time.Until(auth.GetExpiry(token).Add(auth.MaxClockSkew - time.Minute)))
		_, _ = io.WriteString(conn, rest)
		result := gateway.receiveReply(conn)
		require.Equal(t, expectedStatus, result.StatusCode, result.body)
		if expectedStatus == 201 {
			f.get().expectContent(200, "content")
		} else {
			require.Regexp(t, "put "+f.FID+".*Content-MD5", result.body, "a replica has parsed the form")
			require.Equal(t, 404, f.get().StatusCode)
		}
	}
}

// A raw form cannot be hedged, and a replica of release 0.2.0 parses it with other rules.
func TestGatewayThatCannotRenewParsesAFormAfterItsIDExpires(t *testing.T) {
	t.Parallel()
	d := newDeployment(t)
	require.NoError(t, os.WriteFile(d.getSetupPath("gateway/api.token"), []byte(d.issueToken("monitor")), 0o600))
	d.start(t)
	id, err := fileid.Parse(d.connectDirectly(t).assign("").FID)
	require.NoError(t, err)
	gateway, form := d.connectToGateway(t), "--BOUNDARY\r\nContent-Disposition: form-data; name=ttl\r\n\r\n3m\r\n"+formatForm("late.txt", "content")
	conn := gateway.beginRequest("POST", d.gateway.URL("/"+id.String()), fmt.Sprintf(
		"Authorization: Bearer %s\r\nContent-Type: multipart/form-data; boundary=BOUNDARY\r\nContent-Length: %d\r\n", d.issueEndingToken(t, id, 3*time.Minute), len(form)))
	_, _ = io.WriteString(conn, form) // The reply has the cause.
	result := gateway.receiveReply(conn)
	require.Equal(t, 400, result.StatusCode, result.body)
	require.Contains(t, result.body, "ttl")
	require.NotContains(t, result.body, "put "+id.String(), "a replica has parsed the form")
}
