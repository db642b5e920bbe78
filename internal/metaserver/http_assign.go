package metaserver

import (
	"context"
	"encoding/json"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/auth"
	"github.com/mosaic-lens/smalti/internal/fileid"
	"github.com/mosaic-lens/smalti/internal/httpapi"
	"github.com/mosaic-lens/smalti/internal/metaserver/keypool"
	"github.com/mosaic-lens/smalti/internal/protocol"
	"github.com/mosaic-lens/smalti/internal/rpc"
)

// assignment is one new file id.
type assignment struct {
	id        fileid.ID
	route     *keypool.Route
	token     string
	expiresAt time.Time
}

func (s *Server) assignOne(ctx context.Context, batchCount uint32, rack string) (assignment, error) {
	if err := s.assignLimiter.Admit(ctx); err != nil {
		return assignment{}, err
	}
	var buffer [1]keypool.Run
	runs, expiresAt, err := s.assign(ctx, buffer[:0], assignRequest{1, batchCount, rack})
	if err != nil {
		return assignment{}, err
	}
	run := runs[0]
	return assignment{
		id: run.Signer.Sign(run.FirstKey, uint8(batchCount)), route: run.Route, expiresAt: expiresAt,
		token: s.environment.Auth.IssueUploadToken(run.Volume, run.FirstKey, expiresAt),
	}, nil
}

func (s *Server) assignForSubmit(ctx context.Context) (httpapi.Assignment, error) {
	assigned, err := s.assignOne(ctx, 1, "")
	if err != nil {
		return httpapi.Assignment{}, err
	}
	return httpapi.Assignment{FileID: assigned.id.String(), Token: assigned.token, Replicas: convertLocations(assigned.route.Locations)}, nil
}

var replyBuffers = sync.Pool{New: func() any { return new([]byte) }}

func (s *Server) serveHTTPAssign(w http.ResponseWriter, r *http.Request) error {
	if !httpapi.RequireMethod(w, r, http.MethodGet, http.MethodPost) {
		return nil
	}
	if err := s.environment.Auth.Authorize(r, auth.ScopeAPI); err != nil {
		return err
	}
	parameters, err := httpapi.ParseForm(r, "rack")
	if err != nil {
		return err
	}
	batchCount, err := parseBatchCount(parameters.Get("count"))
	if err != nil {
		return err
	}
	assigned, err := s.assignOne(r.Context(), batchCount, parameters.Get("rack"))
	if err != nil {
		return err
	}
	if assigned.token != "" {
		w.Header().Set("Authorization", "Bearer "+assigned.token)
	}
	buffer := replyBuffers.Get().(*[]byte)
	defer replyBuffers.Put(buffer)
	*buffer = assigned.appendJSON((*buffer)[:0])
	if httpapi.IsPretty(r) {
		httpapi.WriteJSON(w, r, http.StatusOK, json.RawMessage(*buffer))
	} else {
		httpapi.WriteEncodedJSON(w, http.StatusOK, *buffer)
	}
	return nil
}

// parseBatchCount takes an absent or zero count as 1, as SeaweedFS's clients expect.
func parseBatchCount(text string) (uint32, error) {
	if text = strings.TrimSpace(text); text == "" {
		return 1, nil
	}
	count, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return 0, rpc.Errorf(rpc.InvalidArgument, "count %.32q is not a number between 1 and %d", text, fileid.MaxBatchCount)
	}
	return max(1, uint32(count)), nil
}

// appendJSON avoids reflection. File ids and tokens have no character that needs escaping.
func (a assignment) appendJSON(buffer []byte) []byte {
	buffer = a.id.Append(append(buffer, `{"fid":"`...))
	buffer = strconv.AppendUint(append(buffer, `","count":`...), uint64(a.id.BatchCount), 10)
	buffer = strconv.AppendInt(append(buffer, `,"expiresAt":`...), a.expiresAt.Unix(), 10)
	if a.token != "" {
		buffer = append(append(append(buffer, `,"auth":"`...), a.token...), '"')
	}
	// The object of the locations continues this one.
	return append(append(append(buffer, ','), a.route.EncodedLocations[1:]...), '\n')
}

// encodeLocations returns the part of an assign reply that is the same for a whole volume.
func encodeLocations(locations []*protocol.Location) []byte {
	converted := convertLocations(locations)
	encoded, _ := json.Marshal(struct { // Strings always encode.
		httpapi.Location
		Replicas []httpapi.Location `json:"replicas"`
	}{converted[0], converted[1:]})
	return encoded
}
