package metaclient

import (
	"context"
	"strings"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/readstate"
	"github.com/mosaic-lens/smalti/internal/log/history"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const (
	// RequestTimeout leaves time to answer 503 within a second.
	RequestTimeout = timeouts.Request
	// backgroundTimeout bounds a metadata call that no client waits for.
	backgroundTimeout = 5 * time.Second
	// minAttemptTime is the least remaining time for which a request is sent again.
	minAttemptTime = 100 * time.Millisecond
	retryDelay     = 20 * time.Millisecond
	// From a mean latency of hedgeBudgetLatency, the metadata nodes are busy, and the hedges of all servers would saturate them.
	hedgeBudgetLatency = 20 * time.Millisecond
	hedgeBudgetBurst   = 2
)

var errNoMajority = rpc.Errorf(rpc.Unavailable, "no majority of the metadata nodes answered in time")

var errHistoryIgnored = rpc.Errorf(rpc.Unavailable, "a metadata node has an earlier release and the state from before the migration from 0.1.0, "+
	"which this server saw finalized; upgrade the metadata nodes, and run smalti admin recover")

func isRetryable(err error) bool {
	return rpc.CodeOf(err).IsNodeSpecific() && !protocol.IsMigrationError(err) && !strings.Contains(err.Error(), readstate.WaiverCommand) &&
		!strings.Contains(err.Error(), protocol.UnseenVolumeMarker) && !strings.Contains(err.Error(), protocol.RestoreMarker)
}

// metadataCall is a procedure of the metadata nodes, with its own estimate of when to try another node.
type metadataCall[Request, Response any] struct {
	procedure rpc.Procedure[Request, Response]
	group     *rpc.Group
	witness   *history.Witness
	hedger    rpc.Hedger
}

func newCall[Request, Response any](
	group *rpc.Group, witness *history.Witness, procedure rpc.Procedure[Request, Response], minHedgeDelay time.Duration,
) *metadataCall[Request, Response] {
	return &metadataCall[Request, Response]{
		procedure: procedure, group: group, witness: witness,
		hedger: rpc.Hedger{MinDelay: minHedgeDelay, BudgetLatency: hedgeBudgetLatency, BudgetBurst: hedgeBudgetBurst},
	}
}

// callOnce tries each node at most once.
func (c *metadataCall[Request, Response]) callOnce(ctx context.Context, request *Request) (*Response, error) {
	if c.witness.IsIgnored() {
		// Most responses have no position. This call has one, and does not make the server look reachable.
		if _, err := newCall(c.group, c.witness, protocol.ListVolumes, 0).send(ctx, new(protocol.ListVolumesRequest)); err != nil {
			return nil, err
		}
		c.witness.SetIgnored(false)
	}
	return c.send(ctx, request)
}

func (c *metadataCall[Request, Response]) send(ctx context.Context, request *Request) (*Response, error) {
	var seen []*history.Position
	if witnessed, isWitnessed := any(request).(protocol.WitnessRequest); isWitnessed {
		seen = c.witness.ListPositions()
		witnessed.SetSeenHistory(seen)
	}
	response, err := c.procedure.CallHedged(ctx, &c.hedger, c.group.Clients(), request)
	if witnessed, isWitnessed := any(response).(protocol.WitnessResponse); isWitnessed && witnessed.GetHistory() != nil {
		c.witness.Advance(seen, witnessed.GetHistory())
	} else if isWitnessed && err == nil && len(seen) > 0 {
		c.witness.SetIgnored(true)
		return nil, errHistoryIgnored
	} else if len(seen) > 0 && rpc.CodeOf(err) == rpc.Gone {
		c.witness.MarkReplaced()
		return nil, rpc.Errorf(rpc.Unavailable, "this volume server is restarting: %v", err)
	}
	return response, err
}

// call tries all nodes again until ctx ends.
func (c *metadataCall[Request, Response]) call(ctx context.Context, request *Request) (*Response, error) {
	for {
		response, err := c.callOnce(ctx, request)
		if !isRetryable(err) {
			return response, err
		}
		if !async.Sleep(ctx, retryDelay) {
			return nil, rpc.Errorf(rpc.Unavailable, "no majority of the metadata nodes answered: %v", err)
		}
	}
}

// metadataClient has the calls of a volume server.
type metadataClient struct {
	group         *rpc.Group
	assign        *metadataCall[protocol.AssignRequest, protocol.AssignResponse]
	commit        *metadataCall[protocol.CommitRequest, protocol.CommitResponse]
	delete        *metadataCall[protocol.DeleteRequest, protocol.DeleteResponse]
	sync          *metadataCall[protocol.SyncRequest, protocol.SyncResponse]
	lookup        *metadataCall[protocol.LookupRequest, protocol.LookupResponse]
	lookupFiles   *metadataCall[protocol.LookupFilesRequest, protocol.LookupFilesResponse]
	getFileStates *metadataCall[protocol.GetFileStatesRequest, protocol.GetFileStatesResponse]
	clearVoter    *metadataCall[protocol.ClearVoterRequest, protocol.Empty]
	confirmVolume *metadataCall[protocol.ConfirmRequest, protocol.ConfirmResponse]
	reportHeld    *metadataCall[protocol.ReportHeldRequest, protocol.Empty]
	heartbeat     *metadataCall[protocol.HeartbeatRequest, protocol.HeartbeatResponse]
	register      *metadataCall[protocol.RegisterRequest, protocol.RegisterResponse]
	listVolumes   *metadataCall[protocol.ListVolumesRequest, protocol.ListVolumesResponse]
	lookupImport  *metadataCall[protocol.LookupImportRequest, protocol.LookupImportResponse]
	changeImport  *metadataCall[protocol.ChangeImportRequest, protocol.ChangeImportResponse]
}

// newMetadataClient hedges large and background calls late. An early hedge would
// multiply their cost, and move the uploads away from a node that is healthy.
func newMetadataClient(group *rpc.Group, witness *history.Witness) metadataClient {
	return metadataClient{
		group:         group,
		assign:        newCall(group, witness, protocol.Assign, 0),
		commit:        newCall(group, witness, protocol.Commit, 0),
		delete:        newCall(group, witness, protocol.Delete, 0),
		sync:          newCall(group, witness, protocol.Sync, 0),
		lookup:        newCall(group, witness, protocol.Lookup, 0),
		lookupFiles:   newCall(group, witness, protocol.LookupFiles, 0),
		getFileStates: newCall(group, witness, protocol.GetFileStates, 50*time.Millisecond),
		clearVoter:    newCall(group, witness, protocol.ClearVoter, 150*time.Millisecond),
		confirmVolume: newCall(group, witness, protocol.ConfirmVolume, 150*time.Millisecond),
		reportHeld:    newCall(group, witness, protocol.ReportHeld, 120*time.Millisecond),
		heartbeat:     newCall(group, witness, protocol.Heartbeat, 120*time.Millisecond), // Nodes collect them for 50 ms.
		register:      newCall(group, witness, protocol.Register, 250*time.Millisecond),
		listVolumes:   newCall(group, witness, protocol.ListVolumes, 500*time.Millisecond),
		lookupImport:  newCall(group, witness, protocol.LookupImport, 0),
		changeImport:  newCall(group, witness, protocol.ChangeImport, 120*time.Millisecond),
	}
}
