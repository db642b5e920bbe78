package signature

import (
	"bufio"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/api/s3/s3error"
)

// These are the examples in Amazon's documentation of the signatures.
const (
	exampleSecret = "wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY"
	headerV4      = "GET /test.txt HTTP/1.1\nHost: examplebucket.s3.amazonaws.com\nRange: bytes=0-9\n" +
		"x-amz-content-sha256: " + emptySHA256 + "\nx-amz-date: 20130524T000000Z\n" +
		"Authorization: AWS4-HMAC-SHA256 Credential=AKIAIOSFODNN7EXAMPLE/20130524/us-east-1/s3/aws4_request," +
		"SignedHeaders=host;range;x-amz-content-sha256;x-amz-date,Signature=f0e8bdb87c964420e857bd35b5d6ed310bd44f0170aba48dd91039c6036bdb41\n"
	queryV4 = "GET /test.txt?X-Amz-Algorithm=AWS4-HMAC-SHA256&X-Amz-Credential=AKIAIOSFODNN7EXAMPLE%2F20130524%2Fus-east-1%2Fs3%2Faws4_request" +
		"&X-Amz-Date=20130524T000000Z&X-Amz-Expires=86400&X-Amz-SignedHeaders=host" +
		"&X-Amz-Signature=aeeed9bbccd4d02ee5c0109b86d86835f995330da4c265957d157751f604d404 HTTP/1.1\nHost: examplebucket.s3.amazonaws.com\n"
	headerV2 = "GET /photos/puppy.jpg HTTP/1.1\nHost: johnsmith.s3.amazonaws.com\nDate: Tue, 27 Mar 2007 19:36:42 +0000\n" +
		"Authorization: AWS AKIAIOSFODNN7EXAMPLE:bWq2s1WEIj+Ydj0vQ697zp+IXMU=\n"
	queryV2 = "GET /photos/puppy.jpg?AWSAccessKeyId=AKIAIOSFODNN7EXAMPLE&Signature=NpgCjnDzrM%2BWFzoENXmpNDUsSn8%3D&Expires=1175139620 HTTP/1.1\n" +
		"Host: johnsmith.s3.amazonaws.com\n"
)

var (
	timeV4       = time.Date(2013, 5, 24, 0, 0, 0, 0, time.UTC)
	timeV2       = time.Date(2007, 3, 27, 19, 36, 42, 0, time.UTC)
	exampleTimes = map[string]time.Time{headerV4: timeV4, queryV4: timeV4, headerV2: timeV2, queryV2: timeV2}
	sharedKeys   KeyCache
)

func verifyRequest(text, secret string, now time.Time) (*http.Request, error) {
	r, err := http.ReadRequest(bufio.NewReader(strings.NewReader(text + "\n")))
	if err != nil {
		return nil, err
	}
	s, err := Parse(r, r.URL.Query(), strings.TrimSuffix(r.Host, ".s3.amazonaws.com"), now)
	if err != nil {
		return nil, err
	} else if s == nil {
		return nil, s3error.AccessDenied
	}
	return r, s.Verify(&sharedKeys, secret)
}

func TestSignatureCoversTheRequest(t *testing.T) {
	for text, now := range exampleTimes {
		requireResult := func(expected error, text, secret string) {
			_, err := verifyRequest(text, secret, now)
			require.ErrorIs(t, err, expected, text)
		}
		requireResult(nil, text, exampleSecret)
		requireResult(s3error.SignatureDoesNotMatch, text, "another secret")
		subresource := "?acl HTTP"
		if strings.Contains(text, "?") {
			subresource = "&acl HTTP"
		}
		for original, changed := range map[string]string{"GET ": "DELETE ", "GET /": "GET /x", "Host: ": "Host: x", " HTTP": subresource} {
			requireResult(s3error.SignatureDoesNotMatch, strings.Replace(text, original, changed, 1), exampleSecret)
		}
		_, err := verifyRequest(text+"x-amz-copy-source: private/key\n", exampleSecret, now)
		require.Error(t, err, text)
	}
}

func TestHeaderDoesNotReplaceASignedPayloadHash(t *testing.T) {
	for _, parameter := range []string{PayloadHeader, strings.ToLower(PayloadHeader)} {
		for _, test := range []struct {
			signed, header string
			expected       error
		}{
			{emptySHA256, UnsignedPayload, s3error.InvalidArgument},
			{emptySHA256, "", s3error.InvalidArgument},
			{emptySHA256, strings.Repeat("0", 64), s3error.InvalidArgument},
			{emptySHA256, emptySHA256, nil},
			{UnsignedPayload, emptySHA256, nil},
		} {
			text := strings.Replace(queryV4, "?", "?"+parameter+"="+test.signed+"&", 1) + PayloadHeader + ": " + test.header + "\n\n"
			r, err := http.ReadRequest(bufio.NewReader(strings.NewReader(text)))
			require.NoError(t, err)
			_, err = Parse(r, r.URL.Query(), "", timeV4)
			require.ErrorIs(t, err, test.expected, text)
		}
	}
}

func TestSignatureExpires(t *testing.T) {
	for _, test := range []struct {
		text     string
		age      time.Duration
		expected error
	}{
		{headerV4, maxClockSkew, nil},
		{headerV4, maxClockSkew + time.Second, s3error.RequestTimeTooSkewed},
		{headerV2, -maxClockSkew - time.Second, s3error.RequestTimeTooSkewed},
		{queryV4, 24*time.Hour - time.Second, nil},
		{queryV4, 24 * time.Hour, s3error.AccessDenied},
		{queryV4, -time.Hour, s3error.AccessDenied},
		{queryV2, 48 * time.Hour, s3error.AccessDenied},
	} {
		_, err := verifyRequest(test.text, exampleSecret, exampleTimes[test.text].Add(test.age))
		require.ErrorIs(t, err, test.expected, "after %s: %s", test.age, test.text)
	}
}

func FuzzParse(f *testing.F) {
	for text, now := range exampleTimes {
		f.Add(text, now.Unix())
	}
	f.Fuzz(func(t *testing.T, text string, nowSeconds int64) {
		if r, err := verifyRequest(text, exampleSecret, time.Unix(nowSeconds, 0)); err == nil {
			require.Contains(t, []string{"GET /test.txt", "GET /photos/puppy.jpg"}, r.Method+" "+strings.TrimPrefix(r.URL.Path, "/johnsmith"))
		}
	})
}
