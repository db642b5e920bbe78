// Package volumeserver serves the files of one volume server, over HTTP and RPC.
package volumeserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/internal/auth"
	"github.com/mosaic-lens/smalti/internal/blobapi"
	"github.com/mosaic-lens/smalti/internal/bufferpool"
	"github.com/mosaic-lens/smalti/internal/httpapi"
	"github.com/mosaic-lens/smalti/internal/maintenance"
	"github.com/mosaic-lens/smalti/internal/node"
	"github.com/mosaic-lens/smalti/internal/protocol"
	"github.com/mosaic-lens/smalti/internal/readcache"
	"github.com/mosaic-lens/smalti/internal/replica"
	"github.com/mosaic-lens/smalti/internal/replication"
	"github.com/mosaic-lens/smalti/internal/storage"
)

// Server is a volume server. It implements node.Service.
type Server struct {
	config     Config
	auth       *auth.Authority
	disks      []*storage.Disk
	openErrors map[string]error // Of the directories that are not in disks.
	// Reads have memory of their own, which uploads cannot take.
	uploadBuffers, readBuffers *bufferpool.Pool
	readCache                  *readcache.Cache
	manager                    *replica.Manager
	replicator                 *replication.Replicator
	maintenance                *maintenance.Service
	redirector                 httpapi.Redirector
	files                      *blobapi.Handler
	metrics                    *blobapi.Metrics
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
	s := &Server{
		config: config, auth: environment.Auth, readCache: readcache.New(config.ReadCacheSize),
		uploadBuffers: bufferpool.New(config.MemoryLimit - config.getReadMemory()), readBuffers: bufferpool.New(config.getReadMemory()),
	}
	if err := s.openDisks(environment); err != nil {
		return nil, errors.Join(err, s.closeDisks())
	}
	registerMemoryMetrics(environment.Metrics, s.uploadBuffers, s.readBuffers, s.readCache)
	s.metrics = blobapi.NewMetrics(environment.Metrics, "volume")
	s.redirector = httpapi.Redirector{Auth: environment.Auth, Version: environment.Version}
	s.files = &blobapi.Handler{Backend: s, Buffers: s.uploadBuffers, MaxFileSize: config.MaxFileSize, ClientTimeout: config.ClientTimeout, Metrics: s.metrics}
	s.manager = replica.NewManager(replica.Config{
		Location: &protocol.Location{Address: config.Address, PublicAddress: config.PublicAddress},
		Rack:     config.Rack, Host: config.Host, MetadataAddresses: config.MetadataAddresses, Disks: s.disks,
		ReadCache: s.readCache, Version: environment.Version,
		Logger: environment.Logger, Metrics: environment.Metrics, RPC: environment.RPC, Peers: environment.Peers,
	})
	s.replicator = replication.New(replication.Config{
		Manager: s.manager, Buffers: s.uploadBuffers, QuotaBytes: config.getDiskMemory() / 2,
		Metrics: environment.Metrics, RPC: environment.RPC, Peers: environment.Peers,
		Admission: environment.Admission.NewUploadLimiter(environment.Metrics, s.manager.ReportDelay),
	})
	s.maintenance = maintenance.New(s.manager, config.Maintenance, environment.Logger, environment.Metrics)
	s.registerProcedures(environment.RPC)
	protocol.ProbeUpload.Handle(environment.RPC, uploadProber{s.manager, environment.Peers}.probeUpload)
	s.manager.RegisterRecovery()
	protocol.GetNodeVersion.Handle(environment.RPC, protocol.ServeNodeVersion)
	return s, nil
}

func (s *Server) openDisks(environment node.Environment) error {
	storageMetrics := storage.NewMetrics(environment.Metrics)
	directories := map[uint64]string{}
	s.openErrors = map[string]error{}
	var failures error
	for _, directory := range s.config.Directories {
		disk, err := storage.OpenDisk(storage.Options{
			FS: s.config.FileSystem, Directory: directory, ClusterID: s.config.ClusterID,
			CapacityBytes: int64(s.config.DiskCapacity), Logger: environment.Logger, Metrics: storageMetrics,
			MaxQueuedBytes: s.config.getDiskMemory(),
			ClusterVersion: environment.Version, DisableJournal: s.config.DisableJournal, DirectLargeFiles: s.config.DirectLargeFiles,
		})
		if errors.Is(err, storage.ErrDiskFailed) {
			// The server registers without it, as when a disk fails later.
			s.openErrors[directory], failures = err, errors.Join(failures, err)
			continue
		}
		if err != nil {
			return err
		}
		s.disks = append(s.disks, disk)
		if original, isCopy := directories[disk.ID()]; isCopy {
			return fmt.Errorf("directories %s and %s are copies of one disk", original, directory)
		}
		directories[disk.ID()] = directory
	}
	if len(s.disks) == 0 {
		return failures
	}
	return nil
}

func (s *Server) closeDisks() (err error) {
	for _, disk := range s.disks {
		err = errors.Join(err, disk.Close())
	}
	return err
}

// Run registers the server and maintains its replicas until ctx ends. It then closes the disks.
func (s *Server) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return s.manager.Run(ctx) })
	group.Go(func() error { return s.manager.AwaitRecovery(ctx) })
	group.Go(func() error { return s.maintenance.Run(ctx) })
	err := group.Wait()
	s.replicator.Close()
	s.readCache.Clear()
	return errors.Join(err, s.closeDisks())
}

// CheckReady returns nil if the server has a working disk and reaches a majority of the metadata nodes.
func (s *Server) CheckReady(ctx context.Context) error { return s.manager.CheckReady(ctx) }

// Drain steers new assigns to other servers, and waits for the uploads that they are streaming to this one. The server keeps serving.
func (s *Server) Drain(ctx context.Context) {
	s.manager.Leave(ctx)
	s.replicator.Drain(ctx)
}
