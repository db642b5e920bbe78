// Package volumeserver serves the files of one volume server, over HTTP and RPC.
package volumeserver

import (
	"cmp"
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/internal/api/blobapi"
	"github.com/mosaic-lens/smalti/internal/api/httpapi"
	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/diskset"
	"github.com/mosaic-lens/smalti/internal/disk/readcache"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/log/history"
	"github.com/mosaic-lens/smalti/internal/net/admission"
	"github.com/mosaic-lens/smalti/internal/net/auth"
	"github.com/mosaic-lens/smalti/internal/process/audit"
	"github.com/mosaic-lens/smalti/internal/process/node"
	"github.com/mosaic-lens/smalti/internal/seaweed/serve"
	"github.com/mosaic-lens/smalti/internal/volume/deletion"
	"github.com/mosaic-lens/smalti/internal/volume/encoding"
	"github.com/mosaic-lens/smalti/internal/volume/maintenance"
	"github.com/mosaic-lens/smalti/internal/volume/metaclient"
	"github.com/mosaic-lens/smalti/internal/volume/read"
	"github.com/mosaic-lens/smalti/internal/volume/reclaim"
	"github.com/mosaic-lens/smalti/internal/volume/repair"
	"github.com/mosaic-lens/smalti/internal/volume/replica"
	"github.com/mosaic-lens/smalti/internal/volume/shards"
	"github.com/mosaic-lens/smalti/internal/volume/stripeclient"
	"github.com/mosaic-lens/smalti/internal/volume/upload"
)

// Server is a volume server. It implements node.Service.
type Server struct {
	config  Config
	auth    *auth.Authority
	audit   *audit.Log
	disks   *diskset.Set
	session *metaclient.Session
	// Reads have memory of their own, which uploads cannot take.
	uploadBuffers, readBuffers *bufferpool.Budget
	readCache                  *readcache.Cache
	manager                    *replica.Manager
	reads                      *read.Service
	repairs                    *repair.Service
	deletes                    *deletion.Service
	deleteLimiter              *admission.DeleteLimiter
	reclaimer                  *reclaim.Service
	replicator                 *upload.Replicator
	maintenance                *maintenance.Service
	encoding                   *encoding.Service
	imported                   *serve.Service
	redirector                 httpapi.Redirector
	files                      *blobapi.Handler
	metrics                    *blobapi.Metrics
	tasks                      async.Tracker // The uploads that wait to learn of their volume.
}

// New opens the disks, and registers the server's procedures.
func New(config Config, environment node.Environment) (*Server, error) {
	config.PublicAddress = cmp.Or(config.PublicAddress, config.Address)
	config.MaxFileSize = cmp.Or(config.MaxFileSize, DefaultMaxFileSize)
	config.MemoryLimit = cmp.Or(config.MemoryLimit, DefaultMemoryLimit)
	config.ClientTimeout = cmp.Or(config.ClientTimeout, DefaultClientTimeout)
	if err := config.validate(); err != nil {
		return nil, err
	}
	uploadBuffers := bufferpool.NewBudget(config.MemoryLimit - config.getReadMemory())
	disks, err := openDisks(config, environment, uploadBuffers)
	if err != nil {
		return nil, err
	}
	s := &Server{
		config: config, disks: disks, auth: environment.Auth, audit: environment.Audit, readCache: readcache.New(config.ReadCacheSize),
		uploadBuffers: uploadBuffers, readBuffers: bufferpool.NewBudget(config.getReadMemory()),
	}
	environment.Admission.WatchReadMemory(s.readBuffers)
	registerMemoryMetrics(environment.Metrics, s.uploadBuffers, s.readBuffers, s.readCache)
	s.metrics = blobapi.NewMetrics(environment.Metrics, "volume")
	s.redirector = httpapi.Redirector{Auth: environment.Auth}
	s.files = &blobapi.Handler{
		Backend: s, Buffers: s.uploadBuffers, MaxFileSize: config.MaxFileSize, ClientTimeout: config.ClientTimeout, Metrics: s.metrics,
		CacheControl: blobapi.NewCacheControl(config.CacheMaxAge), CacheMaxAge: config.CacheMaxAge,
	}
	witness := new(history.Witness)
	s.session = metaclient.New(metaclient.Config{
		Location: &protocol.Location{Address: config.Address, PublicAddress: config.PublicAddress, Zone: environment.Zone},
		Rack:     config.Rack, Host: config.Host, MachineID: config.MachineID, MetadataAddresses: config.MetadataAddresses,
		GetCertificateExpiry: environment.Auth.GetCertificateExpiry, OutageReads: config.OutageReads, OutageReadLease: config.OutageReadLease,
		Version: environment.Version, Witness: witness, Logger: environment.Logger, Metrics: environment.Metrics, Peers: environment.Peers,
		DescribeAuditProblem: environment.Audit.DescribeProblem, GetLeaseWait: func() time.Duration { return s.manager.GetLeaseWait() },
	})
	s.manager = replica.NewManager(replica.Config{
		Session: s.session, Witness: witness, Version: environment.Version, Disks: s.disks,
		Logger: environment.Logger, Metrics: environment.Metrics, RPC: environment.RPC, Peers: environment.Peers,
		Stripes: stripeclient.New(environment.Peers, stripeclient.Memory{Uploads: s.uploadBuffers, Reads: s.readBuffers}, environment.Metrics),
	})
	s.reads = read.New(s.manager, s.readCache)
	s.repairs = repair.New(s.manager, s.reads)
	s.deletes = deletion.New(s.manager, s.reads)
	s.deleteLimiter = environment.Admission.NewVolumeDeleteLimiter(environment.Metrics)
	s.replicator = upload.New(upload.Config{
		SlowRequests: environment.RPC.SlowRequests,
		Manager:      s.manager, Reads: s.reads, Buffers: s.uploadBuffers, QuotaBytes: config.getDiskMemory() / 2,
		Metrics: environment.Metrics, RPC: environment.RPC, Peers: environment.Peers,
		Admission: environment.Admission.NewUploadLimiter(environment.Metrics, s.session.ReportDelay),
	})
	s.maintenance = maintenance.New(s.manager, s.newMaintainedReplica, config.Maintenance, environment.Logger, environment.Metrics)
	s.reclaimer = reclaim.New(s.manager, s.deletes, shards.New(s.manager, s.readBuffers, s.maintenance.GetThrottles), s.maintenance)
	s.encoding = encoding.New(s.manager, s.maintenance.GetThrottles)
	s.imported = serve.New(s.session, &serve.Parts{
		OpenDownload: s.openDownload, Manager: s.manager, Reads: s.reads, Deletes: s.deletes,
		Session: s.session, Peers: environment.Peers, Buffers: s.readBuffers,
	}, s.readBuffers)
	s.reclaimer.SetImports(s.imported)
	s.registerProcedures(environment.RPC)
	protocol.Echo.Handle(environment.RPC, protocol.ServeEcho)
	s.registerProbe(environment.RPC, environment.Peers)
	s.manager.RegisterRecovery()
	protocol.GetNodeVersion.Handle(environment.RPC, protocol.ServeNodeVersion)
	protocol.ReadClock.Handle(environment.RPC, serveClock)
	return s, nil
}

func openDisks(config Config, environment node.Environment, buffers *bufferpool.Budget) (*diskset.Set, error) {
	open := diskset.Open
	if environment.IsRestart {
		open = diskset.Reopen
	}
	return open(config.Directories, storage.Options{
		FS: cmp.Or[vfs.FS](config.FileSystem, vfs.OS{}), ClusterID: config.ClusterID,
		CapacityBytes: int64(config.DiskCapacity), MaxQueuedBytes: config.getDiskMemory(), Buffers: buffers,
		ExternalJournal: config.newExternalJournal(environment.Version), DisableJournal: config.DisableJournal, DirectLargeFiles: config.DirectLargeFiles,
		Logger: environment.Logger, Metrics: storage.NewMetrics(environment.Metrics),
	}, environment.Metrics)
}

// Run registers the server and maintains its replicas until ctx ends. It then closes the disks.
func (s *Server) Run(parent context.Context) error {
	ctx, cancel := context.WithCancelCause(parent)
	defer cancel(nil)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		err := s.disks.Initialize(ctx, s.session.GetLastDisks)
		if ctx.Err() != nil {
			err = nil
		} else if err != nil {
			cancel(err)
		}
		return errors.Join(err, s.manager.Run(ctx))
	})
	group.Go(func() error { return s.manager.AwaitRecovery(ctx) })
	group.Go(func() error { return s.maintenance.Run(ctx) })
	group.Go(func() error { return s.encoding.Run(ctx) })
	group.Go(func() error { return s.runInterruptedUploads(ctx) })
	group.Go(func() error { return s.manager.SettleMissedImports(ctx, s.imported.SettleMissedState) })
	var runErr error
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		runErr = group.Wait()
		s.reads.Wait()
		s.repairs.Wait()
		s.deletes.Wait()
		s.tasks.Stop()
		s.replicator.Close()
		s.manager.RecordShutdown()
		s.imported.Close()
		s.readCache.Clear()
	}()
	<-ctx.Done()
	if s.disks.WaitForUsers(stopped) {
		return errors.Join(runErr, s.disks.Close())
	}
	if cause := context.Cause(ctx); !errors.Is(cause, context.Cause(parent)) {
		return errors.Join(cause, s.disks.Close())
	}
	return s.disks.Close()
}

// CheckReady returns nil if the server has a working disk and reaches a majority of the metadata nodes.
func (s *Server) CheckReady(ctx context.Context) error { return s.manager.CheckReady(ctx) }

// Drain steers new assigns to other servers, and waits for the uploads that they are streaming to this one. The server keeps serving.
func (s *Server) Drain(ctx context.Context) {
	s.manager.Leave(ctx)
	s.replicator.Drain(ctx)
}
