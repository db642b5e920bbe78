// Package upload saves uploads. The replica that receives an upload is its
// coordinator: it sends the content to the other replicas, collects their votes,
// and commits the file once two have fsynced it.
//
// A replica never votes against a commit that names it, and any two pairs of three
// replicas overlap. So at most one content is committed for a key, without a
// lock or a leader, and any replica may coordinate a retry at any time.
package upload

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
	"github.com/mosaic-lens/smalti/internal/base/stagetrace"
	"github.com/mosaic-lens/smalti/internal/cluster/digest"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/net/admission"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/volume/read"
	"github.com/mosaic-lens/smalti/internal/volume/replica"
)

// RequestOverhead is the memory that a request is charged besides its content.
const RequestOverhead = 2 << 10

// Config holds what a Replicator needs.
type Config struct {
	// SlowRequests is nil for none.
	SlowRequests *stagetrace.Recorder
	Manager      *replica.Manager
	Reads        *read.Service
	Buffers      *bufferpool.Budget
	Metrics      prometheus.Registerer
	RPC          *rpc.Server
	Peers        *rpc.Pool
	// QuotaBytes bounds the large content that waits for any one disk, of this server or of a peer.
	QuotaBytes int64
	Admission  *admission.UploadLimiter
}

// Replicator coordinates this server's uploads, and votes on those of other servers.
type Replicator struct {
	slowRequests               *stagetrace.Recorder
	manager                    *replica.Manager
	reads                      *read.Service
	buffers                    *bufferpool.Budget
	clients                    *rpc.Pool
	peers                      sync.Map // Address to *peer.
	admission                  *admission.UploadLimiter
	missedCopies, catchUpBytes prometheus.Counter
	quotaBytes                 int64
	diskQuotas                 sync.Map // Disk id to *semaphore.Weighted.
	writers                    sync.Map // Upload id to *storage.Writer.
	// incoming counts the uploads that streams are delivering, and tasks the goroutines and timers.
	incoming, tasks async.Tracker
	// commitCount counts the commits that a majority of the metadata nodes answered.
	commitCount atomic.Uint64

	ctx    context.Context
	cancel context.CancelFunc
}

// New returns a Replicator, and registers its procedures.
func New(config Config) *Replicator {
	r := &Replicator{
		slowRequests: config.SlowRequests,
		manager:      config.Manager, reads: config.Reads, buffers: config.Buffers, clients: config.Peers, admission: config.Admission,
		missedCopies: promauto.With(config.Metrics).NewCounter(prometheus.CounterOpts{
			Name: "smalti_volume_missed_copies_total",
			Help: "Copies of saved uploads that a replica did not confirm, and must fetch later.",
		}),
		catchUpBytes: promauto.With(config.Metrics).NewCounter(prometheus.CounterOpts{
			Name: "smalti_volume_catch_up_bytes_total",
			Help: "Content of streamed uploads that was read back from a disk, for a replica that had fallen behind.",
		}),
		quotaBytes: max(config.QuotaBytes, maxExtentSize),
	}
	promauto.With(config.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "smalti_volume_streamed_bytes", Help: "Content of streamed uploads in progress that this server has written.",
	}, func() float64 { return float64(r.GetStreamedBytes()) })
	r.ctx, r.cancel = context.WithCancel(context.Background())
	protocol.Replicate.HandleInlineRecycled(config.RPC, r.handleReplicate)
	protocol.Notify.HandleInline(config.RPC, r.handleNotify)
	protocol.ReadUpload.HandleInline(config.RPC, r.handleReadUpload)
	protocol.ReplicateStream.Handle(config.RPC, r.serveStream)
	return r
}

// Drain waits until no other server is streaming an upload to this one, or ctx ends.
func (r *Replicator) Drain(ctx context.Context) { r.incoming.Wait(ctx) }

// Close ends the streams to other servers, and waits for the background work.
func (r *Replicator) Close() {
	r.cancel()
	for _, p := range r.peers.Range {
		p.(*peer).streams.close()
	}
	r.tasks.Stop()
}

// releaseLater calls release after delay, or when ctx ends. Close ends ctx, and waits for release.
func (r *Replicator) releaseLater(ctx context.Context, delay time.Duration, release func()) {
	r.tasks.Go(func() {
		async.Sleep(ctx, delay)
		release()
	})
}

var errWrongReplica = errors.New("the server does not have the replica that the upload names")

func (r *Replicator) resolveReplica(ctx context.Context, request *protocol.ReplicateRequest) (*replica.Replica, error) {
	local, err := r.manager.Resolve(ctx, request.Volume)
	if err == nil && local.ID() != request.Replica {
		return nil, errWrongReplica
	}
	return local, err
}

func (r *Replicator) handleReplicate(request *protocol.ReplicateRequest, responder rpc.Responder[protocol.ReplicateResponse]) {
	reservedBytes := len(request.Content) + RequestOverhead
	if len(request.Digest) != len(storage.Digest{}) {
		responder.Reply(nil, rpc.Errorf(rpc.InvalidArgument, "digest has %d bytes", len(request.Digest)))
		return
	}
	if err := r.buffers.Reserve(reservedBytes, bufferpool.ShareRequest); err != nil {
		responder.Reply(nil, err)
		return
	}
	reply := func(result vote) {
		r.buffers.Unreserve(reservedBytes)
		responder.Reply(result.encode(), nil)
	}
	if local := r.manager.Get(request.Volume); local != nil && local.ID() == request.Replica {
		r.voteOnRequest(local, request, reply)
		return
	}
	r.tasks.Go(func() {
		if local, err := r.resolveReplica(responder.Context(), request); err != nil {
			reply(vote{err: err})
		} else {
			r.voteOnRequest(local, request, reply)
		}
	})
}

func (r *Replicator) voteOnRequest(local *replica.Replica, request *protocol.ReplicateRequest, done func(vote)) {
	sum := digest.Sum{Digest: storage.Digest(request.Digest), Checksum: request.Checksum}
	if scheme := local.DigestScheme(); scheme.IsWeak() {
		computed := scheme.ComputeSum(request.Content)
		if err := checkDigest(sum, computed); err != nil {
			done(vote{err: err})
			return
		}
		sum = computed
	}
	target := decodeTarget(local, request)
	r.startVote(&target, sum, [][]byte{request.Content}, done)
}
