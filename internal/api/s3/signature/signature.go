// Package signature verifies AWS signatures of versions 4 and 2: in the Authorization header, in presigned
// URLs, in POST forms, and in the chunks of a body.
package signature

import (
	"net/http"
	"net/mail"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/mosaic-lens/smalti/internal/api/s3/s3error"
)

const (
	maxClockSkew = 15 * time.Minute
	// amzPrefix starts the names of the headers that a signature must cover.
	amzPrefix = "X-Amz-"
)

// Signature is the unverified signature of a request.
type Signature struct {
	AccessKeyID string
	// HeaderTime is the signed date of a request with an Authorization header, and zero otherwise.
	HeaderTime   time.Time
	stringToSign []byte
	// alternativeString is nil, or the other form of stringToSign that clients of version 2 use.
	alternativeString []byte
	// value is in the encoding of its version.
	value string
	// scope and timestamp are empty in version 2.
	scope, timestamp string
	// key is set once a signature of version 4 is verified.
	key *signingKey
}

// Parse returns the signature of a request, or nil if it is anonymous. It checks all that needs no secret.
// virtualBucket is the bucket that the Host names, or empty.
//
// Parse copies the x-amz-* parameters of a presigned URL, or of any request of version 4, to r.Header. The signature covers all such headers.
func Parse(r *http.Request, query url.Values, virtualBucket string, now time.Time) (*Signature, error) {
	authorization := r.Header.Get("Authorization")
	isPresignedV4 := query.Has("X-Amz-Signature") || query.Has("X-Amz-Credential")
	isPresignedV2 := query.Has("AWSAccessKeyId")
	scheme, parameters, _ := strings.Cut(authorization, " ")
	switch {
	case authorization != "" && (isPresignedV4 || isPresignedV2):
		return nil, s3error.InvalidArgument.Errorf("the request has both an Authorization header and a signature in its query")
	case scheme == algorithmV4:
		return parseHeaderV4(r, query, parameters, now)
	case scheme == "AWS":
		return parseHeaderV2(r, query, virtualBucket, parameters, now)
	case authorization != "":
		return nil, s3error.InvalidArgument.Errorf("the Authorization header has an unsupported scheme, expected %s or AWS", algorithmV4)
	case isPresignedV4:
		return parseQueryV4(r, query, now)
	case isPresignedV2:
		return parseQueryV2(r, query, virtualBucket, now)
	}
	return nil, nil
}

// ParseForm returns the signature of a form's policy, or nil if the form is anonymous. The keys of fields are in lower case.
func ParseForm(fields map[string]string) (*Signature, error) {
	s := &Signature{AccessKeyID: fields["awsaccesskeyid"], stringToSign: []byte(fields["policy"]), value: fields["signature"]}
	if credential, isV4 := fields["x-amz-credential"]; isV4 {
		s.value, s.timestamp = fields["x-amz-signature"], fields["x-amz-date"]
		if algorithm := fields["x-amz-algorithm"]; algorithm != algorithmV4 {
			return nil, s3error.InvalidArgument.Errorf("x-amz-algorithm is %q, expected %s", algorithm, algorithmV4)
		}
		if err := s.setCredential(credential, s3error.InvalidArgument); err != nil {
			return nil, err
		}
	}
	switch hasKey, hasPolicy, hasValue := s.AccessKeyID != "", len(s.stringToSign) > 0, s.value != ""; {
	case hasKey && hasPolicy && hasValue:
		return s, nil
	case hasKey || hasPolicy || hasValue:
		return nil, s3error.InvalidArgument.Errorf("a signed form needs an access key id, a policy and a signature before its file")
	}
	return nil, nil
}

// Verify returns nil if the signature was made with secret.
func (s *Signature) Verify(keys *KeyCache, secret string) error {
	if s.scope == "" {
		if isSignatureV2(s.value, secret, s.stringToSign) || s.alternativeString != nil && isSignatureV2(s.value, secret, s.alternativeString) {
			return nil
		}
	} else if key := keys.getKey(secret, s.scope); key.isSignature(s.value, s.stringToSign) {
		s.key = key
		return nil
	}
	return s3error.SignatureDoesNotMatch.Errorf("the signature does not match: check the secret key, and that no proxy changes the Host header or the path")
}

// parseDate accepts the format of X-Amz-Date and those of Date.
func parseDate(text string) (time.Time, error) {
	date, err := time.Parse(timestampFormat, text)
	if err != nil {
		date, err = mail.ParseDate(text) // Unlike http.ParseTime, it accepts the zone +0000.
	}
	if err != nil || date.Unix() < 0 {
		return date, s3error.AccessDenied.Errorf("a signed request needs a valid X-Amz-Date or Date, but has %q", text)
	}
	return date, nil
}

// parseRequestDate returns the time at which the headers were signed.
func parseRequestDate(header http.Header, now time.Time) (time.Time, error) {
	name := "X-Amz-Date"
	if header[name] == nil {
		name = "Date"
	}
	date, err := parseDate(header.Get(name))
	if err == nil && now.Sub(date).Abs() > maxClockSkew {
		err = s3error.RequestTimeTooSkewed.Errorf("%s is %s, which differs from the server's time %s by over %s",
			name, formatTime(date), formatTime(now), maxClockSkew)
	}
	return date, err
}

func checkExpiry(expiry, now time.Time) error {
	if !now.Before(expiry) {
		return s3error.AccessDenied.Errorf("Request has expired: it was valid until %s, and the server's time is %s", formatTime(expiry), formatTime(now))
	}
	return nil
}

func formatTime(t time.Time) string { return t.UTC().Format(time.RFC3339) }

// CanonicalizeName returns the key in an http.Header for a parameter or a form field. User metadata keeps its
// prefix even if no header can have its name, so that it is refused and not dropped.
func CanonicalizeName(name string) string {
	if suffix, isMetadata := strings.CutPrefix(strings.ToLower(name), "x-amz-meta-"); isMetadata {
		name = amzPrefix + "Meta-" + suffix
	}
	return http.CanonicalHeaderKey(name)
}

// copyAmzParameters adds the x-amz-* parameters to header. No header may replace one, except UnsignedPayload.
func copyAmzParameters(header http.Header, query url.Values) error {
	for name, values := range query {
		switch name = CanonicalizeName(name); {
		case !strings.HasPrefix(name, amzPrefix):
		case header[name] == nil:
			header[name] = values
		case name == PayloadHeader && slices.Equal(values, []string{UnsignedPayload}):
		case !slices.Equal(header[name], values):
			return s3error.InvalidArgument.Errorf("%s is %.100q in the query, but %.100q in a header", strings.ToLower(name), values, header[name])
		}
	}
	return nil
}
