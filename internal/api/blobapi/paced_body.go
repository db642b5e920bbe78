package blobapi

import (
	"io"
	"math"
	"net/http"

	"github.com/mosaic-lens/smalti/internal/api/httpapi"
)

// NewPacedBody returns the body of r, which fails if the client stalls or falls behind the minimum rate of an upload.
func NewPacedBody(w http.ResponseWriter, r *http.Request) io.Reader {
	return &bodyReader{
		body: r.Body, controller: http.NewResponseController(w),
		timeout: httpapi.StallTimeout, allowance: httpapi.StallTimeout, limitBytes: math.MaxInt64,
	}
}
