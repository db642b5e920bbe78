package gateway

import (
	"net/http"
	"time"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/api/httpapi"
	"github.com/mosaic-lens/smalti/internal/net/auth"
)

func selectClass(store *client.Client, class httpapi.ClassParameters) *client.Client {
	return store.WithCollection(class.Collection).WithTTL(class.TTL())
}

// IssueReadToken implements httpapi.Locator.
func (s *Server) IssueReadToken(r *http.Request, id string, lifetimeSeconds uint32) (string, error) {
	if err := s.Authorize(r, auth.ScopeAPI); err != nil {
		return "", err
	}
	token, err := s.client.IssueReadToken(r.Context(), id, time.Duration(lifetimeSeconds)*time.Second)
	return token, attributeRefusal(err)
}
