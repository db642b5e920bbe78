package metaserver

import (
	"context"
	"encoding/json"
	"net/http"
	"strconv"
	"strings"

	"github.com/mosaic-lens/smalti/internal/auth"
	"github.com/mosaic-lens/smalti/internal/fileid"
	"github.com/mosaic-lens/smalti/internal/httpapi"
	"github.com/mosaic-lens/smalti/internal/protocol"
	"github.com/mosaic-lens/smalti/internal/rpc"
)

// ServeHTTP serves the SeaweedFS-compatible API of a metadata node.
func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var serve func(http.ResponseWriter, *http.Request) error
	switch r.URL.Path {
	case "/dir/assign":
		serve = s.serveHTTPAssign
	case "/dir/lookup":
		serve = s.serveHTTPLookup
	case "/dir/status":
		serve = s.serveTopology
	case "/cluster/status":
		serve = s.serveClusterStatus
	case "/cluster/healthz":
		serve = func(_ http.ResponseWriter, r *http.Request) error { return s.CheckReady(r.Context()) }
	case "/submit":
		s.submitHandler.ServeHTTP(w, r)
		return
	default:
		serve = s.serveRedirect
	}
	if err := serve(w, r); err != nil {
		httpapi.WriteError(w, err)
	}
}

type lookupReply struct {
	VolumeOrFileID string             `json:"volumeOrFileId,omitempty"`
	Locations      []httpapi.Location `json:"locations,omitempty"`
	Error          string             `json:"error,omitempty"`
}

func (s *Server) serveHTTPLookup(w http.ResponseWriter, r *http.Request) error {
	if !httpapi.RequireMethod(w, r, http.MethodGet, http.MethodHead, http.MethodPost) {
		return nil
	}
	parameters, err := httpapi.ParseForm(r)
	if err != nil {
		return err
	}
	var response *protocol.LookupResponse
	volumeText := strings.TrimSpace(parameters.Get("volumeId"))
	if fileText := strings.TrimSpace(parameters.Get("fileId")); fileText != "" {
		volumeText, _, _ = strings.Cut(fileText, ",")
		response, err = s.lookUp(r.Context(), &protocol.LookupRequest{FileId: fileText})
	} else {
		volumeText, _, _ = strings.Cut(volumeText, ",")
		response, err = s.lookUpVolumeText(r.Context(), volumeText)
	}
	switch {
	case rpc.CodeOf(err) == rpc.NotFound:
		httpapi.WriteJSON(w, r, http.StatusNotFound, lookupReply{VolumeOrFileID: volumeText, Error: err.Error()})
	case err != nil:
		return err
	default:
		httpapi.WriteJSON(w, r, http.StatusOK, lookupReply{VolumeOrFileID: volumeText, Locations: convertLocations(response.Locations)})
	}
	return nil
}

// lookUpVolumeText answers NotFound, as SeaweedFS does, for all text that names no existing volume.
func (s *Server) lookUpVolumeText(ctx context.Context, text string) (*protocol.LookupResponse, error) {
	id, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return nil, rpc.Errorf(rpc.NotFound, "expected the parameter fileId, or a decimal volumeId instead of %.64q", text)
	}
	response, err := s.lookUp(ctx, &protocol.LookupRequest{Volume: uint32(id)})
	if response.GetDropped() {
		return nil, rpc.Errorf(rpc.NotFound, "volume id %d not found: it was dropped after its last file was deleted", id)
	}
	return response, err
}

func convertLocations(locations []*protocol.Location) []httpapi.Location {
	converted := make([]httpapi.Location, len(locations))
	for index, location := range locations {
		converted[index] = httpapi.Location{URL: location.Address, PublicURL: location.PublicAddress}
	}
	return converted
}

// serveRedirect sends a request for a file to a replica, which checks the id and the token.
func (s *Server) serveRedirect(w http.ResponseWriter, r *http.Request) error {
	if path := r.URL.Path; len(path) < 2 || path[1] < '0' || path[1] > '9' {
		return rpc.Errorf(rpc.NotFound, "path %.64q is neither an endpoint nor a file id", path)
	}
	if !httpapi.RequireMethod(w, r, http.MethodGet, http.MethodHead, http.MethodPut, http.MethodPost, http.MethodDelete) {
		return nil
	}
	id, _, err := httpapi.ParseFilePath(r.URL.Path)
	if err != nil {
		return err
	}
	response, err := s.lookUp(r.Context(), &protocol.LookupRequest{Volume: id.Volume})
	switch {
	case err != nil:
		return err
	case response.Dropped:
		return s.serveDroppedFile(w, r, id)
	}
	httpapi.Redirect(w, r, response.Locations[0].PublicAddress)
	return nil
}

func (s *Server) serveDroppedFile(w http.ResponseWriter, r *http.Request, id fileid.ID) error {
	switch r.Method {
	case http.MethodDelete:
		if err := s.environment.Auth.Authorize(r, auth.ScopeAPI); err != nil {
			return err
		}
		httpapi.WriteJSON(w, r, http.StatusAccepted, json.RawMessage(`{"size":0}`))
		return nil
	case http.MethodPut, http.MethodPost:
		return rpc.Errorf(rpc.Gone, "file %s was deleted with its volume", id)
	}
	return rpc.Errorf(rpc.NotFound, "file %s not found: it was deleted with its volume", id)
}
