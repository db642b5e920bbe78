package metaserver

import (
	"net/http"

	"github.com/mosaic-lens/smalti/internal/api/httpapi"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/meta/metaserver/keypool"
	"github.com/mosaic-lens/smalti/internal/net/auth"
)

func (s *Server) serveHTTPAssign(w http.ResponseWriter, r *http.Request) error {
	if !httpapi.RequireMethod(w, r, http.MethodGet, http.MethodPost) {
		return nil
	}
	identity, err := s.environment.Auth.IdentifyToken(auth.GetToken(r), auth.ScopeAssign)
	if err != nil {
		return err
	}
	parameters, err := httpapi.ParseAssign(r)
	if err != nil {
		return err
	}
	if err := identity.CheckCollection(parameters.Collection); err != nil {
		return err
	}
	if err := s.assignLimiter.Admit(r.Context()); err != nil {
		return err
	}
	var buffer [1]keypool.Run
	runs, expiresAt, err := s.assign(r.Context(), buffer[:0], assignRequest{
		idCount: 1, batchCount: parameters.Count, rack: parameters.Rack, collection: parameters.Collection, ttlSeconds: parameters.TTLSeconds,
	})
	if err != nil {
		return err
	}
	run := runs[0]
	reply := httpapi.AssignReply{
		FileID: run.Signer.Sign(run.FirstKey, uint8(parameters.Count)).String(), Count: parameters.Count,
		ExpiresAt: expiresAt, EncodedLocations: run.EncodedLocations,
	}
	if parameters.Count > 1 {
		for index := range parameters.Count {
			reply.FileIDs = append(reply.FileIDs, run.Signer.Sign(run.FirstKey+index, 1).String())
		}
	}
	if len(reply.FileIDs) > 0 && !s.config.SharesBatchSignatures {
		reply.FileID = reply.FileIDs[0]
	}
	token := s.environment.Auth.IssueBatchToken(run.Volume, run.FirstKey, uint8(parameters.Count), expiresAt)
	if token == "" && (parameters.Collection != "" || parameters.TTLSeconds != 0) {
		token = auth.UploadKeys{Volume: run.Volume, FirstKey: run.FirstKey, Count: parameters.Count}.FormatUnsignedToken(expiresAt)
	}
	reply.Token = parameters.Limits.Restrict(token)
	reply.Write(w, r)
	return nil
}

func encodeLocations(locations []*protocol.Location) []byte {
	return httpapi.EncodeLocations(convertLocations(locations))
}
