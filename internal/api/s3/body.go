package s3

import (
	"cmp"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"io"
	"net/http"
	"os"
	"strconv"
	"strings"

	"github.com/mosaic-lens/smalti/internal/api/s3/checksum"
	"github.com/mosaic-lens/smalti/internal/api/s3/payload"
	"github.com/mosaic-lens/smalti/internal/api/s3/s3error"
	"github.com/mosaic-lens/smalti/internal/api/s3/s3xml"
	"github.com/mosaic-lens/smalti/internal/api/s3/signature"
)

const (
	checksumHeaderPrefix    = "X-Amz-Checksum-"
	checksumAlgorithmHeader = checksumHeaderPrefix + "Algorithm"
	checksumModeHeader      = checksumHeaderPrefix + "Mode"
	checksumTypeHeader      = checksumHeaderPrefix + "Type"
	sdkAlgorithmHeader      = "X-Amz-Sdk-Checksum-Algorithm"
	emptyCRC32              = "AAAAAA=="
)

// clientBody reports the failures of a read as the client's.
type clientBody struct{ source io.Reader }

func (b clientBody) Read(buffer []byte) (int, error) {
	count, err := b.source.Read(buffer)
	switch {
	case err == nil || err == io.EOF:
		return count, err
	case errors.Is(err, os.ErrDeadlineExceeded):
		return count, s3error.RequestTimeout.Errorf("no byte of the body arrived within the timeout")
	}
	return count, s3error.IncompleteBody.Errorf("the body is incomplete: %v", err)
}

// openBody returns the decoded body, which is verified against every digest that the headers declare.
func (r *request) openBody(maxSize int64, declared checksum.Declared) (reader *payload.Reader, err error) {
	expected := payload.Expectation{Size: r.ContentLength, MaxSize: maxSize, Checksum: declared}
	if expected.MD5, err = parseContentMD5(r.Header); err != nil {
		return nil, err
	}
	r.body.source = r.Body
	var source io.Reader = clientBody{&r.body}
	switch payloadHash := r.Header.Get(signature.PayloadHeader); {
	case strings.HasPrefix(payloadHash, "STREAMING-"):
		if source, err = r.decodeChunks(source, payloadHash, &expected); err != nil {
			return nil, err
		}
	case r.declaresChunks() && isPayloadDigest(payloadHash):
		return nil, s3error.InvalidRequest.Errorf("x-amz-content-sha256 is %q, expected STREAMING-* in a request with x-amz-trailer or an aws-chunked body", payloadHash)
	case r.declaresChunks():
		if source, err = r.decodeChunks(source, unsignedChunks, &expected); err != nil {
			return nil, err
		}
	default:
		if expected.SHA256, err = parsePayloadDigest(payloadHash); err != nil {
			return nil, err
		}
	}
	return payload.NewReader(source, expected)
}

// declaresChunks reports whether a header other than x-amz-content-sha256 declares an aws-chunked body. Content-Encoding
// alone does not, since a client may copy it from the metadata of an object, and a proxy may keep it after decoding.
func (r *request) declaresChunks() bool {
	codings, decodedSize := strings.Join(r.Header["Content-Encoding"], ","), r.Header.Get("X-Amz-Decoded-Content-Length")
	return r.Header["X-Amz-Trailer"] != nil ||
		decodedSize != "" && decodedSize != strconv.FormatInt(r.ContentLength, 10) && removeChunkedCoding(codings) != codings
}

// isPayloadDigest takes a value of x-amz-content-sha256.
func isPayloadDigest(value string) bool {
	return value != "" && value != signature.UnsignedPayload && !strings.HasPrefix(value, "STREAMING-")
}

// parsePayloadDigest returns nil unless isPayloadDigest.
func parsePayloadDigest(value string) ([]byte, error) {
	if !isPayloadDigest(value) {
		return nil, nil
	}
	digest, err := hex.DecodeString(value)
	if err != nil || len(digest) != sha256.Size {
		return nil, s3error.InvalidArgument.Errorf("x-amz-content-sha256 is %q, expected 64 hex digits, %s or STREAMING-*", value, signature.UnsignedPayload)
	}
	return digest, nil
}

// hasChecksumValue reports whether a header is x-amz-checksum-ALGORITHM, and not empty.
func hasChecksumValue(name, value string) bool {
	isOption := name == checksumAlgorithmHeader || name == checksumModeHeader || name == checksumTypeHeader
	return strings.HasPrefix(name, checksumHeaderPrefix) && !isOption && value != ""
}

// The values of x-amz-content-sha256 for an aws-chunked body.
const (
	unsignedChunks          = "STREAMING-UNSIGNED-PAYLOAD-TRAILER"
	signedChunks            = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD"
	signedChunksWithTrailer = signedChunks + "-TRAILER"
)

// decodeChunks adapts expected to an aws-chunked body, and returns its content.
func (r *request) decodeChunks(source io.Reader, kind string, expected *payload.Expectation) (io.Reader, error) {
	var chain *signature.Chain
	switch kind {
	case unsignedChunks:
	case signedChunks, signedChunksWithTrailer:
		if chain = signature.NewChain(r.signature); chain == nil {
			return nil, s3error.InvalidRequest.Errorf("x-amz-content-sha256 is %s, which needs a signature of version 4", kind)
		}
	default:
		return nil, s3error.NotImplemented.Errorf("x-amz-content-sha256 is %q, which is not implemented", kind)
	}
	decodedSize, err := r.parseSizeHeader("X-Amz-Decoded-Content-Length")
	if expected.Size = -1; err != nil {
		return nil, err
	} else if decodedSize != nil {
		expected.Size = int64(*decodedSize)
	}
	trailerName := strings.ToLower(r.Header.Get("X-Amz-Trailer"))
	decoder := payload.NewChunkDecoder(source, chain, trailerName)
	if trailerName == "" {
		return decoder, nil
	} else if expected.Checksum.Value != "" {
		return nil, s3error.InvalidRequest.Errorf("the request has a checksum both in a header and in x-amz-trailer")
	}
	expected.GetTrailerValue = decoder.GetTrailerValue
	expected.Checksum.Algorithm, err = checksum.ParseAlgorithm(strings.TrimPrefix(trailerName, checksum.HeaderPrefix))
	return decoder, err
}

// parseContentMD5 returns nil if the header is absent.
func parseContentMD5(header http.Header) ([]byte, error) {
	values := header["Content-Md5"]
	if values == nil {
		return nil, nil
	}
	digest, err := base64.StdEncoding.DecodeString(values[0])
	if err != nil || len(digest) != md5.Size {
		return nil, s3error.InvalidDigest.Errorf("Content-MD5 is %q, expected %d bytes in base64", values[0], md5.Size)
	}
	return digest, nil
}

// parseChecksum returns the one header x-amz-checksum-ALGORITHM, or else the algorithm that the client has chosen.
func parseChecksum(header http.Header) (declared checksum.Declared, err error) {
	algorithmName := cmp.Or(header.Get(sdkAlgorithmHeader), header.Get(checksumAlgorithmHeader))
	for name, values := range header {
		if !hasChecksumValue(name, values[0]) {
			continue
		} else if declared.Value != "" {
			return declared, s3error.InvalidRequest.Errorf("the request has several x-amz-checksum-* headers, expected one")
		}
		algorithmName, declared.Value = strings.TrimPrefix(name, checksumHeaderPrefix), values[0]
	}
	declared.Algorithm, err = checksum.ParseAlgorithm(algorithmName)
	return declared, err
}

// openContent returns the body of a PutObject or an UploadPart.
func (r *request) openContent() (*payload.Reader, error) {
	if r.ContentLength == 0 && r.Header["Content-Length"] == nil {
		return nil, s3error.MissingContentLength.Errorf("the request has neither Content-Length nor Transfer-Encoding")
	} else if r.Header["Content-Range"] != nil {
		return nil, s3error.NotImplemented.Errorf("a PUT with Content-Range is not implemented: use a multipart upload")
	}
	declared, err := parseChecksum(r.Header)
	if err != nil {
		return nil, err
	}
	// The SDK for JavaScript presigns a URL with the checksum of a body that it does not have yet.
	if r.query.Has("x-amz-sdk-checksum-algorithm") && r.query.Has("x-amz-checksum-crc32") && declared.Value == emptyCRC32 {
		declared.Value = ""
	}
	return r.openBody(payload.MaxSize, declared)
}

// readDocument verifies the permission to write and the whole body, and then decodes that.
func readDocument[T any](r *request, decode func(io.Reader) (T, error)) (result T, err error) {
	if err := r.session.CheckWritePermission(r.ctx, r.path.Bucket); err != nil {
		return result, err
	}
	var declared checksum.Declared
	if !r.query.Has("uploadId") { // The checksum of a completion is that of the object.
		if declared, err = parseChecksum(r.Header); err != nil {
			return result, err
		}
	}
	body, err := r.openBody(s3xml.MaxDocumentSize, declared)
	text := r.handler.config.UploadBuffers.NewContent(r.ContentLength)
	defer text.Release()
	if err == nil {
		err = text.Fill(body, s3xml.MaxDocumentSize+1)
	}
	if errors.Is(err, s3error.EntityTooLarge) {
		return result, s3error.MaxMessageLengthExceeded.Errorf("the XML document has over %d bytes", s3xml.MaxDocumentSize)
	} else if !errors.Is(err, io.EOF) {
		return result, err
	}
	if err := r.reserveMemory(s3xml.EstimateMemory(io.NewSectionReader(text, 0, int64(text.Size())))); err != nil {
		return result, err
	}
	return decode(io.NewSectionReader(text, 0, int64(text.Size())))
}

// readSetting returns the document of a PUT, and the zero value for a DELETE.
func readSetting[T any](r *request, decode func(io.Reader) (T, error)) (setting T, err error) {
	if r.Method == http.MethodDelete {
		return setting, nil
	}
	return readDocument(r, decode)
}

// getSettingStatus returns the status of a successful PUT or DELETE of a setting.
func (r *request) getSettingStatus() int {
	if r.Method == http.MethodDelete {
		return http.StatusNoContent
	}
	return http.StatusOK
}
