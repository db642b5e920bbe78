package metaserver

import (
	"encoding/json"
	"net/http"

	"github.com/mosaic-lens/smalti/internal/api/httpapi"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/auth"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// ServeHTTP serves the SeaweedFS-compatible API of a metadata node.
func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var serve func(http.ResponseWriter, *http.Request) error
	switch r.URL.Path {
	case "/dir/assign":
		serve = s.serveHTTPAssign
	case "/dir/lookup":
		serve = func(w http.ResponseWriter, r *http.Request) error { return httpapi.ServeLookup(w, r, s) }
	case "/dir/status":
		serve = s.serveTopology
	case "/cluster/status":
		serve = s.serveClusterStatus
	case "/cluster/healthz":
		serve = func(_ http.ResponseWriter, r *http.Request) error { return s.CheckReady(r.Context()) }
	default:
		serve = s.serveRedirect
	}
	if err := serve(w, r); err != nil {
		httpapi.WriteError(w, err)
	}
}

// LocateFile implements httpapi.Locator.
func (s *Server) LocateFile(r *http.Request, id string) ([]httpapi.Location, error) {
	response, err := s.lookUp(r.Context(), &protocol.LookupRequest{FileId: id})
	return convertLocations(response.GetLocations()), err
}

// LocateVolume implements httpapi.Locator.
func (s *Server) LocateVolume(r *http.Request, volume uint32) ([]httpapi.Location, error) {
	response, err := s.lookUp(r.Context(), &protocol.LookupRequest{Volume: volume})
	if response.GetDropped() {
		return nil, rpc.Errorf(rpc.NotFound, "volume id %d not found: it was dropped after its last file was deleted", volume)
	}
	return convertLocations(response.GetLocations()), err
}

func convertLocations(locations []*protocol.Location) []httpapi.Location {
	converted := make([]httpapi.Location, len(locations))
	for index, location := range locations {
		converted[index] = httpapi.Location{URL: location.Address, PublicURL: location.GetPublicHost()}
	}
	return converted
}

// serveRedirect sends a request for a file to a replica, which checks the id and the token.
func (s *Server) serveRedirect(w http.ResponseWriter, r *http.Request) error {
	if err := httpapi.CheckFilePath(r.URL.Path); err != nil {
		return err
	}
	if !httpapi.RequireMethod(w, r, http.MethodGet, http.MethodHead, http.MethodPut, http.MethodPost, http.MethodDelete) {
		return nil
	}
	id, _, err := httpapi.ParseFilePath(r.URL.Path)
	if err != nil {
		return err
	}
	response, err := s.lookUp(r.Context(), &protocol.LookupRequest{Volume: id.Volume, IsForRouting: r.Method == http.MethodDelete})
	switch {
	case err != nil:
		return err
	case response.Dropped:
		return s.serveDroppedFile(w, r, id)
	}
	return httpapi.Redirector{Auth: s.environment.Auth}.Redirect(w, r, response.Locations[0].PublicAddress)
}

func (s *Server) serveDroppedFile(w http.ResponseWriter, r *http.Request, id fileid.ID) error {
	switch r.Method {
	case http.MethodDelete:
		if _, err := s.environment.Auth.IdentifyToken(auth.GetToken(r), auth.ScopeAPI); err != nil {
			return err
		}
		httpapi.WriteJSON(w, r, http.StatusAccepted, json.RawMessage(`{"size":0}`))
		return nil
	case http.MethodPut, http.MethodPost:
		return rpc.Errorf(rpc.Sealed, "the volume of file %s was dropped: %s", id, rpc.SealedMarker)
	}
	return rpc.Errorf(rpc.NotFound, "file %s not found: it was deleted with its volume", id)
}
