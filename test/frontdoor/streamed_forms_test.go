package frontdoor

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStreamedFormKeepsTheNameInItsURL(t *testing.T) {
	t.Parallel()
	d := newDeployment(t)
	d.start(t)
	gateway, content := d.connectToGateway(t), makeContent(videoSize)
	form := formatForm(`""`, content)
	for escapedName, expected := range map[string]string{"plain.bin": "plain.bin", "a/b%5Cc%20%25%3F.bin": `a/b\c %?.bin`} {
		f := gateway.assign("")
		conn := gateway.beginRequest("POST", d.gateway.URL("/"+strings.Replace(f.FID, ",", "/", 1)+"/"+escapedName), fmt.Sprintf(
			"Authorization: Bearer %s\r\nContent-Type: multipart/form-data; boundary=BOUNDARY\r\nContent-Length: %d\r\n", f.Auth, len(form)))
		_, _ = io.WriteString(conn, form) // The reply has the cause.
		require.Contains(t, gateway.receiveReply(conn).body, fmt.Sprintf(`"name":%q`, expected))
		f.get().expectContent(200, content)
	}
}
