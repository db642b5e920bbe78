package httpapi

import (
	"io"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// Replication is SeaweedFS's notation for three copies, the only replication that Smalti has.
const Replication = "002"

const maxFormSize = 4 << 10

// unsupportedParameter describes a SeaweedFS parameter that would change the result if it were honored.
type unsupportedParameter struct {
	reason string
	// neutralValues, unless nil, match what Smalti does anyway. So does the empty value.
	neutralValues *regexp.Regexp
}

func (p unsupportedParameter) isNeutral(value string) bool {
	return value == "" || p.neutralValues != nil && p.neutralValues.MatchString(value)
}

func matchValues(alternatives string) *regexp.Regexp {
	return regexp.MustCompile(`(?i)^(?:` + alternatives + `)$`)
}

const (
	placementReason = "the cluster chooses the placement"
	classReason     = "it belongs in /dir/assign, or in the URL of /submit"
)

var (
	diskParameter  = unsupportedParameter{placementReason, matchValues("hdd")}
	imageParameter = unsupportedParameter{"files are returned unchanged", matchValues("0")}

	// The hints for creating volumes (preallocate, writableVolumeCount, memoryMapMaxSizeMb) change no result, and pass.
	unsupportedParameters = map[string]unsupportedParameter{
		"ttl": {classReason, matchValues("0+[mhdwy]?")},
		// The digits count the additional copies in other data centers, racks and servers.
		"replication": {"every file has three copies, as with " + Replication, matchValues("0{0,2}2|0?20|200|0?11|101|110")},
		"collection":  {reason: classReason},
		"dataCenter":  {placementReason, matchValues("DefaultDataCenter")},
		"rack":        {reason: placementReason},
		"dataNode":    {reason: placementReason},
		"disk":        diskParameter,
		"diskType":    diskParameter,
		"maxSize":     {reason: "it restricts the token of /dir/assign"},
		"callback":    {reason: "use CORS instead of JSONP"},
		"type":        {reason: "the server replicates every upload"},
		"cm":          {"large files need no chunk manifest", matchValues("false|0")},
		"readDeleted": {"a deleted file is never returned", matchValues("false|0")},
		"width":       imageParameter,
		"height":      imageParameter,
		"mode":        imageParameter,
		"crop_x1":     imageParameter,
		"crop_y1":     imageParameter,
		"crop_x2":     imageParameter,
		"crop_y2":     imageParameter,
	}
)

// ParseQuery returns the request's query parameters, or nil without an allocation if there are none.
// It refuses, by name, a SeaweedFS parameter that Smalti does not honor. Other unknown parameters pass,
// because browsers and caches append their own.
func ParseQuery(r *http.Request) (url.Values, error) {
	return parseParameters(r.URL.RawQuery)
}

// ParseForm is ParseQuery for endpoints, such as assign, that also take parameters from a form-encoded body.
// It does not refuse honoredNames.
func ParseForm(r *http.Request, honoredNames ...string) (url.Values, error) {
	if r.Method != http.MethodPost || r.ContentLength == 0 {
		return parseParameters(r.URL.RawQuery, honoredNames...)
	}
	mediaType, _, _ := strings.Cut(r.Header.Get("Content-Type"), ";")
	if !strings.EqualFold(strings.TrimSpace(mediaType), "application/x-www-form-urlencoded") {
		return nil, rpc.Errorf(rpc.InvalidArgument, "parameters in a body must be application/x-www-form-urlencoded, got %q", mediaType)
	}
	form, err := io.ReadAll(io.LimitReader(r.Body, maxFormSize+1))
	if err != nil {
		return nil, rpc.Errorf(rpc.InvalidArgument, "read form: %v", err)
	}
	if len(form) > maxFormSize {
		return nil, rpc.Errorf(rpc.TooLarge, "form exceeds the limit of %d bytes", maxFormSize)
	}
	return parseParameters(strings.TrimSpace(string(form))+"&"+r.URL.RawQuery, honoredNames...)
}

// CheckBodyLength refuses an HTTP/1.0 upload without Content-Length, whose body the server reads as empty.
func CheckBodyLength(r *http.Request) error {
	if !r.ProtoAtLeast(1, 1) && r.Header.Get("Content-Length") == "" {
		return rpc.Errorf(rpc.InvalidArgument, "an %s upload needs Content-Length", r.Proto)
	}
	return nil
}

// CheckParameter refuses one parameter as ParseQuery does.
func CheckParameter(name, value string) error {
	_, err := parseParameters(url.Values{name: {value}}.Encode())
	return err
}

func parseParameters(encoded string, honoredNames ...string) (url.Values, error) {
	if encoded == "" {
		return nil, nil
	}
	parameters, err := url.ParseQuery(encoded)
	if err != nil {
		return nil, rpc.Errorf(rpc.InvalidArgument, "malformed parameters: %v", err)
	}
	for name, values := range parameters {
		parameter, isUnsupported := unsupportedParameters[name]
		if !isUnsupported || slices.Contains(honoredNames, name) {
			continue
		}
		for _, value := range values {
			if !parameter.isNeutral(strings.TrimSpace(value)) {
				return nil, rpc.Errorf(rpc.InvalidArgument, "parameter %s=%q is not supported: %s", name, value, parameter.reason)
			}
		}
	}
	return parameters, nil
}
