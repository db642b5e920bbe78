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

	"github.com/mosaic-lens/smalti/internal/auth"
	"github.com/mosaic-lens/smalti/internal/fileid"
	"github.com/mosaic-lens/smalti/internal/scheduler"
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

func (d *deployment) testFormOutlivesItsToken(t *testing.T) {
	const remainingTime = 4 * time.Second
	f, form := d.connectToGateway(t).assign(""), formatForm("a", "content")
	id, err := fileid.Parse(f.FID)
	require.NoError(t, err)
	keys, err := auth.ReadKeys(d.getSetupPath("token.key"))
	require.NoError(t, err)
	var authority auth.Authority
	authority.SetKeys(keys)
	token := authority.IssueUploadToken(id.Volume, id.BaseKey, time.Now().Add(remainingTime-auth.MaxClockSkew))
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
