package s3

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/mosaic-lens/smalti/internal/api/s3/objects"
	"github.com/mosaic-lens/smalti/internal/api/s3/s3error"
	"github.com/mosaic-lens/smalti/internal/api/s3/signature"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

// request is the state of one request. Each operation is a method, which responds unless it returns an error.
type request struct {
	*http.Request
	response
	handler   *Handler
	ctx       context.Context
	startTime time.Time

	path objects.Path
	// virtualBucket is path.Bucket if the Host names it.
	virtualBucket string
	query         url.Values
	// signature is nil in an anonymous request.
	signature *signature.Signature
	session   *objects.Session
	body      timedBody
	// reservedBytes is the sum of the calls of reserveMemory.
	reservedBytes int

	// These are for the metrics.
	class       operationClass
	contentSize int64
}

func (r *request) isRead() bool { return r.Method == http.MethodGet || r.Method == http.MethodHead }

// parseTarget sets path, virtualBucket and query. A key keeps its empty segments and its dot segments.
func (r *request) parseTarget() (err error) {
	r.virtualBucket = findVirtualBucket(r.Host, r.handler.config.Domains)
	r.path = objects.Path{Bucket: r.virtualBucket, Key: strings.TrimPrefix(r.URL.Path, "/")}
	if r.virtualBucket == "" {
		r.path.Bucket, r.path.Key, _ = strings.Cut(r.path.Key, "/")
	}
	if r.path.Bucket == "" && r.path.Key != "" {
		return s3error.InvalidURI.Errorf("the path %q has an empty bucket name", r.URL.Path)
	}
	if r.URL.RawQuery != "" {
		r.query, err = parseQuery("the query", r.URL.RawQuery)
	}
	return err
}

// parseQuery takes a semicolon literally.
func parseQuery(subject, text string) (url.Values, error) {
	values, err := url.ParseQuery(strings.ReplaceAll(text, ";", "%3B"))
	if err != nil {
		return nil, s3error.InvalidArgument.Errorf("%s is malformed: %v", subject, err)
	}
	return values, nil
}

// findVirtualBucket returns what precedes the longest of domains in host, or "" for a path-style request.
func findVirtualBucket(host string, domains []string) (bucket string) {
	host, _, _ = strings.Cut(strings.ToLower(host), ":")
	host = strings.TrimSuffix(host, ".")
	for _, domain := range domains {
		prefix, isMatch := strings.CutSuffix(host, domain)
		if isMatch && prefix == "" {
			return ""
		}
		if name, hasDot := strings.CutSuffix(prefix, "."); isMatch && hasDot && (bucket == "" || len(name) < len(bucket)) {
			bucket = name
		}
	}
	return bucket
}

// parseCount returns defaultValue for empty text.
func parseCount(name, text string, defaultValue uint32) (uint32, error) {
	if text == "" {
		return defaultValue, nil
	}
	count, err := strconv.ParseUint(text, 10, 31)
	if err != nil {
		return 0, s3error.InvalidArgument.Errorf("%s is %q, expected an integer from 0 to 2147483647", name, text)
	}
	return uint32(count), nil
}

// parsePageSize lowers a size above the maximum, which is also the default.
func parsePageSize(name, text string) (uint32, error) {
	size, err := parseCount(name, text, schema.MaxItemCount)
	return min(size, schema.MaxItemCount), err
}

// parseSizeHeader returns nil if the header is absent.
func (r *request) parseSizeHeader(name string) (*uint64, error) {
	if r.Header[name] == nil {
		return nil, nil
	}
	size, err := strconv.ParseUint(r.Header.Get(name), 10, 63)
	if err != nil {
		return nil, s3error.InvalidArgument.Errorf("%s is %q, expected a number of bytes", strings.ToLower(name), r.Header.Get(name))
	}
	return &size, nil
}

func (r *request) parsePartNumber() (uint32, error) {
	number, err := strconv.ParseUint(r.query.Get("partNumber"), 10, 32)
	if err != nil || number < 1 || number > schema.MaxPartNumber {
		return 0, s3error.InvalidArgument.Errorf("partNumber is %q, expected 1 to %d", r.query.Get("partNumber"), schema.MaxPartNumber)
	}
	return uint32(number), nil
}
