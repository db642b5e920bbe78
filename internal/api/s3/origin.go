package s3

import (
	"context"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/mosaic-lens/smalti/internal/index/schema"
	"github.com/mosaic-lens/smalti/internal/net/httpserver"
)

const (
	// maxClientSilence is how long a write may be sent to the index after its client was last known to wait.
	maxClientSilence = 500 * time.Millisecond
	// maxSignatureAge exceeds the resolution of a signature's date, which is 1 s. An older date only costs a probe,
	// since a slow clock, a long upload and a delayed request all have one.
	maxSignatureAge = 2 * time.Second
)

// origin implements indexclient.Origin. The index client may still use it after the request has ended.
type origin struct {
	response *response
	attempt  *schema.Attempt
	probe    httpserver.Probe
	hasProbe bool
	// signingTime is zero for a presigned URL or a form.
	signingTime time.Time
	// acknowledgmentTime is nil until a probe has succeeded.
	acknowledgmentTime atomic.Pointer[time.Time]
}

func (r *request) newOrigin() *origin {
	o := &origin{response: &r.response}
	o.probe, o.hasProbe = httpserver.NewProbe(r.writer)
	if r.signature != nil {
		o.attempt, o.signingTime = parseAttempt(r.Header, r.signature.AccessKeyID), r.signature.HeaderTime
	}
	return o
}

// parseAttempt reads the headers of AWS's SDKs, such as "amz-sdk-request: attempt=2; max=3". It returns nil without them.
func parseAttempt(header http.Header, accessKeyID string) *schema.Attempt {
	invocationID := header.Get("Amz-Sdk-Invocation-Id")
	for field := range strings.SplitSeq(header.Get("Amz-Sdk-Request"), ";") {
		name, value, _ := strings.Cut(strings.TrimSpace(field), "=")
		if number, err := strconv.ParseUint(value, 10, 32); name == "attempt" && err == nil && number > 0 && invocationID != "" {
			return &schema.Attempt{InvocationId: xxh3.HashStringSeed(invocationID, xxh3.HashString(accessKeyID)), Number: uint32(number)}
		}
	}
	return nil
}

func (o *origin) GetAttempt() *schema.Attempt { return o.attempt }

// NeedsProbe trusts the recent arrival of a request only if that cannot have spent long in the network.
func (o *origin) NeedsProbe() bool {
	if !o.hasProbe {
		return false
	} else if acknowledgmentTime := o.acknowledgmentTime.Load(); acknowledgmentTime != nil {
		return time.Since(*acknowledgmentTime) > maxClientSilence
	}
	isSentRecently := time.Since(o.probe.IdleTime) <= maxClientSilence || time.Since(o.signingTime).Abs() <= maxSignatureAge
	return !isSentRecently || o.probe.GetDataAge() > maxClientSilence
}

func (o *origin) ProbeClient(ctx context.Context) error {
	if err := o.response.sendProbe(o.probe); err != nil {
		return err
	}
	acknowledgmentTime, err := o.probe.WaitForAcknowledgment(ctx)
	if err == nil {
		o.acknowledgmentTime.Store(&acknowledgmentTime)
	}
	return err
}
