package names_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/index/names"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

func exportRows(t *testing.T, reader names.Reader) (rows []*schema.Row) {
	require.NoError(t, names.ExportRows(reader, func(*names.StoredObject) bool { return true }, func(row *schema.Row) error {
		rows = append(rows, row)
		return nil
	}))
	return rows
}

func TestLoadedRowsAreHiddenUntilTheLastAndPassTheAudit(t *testing.T) {
	source := newFixture(t)
	state, err := names.ReadState(source.store)
	require.NoError(t, err)
	rows := exportRows(t, source.store)
	applyLoad := func(x *index, load *schema.LoadRows) schema.Status {
		leaseID := x.applyKind(&schema.OpenLease{}).LeaseId
		return x.applyKind(&schema.Batch{LeaseId: leaseID, Operations: []*schema.Operation{newOperation(load)}}).Operations[0].Status
	}
	require.Equal(t, schema.Status_ALREADY_EXISTS, applyLoad(source.index, &schema.LoadRows{LoadId: 1}))

	x := newEmptyIndex(t)
	x.advanceTime(time.Second)
	getBucketStatus := func() schema.Status {
		result, err := names.RunQuery(x.store, newQuery(&schema.GetBucket{Name: "photos"}))
		require.NoError(t, err)
		return result.Status
	}
	require.Equal(t, schema.Status_PRECONDITION_FAILED, applyLoad(x, &schema.LoadRows{LoadId: 1, Rows: []*schema.Row{{Key: []byte("S")}}}))
	require.Equal(t, schema.Status_OK, applyLoad(x, &schema.LoadRows{LoadId: 1, LastId: state.LastId}))
	require.Equal(t, schema.Status_NOT_READY, getBucketStatus())
	require.Equal(t, schema.Status_ALREADY_EXISTS, applyLoad(x, &schema.LoadRows{LoadId: 2}))
	require.Equal(t, schema.Status_OK, applyLoad(x, &schema.LoadRows{LoadId: 1, Rows: rows, IsLast: true}))
	require.Equal(t, schema.Status_OK, getBucketStatus())
	require.Equal(t, schema.Status_ALREADY_FINISHED, applyLoad(x, &schema.LoadRows{LoadId: 1, Rows: rows}))

	requireEqualMessage(t, &schema.LoadRows{Rows: rows}, &schema.LoadRows{Rows: exportRows(t, x.store)})
	report, err := names.Audit(x.store)
	require.NoError(t, err)
	require.EqualValues(t, 2, report.OwnedFiles.CountFiles(), "the files of the two objects")
}

func TestExportedBucketsCountOnlyTheSelectedObjects(t *testing.T) {
	source, load := newFixture(t), &schema.LoadRows{LoadId: 1, IsLast: true}
	state, err := names.ReadState(source.store)
	require.NoError(t, err)
	load.LastId = state.LastId
	isSelected := func(object *names.StoredObject) bool { return object.Upload != nil }
	require.NoError(t, names.ExportRows(source.store, isSelected, func(row *schema.Row) error {
		load.Rows = append(load.Rows, row)
		return nil
	}))
	x := newEmptyIndex(t)
	x.advanceTime(time.Second)
	leaseID := x.applyKind(&schema.OpenLease{}).LeaseId
	require.Equal(t, schema.Status_OK, x.applyKind(&schema.Batch{LeaseId: leaseID, Operations: []*schema.Operation{newOperation(load)}}).Operations[0].Status)
	report, err := names.Audit(x.store)
	require.NoError(t, err)
	require.EqualValues(t, 1, report.OwnedFiles.CountFiles())
}
