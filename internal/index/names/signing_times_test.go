package names_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
}

func (g *gateway) requireSignedPut(expected schema.Status, put signedPut) {
	g.t.Helper()
	batch := g.newBatch(g.newPut(put.name, &schema.Content{Md5: computeMD5("")}))
	batch.Operations[0].Guard = &schema.WriteGuard{
		BaseSequence: uint64(len(g.journal)), Id: 1, Attempt: &schema.Attempt{InvocationId: g.batchCount, Number: max(put.attemptNumber, 1)},
		SignedRequest: &schema.SignedRequest{
			SigningTimeUnix: uint32(g.now.Add(-put.delay).Unix()), ContentId: put.contentID,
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
