package payload

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/api/s3/s3error"
	"github.com/mosaic-lens/smalti/internal/api/s3/signature"
)

const trailerName = "x-amz-checksum-crc32c"

// exampleBody and newExampleChain are the example in Amazon's documentation of trailing headers.
var exampleBody = "10000;chunk-signature=b474d8862b1487a5145d686f57f013e54db672cee1c953b3010fb58501ef5aa2\r\n" + strings.Repeat("a", 65536) +
	"\r\n400;chunk-signature=1c1344b170168f8e65b41376b44b20fe354e373826ccbbe2c1d40a8cae51e5c7\r\n" + strings.Repeat("a", 1024) +
	"\r\n0;chunk-signature=2ca2aba2005185cf7159c6277faf83795951dd77a3a99e6e65d5c9f85863f992\r\n" + trailerName + ":sOO8/Q==\r\n" +
	"x-amz-trailer-signature:d81f82fc3505edab99d459891051a732e8730629a2e4a59689829ca17fe2e435\r\n\r\n"

func newExampleChain(t *testing.T) *signature.Chain {
	r := httptest.NewRequest(http.MethodPut, "http://s3.amazonaws.com/examplebucket/chunkObject.txt", nil)
	for name, value := range map[string]string{
		"content-encoding": "aws-chunked", "x-amz-content-sha256": "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER", "x-amz-date": "20130524T000000Z",
		"x-amz-decoded-content-length": "66560", "x-amz-storage-class": "REDUCED_REDUNDANCY", "x-amz-trailer": trailerName,
		"authorization": "AWS4-HMAC-SHA256 Credential=AKIAIOSFODNN7EXAMPLE/20130524/us-east-1/s3/aws4_request,SignedHeaders=content-encoding;host;" +
			"x-amz-content-sha256;x-amz-date;x-amz-decoded-content-length;x-amz-storage-class;x-amz-trailer," +
			"Signature=106e2a8a18243abcf37539882f36619c00e2dfc72633413f02d3b74544bfeb8e",
	} {
		r.Header.Set(name, value)
	}
	seed, err := signature.Parse(r, nil, "", time.Date(2013, 5, 24, 0, 0, 0, 0, time.UTC))
	require.NoError(t, err)
	require.NoError(t, seed.Verify(new(signature.KeyCache), "wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY"))
	return signature.NewChain(seed)
}

func TestSignedChunks(t *testing.T) {
	decoder := NewChunkDecoder(strings.NewReader(exampleBody), newExampleChain(t), trailerName)
	require.NoError(t, iotest.TestReader(decoder, []byte(strings.Repeat("a", 66560))))
	require.Equal(t, "sOO8/Q==", decoder.GetTrailerValue())

	secondChunk := exampleBody[strings.Index(exampleBody, "\r\n400;"):strings.Index(exampleBody, "\r\n0;")]
	for original, changed := range map[string]string{"aaaa": "aaab", secondChunk: "", "sOO8": "AAAA", "2ca2": "2ca3"} {
		_, err := io.ReadAll(NewChunkDecoder(strings.NewReader(strings.Replace(exampleBody, original, changed, 1)), newExampleChain(t), trailerName))
		require.ErrorIs(t, err, s3error.SignatureDoesNotMatch, "%.10q", original)
	}
}

func TestEveryTruncationIsAnError(t *testing.T) {
	const body = "3\r\nabc\r\n2\r\nde\r\n0\r\n"
	for size := range len(body) {
		_, err := io.ReadAll(NewChunkDecoder(strings.NewReader(body[:size]), nil, ""))
		require.ErrorIs(t, err, s3error.IncompleteBody, "%q", body[:size])
	}
}

func FuzzChunkDecoder(f *testing.F) {
	f.Add("3\r\nabc\r\n0\r\n"+trailerName+":AAAAAA==\n\r\n\r\n", uint8(2))
	f.Fuzz(func(t *testing.T, text string, chunkSize uint8) {
		decoder := NewChunkDecoder(strings.NewReader(text), nil, trailerName)
		if _, err := io.ReadAll(decoder); err != nil {
			require.ErrorAs(t, err, new(*s3error.Error))
		} else {
			require.NotEmpty(t, decoder.GetTrailerValue())
		}
		var encoded []byte
		for chunk := range slices.Chunk([]byte(text), int(chunkSize)+1) {
			encoded = fmt.Appendf(encoded, "%x\r\n%s\r\n", len(chunk), chunk)
		}
		decoded, err := io.ReadAll(NewChunkDecoder(iotest.DataErrReader(strings.NewReader(string(encoded)+"0\r\n\r\n")), nil, ""))
		require.NoError(t, err)
		require.Equal(t, text, string(decoded))
	})
}
