package frontdoor

import (
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/api/httpapi"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/meta/scheduler"
	"github.com/mosaic-lens/smalti/internal/net/auth"
)

func (f file) beginForm(token, form string) net.Conn {
	return f.beginRequest("POST", f.getURL(),
		fmt.Sprintf("Authorization: Bearer %s\r\nContent-Type: multipart/form-data; boundary=BOUNDARY\r\nContent-Length: %d\r\n", token, len(form)))
}

func TestSlowFormsAtAGateway(t *testing.T) {
	t.Parallel()
	d := newDeployment(t)
	require.NoError(t, os.WriteFile(d.getSetupPath("gateway/api.token"), []byte(d.issueToken("assign")), 0o600))
	d.start(t)
	t.Run("token", d.testFormOutlivesItsToken)
	t.Run("seal", d.testSlowFieldsDelayTheSeal)
}

func TestLateFormAtAGatewayThatCannotRenew(t *testing.T) {
	t.Parallel()
	d := newDeployment(t)
	require.NoError(t, os.WriteFile(d.getSetupPath("gateway/api.token"), []byte(d.issueToken("monitor")), 0o600))
	d.start(t)
	f := d.connectDirectly(t).assign("")
	id, err := fileid.Parse(f.FID)
	require.NoError(t, err)
	const remainingTime = 4 * time.Second
	gateway, form := d.connectToGateway(t), formatForm("late.txt", "content")
	conn := gateway.beginRequest("POST", d.gateway.URL("/"+f.FID), fmt.Sprintf(
		"Authorization: Bearer %s\r\nContent-Type: multipart/form-data; boundary=BOUNDARY\r\nContent-Length: %d\r\n", d.issueEndingToken(t, id, remainingTime), len(form)))
	time.Sleep(remainingTime + time.Second)
	_, _ = io.WriteString(conn, form) // The reply has the cause.
	result := gateway.receiveReply(conn)
	result.expect(201, "")
	require.Contains(t, result.body, "late.txt")
	f.get().expectContent(200, "content")
}

// issueEndingToken returns an upload token that is accepted for remainingTime.
func (d *deployment) issueEndingToken(t *testing.T, id fileid.ID, remainingTime time.Duration) string {
	keys, err := auth.ReadKeys(d.getSetupPath("token.key"))
	require.NoError(t, err)
	var authority auth.Authority
	authority.SetKeys(keys)
	return authority.IssueUploadToken(id.Volume, id.BaseKey, time.Now().Add(remainingTime-auth.MaxClockSkew))
}

func (d *deployment) testFormOutlivesItsToken(t *testing.T) {
	const remainingTime = 4 * time.Second
	f, form := d.connectToGateway(t).assign(""), formatForm("a", "content")
	id, err := fileid.Parse(f.FID)
	require.NoError(t, err)
	token := d.issueEndingToken(t, id, remainingTime)
	for _, expectedStatus := range []int{201, 401} {
		conn := f.beginForm(token, form)
		if expectedStatus == 201 {
			time.Sleep(remainingTime)
		}
		_, _ = io.WriteString(conn, form) // The reply has the cause.
		f.receiveReply(conn).expect(expectedStatus, "")
	}
}

func (d *deployment) testSlowFieldsDelayTheSeal(t *testing.T) {
	const bytesPerSecond, secondCount = 2 << 10, int(scheduler.DefaultAssignLifetime/time.Second) + 7
	field := "--BOUNDARY\r\nContent-Disposition: form-data; name=field\r\n\r\n" + strings.Repeat("#", bytesPerSecond*secondCount) + "\r\n"
	plain := formatForm("a", "content")
	forms := map[string]string{"before the file": field + plain, "after the file": strings.Replace(plain, "--BOUNDARY--", field+"--BOUNDARY--", 1)}
	files, conns := map[string]file{}, map[string]net.Conn{}
	sendBytes := func(name string, count int) {
		_, _ = io.WriteString(conns[name], forms[name][:count]) // The reply has the cause.
		forms[name] = forms[name][count:]
	}
	for name, form := range forms {
		f := d.connectToGateway(t).assign("?count=2") // A batch is not prefetched, so its volume is writable.
		files[name], conns[name] = f, f.beginForm(f.Auth, form)
		sendBytes(name, strings.Index(form, "#"))
		volume, _, _ := strings.Cut(f.FID, ",")
		d.RunCommand("admin", "seal", volume)
	}
	for range secondCount {
		time.Sleep(time.Second)
		for name := range forms {
			sendBytes(name, bytesPerSecond)
		}
	}
	for name, f := range files {
		t.Run(name, func(t *testing.T) {
			f.caller = d.connectToGateway(t)
			sendBytes(name, len(forms[name]))
			f.receiveReply(conns[name]).expect(201, "")
			f.get().expectContent(200, "content")
		})
	}
}

// A node's /submit never has a spool.
func TestSlowFieldsAfterALongFileWithoutASpool(t *testing.T) {
	t.Parallel()
	const bytesPerSecond, secondCount = 2 << 10, int(httpapi.StallTimeout/time.Second) + 4
	d := newDeployment(t)
	addFlags(d.gateway, "--spool-limit", "0")
	d.start(t)
	content := makeContent(videoSize)
	head := "--BOUNDARY\r\nContent-Disposition: form-data; name=file; filename=\"é 1.bin\"\r\nContent-Type: video/mp4\r\n\r\n" + content +
		"\r\n--BOUNDARY\r\nContent-Disposition: form-data; name=field\r\n\r\n"
	const end = "\r\n--BOUNDARY--\r\n"
	gateway := d.connectToGateway(t)
	saved, refused := gateway.assign(""), gateway.assign("")
	uploads := []struct {
		caller
		target, token, end string
		expectedStatus     int
		conn               net.Conn
	}{
		{caller: gateway, target: saved.getURL(), token: saved.Auth, end: end, expectedStatus: 201},
		{caller: gateway, target: refused.getURL(), token: refused.Auth, end: "\r\n" + formatForm("second", "file"), expectedStatus: 400},
		{caller: d.connectDirectly(t), target: d.MetadataNodes[0].URL("/submit"), token: d.Token, end: end, expectedStatus: 201},
	}
	for index := range uploads {
		u := &uploads[index]
		u.conn = u.beginRequest("POST", u.target, fmt.Sprintf("Authorization: Bearer %s\r\nContent-Type: multipart/form-data; boundary=BOUNDARY\r\nContent-Length: %d\r\n",
			u.token, len(head)+bytesPerSecond*secondCount+len(u.end)))
		_, _ = io.WriteString(u.conn, head) // The reply has the cause.
	}
	for range secondCount {
		time.Sleep(time.Second)
		for _, u := range uploads {
			_, _ = io.WriteString(u.conn, strings.Repeat("#", bytesPerSecond))
		}
	}
	for _, u := range uploads {
		_, _ = io.WriteString(u.conn, u.end)
		result := u.receiveReply(u.conn)
		if result.expect(u.expectedStatus, ""); u.expectedStatus == 201 {
			require.Contains(t, result.body, "é 1.bin")
		}
	}
	result := saved.get()
	result.expectContent(200, content)
	require.Equal(t, "video/mp4", result.Header.Get("Content-Type"))
	refused.get().expect(404, "")
}
