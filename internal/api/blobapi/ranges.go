package blobapi

import (
	"math"
	"net/http"
	"strconv"
	"strings"
)

const rangeUnit = "bytes="

// predictRange returns what a read will probably need: nothing if that depends on the file's size or time.
func predictRange(r *http.Request) Range {
	if r.Method == http.MethodHead || len(r.Header["If-None-Match"])+len(r.Header["If-Modified-Since"]) > 0 {
		return Range{}
	}
	if len(r.Header["Range"]) == 0 {
		return Range{Length: math.MaxInt64}
	}
	firstText, lastText, _ := strings.Cut(strings.TrimPrefix(r.Header["Range"][0], rangeUnit), "-")
	first, err := strconv.ParseInt(firstText, 10, 63)
	if err != nil {
		return Range{}
	}
	if lastText == "" {
		return Range{first, math.MaxInt64 - first}
	}
	last, err := strconv.ParseInt(lastText, 10, 63)
	if err != nil || last < first {
		return Range{}
	}
	return Range{first, last - first + 1}
}

// normalizeRangeHeader rewrites the ranges for which http.ServeContent departs from RFC 9110, section 14.
// It removes a header with an unknown unit, limits a last position to 63 bits,
// and turns a suffix that selects no byte into an unsatisfiable range.
func normalizeRangeHeader(header http.Header, size int64) {
	list, isBytes := strings.CutPrefix(strings.ToLower(header.Get("Range")), rangeUnit)
	if !isBytes {
		delete(header, "Range")
		return
	}
	ranges := strings.Split(list, ",")
	for index, text := range ranges {
		firstText, lastText, _ := strings.Cut(strings.TrimSpace(text), "-")
		last, err := strconv.ParseInt(strings.TrimSpace(lastText), 10, 64)
		switch {
		case err != nil && last != math.MaxInt64:
		case firstText == "" && min(last, size) == 0:
			ranges[index] = strconv.FormatInt(size, 10) + "-"
		case err != nil:
			ranges[index] = firstText + "-" + strconv.FormatInt(last, 10)
		}
	}
	header["Range"][0] = rangeUnit + strings.Join(ranges, ",")
}
