package httpapi

import (
	"context"
	"net/http"
	"time"

	"github.com/mosaic-lens/smalti/internal/auth"
)

const (
	// maxAbandonedCount bounds the deletes that run in the background.
	maxAbandonedCount = 1024
	abandonTimeout    = time.Minute
	abandonRetryDelay = time.Second
)

// abandonID deletes, in the background, an id whose upload failed but may still be committed.
// The client never learns the id, so its file would otherwise occupy space forever.
func (h *SubmitHandler) abandonID(scheme string, assignment Assignment) {
	if h.abandonedCount.Add(1) > maxAbandonedCount {
		h.abandonedCount.Add(-1)
		return
	}
	deadline := time.Now().Add(abandonTimeout)
	token := h.Auth.IssueToken(auth.ScopeAPI, deadline.Add(auth.MaxClockSkew))
	deleteAtReplica := func(ctx context.Context, replica Location) (reply struct{}, _ error) {
		request, err := http.NewRequestWithContext(ctx, http.MethodDelete, scheme+"://"+replica.URL+"/"+assignment.FileID, nil)
		if err == nil {
			err = ExchangeJSON(h.Client, request, token, &reply)
		}
		return reply, err
	}
	go func() {
		defer h.abandonedCount.Add(-1)
		for ; time.Now().Before(deadline); time.Sleep(abandonRetryDelay) {
			if _, err := hedgeReplicas(context.Background(), assignment.Replicas, deleteAtReplica); !isRetryable(err) {
				return
			}
		}
	}()
}
