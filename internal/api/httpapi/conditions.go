package httpapi

import (
	"net/http"
	"strings"
	"time"
)

// dateLayouts are the unambiguous forms that clients send instead of an HTTP date.
var dateLayouts = []string{"Mon, 2 Jan 2006 15:04:05 GMT", "Mon, 2 Jan 2006 15:04:05 UTC", "Mon, 2 Jan 2006 15:04:05 -0700", time.RFC3339}

// ParseDate parses the date of a condition.
func ParseDate(text string) (time.Time, error) {
	for _, layout := range dateLayouts {
		if date, err := time.Parse(layout, text); err == nil {
			return date, nil
		}
	}
	return http.ParseTime(text)
}

// ContainsETag reports whether the values of a header match etag, which is not empty.
// It accepts ETags without quotes, as S3 does, and ignores weakPrefix. A quoted * is an ETag, not the wildcard.
func ContainsETag(lists []string, etag, weakPrefix string) bool {
	for item := range strings.SplitSeq(strings.Join(lists, ","), ",") {
		if listed := strings.TrimPrefix(strings.TrimSpace(item), weakPrefix); listed == "*" || strings.Trim(listed, `"`) == strings.Trim(etag, `"`) {
			return true
		}
	}
	return false
}
