package postpolicy

import (
	"encoding/base64"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/api/s3/s3error"
)

const examplePolicy = `{"expiration": "2030-01-01T00:00:00.000Z", "conditions": [{"bucket": "photos"}, ["StArTs-WiTh", "$Key", "\$u/"],
	["starts-with", "$Content-Type", "image/"], ["content-length-range", "1", 1000000], ["content-length-range", 0, 2000000]]}`

var exampleTime = time.Date(2029, 1, 1, 0, 0, 0, 0, time.UTC)

func newFields(name, value string) map[string]string {
	fields := map[string]string{"bucket": "photos", "key": "$u/cat", "content-type": "image/png"}
	fields[name] = value
	return fields
}

func TestPolicyConstrainsEveryField(t *testing.T) {
	policy, err := Parse(base64.StdEncoding.EncodeToString([]byte(examplePolicy)))
	require.NoError(t, err)
	require.Equal(t, [2]int64{1, 1000000}, [2]int64{policy.MinSize, policy.MaxSize})
	require.NoError(t, policy.CheckFields(newFields("x-ignore-a", "b"), exampleTime))
	require.ErrorIs(t, policy.CheckFields(newFields("x-ignore-a", "b"), exampleTime.AddDate(1, 0, 0)), s3error.AccessDenied)
	for name, value := range map[string]string{"bucket": "photos2", "key": "cat", "content-type": "image/png, text/html", "x-amz-meta-a": "b"} {
		require.ErrorIs(t, policy.CheckFields(newFields(name, value), exampleTime), s3error.AccessDenied, name)
	}
}

func FuzzPolicy(f *testing.F) {
	f.Add([]byte(examplePolicy))
	f.Fuzz(func(t *testing.T, text []byte) {
		policy, err := Parse(base64.StdEncoding.EncodeToString(text))
		if err != nil {
			require.ErrorIs(t, err, s3error.InvalidPolicyDocument)
			return
		}
		// No condition can name a field in upper case.
		require.ErrorIs(t, policy.CheckFields(newFields("A", ""), exampleTime), s3error.AccessDenied)
	})
}
