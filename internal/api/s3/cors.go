package s3

import (
	"cmp"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/mosaic-lens/smalti/internal/api/s3/s3error"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

const (
	requestMethodHeader  = "Access-Control-Request-Method"
	requestHeadersHeader = "Access-Control-Request-Headers"
)

func (r *request) servePreflight() error {
	if r.Header.Get("Origin") == "" || r.Header.Get(requestMethodHeader) == "" {
		return s3error.BadRequest.Errorf("an OPTIONS request needs the headers Origin and %s", requestMethodHeader)
	}
	rules, err := r.handler.store.GetCORSRules(r.ctx, r.path.Bucket, false)
	if err == nil && !r.applyCORSRules(rules) {
		err = s3error.AccessForbidden.Errorf("no CORS rule of the bucket allows the origin %q with the method %q and the headers %q",
			r.Header.Get("Origin"), r.Header.Get(requestMethodHeader), r.Header.Get(requestHeadersHeader))
	}
	return r.writeStatus(http.StatusOK, err)
}

// addCORSHeaders precedes all other checks, so that a script can read their errors. A read without an Origin
// needs Vary too, since a cache would otherwise serve its response to scripts.
func (r *request) addCORSHeaders() error {
	if r.path.Bucket == "" || !r.isRead() && r.Header["Origin"] == nil {
		return nil
	}
	rules, err := r.handler.store.GetCORSRules(r.ctx, r.path.Bucket, true)
	if len(rules) > 0 {
		r.applyCORSRules(rules)
	} else if errors.Is(err, s3error.NoSuchBucket) {
		return nil
	}
	return err
}

// applyCORSRules sets the headers of the first rule that allows the request.
func (r *request) applyCORSRules(rules []*schema.CorsRule) (isAllowed bool) {
	r.setHeader("Vary", "Origin, "+requestHeadersHeader+", "+requestMethodHeader)
	origin, method := r.Header.Get("Origin"), cmp.Or(r.Header.Get(requestMethodHeader), r.Method)
	headers := strings.Fields(strings.ToLower(strings.ReplaceAll(strings.Join(r.Header[requestHeadersHeader], ","), ",", " ")))
	for _, rule := range rules {
		originIndex := slices.IndexFunc(rule.AllowedOrigins, func(pattern string) bool { return matchesWildcard(pattern, origin) })
		if origin == "" || originIndex < 0 || !slices.Contains(rule.AllowedMethods, method) || !allowsHeaders(rule, headers) {
			continue
		}
		if rule.AllowedOrigins[originIndex] == "*" {
			origin = "*"
		} else {
			r.setHeader("Access-Control-Allow-Credentials", "true")
		}
		r.setHeader("Access-Control-Allow-Origin", origin)
		r.setListHeader("Access-Control-Allow-Methods", rule.AllowedMethods)
		r.setListHeader("Access-Control-Allow-Headers", headers)
		r.setListHeader("Access-Control-Expose-Headers", rule.ExposedHeaders)
		if rule.MaxAgeSeconds != nil {
			r.setHeader("Access-Control-Max-Age", strconv.Itoa(int(*rule.MaxAgeSeconds)))
		}
		return true
	}
	return false
}

// setListHeader omits an empty list.
func (r *response) setListHeader(name string, items []string) {
	if len(items) > 0 {
		r.setHeader(name, strings.Join(items, ", "))
	}
}

func allowsHeaders(rule *schema.CorsRule, lowerCaseNames []string) bool {
	for _, name := range lowerCaseNames {
		if !slices.ContainsFunc(rule.AllowedHeaders, func(pattern string) bool { return matchesWildcard(strings.ToLower(pattern), name) }) {
			return false
		}
	}
	return true
}

// matchesWildcard takes a pattern with at most one asterisk, which matches any text.
func matchesWildcard(pattern, text string) bool {
	prefix, suffix, hasWildcard := strings.Cut(pattern, "*")
	remainder, hasPrefix := strings.CutPrefix(text, prefix)
	return hasPrefix && (hasWildcard || remainder == "") && strings.HasSuffix(remainder, suffix)
}
