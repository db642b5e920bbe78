package httpapi

import (
	"encoding/json"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/net/auth"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/process/config"
)

// AssignParameters are those of /dir/assign.
type AssignParameters struct {
	Count uint32
	// Rack is empty for any rack.
	Rack   string
	Limits auth.Limits
	ClassParameters
}

// ParseAssign returns the parameters of an assign. It takes an absent or zero count as 1, and SeaweedFS's
// name for no rack as any rack.
func ParseAssign(r *http.Request) (AssignParameters, error) {
	parsed := AssignParameters{Count: 1}
	parameters, err := ParseForm(r, "collection", "ttl", "rack", "maxSize")
	if err != nil || len(parameters) == 0 {
		return parsed, err
	}
	if text := strings.TrimSpace(parameters.Get("count")); text != "" {
		count, err := strconv.ParseUint(text, 10, 31)
		if err != nil {
			return parsed, rpc.Errorf(rpc.InvalidArgument, "count %.32q is not a number between 1 and %d", text, fileid.MaxBatchCount)
		}
		parsed.Count = max(1, uint32(count))
	}
	if rack := strings.TrimSpace(parameters.Get("rack")); rack != "DefaultRack" {
		parsed.Rack = rack
	}
	if parsed.ClassParameters, err = parseClass(parameters); err != nil {
		return parsed, err
	}
	var maxSize config.Size
	if text := parameters.Get("maxSize"); parameters.Has("maxSize") && (maxSize.UnmarshalText([]byte(text)) != nil || maxSize == 0) {
		return parsed, rpc.Errorf(rpc.InvalidArgument, "maxSize %.32q is not a positive size, such as 5000000 or 20MiB", text)
	}
	var contentTypes []string
	for _, list := range parameters["contentType"] {
		for pattern := range strings.SplitSeq(list, ",") {
			// An unescaped plus, as in image/svg+xml, arrives as a space.
			contentTypes = append(contentTypes, strings.ReplaceAll(strings.TrimSpace(pattern), " ", "+"))
		}
	}
	parsed.Limits, err = auth.NewLimits(int64(maxSize), contentTypes)
	return parsed, err
}

// AssignReply is the reply to /dir/assign.
type AssignReply struct {
	FileID string
	Count  uint32
	// FileIDs are the separately signed ids of a batch. It is empty for one file.
	FileIDs   []string
	Token     string
	ExpiresAt time.Time
	// EncodedLocations is a result of EncodeLocations.
	EncodedLocations []byte
}

// EncodeLocations returns the part of an AssignReply that many replies share. The first location is preferred.
func EncodeLocations(locations []Location) []byte {
	encoded, _ := json.Marshal(struct { // Strings always encode.
		Location
		Replicas []Location `json:"replicas"`
	}{locations[0], locations[1:]})
	return encoded
}

var replyBuffers = sync.Pool{New: func() any { return new([]byte) }}

// Write sends the reply.
func (a *AssignReply) Write(w http.ResponseWriter, r *http.Request) {
	if a.Token != "" {
		w.Header().Set("Authorization", "Bearer "+a.Token)
	}
	buffer := replyBuffers.Get().(*[]byte)
	defer replyBuffers.Put(buffer)
	*buffer = a.appendJSON((*buffer)[:0])
	if IsPretty(r) {
		WriteJSON(w, r, http.StatusOK, json.RawMessage(*buffer))
	} else {
		WriteEncodedJSON(w, http.StatusOK, *buffer)
	}
}

// appendJSON avoids reflection. File ids and tokens have no character that needs escaping.
func (a *AssignReply) appendJSON(buffer []byte) []byte {
	buffer = append(append(buffer, `{"fid":"`...), a.FileID...)
	buffer = strconv.AppendUint(append(buffer, `","count":`...), uint64(a.Count), 10)
	buffer = strconv.AppendInt(append(buffer, `,"expiresAt":`...), a.ExpiresAt.Unix(), 10)
	if len(a.FileIDs) > 0 {
		buffer = append(append(append(buffer, `,"fids":["`...), strings.Join(a.FileIDs, `","`)...), `"]`...)
	}
	if a.Token != "" {
		buffer = append(append(append(buffer, `,"auth":"`...), a.Token...), '"')
	}
	// The object of the locations continues this one.
	return append(append(append(buffer, ','), a.EncodedLocations[1:]...), '\n')
}
