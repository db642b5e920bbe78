// Package read opens and reads saved files: from the read cache, the local disk or other replicas.
//
// A local copy is served only if package replica has verified it, and only after a
// barrier, which is a Sync call that started after the read arrived, or after the reports of all replicas.
package read

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/readcache"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/volume/metaclient"
	"github.com/mosaic-lens/smalti/internal/volume/replica"
)

// Service serves the reads of one volume server, and those of its peers.
type Service struct {
	manager *replica.Manager
	config  replica.Config
	session *metaclient.Session
	cache   *readcache.Cache
	metrics metrics

	ctx     context.Context
	workers async.Tracker
	// readers run the reads of the local disks. Those are tasks of their disk, because a hung one cannot be joined.
	readers *async.WorkerPool

	peers      peerChecker
	offers     offerSet
	copyHedger rpc.Hedger
	diskHedges *semaphore.Weighted

	sourceLatencies sourceLatencies
}

type metrics struct{ remoteReads, hedgedReads, peerReads, peerCalls, scanReads prometheus.Counter }

// New returns a service, and registers its procedures.
func New(manager *replica.Manager, cache *readcache.Cache) *Service {
	config := manager.Config()
	s := &Service{
		manager: manager, config: config, session: config.Session, cache: cache, ctx: manager.Context(),
		readers:    async.NewWorkerPool(manager.Context()),
		copyHedger: rpc.Hedger{MinDelay: replica.MinCopyHedgeDelay},
		diskHedges: semaphore.NewWeighted(maxDiskHedgeCount),
		metrics: metrics{
			remoteReads: config.NewCounter("remote_reads_total", "Reads that were served from another replica's copy."),
			hedgedReads: config.NewCounter("hedged_reads_total", "Reads that were also sent to another replica, because the local disk was slow."),
			peerReads:   config.NewCounter("peer_reads_total", "Reads that the replicas decided without the metadata nodes."),
			scanReads:   config.NewCounter("scan_reads_total", "Disk reads of backups and other scans, which make no volume popular."),
			peerCalls:   config.NewCounter("peer_check_calls_total", "Calls that ask another server about a batch of such reads."),
		},
	}
	s.peers.service = s
	protocol.CheckFiles.HandleInline(config.RPC, s.handleCheckFiles)
	protocol.ReadCopy.HandleInline(config.RPC, s.handleReadCopy)
	protocol.FindOwnCopy.Handle(config.RPC, s.findOwnCopy)
	protocol.OfferDisplacedCopy.Handle(config.RPC, s.recordOffer)
	return s
}

// Wait follows replica.Manager.Run, and returns when the service's goroutines have ended.
func (s *Service) Wait() {
	s.peers.waitForCalls()
	s.workers.Stop()
}

// Reader reads the files of one replica's volume.
type Reader struct {
	*replica.Replica
	service *Service
	// IsScan keeps the reads out of the volume's read rate.
	IsScan bool
}

// NewReader does not allocate.
func (s *Service) NewReader(local *replica.Replica) Reader { return Reader{Replica: local, service: s} }
