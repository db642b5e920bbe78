package signature

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/mosaic-lens/smalti/internal/api/s3/s3error"
)

const (
	// PayloadHeader has the SHA-256 of the body, UnsignedPayload, or the kind of a chunked body.
	PayloadHeader   = "X-Amz-Content-Sha256"
	UnsignedPayload = "UNSIGNED-PAYLOAD"

	algorithmV4      = "AWS4-HMAC-SHA256"
	timestampFormat  = "20060102T150405Z"
	scopeSuffix      = "/s3/aws4_request"
	maxExpirySeconds = 7 * 24 * 60 * 60
	emptySHA256      = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"
)

func parseHeaderV4(r *http.Request, query url.Values, parameters string, now time.Time) (*Signature, error) {
	date, err := parseRequestDate(r.Header, now)
	if err != nil {
		return nil, err
	}
	s := &Signature{HeaderTime: date, timestamp: date.UTC().Format(timestampFormat)}
	var credential, signedHeaders string
	for parameter := range strings.SplitSeq(parameters, ",") {
		switch name, value, _ := strings.Cut(strings.TrimSpace(parameter), "="); name {
		case "Credential":
			credential = value
		case "SignedHeaders":
			signedHeaders = value
		case "Signature":
			s.value = value
		}
	}
	if signedHeaders == "" || s.value == "" {
		return nil, s3error.AuthorizationHeaderMalformed.Errorf("the Authorization header needs Credential, SignedHeaders and Signature")
	}
	if err := s.setCredential(credential, s3error.AuthorizationHeaderMalformed); err != nil {
		return nil, err
	}
	payloadHash := r.Header.Get(PayloadHeader)
	if payloadHash == "" && r.ContentLength != 0 {
		return nil, s3error.InvalidRequest.Errorf("a signed request with a body needs the header x-amz-content-sha256")
	}
	s.setStringToSign(r, query, signedHeaders, cmp.Or(payloadHash, emptySHA256))
	if err := checkSignedHeaders(r.Header, nil, signedHeaders); err != nil {
		return nil, err
	}
	return s, copyAmzParameters(r.Header, query)
}

func parseQueryV4(r *http.Request, query url.Values, now time.Time) (*Signature, error) {
	s := &Signature{timestamp: query.Get("X-Amz-Date"), value: query.Get("X-Amz-Signature")}
	signedHeaders := query.Get("X-Amz-SignedHeaders")
	date, dateErr := time.Parse(timestampFormat, s.timestamp)
	expirySeconds, expiryErr := strconv.Atoi(query.Get("X-Amz-Expires"))
	switch {
	case query.Get("X-Amz-Algorithm") != algorithmV4 || dateErr != nil || expiryErr != nil || signedHeaders == "" || s.value == "":
		return nil, s3error.AuthorizationQueryParametersError.Errorf("a presigned URL needs X-Amz-Algorithm=%s, "+
			"and a valid X-Amz-Credential, X-Amz-Date, X-Amz-Expires, X-Amz-SignedHeaders and X-Amz-Signature", algorithmV4)
	case expirySeconds < 1 || expirySeconds > maxExpirySeconds:
		return nil, s3error.AccessDenied.Errorf("X-Amz-Expires is %d, expected 1 to %d", expirySeconds, maxExpirySeconds)
	case date.Sub(now) > maxClockSkew:
		return nil, s3error.AccessDenied.Errorf("X-Amz-Date is %s, after the server's time %s", formatTime(date), formatTime(now))
	}
	err := cmp.Or(s.setCredential(query.Get("X-Amz-Credential"), s3error.AuthorizationQueryParametersError),
		checkExpiry(date.Add(time.Duration(expirySeconds)*time.Second), now), checkSignedHeaders(r.Header, query, signedHeaders))
	if err != nil {
		return nil, err
	}
	payloadHash := cmp.Or(query.Get(PayloadHeader), UnsignedPayload)
	if isListed(signedHeaders, PayloadHeader) {
		payloadHash = r.Header.Get(PayloadHeader)
	}
	s.setStringToSign(r, query, signedHeaders, payloadHash)
	return s, copyAmzParameters(r.Header, query)
}

// setCredential requires the timestamp.
func (s *Signature) setCredential(credential string, code s3error.Code) error {
	s.AccessKeyID, s.scope, _ = strings.Cut(credential, "/")
	if s.AccessKeyID == "" || !strings.HasSuffix(s.scope, scopeSuffix) || strings.Count(s.scope, "/") != 3 {
		return code.Errorf("the credential is %q, expected ACCESS_KEY_ID/DATE/REGION%s", credential, scopeSuffix)
	}
	scopeDate, _, _ := strings.Cut(s.scope, "/")
	if date, _, _ := strings.Cut(s.timestamp, "T"); scopeDate != date {
		return code.Errorf("the credential has the date %q, but the request has %q", scopeDate, date)
	}
	return nil
}

// checkSignedHeaders keeps the holder of a signature from adding a header such as x-amz-copy-source.
// A header may repeat a parameter of signedQuery.
func checkSignedHeaders(header http.Header, signedQuery url.Values, signedHeaders string) error {
	if !isListed(signedHeaders, "host") {
		return s3error.AccessDenied.Errorf("the header host is not signed")
	}
	for name, values := range header {
		if strings.HasPrefix(name, amzPrefix) && name != PayloadHeader && !isListed(signedHeaders, name) &&
			!slices.Equal(signedQuery[strings.ToLower(name)], values) {
			return s3error.AccessDenied.Errorf("the header %s is not signed", strings.ToLower(name))
		}
	}
	return nil
}

func isListed(signedHeaders, name string) bool {
	for signedName := range strings.SplitSeq(signedHeaders, ";") {
		if len(signedName) == len(name) && strings.EqualFold(signedName, name) {
			return true
		}
	}
	return false
}

func (s *Signature) setStringToSign(r *http.Request, query url.Values, signedHeaders, payloadHash string) {
	request := appendLines(make([]byte, 0, 1024), r.Method)
	request = append(AppendEscapedPath(request, r.URL.Path), '\n')
	request = append(appendCanonicalQuery(request, query), '\n')
	previousName := ""
	for name := range strings.SplitSeq(signedHeaders, ";") {
		// Repeated names would make the size of the canonical request quadratic.
		if name > previousName {
			request, previousName = appendCanonicalHeader(request, r, name), name
		}
	}
	request = append(appendLines(request, "", signedHeaders), payloadHash...)
	digest := sha256.Sum256(request)
	s.stringToSign = hex.AppendEncode(appendLines(make([]byte, 0, 160), algorithmV4, s.timestamp, s.scope), digest[:])
}

func appendLines(text []byte, lines ...string) []byte {
	for _, line := range lines {
		text = append(append(text, line...), '\n')
	}
	return text
}

func appendCanonicalHeader(text []byte, r *http.Request, name string) []byte {
	var values []string
	switch name {
	case "host":
		values = []string{r.Host}
	case "transfer-encoding":
		values = r.TransferEncoding
	default:
		values = r.Header.Values(name)
	}
	text = append(append(text, name...), ':')
	for index, value := range values {
		if index > 0 {
			text = append(text, ',')
		}
		if strings.Contains(value, "  ") || strings.Contains(value, "\t") {
			value = strings.Join(strings.Fields(value), " ")
		}
		text = append(text, value...)
	}
	return append(text, '\n')
}

func appendCanonicalQuery(text []byte, query url.Values) []byte {
	var pairs [][2]string
	for name, values := range query {
		for _, value := range values {
			if name != "X-Amz-Signature" {
				pairs = append(pairs, [2]string{escapeComponent(name), escapeComponent(value)})
			}
		}
	}
	slices.SortFunc(pairs, func(a, b [2]string) int { return slices.Compare(a[:], b[:]) })
	for index, pair := range pairs {
		if index > 0 {
			text = append(text, '&')
		}
		text = append(append(append(text, pair[0]...), '='), pair[1]...)
	}
	return text
}

// escapeComponent percent-encodes all but the unreserved characters of RFC 3986.
func escapeComponent(text string) string {
	return strings.ReplaceAll(url.QueryEscape(text), "+", "%20")
}

// AppendEscapedPath percent-encodes all but slashes and the unreserved characters of RFC 3986.
func AppendEscapedPath(text []byte, path string) []byte {
	for segment := range strings.SplitSeq(path, "/") {
		text = append(append(text, escapeComponent(segment)...), '/')
	}
	return text[:len(text)-1]
}
