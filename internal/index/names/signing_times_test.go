package names_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

// signedPut is a write that reaches the index delay after its signed date.
type signedPut struct {
	name          string
	delay         time.Duration
	contentID     uint64
	attemptNumber uint32
	// queueTime is the part of delay that the write has spent in its gateway.
	queueTime time.Duration
	isProxied bool
}

func (g *gateway) requireSignedPut(expected schema.Status, put signedPut) {
	g.t.Helper()
	g.requireSignedWrite(expected, g.newPut(put.name, &schema.Content{Md5: computeMD5("")}), put)
}

// requireSignedWrite ignores put.name.
func (g *gateway) requireSignedWrite(expected schema.Status, kind proto.Message, put signedPut) {
	g.t.Helper()
	batch := g.newBatch(kind)
	batch.Operations[0].Guard = &schema.WriteGuard{
		BaseSequence: uint64(len(g.journal)), Id: 1, Attempt: &schema.Attempt{InvocationId: g.batchCount, Number: max(put.attemptNumber, 1)},
		SignedRequest: &schema.SignedRequest{
			SigningTimeUnix: uint32(g.now.Add(-put.delay).Unix()), ContentId: put.contentID, IsProxied: put.isProxied,
			DelayMs: put.delay.Milliseconds(), ArrivalDelayMs: (put.delay - put.queueTime).Milliseconds(),
		},
	}
	require.Equal(g.t, expected.String(), g.applyKind(batch).Operations[0].Status.String())
}

func TestLateWriteThatWasSignedEarlierNeedsAnotherAttempt(t *testing.T) {
	const applied, refused = schema.Status_OK, schema.Status_SIGNED_EARLIER
	g := newGateway(t)
	g.requireSignedPut(applied, signedPut{name: "key"})
	g.requireSignedPut(applied, signedPut{name: "key", delay: time.Minute}) // Release 0.4.0 applies it too.
	require.Equal(t, applied, g.applyKind(&schema.RaiseVersion{ClusterVersion: uint32(version.Cluster5)}).Status)

	g.requireSignedPut(applied, signedPut{name: "key", delay: time.Minute})
	g.requireSignedPut(applied, signedPut{name: "key", delay: time.Minute})
	g.requireOK(&schema.DeleteObject{BucketId: g.bucketID, Name: "key"})
	g.requireSignedPut(applied, signedPut{name: "key", delay: 5 * time.Second})
	g.requireSignedPut(applied, signedPut{name: "other key", delay: time.Minute})

	g.requireSignedPut(refused, signedPut{name: "key", delay: time.Minute})
	g.advanceTime(time.Second)
	g.requireSignedPut(refused, signedPut{name: "key", delay: time.Minute + time.Second}) // A proxy repeats the request.
	g.requireSignedPut(refused, signedPut{name: "key", delay: 50 * time.Second, attemptNumber: 2})
	g.requireSignedPut(refused, signedPut{name: "key", delay: time.Minute, contentID: 1})

	// Clients with different clocks succeed beside one that keeps writing.
	g.requireSignedPut(refused, signedPut{name: "key", delay: 2 * time.Minute, contentID: 2})
	g.requireSignedPut(refused, signedPut{name: "key", delay: 3 * time.Minute, contentID: 3})
	g.requireSignedPut(applied, signedPut{name: "key"})
	g.requireSignedPut(applied, signedPut{name: "key", delay: 2 * time.Minute, contentID: 2, attemptNumber: 2})
	g.advanceTime(time.Second)
	g.requireSignedPut(applied, signedPut{name: "key", delay: 3*time.Minute - time.Second, contentID: 3})

	// The time in a gateway neither fails a live client's retry nor lets a kept one pass.
	g.requireSignedPut(refused, signedPut{name: "key", delay: 70 * time.Second, queueTime: 10 * time.Second, contentID: 4})
	g.requireSignedPut(applied, signedPut{name: "key", delay: time.Minute, contentID: 4, attemptNumber: 2})
	g.requireSignedPut(refused, signedPut{name: "key", delay: time.Minute, contentID: 5})
	g.requireSignedPut(refused, signedPut{name: "key", delay: time.Minute, queueTime: 10 * time.Second, contentID: 5, attemptNumber: 2})

	g.advanceTime(time.Hour)
	g.requireSignedPut(applied, signedPut{name: "key"})
	g.requireSignedPut(refused, signedPut{name: "key", delay: 3 * time.Minute, contentID: 3})
	g.runAudit()
}

func TestLateBucketChangeThatWasSignedEarlierNeedsAnotherAttempt(t *testing.T) {
	const applied, refused = schema.Status_OK, schema.Status_SIGNED_EARLIER
	g := newGateway(t)
	newChange := func(bucketID uint64) *schema.ConfigureBucket {
		return &schema.ConfigureBucket{BucketId: bucketID, ReplacesLifecycleRules: true, Config: &schema.BucketConfig{}}
	}
	creation := &schema.CreateBucket{Name: "photos"}
	g.requireSignedWrite(applied, newChange(g.bucketID), signedPut{})
	g.requireSignedWrite(applied, newChange(g.bucketID), signedPut{delay: time.Minute}) // Release 0.4.0 applies it too.
	otherID := g.requireOK(&schema.CreateBucket{Name: "videos"}).Id
	require.Equal(t, applied, g.applyKind(&schema.RaiseVersion{ClusterVersion: uint32(version.Cluster5)}).Status)

	g.requireSignedWrite(applied, newChange(g.bucketID), signedPut{})
	for index := range 100 {
		g.requireOK(&schema.CreateBucket{Name: fmt.Sprint("bucket-", index)})
	}
	g.requireSignedWrite(applied, newChange(g.bucketID), signedPut{delay: 5 * time.Second})
	g.requireSignedWrite(applied, newChange(otherID), signedPut{delay: time.Minute})
	g.requireSignedPut(applied, signedPut{name: "photos", delay: time.Minute})
	g.requireOK(&schema.DeleteObject{BucketId: g.bucketID, Name: "photos"})
	g.requireSignedWrite(schema.Status_ALREADY_EXISTS, creation, signedPut{delay: time.Minute})
	g.requireSignedWrite(refused, &schema.DeleteBucket{BucketId: g.bucketID}, signedPut{delay: time.Minute, contentID: 1})
	g.requireSignedWrite(refused, newChange(g.bucketID), signedPut{delay: time.Minute, contentID: 2})
	g.requireSignedWrite(applied, newChange(g.bucketID), signedPut{delay: time.Minute, contentID: 2, attemptNumber: 2})

	g.advanceTime(10 * time.Second)
	g.requireOK(&schema.DeleteBucket{BucketId: g.bucketID})
	g.requireSignedWrite(schema.Status_NO_SUCH_BUCKET, newChange(g.bucketID), signedPut{delay: 6 * time.Second, contentID: 3})
	g.requireSignedWrite(refused, creation, signedPut{delay: 6 * time.Second, contentID: 4})
	g.advanceTime(10 * time.Second)
	g.requireSignedWrite(refused, newChange(g.requireOK(creation).Id), signedPut{delay: 6 * time.Second, contentID: 5})
	g.runAudit()
}

func TestProxiedWriteIsLateAfterTwoSeconds(t *testing.T) {
	const applied, refused = schema.Status_OK, schema.Status_SIGNED_EARLIER
	g := newGateway(t)
	require.Equal(t, applied, g.applyKind(&schema.RaiseVersion{ClusterVersion: uint32(version.Cluster5)}).Status)
	g.requireSignedPut(applied, signedPut{name: "key"})
	g.requireSignedPut(applied, signedPut{name: "key", delay: 4 * time.Second})
	g.requireSignedPut(applied, signedPut{name: "key", isProxied: true, delay: 2 * time.Second})
	g.requireSignedPut(applied, signedPut{name: "key", isProxied: true, delay: 4 * time.Second, queueTime: 3 * time.Second})
	g.requireSignedPut(applied, signedPut{name: "other key", isProxied: true, delay: 4 * time.Second})

	// A slow clock passes in its second attempt, also if that is over 5 s late.
	for _, delay := range []time.Duration{2100 * time.Millisecond, 4500 * time.Millisecond} {
		g.requireSignedPut(refused, signedPut{name: "key", isProxied: true, delay: delay, contentID: uint64(delay)})
		g.advanceTime(2 * time.Second)
		g.requireSignedPut(applied, signedPut{name: "key", isProxied: true, delay: delay + time.Second, contentID: uint64(delay), attemptNumber: 2})
		g.requireSignedPut(applied, signedPut{name: "key"})
	}

	g.requireSignedPut(refused, signedPut{name: "key", isProxied: true, delay: 3 * time.Second})
	g.advanceTime(20 * time.Second)
	g.requireSignedPut(applied, signedPut{name: "key"})
	g.requireSignedPut(refused, signedPut{name: "key", isProxied: true, delay: 10 * time.Second, attemptNumber: 2})
}
