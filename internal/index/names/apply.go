package names

import (
	"cmp"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

// DecodeCommand decodes and validates a command. The result aliases data. A node refuses to propose a
// command that fails here, and halts at one that is in the log.
//
// Of a command from a later cluster version, only that version is returned.
func DecodeCommand(data []byte) (*schema.Command, error) {
	if len(data) > schema.MaxCommandSize {
		return nil, fmt.Errorf("index command has %d bytes, above the limit of %d", len(data), schema.MaxCommandSize)
	}
	command := &schema.Command{}
	if err := command.UnmarshalVTUnsafe(data); err != nil {
		return nil, fmt.Errorf("decode index command: %w", err)
	}
	if command.ClusterVersion > uint32(version.MaxCluster) {
		return &schema.Command{ClusterVersion: command.ClusterVersion}, nil
	}
	if err := command.Check(); err != nil {
		return nil, fmt.Errorf("invalid index command: %w", err)
	}
	return command, nil
}

// Apply executes a command from DecodeCommand, and does not modify it. sequence must follow that of
// the state. The writes and the result depend only on the rows and the command.
//
// After an error, the caller must discard the command's writes and apply no later command.
func Apply(store Store, sequence uint64, command *schema.Command) (*schema.Result, error) {
	t := &transaction{view: newView(store), store: store}
	if t.err != nil {
		return nil, t.err
	}
	if sequence != t.state.Sequence+1 {
		return nil, fmt.Errorf("index command has sequence %d, expected %d", sequence, t.state.Sequence+1)
	}
	retention := describeRetention(t.state)
	result := t.applyCommand(command)
	t.updateRetentionStart(retention)
	if result.TimeMs == 0 { // The stored result of a repeated batch has its own.
		result.TimeMs = t.state.TimeMs
	}
	t.flushBuckets()
	t.state.Sequence = sequence
	t.state.Digest = xxh3.HashSeed([]byte{byte(result.Status)}, t.state.Digest)
	t.state.Digest = xxh3.Hash(t.encodeRow(t.state))
	store.Set(makeStateKey(), t.encodeRow(t.state))
	return getResult(&t.view, result)
}

// transaction is the execution of one command.
type transaction struct {
	view
	store Store
	// buckets caches the rows that the command has read, so that a batch writes each once.
	buckets []*cachedBucket
	// batchRefusalSequence is that of the first refusal of the command's batch for a reservation, or 0.
	batchRefusalSequence uint64
}

func (t *transaction) applyCommand(command *schema.Command) *schema.Result {
	if command.ClusterVersion > t.state.ClusterVersion {
		return &schema.Result{Status: schema.Status_VERSION_NOT_ACTIVE}
	}
	status := schema.Status_OK
	switch kind := command.Kind.(type) {
	case *schema.Command_Batch:
		return t.applyBatch(kind.Batch)
	case *schema.Command_OpenLease:
		return t.openLease(kind.OpenLease)
	case *schema.Command_CloseLease:
		t.closeLease(kind.CloseLease)
	case *schema.Command_ReportNode:
		status = t.reportNode(kind.ReportNode)
	case *schema.Command_RaiseVersion:
		status = t.raiseVersion(kind.RaiseVersion)
	case *schema.Command_CollectLease:
		t.collectLease(kind.CollectLease)
	case *schema.Command_CollectUploads:
		t.collectUploads(kind.CollectUploads)
	case *schema.Command_ApplyLifecycle:
		t.applyLifecycle(kind.ApplyLifecycle)
	case *schema.Command_RemoveGarbage:
		t.removeGarbage(kind.RemoveGarbage)
	case *schema.Command_MarkOwnedKeys:
		t.markOwnedKeys(kind.MarkOwnedKeys)
	case *schema.Command_RecordRestore:
		if t.state.ClusterVersion >= uint32(version.Cluster5) {
			t.state.RootHistoryId = GetRootHistoryID(t.state)
		}
		t.state.LastAbandonedId, t.state.Holds = t.state.LastId, nil
		t.state.LastId += restoreIDGap
		t.state.ParentHistoryId, t.state.HistoryId = cmp.Or(t.state.HistoryId, t.state.ParentHistoryId), 0
		t.state.Nodes = nil // Only new reports may decide the next history id.
	default:
		t.recordError(fmt.Errorf("index command has the unknown kind %T", kind))
	}
	return &schema.Result{Status: status}
}

// restoreIDGap exceeds the number of ids that the commands lost in a restore can have issued (10 months
// at 40,000 a second), so that a bucket id or version which a gateway has cached matches no new row.
const restoreIDGap = 1 << 40

// applyOperation sets the fields of result, except for the status that it returns.
func (t *transaction) applyOperation(lease *leaseRow, operation *schema.Operation, result *schema.OperationResult) schema.Status {
	if !t.isCredentialValid(operation.Credential) {
		return schema.Status_NO_SUCH_ACCESS_KEY
	}
	if !t.recordAttempt(operation) {
		return schema.Status_SUPERSEDED
	}
	if !t.checkSigningTime(operation) {
		return schema.Status_SIGNED_EARLIER
	}
	if !t.passFence(operation) {
		return schema.Status_OVERTAKEN
	}
	switch kind := operation.Kind.(type) {
	case *schema.Operation_ClaimFiles:
		return t.claimFiles(lease, kind.ClaimFiles.FileIds)
	case *schema.Operation_ReleaseFiles:
		t.releaseFiles(lease, kind.ReleaseFiles.FileIds)
	case *schema.Operation_PutObject:
		return t.putObject(lease, kind.PutObject, result)
	case *schema.Operation_UpdateObject:
		return t.updateObject(kind.UpdateObject, result)
	case *schema.Operation_DeleteObject:
		return t.deleteObject(kind.DeleteObject)
	case *schema.Operation_CreateUpload:
		return t.createUpload(kind.CreateUpload, result)
	case *schema.Operation_PutPart:
		return t.putPart(lease, kind.PutPart, result)
	case *schema.Operation_CompleteUpload:
		return t.completeUpload(kind.CompleteUpload, result)
	case *schema.Operation_AbortUpload:
		return t.abortUpload(kind.AbortUpload)
	case *schema.Operation_AppendPart:
		return t.appendPart(lease, kind.AppendPart, result)
	case *schema.Operation_FinishUpload:
		return t.finishUpload(lease, kind.FinishUpload, result)
	case *schema.Operation_LoadRows:
		return t.loadRows(kind.LoadRows)
	case *schema.Operation_CreateBucket:
		if t.state.IsLoading {
			return schema.Status_NOT_READY
		}
		return t.createBucket(kind.CreateBucket, result)
	case *schema.Operation_ConfigureBucket:
		return t.configureBucket(kind.ConfigureBucket, result)
	case *schema.Operation_DeleteBucket:
		return t.deleteBucket(kind.DeleteBucket)
	case *schema.Operation_CreateAccessKey:
		return t.createAccessKey(kind.CreateAccessKey, result)
	case *schema.Operation_DeleteAccessKey:
		return t.deleteAccessKey(kind.DeleteAccessKey)
	case *schema.Operation_AcquireHold:
		return t.acquireHold(kind.AcquireHold, result)
	case *schema.Operation_RenewHold:
		return t.renewHold(kind.RenewHold, result)
	case *schema.Operation_ReleaseHold:
		return t.releaseHold(kind.ReleaseHold)
	case *schema.Operation_ChangeSettings:
		t.changeSettings(kind.ChangeSettings)
	default:
		t.recordError(fmt.Errorf("index operation has the unknown kind %T", kind))
	}
	return schema.Status_OK
}

func (t *transaction) issueID() uint64 {
	t.state.LastId++
	return t.state.LastId
}

func (t *transaction) encodeRow(row message) []byte {
	value, err := row.MarshalVT()
	t.recordError(err)
	return value
}

func (t *transaction) writeRow(key []byte, row message) {
	t.writeValue(key, t.encodeRow(row))
}

func (t *transaction) writeValue(key, value []byte) {
	t.state.Digest = xxh3.HashSeed(value, xxh3.HashSeed(key, t.state.Digest))
	t.store.Set(key, value)
}

func (t *transaction) deleteRow(key []byte) {
	t.state.Digest = xxh3.HashSeed(key, ^t.state.Digest)
	t.store.Delete(key)
}
