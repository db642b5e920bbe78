package indexclient

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/index/schema"
	"github.com/mosaic-lens/smalti/internal/log/history"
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

func TestFirstWriteAfterARestoreSucceeds(t *testing.T) {
	for name, observeRestore := range map[string]func(*testIndex){
		"failed renewal": func(x *testIndex) {
			x.setFault(fault{isRequestLost: true})
			time.Sleep(maxRenewalInterval * 3 / 2)
			x.setFault(fault{})
		},
		"query of another incarnation": func(x *testIndex) {
			time.Sleep(time.Second)
			x.client.transport.recordPosition(&history.Position{Incarnation: 2})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithIndex(t, func(t *testing.T, x *testIndex) {
				_, err := x.applyCommand(schema.NewCommand(&schema.Command_RecordRestore{RecordRestore: &schema.RecordRestore{}}))
				require.NoError(t, err)
				observeRestore(x)
				x.claimFile()
			})
		})
	}
}
