package gateway

import (
	"cmp"
	"context"
	"net/http"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/api/httpapi"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/net/auth"
)

type encodedLocation struct {
	location httpapi.Location
	encoded  []byte
}

// getLocation returns the gateway under the name by which the caller reached it.
func (s *Server) getLocation(r *http.Request) httpapi.Location {
	host := cmp.Or(r.Host, s.config.Address)
	return httpapi.Location{URL: host, PublicURL: cmp.Or(s.config.PublicAddress, host)}
}

func (s *Server) encodeLocation(location httpapi.Location) []byte {
	last := s.lastLocation.Load()
	if last == nil || last.location != location {
		last = &encodedLocation{location, httpapi.EncodeLocations([]httpapi.Location{location})}
		s.lastLocation.Store(last)
	}
	return last.encoded
}

func (s *Server) serveAssign(w http.ResponseWriter, r *http.Request) error {
	if !httpapi.RequireMethod(w, r, http.MethodGet, http.MethodPost) {
		return nil
	}
	caller, err := s.identifyCaller(r, auth.ScopeAssign)
	if err != nil {
		return err
	}
	parameters, err := httpapi.ParseAssign(r)
	if err != nil {
		return err
	}
	if err := caller.CheckCollection(parameters.Collection); err != nil {
		return err
	}
	assignment, err := selectClass(s.client, parameters.ClassParameters).AssignWithOptions(r.Context(), client.AssignOptions{
		Count: int(parameters.Count), Rack: parameters.Rack, AllowPrefetched: true, SharedSignature: s.config.SharesBatchSignatures,
		MaxSize: parameters.Limits.MaxSize, ContentTypes: parameters.Limits.ContentTypes,
	})
	if err != nil {
		return attributeRefusal(err)
	}
	reply := httpapi.AssignReply{
		FileID: assignment.ID, Count: parameters.Count, FileIDs: assignment.IDs, Token: assignment.Token,
		ExpiresAt: assignment.ExpiresAt, EncodedLocations: s.encodeLocation(s.getLocation(r)),
	}
	reply.Write(w, r)
	return nil
}

// LocateVolume implements httpapi.Locator.
func (s *Server) LocateVolume(r *http.Request, volume uint32) ([]httpapi.Location, error) {
	if _, err := s.client.LookupVolume(r.Context(), volume); err != nil {
		return nil, err
	}
	return []httpapi.Location{s.getLocation(r)}, nil
}

// LocateFile implements httpapi.Locator.
func (s *Server) LocateFile(r *http.Request, id string) ([]httpapi.Location, error) {
	if _, err := s.client.Lookup(r.Context(), id); err != nil {
		return nil, err
	}
	return []httpapi.Location{s.getLocation(r)}, nil
}

// DeleteFile implements blobapi.Backend.
func (s *Server) DeleteFile(ctx context.Context, id fileid.ID) (size int64, err error) {
	release, err := s.deleteLimiter.Admit(ctx)
	if err != nil {
		return 0, err
	}
	defer func() { release(err) }()
	size, err = s.client.DeleteAndGetSize(ctx, id.String())
	return size, attributeRefusal(err)
}
