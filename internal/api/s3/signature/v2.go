package signature

import (
	"crypto/hmac"
	"crypto/sha1"
	"encoding/base64"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/mosaic-lens/smalti/internal/api/s3/s3error"
)

// signedParametersV2 are the query parameters that version 2 covers, in ascending order.
var signedParametersV2 = []string{
	"accelerate", "acl", "analytics", "cors", "delete", "inventory", "lifecycle", "location", "logging", "metrics",
	"notification", "object-lock", "partNumber", "policy", "replication", "requestPayment", "response-cache-control",
	"response-content-disposition", "response-content-encoding", "response-content-language", "response-content-type",
	"response-expires", "restore", "select", "select-type", "tagging", "torrent", "uploadId", "uploads", "versionId",
	"versioning", "versions", "website",
}

func parseHeaderV2(r *http.Request, query url.Values, virtualBucket, parameters string, now time.Time) (*Signature, error) {
	accessKeyID, value, _ := strings.Cut(parameters, ":")
	if accessKeyID == "" || value == "" {
		return nil, s3error.InvalidArgument.Errorf("the Authorization header is malformed, expected AWS ACCESS_KEY_ID:SIGNATURE")
	}
	headerTime, err := parseRequestDate(r.Header, now)
	if err != nil {
		return nil, err
	}
	var date string
	if r.Header["X-Amz-Date"] == nil {
		date = r.Header.Get("Date")
	}
	s := &Signature{AccessKeyID: accessKeyID, HeaderTime: headerTime, value: value}
	s.setStringsV2(r, query, virtualBucket, date)
	return s, nil
}

func parseQueryV2(r *http.Request, query url.Values, virtualBucket string, now time.Time) (*Signature, error) {
	expirySeconds, err := strconv.ParseInt(query.Get("Expires"), 10, 48)
	if err != nil || !query.Has("Signature") {
		return nil, s3error.AccessDenied.Errorf("a URL with AWSAccessKeyId also needs Signature, and Expires in Unix seconds")
	}
	if err := checkExpiry(time.Unix(expirySeconds, 0), now); err != nil {
		return nil, err
	}
	if err := copyAmzParameters(r.Header, query); err != nil {
		return nil, err
	}
	s := &Signature{AccessKeyID: query.Get("AWSAccessKeyId"), value: query.Get("Signature")}
	s.setStringsV2(r, query, virtualBucket, query.Get("Expires"))
	return s, nil
}

func (s *Signature) setStringsV2(r *http.Request, query url.Values, virtualBucket, date string) {
	resource := r.URL.EscapedPath()
	if virtualBucket != "" {
		resource = "/" + virtualBucket + resource
	}
	s.stringToSign = buildStringV2(r, query, resource, date)
	if strings.Count(resource, "/") == 1 { // boto3 requests /BUCKET, but signs /BUCKET/.
		s.alternativeString = buildStringV2(r, query, resource+"/", date)
	}
}

func buildStringV2(r *http.Request, query url.Values, resource, date string) []byte {
	text := fmt.Appendf(nil, "%s\n%s\n%s\n%s\n", r.Method, r.Header.Get("Content-Md5"), r.Header.Get("Content-Type"), date)
	var names []string
	for name := range r.Header {
		if strings.HasPrefix(name, amzPrefix) {
			names = append(names, strings.ToLower(name))
		}
	}
	slices.Sort(names)
	for _, name := range names {
		// A parameter can have a line feed, with which it could absorb the next signed header.
		text = appendLines(text, strings.ReplaceAll(name+":"+strings.Join(r.Header[CanonicalizeName(name)], ","), "\n", " "))
	}
	text = append(text, resource...)
	separator := byte('?')
	for _, name := range signedParametersV2 {
		for _, value := range query[name] {
			text, separator = append(append(text, separator), name...), '&'
			if value != "" {
				text = append(append(text, '='), value...)
			}
		}
	}
	return text
}

func isSignatureV2(value, secret string, message []byte) bool {
	mac := hmac.New(sha1.New, []byte(secret))
	mac.Write(message)
	return hmac.Equal(base64.StdEncoding.AppendEncode(nil, mac.Sum(nil)), []byte(value))
}
