package protocol

import (
	"strconv"
	"strings"
)

// FirstAttemptHeader has the FirstAttempt of an upload over HTTP.
const FirstAttemptHeader = "Smalti-First-Attempt"

// FirstAttempt dates the first request that uploaded to an id. Each replica keeps the time of the
// first request that it stores, so the hedges and retries of an upload must all give one time.
type FirstAttempt struct {
	// StartUnix is on the caller's clock, or 0 if the request states no first attempt.
	StartUnix int64
	// AgeSeconds is the time from StartUnix to this request.
	AgeSeconds int64
}

// FormatHeader returns the value of FirstAttemptHeader.
func (a FirstAttempt) FormatHeader() string {
	return strconv.FormatInt(a.StartUnix, 10) + " " + strconv.FormatInt(a.AgeSeconds, 10)
}

// ParseFirstAttempt returns the zero value if header is empty or malformed.
func ParseFirstAttempt(header string) FirstAttempt {
	startText, ageText, hasAge := strings.Cut(header, " ")
	if !hasAge {
		return FirstAttempt{}
	}
	startUnix, startErr := strconv.ParseInt(startText, 10, 64)
	ageSeconds, ageErr := strconv.ParseInt(ageText, 10, 64)
	if startErr != nil || ageErr != nil {
		return FirstAttempt{}
	}
	return FirstAttempt{StartUnix: startUnix, AgeSeconds: ageSeconds}
}
