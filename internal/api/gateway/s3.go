package gateway

import (
	"github.com/mosaic-lens/smalti/internal/api/s3"
	"github.com/mosaic-lens/smalti/internal/api/s3/objects"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/index/content"
	"github.com/mosaic-lens/smalti/internal/process/node"
)

// S3Server is a gateway that also serves S3, as its node.SecondaryAPI. The two APIs share the client and the memory limit.
type S3Server struct {
	*Server
	handler *s3.Handler
}

// AddS3 returns the service that replaces s. domains is s3.Config.Domains.
func (s *Server) AddS3(domains []string, environment node.Environment) *S3Server {
	return &S3Server{Server: s, handler: s3.NewHandler(s3.Config{
		Config: objects.Config{
			Index: s.index, Files: content.NewStore(s.client.WithCollection(protocol.ObjectCollection), s.index),
			UploadBuffers: s.uploader.buffers, IndexTimeout: s.config.Client.RetryTimeout, Audit: environment.Audit,
		},
		ReadBuffers: s.readBuffers, Domains: domains, Logger: environment.Logger, Metrics: environment.Metrics,
	})}
}

// GetSecondaryAPI implements node.SecondaryService.
func (s *S3Server) GetSecondaryAPI() node.SecondaryAPI { return s.handler }
