package s3

import (
	"cmp"
	"errors"
	"net/http"
	"strconv"
	"strings"

	"github.com/mosaic-lens/smalti/internal/api/httpapi"
	"github.com/mosaic-lens/smalti/internal/api/s3/objects"
	"github.com/mosaic-lens/smalti/internal/api/s3/s3error"
	"github.com/mosaic-lens/smalti/internal/api/s3/s3xml"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

var errNotModified = errors.New("the object is not modified")

// parseWriteCondition returns nil for an unconditional write.
func parseWriteCondition(header http.Header) (*schema.Condition, error) {
	ifMatch, ifNoneMatch := strings.Join(header["If-Match"], ","), strings.Join(header["If-None-Match"], ",")
	switch {
	case strings.Contains(ifMatch, ",") || strings.Contains(ifNoneMatch, ","):
		return nil, s3error.NotImplemented.Errorf("a write supports only If-Match and If-None-Match, each with one ETag or *")
	case header["If-None-Match"] != nil && strings.TrimPrefix(ifNoneMatch, "W/") == "":
		return nil, s3error.InvalidArgument.Errorf("If-None-Match is %q, expected an ETag or *", ifNoneMatch)
	case header["If-Match"] != nil:
		ifMatch = s3xml.ParseIfMatch(ifMatch)
	case ifNoneMatch == "":
		return nil, nil
	}
	return &schema.Condition{IfMatch: ifMatch, IfNoneMatch: s3xml.UnquoteETag(strings.TrimPrefix(ifNoneMatch, "W/"))}, nil
}

func (r *request) parseDeleteCondition() (*schema.Condition, error) {
	condition, err := parseWriteCondition(r.Header)
	if err != nil {
		return nil, err
	}
	condition = cmp.Or(condition, &schema.Condition{})
	if values := r.Header["X-Amz-If-Match-Last-Modified-Time"]; values != nil {
		modifyTime, err := httpapi.ParseDate(values[0])
		if err != nil {
			return nil, s3error.InvalidArgument.Errorf("x-amz-if-match-last-modified-time is %q, expected an HTTP date", values[0])
		}
		condition.ModifyTimeSeconds = new(modifyTime.Unix())
	}
	condition.Size, err = r.parseSizeHeader("X-Amz-If-Match-Size")
	return condition, err
}

// checkReadConditions returns objects.ErrPreconditionFailed or errNotModified for a false condition (RFC 9110,
// section 13.2.2). prefix precedes the names of the headers.
func checkReadConditions(header http.Header, prefix string, object objects.Object) error {
	// A malformed If-Modified-Since only costs a download, and scripts send "0" to bypass caches.
	for _, name := range []string{prefix + "If-Unmodified-Since", prefix + "If-Modified-Since"} {
		if _, isValid := compareModifyTime(object, header[name]); !isValid && header[name] != nil && name != "If-Modified-Since" {
			return s3error.InvalidArgument.Errorf("%s is %.100q, expected an HTTP date", strings.ToLower(name), header.Get(name))
		}
	}
	if etags := header[prefix+"If-Match"]; etags != nil {
		if !containsETag(etags, object, "") {
			return objects.ErrPreconditionFailed
		}
	} else if order, isValid := compareModifyTime(object, header[prefix+"If-Unmodified-Since"]); isValid && order > 0 {
		return objects.ErrPreconditionFailed
	}
	if etags := header[prefix+"If-None-Match"]; etags != nil {
		if containsETag(etags, object, "W/") {
			return errNotModified
		}
	} else if order, isValid := compareModifyTime(object, header[prefix+"If-Modified-Since"]); isValid && order <= 0 {
		return errNotModified
	}
	return nil
}

// containsETag also accepts a quoted * as the wildcard, like the conditions of S3 writes.
func containsETag(lists []string, object objects.Object, weakPrefix string) bool {
	return httpapi.ContainsETag(lists, object.FormatETag(), weakPrefix) || httpapi.ContainsETag(lists, `"*"`, weakPrefix)
}

// compareModifyTime compares the object's time with the date in a header.
func compareModifyTime(object objects.Object, values []string) (order int, isValid bool) {
	if values == nil {
		return 0, false
	}
	date, err := httpapi.ParseDate(values[0])
	return cmp.Compare(object.ModifyTimeMs/1000, date.Unix()), err == nil
}

// isRangeCurrent evaluates If-Range.
func isRangeCurrent(header http.Header, object objects.Object) bool {
	values := header["If-Range"]
	order, isDate := compareModifyTime(object, values)
	return values == nil || isDate && order == 0 || s3xml.UnquoteETag(values[0]) == object.FormatETag()
}

// parseRange ignores a header that is malformed or has several ranges, as S3 does.
func parseRange(text string, size int64) (selected objects.Range, isPartial bool, err error) {
	specification, hasUnit := strings.CutPrefix(text, "bytes=")
	firstText, lastText, hasHyphen := strings.Cut(strings.TrimSpace(specification), "-")
	first, last := parseOffset(firstText), parseOffset(lastText)
	switch isWellFormed := hasUnit && hasHyphen; {
	case isWellFormed && firstText == "" && last >= 0:
		first, last = max(size-last, 0), size
	case isWellFormed && first >= 0 && lastText == "":
		last = size
	case !isWellFormed || first < 0 || last < first:
		return objects.Range{Length: size}, false, nil
	}
	if first >= size {
		return selected, false, s3error.InvalidRange.Errorf("the range %q has no byte of the object, whose size is %d", text, size)
	}
	return objects.Range{Offset: first, Length: min(last, size-1) - first + 1}, true, nil
}

// parseOffset returns -1 unless text is a decimal number. It saturates.
func parseOffset(text string) int64 {
	if text == "" || strings.Trim(text, "0123456789") != "" {
		return -1
	}
	offset, _ := strconv.ParseInt(text, 10, 64)
	return offset
}

// parseCopyRange returns the whole source for empty text.
func parseCopyRange(text string, size int64) (objects.Range, error) {
	specification, hasUnit := strings.CutPrefix(text, "bytes=")
	firstText, lastText, _ := strings.Cut(specification, "-")
	switch first, last := parseOffset(firstText), parseOffset(lastText); {
	case text == "":
		return objects.Range{Length: size}, nil
	case !hasUnit || first < 0 || last < first:
		return objects.Range{}, s3error.InvalidArgument.Errorf("x-amz-copy-source-range is %q, expected bytes=FIRST-LAST", text)
	case last >= size:
		return objects.Range{}, s3error.InvalidRange.Errorf("x-amz-copy-source-range is %q, but the source has %d bytes", text, size)
	default:
		return objects.Range{Offset: first, Length: last - first + 1}, nil
	}
}
