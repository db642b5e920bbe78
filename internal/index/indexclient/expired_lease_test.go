package indexclient

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/index/schema"
)

func TestDeleteAfterALeaseExpirySucceeds(t *testing.T) {
	runWithIndex(t, func(t *testing.T, x *testIndex) {
		x.setFault(fault{isRequestLost: true})
		time.Sleep(2*time.Minute + maxRenewalInterval/2) // The outage ends between two renewals.
		x.runMaintenance()
		x.setFault(fault{})
		deletion := &schema.Operation_DeleteObject{DeleteObject: &schema.DeleteObject{BucketId: x.bucketID, Name: "a"}}
		_, err := x.client.ApplyOperation(x.newContext(time.Minute), &schema.Operation{Kind: deletion})
		require.NoError(t, err)
	})
}
