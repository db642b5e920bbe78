package metaserver

import (
	"context"
	"net/http"
	"time"

	"github.com/mosaic-lens/smalti/internal/auth"
	"github.com/mosaic-lens/smalti/internal/fileid"
	"github.com/mosaic-lens/smalti/internal/httpapi"
	"github.com/mosaic-lens/smalti/internal/metaserver/keypool"
	"github.com/mosaic-lens/smalti/internal/protocol"
)

// assignment is one new file id.
type assignment struct {
	id        fileid.ID
	route     *keypool.Route
	signer    fileid.Signer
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
		id: run.Signer.Sign(run.FirstKey, uint8(batchCount)), route: run.Route, signer: run.Signer, expiresAt: expiresAt,
		token: s.issueBatchToken(run.Volume, run.FirstKey, batchCount, expiresAt),
	}, nil
}

func (s *Server) serveHTTPAssign(w http.ResponseWriter, r *http.Request) error {
	if !httpapi.RequireMethod(w, r, http.MethodGet, http.MethodPost) {
		return nil
	}
	if err := s.environment.Auth.Authorize(r, auth.ScopeAssign); err != nil {
		return err
	}
	parameters, err := httpapi.ParseAssign(r)
	if err != nil {
		return err
	}
	assigned, err := s.assignOne(r.Context(), parameters.Count, parameters.Rack)
	if err != nil {
		return err
	}
	reply := httpapi.AssignReply{
		FileID: assigned.id.String(), Count: parameters.Count, Token: parameters.Limits.Restrict(assigned.token),
		ExpiresAt: assigned.expiresAt, EncodedLocations: assigned.route.EncodedLocations,
	}
	if parameters.Count > 1 {
		for index := range parameters.Count {
			reply.FileIDs = append(reply.FileIDs, assigned.signer.Sign(assigned.id.BaseKey+index, 1).String())
		}
	}
	reply.Write(w, r)
	return nil
}

func encodeLocations(locations []*protocol.Location) []byte {
	return httpapi.EncodeLocations(convertLocations(locations))
}
