package s3

import (
	"io"
	"net/http"
	"strings"

	"github.com/mosaic-lens/smalti/internal/api/s3/s3error"
	"github.com/mosaic-lens/smalti/internal/api/s3/s3xml"
	"github.com/mosaic-lens/smalti/internal/api/s3/signature"
)

// checkSet is a set of the conditions and digests that an operation evaluates. A request with any other one is refused.
type checkSet uint

const (
	checksIfMatch checkSet = 1 << iota
	checksIfNoneMatch
	checksIfUnmodifiedSince
	// checksFreshness stands for If-Modified-Since and If-Range.
	checksFreshness
	checksSizeAndTime
	checksCopySource
	checksCopyRange
	checksObjectSize
	// checksDigests means that the operation reads the body and verifies it.
	checksDigests
	// checksFormFields means that the conditions and digests are fields of the body, and not headers.
	checksFormFields
	// ignoresObjectMD5 means that the Content-MD5 of an empty request describes the object. The SDK for Java 1.x
	// sends it with the object's other metadata.
	ignoresObjectMD5

	checksETags = checksIfMatch | checksIfNoneMatch
	checksRead  = checksETags | checksIfUnmodifiedSince | checksFreshness
	// checksCacheValidators holds for every read. A response without a validator is never "not modified".
	checksCacheValidators = checksIfNoneMatch | checksFreshness
)

var checksByHeader = map[string]checkSet{
	"If-Match":                              checksIfMatch,
	"If-None-Match":                         checksIfNoneMatch,
	"If-Unmodified-Since":                   checksIfUnmodifiedSince,
	"If-Modified-Since":                     checksFreshness,
	"If-Range":                              checksFreshness,
	"X-Amz-If-Match-Size":                   checksSizeAndTime,
	"X-Amz-If-Match-Last-Modified-Time":     checksSizeAndTime,
	"X-Amz-Copy-Source-If-Match":            checksCopySource,
	"X-Amz-Copy-Source-If-None-Match":       checksCopySource,
	"X-Amz-Copy-Source-If-Modified-Since":   checksCopySource,
	"X-Amz-Copy-Source-If-Unmodified-Since": checksCopySource,
	"X-Amz-Copy-Source-Range":               checksCopyRange,
	"X-Amz-Mp-Object-Size":                  checksObjectSize,
}

// classifyHeader returns the check that a header requests. For an unknown condition, that is the empty set.
func classifyHeader(name, value string) (check checkSet, isCheck bool) {
	if check, isKnown := checksByHeader[name]; isKnown {
		return check, true
	}
	if name == "Content-Md5" || hasChecksumValue(name, value) || name == signature.PayloadHeader && isPayloadDigest(value) {
		return checksDigests, true
	}
	return 0, strings.HasPrefix(name, "X-Amz-If-") || strings.HasPrefix(name, copySourceHeader+"-If-")
}

// listRequestedChecks returns the checks that header requests, and fails for one that is not in honored.
func listRequestedChecks(header http.Header, honored checkSet) (requested checkSet, err error) {
	for name, values := range header {
		for _, value := range values {
			check, isCheck := classifyHeader(name, value)
			isETagList := strings.HasSuffix(name, "-Match")
			switch {
			case !isCheck:
			case check&honored == 0:
				return 0, s3error.NotImplemented.Errorf("%s is not implemented for this operation", strings.ToLower(name))
			case !isETagList && value != values[0]:
				return 0, s3error.InvalidArgument.Errorf("%s has %d values, expected one", strings.ToLower(name), len(values))
			}
			requested |= check
		}
	}
	return requested, nil
}

// enforceChecks refuses the checks that the operation would ignore. It verifies a body that the operation does not read.
func (r *request) enforceChecks(honored checkSet) error {
	if r.isRead() {
		honored |= checksCacheValidators
	}
	if honored&ignoresObjectMD5 != 0 && r.ContentLength == 0 {
		r.Header.Del("Content-Md5")
	}
	if honored&(checksDigests|checksFormFields) != 0 {
		_, err := listRequestedChecks(r.Header, honored)
		return err
	}
	requested, err := listRequestedChecks(r.Header, honored|checksDigests)
	if err != nil || requested&checksDigests == 0 && r.ContentLength == 0 {
		return err
	}
	declared, err := parseChecksum(r.Header)
	if err != nil {
		return err
	}
	body, err := r.openBody(s3xml.MaxDocumentSize, declared)
	if err == nil {
		_, err = io.Copy(io.Discard, body)
	}
	return err
}
