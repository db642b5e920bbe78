package gateway

import (
	"context"
	"net/http"
	"time"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/api/blobapi"
	"github.com/mosaic-lens/smalti/internal/api/httpapi"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

func selectClass(store *client.Client, class httpapi.ClassParameters) *client.Client {
	return store.WithCollection(class.Collection).WithTTL(class.TTL())
}

func (s *Server) checkAssignedClass(ctx context.Context, upload *blobapi.Upload) error {
	if upload.Class == (httpapi.ClassParameters{}) {
		return nil
	}
	response, err := callMetadata(ctx, s.authorizer, protocol.Lookup, &protocol.LookupRequest{Volume: upload.ID.Volume, IsForRouting: true})
	if err != nil || response.Dropped { // The upload reports a drop.
		return err
	}
	return upload.Class.CheckAssigned(response.Class)
}

// IssueReadToken implements httpapi.Locator.
func (s *Server) IssueReadToken(r *http.Request, id string, lifetimeSeconds uint32) (string, error) {
	ctx, err := s.forwardCaller(r)
	if err != nil {
		return "", err
	}
	token, err := s.client.IssueReadToken(ctx, id, time.Duration(lifetimeSeconds)*time.Second)
	return token, attributeRefusal(err)
}
