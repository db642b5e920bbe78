package indexnode

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/index/indexrpc"
	"github.com/mosaic-lens/smalti/internal/index/names"
	"github.com/mosaic-lens/smalti/internal/index/pebblestore"
	"github.com/mosaic-lens/smalti/internal/index/schema"
	"github.com/mosaic-lens/smalti/internal/log/replog"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const (
	// requestOverheadBytes is charged to each request for its goroutine.
	requestOverheadBytes = 8 << 10
	// slowSyncTimeout bounds a wait for slow disks: for the sync in progress, and for the next one.
	slowSyncTimeout = 2 * timeouts.Promised
)

var (
	errNotRunning = rpc.Errorf(rpc.Unavailable, "this index node is starting, or copying a peer's checkpoint")
	errLagging    = rpc.Errorf(rpc.Unavailable, "this index node has not applied the latest commands")
	errNoResult   = rpc.Errorf(rpc.Unavailable, "the command is committed, but this index node did not keep its result")
	errNotAdmin   = rpc.Errorf(rpc.PermissionDenied, "loading the index, or changing its access keys, holds or settings, needs an admin token")
	errOverloaded = rpc.Errorf(rpc.Overloaded, "this index node has too many requests in progress")
)

func (n *Node) newServer() *rpc.Server {
	server := rpc.NewServer(n.config.ClusterID, n.config.Authorize)
	server.AuditCall = n.config.Audit.RecordCall
	submit := bindReplica(n, (*replica).submitCommand)
	indexrpc.Submit.HandleInline(server, func(command *schema.Command, responder rpc.Responder[schema.Result]) {
		if responder.Role() < rpc.RoleAdmin && slices.ContainsFunc(command.GetBatch().GetOperations(), isAdministrative) {
			responder.Reply(nil, errNotAdmin)
			return
		}
		responder.Go(func() { responder.Reply(submit(responder.Context(), command)) })
	})
	indexrpc.ReportClock.Handle(server, bindReplica(n, (*replica).reportClock))
	indexrpc.ReadClock.Handle(server, n.serveClockReading)
	indexrpc.Audit.Handle(server, bindReplica(n, (*replica).auditFiles))
	indexrpc.CheckBootstrap.Handle(server, bindReplica(n, (*replica).checkBootstrap))
	indexrpc.Query.Handle(server, bindReplica(n, (*replica).runQuery))
	indexrpc.ReadJournal.Handle(server, bindReplica(n, (*replica).readJournal))
	indexrpc.ReadCheckpoint.Handle(server, bindReplica(n, (*replica).readCheckpoint))
	indexrpc.ExportCheckpoint.Handle(server, bindReplica(n, (*replica).exportCheckpoint))
	indexrpc.GetStatus.Handle(server, n.serveStatus)
	return server
}

// bindReplica returns a handler that calls handle with the running replica.
func bindReplica[Request, Response any](
	n *Node, handle func(*replica, context.Context, *Request) (*Response, error),
) func(context.Context, *Request) (*Response, error) {
	return func(ctx context.Context, request *Request) (*Response, error) {
		if r := n.replica.Load(); r != nil {
			return handle(r, ctx, request)
		}
		return nil, errNotRunning
	}
}

// admitRequest charges request to budget, until release.
func admitRequest(budget *semaphore.Weighted, request rpc.Message) (release func(), err error) {
	size := int64(request.SizeVT())
	if size > replog.MaxCommandSize {
		return nil, rpc.Errorf(rpc.TooLarge, "request has %d bytes, expected at most %d", size, replog.MaxCommandSize)
	}
	if !budget.TryAcquire(size + requestOverheadBytes) {
		return nil, errOverloaded
	}
	return func() { budget.Release(size + requestOverheadBytes) }, nil
}

func (r *replica) submitCommand(ctx context.Context, command *schema.Command) (*schema.Result, error) {
	if command.GetBatch() == nil && command.GetOpenLease() == nil && command.GetCloseLease() == nil {
		return nil, rpc.Errorf(rpc.InvalidArgument, "command has kind %T, expected batch, open_lease or close_lease", command.Kind)
	}
	release, err := admitRequest(r.writeBytes, command)
	if err != nil {
		return nil, err
	}
	defer release()
	for _, operation := range command.GetBatch().GetOperations() {
		if key := operation.GetCreateAccessKey(); key != nil {
			if err := r.node.config.SecretKey.encryptSecret(key); err != nil {
				return nil, err
			}
		}
	}
	// The commit has its own timeout. Otherwise no attempt would succeed while it and a report each take over half of one.
	commitCtx := ctx
	ctx, cancel := context.WithTimeout(ctx, timeouts.Request)
	defer cancel()
	if err := r.checkWitnessedPosition(ctx, "a gateway", command.WitnessedPosition); err != nil {
		return nil, err
	}
	command.WitnessedPosition = nil
	if err := r.waitUntilConfirmed(ctx); err != nil {
		return nil, err
	}
	if err := r.node.config.Audit.Record(ctx, r.describeAdminOperations(command)...); err != nil {
		return nil, err
	}
	if len(command.GetBatch().GetOperations()) > 0 || command.GetOpenLease() != nil {
		if err := r.refreshLogTime(ctx); err != nil {
			return nil, err
		}
	}
	result, err := r.commitCommand(commitCtx, command)
	if err == nil && slices.ContainsFunc(command.GetBatch().GetOperations(), needsWitnesses) {
		err = r.waitForWitnesses(commitCtx)
	}
	if err != nil {
		return nil, err
	}
	result.Position = r.log.History().GetPosition()
	return result, nil
}

func isAdministrative(operation *schema.Operation) bool {
	switch operation.GetKind().(type) {
	case *schema.Operation_CreateAccessKey, *schema.Operation_DeleteAccessKey, *schema.Operation_ChangeSettings,
		*schema.Operation_AcquireHold, *schema.Operation_RenewHold, *schema.Operation_ReleaseHold, *schema.Operation_LoadRows:
		return true
	}
	return false
}

// chooseCommitTimeout lets a node without a majority refuse in time. Any other may have to wait for the slowest disk of that majority.
func (r *replica) chooseCommitTimeout() time.Duration {
	members, reachableCount := r.log.Status().Members, 0
	for _, member := range members {
		if member.Reachable || member.Index == r.node.config.NodeIndex {
			reachableCount++
		}
	}
	if reachableCount > len(members)/2 {
		return slowSyncTimeout
	}
	return timeouts.Request
}

// commitCommand proposes command, and waits for its result.
func (r *replica) commitCommand(ctx context.Context, command *schema.Command) (*schema.Result, error) {
	encoded, err := command.MarshalVT()
	if err == nil {
		// The applier does the same, and a failure there would stop every node.
		_, err = names.DecodeCommand(encoded)
	}
	if err != nil {
		return nil, rpc.Errorf(rpc.InvalidArgument, "%w", err)
	}
	if r.progress.isLagging(time.Now()) {
		return nil, errLagging
	}
	timeout := r.chooseCommitTimeout()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	proposed, err := r.log.Propose(ctx, replog.Proposal{Command: encoded, Timeout: timeout})
	if err != nil {
		return nil, err
	}
	ctx, cancel = context.WithTimeout(ctx, timeouts.Request)
	defer cancel()
	delivered := proposed.Value.(*delivery)
	if err := r.progress.waitUntilApplied(ctx, delivered.sequence); err != nil {
		return nil, err
	}
	if delivered.result == nil {
		return nil, errNoResult
	}
	return delivered.result, nil
}

func (r *replica) runQuery(ctx context.Context, query *schema.Query) (*schema.QueryResult, error) {
	release, err := admitRequest(r.readBytes, query)
	if err != nil {
		return nil, err
	}
	defer release()
	if err := query.Check(); err != nil {
		return nil, rpc.Errorf(rpc.InvalidArgument, "%w", err)
	}
	if err := r.checkWitnessedPosition(ctx, "a gateway", query.WitnessedPosition); err != nil {
		return nil, err
	}
	if err := r.waitForWrites(ctx, names.ListQueryConflictKeys(query)); err != nil {
		return nil, err
	}
	result, err := pebblestore.Read(r.store, func(reader names.Reader) (*schema.QueryResult, error) { return names.RunQuery(reader, query) })
	if err != nil {
		return nil, err
	}
	result.Position = r.log.History().GetPosition()
	if query.GetGetAccessKey() != nil && len(result.AccessKeys) > 0 {
		err = r.node.config.SecretKey.decryptSecret(result.AccessKeys[0])
	}
	return result, err
}

// waitForWrites is waitForLog on a confirmed log.
func (r *replica) waitForWrites(ctx context.Context, conflictKeys []uint64) error {
	ctx, cancel := context.WithTimeout(ctx, timeouts.Request)
	defer cancel()
	if err := r.waitUntilConfirmed(ctx); err != nil {
		return err
	}
	return r.waitForLog(ctx, conflictKeys)
}

// waitForLog returns once the store has every command with one of conflictKeys that was committed
// before the call. nil stands for all keys.
func (r *replica) waitForLog(ctx context.Context, conflictKeys []uint64) error {
	if r.progress.isLagging(time.Now()) {
		return errLagging
	}
	ctx, cancel := context.WithTimeout(ctx, timeouts.Request)
	defer cancel()
	round, err := r.log.Read(ctx)
	if err != nil {
		return err
	}
	slots := round.Slots
	if conflictKeys != nil {
		slots = round.ListConflictSlots(conflictKeys...)
	}
	if err := r.log.WaitSlots(ctx, slots); err != nil {
		return err
	}
	deliveredSequence, _ := r.progress.getSequences()
	return r.progress.waitUntilApplied(ctx, deliveredSequence)
}
