package names

import (
	"slices"

	"github.com/mosaic-lens/smalti/internal/index/schema"
)

type leaseRow struct {
	id uint64
	schema.Lease
}

// readLease returns nil if the lease has no row.
func (v *view) readLease(id uint64) *leaseRow {
	lease := &leaseRow{id: id}
	if !v.readRow(makeLeaseKey(id), lease) {
		return nil
	}
	return lease
}

// readActiveLease returns nil unless the lease accepts batches. It does so past its expiry time, until
// CollectLease has expired it.
func (v *view) readActiveLease(id, nonce uint64) *leaseRow {
	lease := v.readLease(id)
	if lease == nil || lease.Nonce != nonce || lease.IsExpired || v.predatesRestore(id) {
		return nil
	}
	return lease
}

func (v *view) predatesRestore(id uint64) bool {
	return id <= v.state.LastAbandonedId
}

func (v *view) isLeaseCollectable(lease *leaseRow) bool {
	return lease.IsExpired || v.isDue(lease.ExpireTimeMs) || v.predatesRestore(lease.id)
}

func (t *transaction) writeLease(lease *leaseRow) {
	if lease.IsExpired && lease.ClaimCount == 0 {
		t.deleteRow(makeLeaseKey(lease.id))
	} else {
		t.writeRow(makeLeaseKey(lease.id), lease)
	}
}

func (t *transaction) renewLease(lease *leaseRow, result *schema.Result) {
	result.LeaseDurationMs, result.Sequence = t.state.Settings.LeaseDurationMs, t.getGuardSequence()
	lease.ExpireTimeMs = t.state.TimeMs + result.LeaseDurationMs
	t.writeLease(lease)
}

func (t *transaction) openLease(command *schema.OpenLease) *schema.Result {
	// Every operation needs a lease, so none runs without a log time.
	if t.state.TimeMs == 0 {
		return &schema.Result{Status: schema.Status_NOT_READY}
	}
	result := &schema.Result{LeaseId: t.issueID()}
	t.renewLease(&leaseRow{id: result.LeaseId, Lease: schema.Lease{Nonce: command.Nonce}}, result)
	return result
}

func (t *transaction) applyBatch(batch *schema.Batch) *schema.Result {
	lease := t.readActiveLease(batch.LeaseId, batch.Nonce)
	if lease == nil {
		return &schema.Result{Status: schema.Status_LEASE_EXPIRED}
	}
	if batch.Number < lease.LowWaterMark {
		return &schema.Result{Status: schema.Status_STALE_BATCH}
	}
	result, resultKey := &schema.Result{}, makeResultKey(lease.id, batch.Number)
	if t.readRow(resultKey, result) && result.Status == schema.Status_OK {
		return result
	}
	t.batchRefusalSequence = result.Sequence
	switch {
	case !slices.ContainsFunc(batch.Operations, t.breaksReservation):
		result = &schema.Result{TimeMs: t.state.TimeMs, Operations: t.applyOperations(lease, batch.Operations)}
	case t.batchRefusalSequence != 0:
		return result
	default:
		result.Status = schema.Status_NOT_READY
	}
	t.raiseLowWaterMark(lease, batch.LowWaterMark)
	lease.LastBatchNumber = max(lease.LastBatchNumber, batch.Number)
	t.renewLease(lease, result)
	t.writeRow(resultKey, result)
	return result
}

func (t *transaction) applyOperations(lease *leaseRow, operations []*schema.Operation) []*schema.OperationResult {
	values, results := make([]schema.OperationResult, len(operations)), make([]*schema.OperationResult, len(operations))
	for index, operation := range operations {
		results[index] = &values[index]
		results[index].Status = t.applyOperation(lease, operation, results[index])
	}
	return results
}

// raiseLowWaterMark deletes the results below lowWaterMark, of which there are at most schema.BatchWindow.
func (t *transaction) raiseLowWaterMark(lease *leaseRow, lowWaterMark uint64) {
	for number := lease.LowWaterMark; number < lowWaterMark && number <= lease.LastBatchNumber; number++ {
		t.deleteRow(makeResultKey(lease.id, number))
	}
	lease.LowWaterMark = max(lease.LowWaterMark, lowWaterMark)
}

func (t *transaction) closeLease(command *schema.CloseLease) {
	if lease := t.readActiveLease(command.LeaseId, command.Nonce); lease != nil {
		t.expireLease(lease, nil)
	}
}

func (t *transaction) collectLease(command *schema.CollectLease) {
	if lease := t.readLease(command.LeaseId); lease != nil && t.isLeaseCollectable(lease) {
		t.expireLease(lease, command.FileIds)
	}
}

func (t *transaction) expireLease(lease *leaseRow, releasedFileIDs [][]byte) {
	lease.IsExpired = true
	t.raiseLowWaterMark(lease, lease.LastBatchNumber+1)
	t.releaseFiles(lease, releasedFileIDs)
	t.writeLease(lease)
}

func (t *transaction) claimFiles(lease *leaseRow, fileIDs [][]byte) schema.Status {
	hasOtherOwner := func(fileID []byte) bool { return t.isOwned(fileID) && !t.hasRow(makeClaimKey(lease.id, fileID)) }
	if slices.ContainsFunc(fileIDs, hasOtherOwner) {
		return schema.Status_ALREADY_EXISTS
	}
	for _, fileID := range fileIDs {
		if key := makeClaimKey(lease.id, fileID); !t.hasRow(key) {
			t.writeValue(key, []byte{})
			t.setOwnedBit(fileID, 1)
			lease.ClaimCount++
		}
	}
	return schema.Status_OK
}

func (t *transaction) releaseFiles(lease *leaseRow, fileIDs [][]byte) {
	for _, fileID := range fileIDs {
		if t.removeClaim(lease, fileID) && !t.predatesRestore(lease.id) {
			t.enqueueGarbage(fileID)
		}
	}
}

// removeClaim reports whether the lease claimed the file, in which case the caller must give it its next
// owner. An empty fileID needs no claim.
func (t *transaction) removeClaim(lease *leaseRow, fileID []byte) bool {
	if len(fileID) == 0 {
		return true
	}
	key := makeClaimKey(lease.id, fileID)
	if !t.hasRow(key) {
		return false
	}
	t.deleteRow(key)
	lease.ClaimCount--
	return true
}
