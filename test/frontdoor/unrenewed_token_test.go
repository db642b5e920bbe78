package frontdoor

import (
	"fmt"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/fileid"
	"github.com/mosaic-lens/smalti/test/knownbug"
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
	require.Contains(t, []int{201, 401}, result.StatusCode, result.body)
	knownbug.ExpectFailure(t, "A gateway can refuse a form with slow fields", func(t require.TestingT) {
		require.Equal(t, 201, result.StatusCode, result.body)
	})
}
