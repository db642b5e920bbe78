package httpapi

import (
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/collection"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/auth"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// defaultReadTokenSeconds is the lifetime of a read token without expiresIn.
const defaultReadTokenSeconds = 300

// ClassParameters select the collection and the expiry of a new file.
type ClassParameters struct {
	// Collection is empty for the default collection. It is never a reserved one.
	Collection string
	TTLSeconds uint32
}

// TTL returns TTLSeconds as a duration.
func (p ClassParameters) TTL() time.Duration { return time.Duration(p.TTLSeconds) * time.Second }

// CheckAssigned refuses the parameters of an upload unless its id was assigned with them. SeaweedFS's clients send them twice.
func (p ClassParameters) CheckAssigned(class *protocol.VolumeClass) error {
	if p.Collection != "" && p.Collection != class.GetCollection() {
		return rpc.Errorf(rpc.InvalidArgument, "parameter collection=%q differs from that of the id's assign", p.Collection)
	}
	if p.TTLSeconds != 0 && p.TTLSeconds != class.GetTtlSeconds() {
		return rpc.Errorf(rpc.InvalidArgument, "parameter ttl=%s differs from that of the id's assign", collection.FormatTTL(p.TTLSeconds))
	}
	return nil
}

// ParseUploadQuery is ParseQuery for a request that may have the parameters collection and ttl.
func ParseUploadQuery(r *http.Request) (url.Values, ClassParameters, error) {
	parameters, err := parseParameters(r.URL.RawQuery, "collection", "ttl")
	if err != nil || parameters == nil {
		return nil, ClassParameters{}, err
	}
	class, err := parseClass(parameters)
	return parameters, class, err
}

func parseClass(parameters url.Values) (parsed ClassParameters, err error) {
	for _, name := range [...]string{"collection", "ttl"} {
		if values := parameters[name]; len(values) > 1 && slices.Min(values) != slices.Max(values) {
			return parsed, rpc.Errorf(rpc.InvalidArgument, "parameter %s has both the values %.64q and %.64q", name, slices.Min(values), slices.Max(values))
		}
	}
	if parsed.Collection, err = collection.ParseName(parameters.Get("collection")); err != nil {
		return parsed, rpc.Errorf(rpc.InvalidArgument, "%w", err)
	}
	if parsed.TTLSeconds, err = collection.ParseTTL(parameters.Get("ttl")); err != nil {
		return parsed, rpc.Errorf(rpc.InvalidArgument, "ttl: %w", err)
	}
	return parsed, nil
}

// parseReadTokenLifetime returns 0 unless a lookup asks for a read token.
func parseReadTokenLifetime(parameters url.Values) (lifetimeSeconds uint32, err error) {
	isRequested := slices.Contains([]string{"yes", "true", "1"}, strings.ToLower(strings.TrimSpace(parameters.Get("read"))))
	switch {
	case !parameters.Has("expiresIn") && isRequested:
		return defaultReadTokenSeconds, nil
	case !parameters.Has("expiresIn"):
		return 0, nil
	case !isRequested || parameters.Get("fileId") == "":
		return 0, rpc.Errorf(rpc.InvalidArgument, "parameter expiresIn needs fileId and read=yes")
	}
	if lifetimeSeconds, err = collection.ParseSeconds(parameters.Get("expiresIn")); err != nil {
		return 0, rpc.Errorf(rpc.InvalidArgument, "expiresIn: %w", err)
	} else if lifetimeSeconds == 0 {
		return 0, rpc.Errorf(rpc.InvalidArgument, "expiresIn is 0, expected at least 1s")
	}
	return lifetimeSeconds, nil
}

// GetReadToken returns the read token of a request, or "". It never returns another kind of token, which clients send with every request.
func GetReadToken(r *http.Request) string {
	if r.URL.RawQuery != "" {
		if token := r.URL.Query().Get(auth.TokenParameter); mayBeReadToken(token) {
			return token
		}
	}
	if token := auth.GetToken(r); mayBeReadToken(token) {
		return token
	}
	return ""
}

// mayBeReadToken looks for the comma of a file id, which no other token has.
func mayBeReadToken(token string) bool { return strings.Contains(token, ",") }
