package s3

import (
	"context"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/mosaic-lens/smalti/internal/api/httpapi"
	"github.com/mosaic-lens/smalti/internal/api/s3/signature"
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
	arrivalTime time.Time
	contentID   uint64
	isProxied   bool
	body        *timedBody
	// acknowledgmentTime is nil until a probe has succeeded.
	acknowledgmentTime atomic.Pointer[time.Time]
}

func (r *request) newOrigin() *origin {
	o := &origin{response: &r.response, body: &r.body, arrivalTime: r.startTime, isProxied: httpapi.IsProxied(r.Request)}
	o.probe, o.hasProbe = httpserver.NewProbe(r.writer)
	if r.signature != nil {
		o.attempt, o.signingTime = parseAttempt(r.Header, r.signature.AccessKeyID), r.signature.HeaderTime
		o.contentID = hashContent(r, r.signature.AccessKeyID)
	}
	return o
}

// hashContent covers only what a client keeps when it repeats a request.
func hashContent(r *request, accessKeyID string) uint64 {
	invocationID := r.Header.Get("Amz-Sdk-Invocation-Id")
	if r.Method == http.MethodPut && r.Header.Get("Content-Md5") != "" {
		invocationID = "" // The digest identifies the upload, which rclone repeats as a new invocation.
	}
	hash := xxh3.HashStringSeed(accessKeyID, uint64(r.ContentLength))
	for _, value := range [...]string{
		r.Method, r.path.Bucket, r.path.Key, r.URL.RawQuery, invocationID,
		r.Header.Get(signature.PayloadHeader), r.Header.Get("Content-Md5"), r.Header.Get("X-Amz-Checksum-Crc32"),
	} {
		hash = xxh3.HashStringSeed(value, hash)
	}
	return hash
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

func (o *origin) DescribeSignedRequest() *schema.SignedRequest {
	if o.signingTime.IsZero() {
		return nil
	}
	delay := time.Since(o.signingTime) - time.Duration(o.body.transferTime.Load())
	return &schema.SignedRequest{
		SigningTimeUnix: uint32(o.signingTime.Unix()), ContentId: o.contentID, IsProxied: o.isProxied,
		DelayMs: delay.Milliseconds(), ArrivalDelayMs: o.arrivalTime.Sub(o.signingTime).Milliseconds(),
	}
}

// timedBody measures the transfer of a request's body.
type timedBody struct {
	source        io.Reader
	firstReadTime time.Time
	// transferTime is the time.Duration from the start of the first read to the end of the last.
	transferTime atomic.Int64
}

func (b *timedBody) Read(buffer []byte) (int, error) {
	if b.firstReadTime.IsZero() {
		b.firstReadTime = time.Now()
	}
	count, err := b.source.Read(buffer)
	b.transferTime.Store(int64(time.Since(b.firstReadTime)))
	return count, err
}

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
