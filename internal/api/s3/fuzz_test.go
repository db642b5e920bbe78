package s3

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/api/s3/s3error"
)

func FuzzRange(f *testing.F) {
	for _, text := range []string{"bytes=1-2", "bytes=-0", "bytes=-99", "bytes=3-", "bytes=0-99999999999999999999", "bytes=0-1,3-4", "bytes=+1-2"} {
		f.Add(text, uint32(5))
	}
	f.Fuzz(func(t *testing.T, text string, size uint32) {
		selected, isPartial, err := parseRange(text, int64(size))
		if err != nil {
			require.ErrorIs(t, err, s3error.InvalidRange)
			return
		}
		require.True(t, selected.Offset >= 0 && selected.Offset+selected.Length <= int64(size), "%v", selected)
		require.True(t, isPartial && selected.Length > 0 || selected.Length == int64(size), "%v", selected)
		if copied, err := parseCopyRange(text, int64(size)); err == nil {
			require.Equal(t, selected, copied)
		}
	})
}

func FuzzForm(f *testing.F) {
	const start = "--b\r\nContent-Disposition: form-data; name="
	f.Add(start + "key\r\n\r\n${filename}\r\n" + start + "file; filename=a.jpg\r\n\r\ncat\r\n--b--\r\n")
	f.Fuzz(func(t *testing.T, body string) {
		parsed, err := readForm("multipart/form-data; boundary=b", strings.NewReader(body))
		if err != nil {
			require.ErrorAs(t, err, new(*s3error.Error))
			return
		}
		require.NotNil(t, parsed.file)
		require.Contains(t, parsed.fields, "key")
	})
}

// FuzzRequest checks that no signed request is a failure of the server, or reaches the index in an invalid form.
func FuzzRequest(f *testing.F) {
	for key := range routes {
		path := map[resourceKind]string{onBucket: "photos", onObject: "photos/cat"}[key.kind]
		f.Add(key.method, path+"?"+key.subresource, "", "x-amz-copy-source", "photos/cat")
		f.Add(key.method, path+"?partNumber=1&"+key.subresource+"="+strings.Repeat("00", 24), "<Delete><Object><Key/></Object></Delete>", "If-Match", "*")
	}
	f.Fuzz(func(t *testing.T, method, target, body, headerName, headerValue string) {
		g := newBackend(t).newGateway()
		g.expectSuccess("PUT", "/photos/cat", "cat")
		if response, err := g.SendRequest(t.Context(), method, "/"+target, []byte(body), headerName, headerValue); err == nil {
			require.True(t, response.Status < http.StatusInternalServerError || response.Status == http.StatusNotImplemented, "%s", response.Body)
		}
	})
}
