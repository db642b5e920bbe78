package indexnode

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/index/names"
	"github.com/mosaic-lens/smalti/internal/index/pebblestore"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

func TestRepeatedBatchIsNotPrefetched(t *testing.T) {
	rows, err := pebblestore.Create(pebblestore.Config{FS: vfs.NewMemory(1), Directory: "/store", Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	defer func() { require.NoError(t, rows.Close()) }()
	var sequence uint64
	applyCommand := func(command *schema.Command) (result *schema.Result) {
		sequence++
		require.NoError(t, rows.Update(t.Context(), nil, func(store names.Store) (err error) {
			result, err = names.Apply(store, sequence, command)
			return err
		}))
		require.Equal(t, schema.Status_OK, result.Status)
		return result
	}
	countPrefetchKeys := func(command *schema.Command) int {
		keys, err := appendPrefetchKeys(nil, rows, command)
		require.NoError(t, err)
		return len(keys)
	}
	applyCommand(names.NewNodeReport(0, 1, time.Now()))
	leaseID := applyCommand(schema.NewCommand(&schema.Command_OpenLease{OpenLease: &schema.OpenLease{}})).LeaseId
	newBatch := func(number uint64) *schema.Command {
		batch := &schema.Batch{LeaseId: leaseID, Number: number, LowWaterMark: number}
		for index := range minCheckedOperationCount {
			deletion := &schema.DeleteObject{BucketId: 1, Name: fmt.Sprint(index)}
			batch.Operations = append(batch.Operations, &schema.Operation{Kind: &schema.Operation_DeleteObject{DeleteObject: deletion}})
		}
		return schema.NewCommand(&schema.Command_Batch{Batch: batch})
	}
	for number := range uint64(2) {
		require.Greater(t, countPrefetchKeys(newBatch(number)), minCheckedOperationCount)
		applyCommand(newBatch(number))
		require.Zero(t, countPrefetchKeys(newBatch(number)))
		require.Zero(t, countPrefetchKeys(newBatch(0)))
	}
}
