package gateway

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/api/blobapi"
	"github.com/mosaic-lens/smalti/internal/api/httpapi"
	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
	"github.com/mosaic-lens/smalti/internal/net/auth"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/process/config"
	"github.com/mosaic-lens/smalti/internal/process/node"
)

const (
	submitMemoryLimit     = 512 << 20
	submitRetryTimeout    = 2 * time.Second
	majorityCheckInterval = 100 * time.Millisecond
)

// submitService adds /submit to a metadata node or a volume server.
type submitService struct {
	node.Service
	authority *auth.Authority
	handler   *blobapi.Handler
	config    client.Config
	// checkOwnMajority is nil at a volume server.
	checkOwnMajority func(context.Context) error

	mutex sync.Mutex
	// client is nil until the first submit, which most nodes never get.
	client *client.Client
}

// WrapSubmit returns a service that serves /submit as a gateway does, with the node's own credentials.
func WrapSubmit(service node.Service, metadataAddresses []string, environment node.Environment) node.Service {
	return WrapMetadataSubmit(service, nil, metadataAddresses, environment)
}

// WrapMetadataSubmit is WrapSubmit for a metadata node, which refuses /submit if checkOwnMajority fails.
// Its client alone would succeed through any peer that has a majority.
func WrapMetadataSubmit(service node.Service, checkOwnMajority func(context.Context) error, metadataAddresses []string, environment node.Environment) node.Service {
	return &submitService{
		Service: service, authority: environment.Auth, checkOwnMajority: checkOwnMajority,
		handler: &blobapi.Handler{Buffers: bufferpool.NewBudget(int64(config.FitToMemory(submitMemoryLimit, 6))), MaxFileSize: unlimitedSize, ClientTimeout: httpapi.StallTimeout},
		config: client.Config{
			Addresses: metadataAddresses, TLS: environment.ClientTLS, LocalAddress: environment.SourceAddress,
			RetryTimeout: submitRetryTimeout, SpoolLimit: -1,
		},
	}
}

func (s *submitService) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.URL.Path != "/submit" {
		s.Service.ServeHTTP(w, r)
	} else if _, err := s.handler.ServeSubmit(w, r, s); err != nil {
		writeError(w, err)
	}
}

// SubmitFile implements blobapi.Submitter.
func (s *submitService) SubmitFile(ctx context.Context, upload *blobapi.Upload) (info blobapi.FileInfo, publicAddress string, err error) {
	identity, err := s.authority.IdentifyToken(auth.GetToken(upload.Request), auth.ScopeAssign)
	if err := cmp.Or(err, identity.CheckCollection(upload.Class.Collection)); err != nil {
		return info, "", err
	}
	if s.checkOwnMajority != nil {
		if err := s.checkOwnMajority(ctx); err != nil {
			return info, "", rpc.Errorf(rpc.Unavailable, "no majority of the metadata nodes answers: %w", err)
		}
	}
	store, err := s.getClient()
	if err != nil {
		return info, "", err
	}
	info, err = uploader{s.handler.Buffers}.forwardContent(context.Background(), upload, submitBufferingTime, func(content io.Reader, attributes client.Attributes) (client.FileInfo, error) {
		return uploadUnlessInMinority(ctx, selectClass(store, upload.Class), content, attributes)
	})
	if err != nil {
		return info, "", err
	}
	publicAddress = upload.Request.Host // The file is saved, and this node redirects to it.
	if locations, err := store.LookupVolume(ctx, info.ID.Volume); err == nil {
		publicAddress = locations[0].PublicAddress
	}
	return info, publicAddress, nil
}

// uploadUnlessInMinority ends the client's retries if no metadata majority answers, which a node reports
// within a second. It stops checking after submitRetryTimeout, so that a long stream outlasts a short outage.
func uploadUnlessInMinority(ctx context.Context, store *client.Client, content io.Reader, attributes client.Attributes) (client.FileInfo, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	var watchdog sync.WaitGroup
	defer watchdog.Wait()
	defer cancel(nil)
	watchdog.Go(func() {
		for end := time.Now().Add(submitRetryTimeout); time.Now().Before(end) && async.Sleep(ctx, majorityCheckInterval); {
			if err := checkMajority(ctx, store); err != nil {
				cancel(rpc.Errorf(rpc.Unavailable, "no majority of the metadata nodes answers: %w", err))
			}
		}
	})
	info, err := store.Upload(ctx, content, attributes)
	if errors.Is(err, context.Canceled) {
		err = cmp.Or(context.Cause(ctx), err)
	}
	return info, err
}

func (s *submitService) getClient() (_ *client.Client, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.client == nil {
		s.config.QueueTimeout = queueTimeout
		// All configured nodes may have been replaced since the process started.
		if addresses := s.ListMetadataAddresses(); addresses != nil {
			s.config.Addresses = addresses
		}
		s.client, err = client.New(s.config)
	}
	return s.client, err
}

// ListMetadataAddresses implements node.MetadataLister.
func (s *submitService) ListMetadataAddresses() []string {
	if lister, isLister := s.Service.(node.MetadataLister); isLister {
		return lister.ListMetadataAddresses()
	}
	return nil
}

func (s *submitService) Run(ctx context.Context) error {
	err := s.Service.Run(ctx)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.client != nil {
		err = cmp.Or(err, s.client.Close())
	}
	return err
}
