package node

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"runtime"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/mosaic-lens/smalti/internal/base/descriptors"
	"github.com/mosaic-lens/smalti/internal/base/stagetrace"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/net/admission"
	"github.com/mosaic-lens/smalti/internal/net/httpserver"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/process/accesslog"
	"github.com/mosaic-lens/smalti/internal/process/audit"
)

// refusalDelay is how long a shutdown still accepts requests, whose clients may have just been sent to this node.
const refusalDelay = 2 * time.Second

// Node is one process of a cluster.
type Node struct {
	// Config must be normalized.
	Config *Config
	Logger *slog.Logger
	// NewService is called once, before the node accepts connections.
	NewService func(Environment) (Service, error)
	// Reload makes the node read its certificates and token keys at once, and reopen its access log.
	Reload <-chan os.Signal
	// AuditOutput gets the audit log if Config.AuditLog is empty. nil discards it.
	AuditOutput io.Writer
	// Listen, if not nil, replaces the TCP listener. The node then opens no socket of the kernel.
	Listen func() (net.Listener, error)

	isRestart      bool
	credentials    credentials
	slowRequests   stagetrace.Recorder
	shutdownSocket net.Listener
	monitors       *monitorSet
	accessLog      *accesslog.Log // nil without Config.AccessLog.
}

// NewSuccessor returns the node that continues in this process after Run has returned ErrRestart.
// It keeps running through the faults that n has tolerated, although they would prevent a start.
func (n *Node) NewSuccessor() *Node {
	successor := &Node{
		Config: n.Config, Logger: n.Logger, NewService: n.NewService, Reload: n.Reload, AuditOutput: n.AuditOutput, Listen: n.Listen, isRestart: true,
	}
	if n.credentials.files != nil {
		successor.credentials.applyFiles(n.credentials.files)
	}
	return successor
}

// Run serves until ctx is canceled, then shuts down gracefully. It returns early if the service fails.
func (n *Node) Run(ctx context.Context) (runErr error) {
	credentialSum := n.Config.hashCredentials()
	if err := n.credentials.load(n.Config); err != nil {
		if !n.isRestart {
			return err
		}
		credentialSum = [sha256.Size]byte{} // watchCredentials then repeats the load, and logs its error.
	}
	n.waitForPredecessor(ctx)
	defer n.releaseSuccessors()
	// The address is checked before the disks are touched. While they load, which can take many seconds, the
	// port is closed: the kernel would otherwise accept connections, and their clients would wait for that long.
	listener, err := n.openListener()
	if err != nil {
		return err
	}
	if err := listener.Close(); err != nil {
		return err
	}

	registry := n.newRegistry()
	if n.Config.AccessLog != "" {
		if n.accessLog, err = accesslog.Open(n.Config.AccessLog, registry); err != nil {
			return err
		}
		defer n.accessLog.Close()
	}
	auditLog, err := n.openAuditLog(registry)
	if err != nil {
		return err
	}
	defer func() {
		if err := auditLog.Flush(); runErr == nil {
			runErr = err
		}
	}()
	source, clientTLS := getSourceAddress(listener), n.credentials.newClientTLS()
	environment := Environment{
		Zone:          n.Config.Zone,
		IsRestart:     n.isRestart,
		Version:       new(version.Active),
		Logger:        n.Logger,
		Metrics:       registry,
		Gatherer:      registry,
		RPC:           rpc.NewServer(n.Config.ClusterID, n.credentials.authorizeConnection),
		Peers:         rpc.NewPool(rpc.Dialer{ClusterID: n.Config.ClusterID, TLS: clientTLS, LocalAddress: source, Control: configureOutgoingSocket}),
		HTTP:          newHTTPClient(source, clientTLS),
		SourceAddress: source,
		ClientTLS:     clientTLS,
		Audit:         auditLog,
		Auth:          &n.credentials.authority,
		Admission: admission.NewController(admission.Config{
			MaxConnections: n.fitMaxConnections(), MaxReserveCount: descriptors.GetBudget().ReserveCount,
			ThreadCount: runtime.GOMAXPROCS(0), Metrics: registry,
			HasOnlyLocalCallers: !n.Config.isMember() && !n.Config.hasCredentials(),
		}),
		AuthorizeConnection: n.credentials.authorizeConnection,
	}
	environment.RPC.SlowRequests, environment.RPC.AuditCall = &n.slowRequests, auditLog.RecordCall
	environment.Auth.MayHaveOlderPeers = func() bool { return environment.Version.Get() < version.Cluster4 }
	defer environment.HTTP.CloseIdleConnections()
	defer environment.Peers.Close()
	defer environment.RPC.Close()
	service, err := n.NewService(environment)
	if err != nil {
		return err
	}
	environment.Auth.FollowNamedTokens((&namedTokenSource{service: service, peers: environment.Peers, addresses: n.Config.Metadata}).fetchTokens)
	h := &handler{
		service: service, authorizer: environment.Auth, corsOrigins: n.Config.CORSOrigins, clusterID: n.Config.ClusterID,
		metrics: promhttp.HandlerFor(registry, promhttp.HandlerOpts{DisableCompression: true}),
	}
	if authorizer, isAuthorizer := service.(Authorizer); isAuthorizer {
		h.authorizer = authorizer
	}
	if own, hasServer := service.(RPCService); hasServer {
		h.upgrade = n.credentials.trackConnections(own.GetRPCHandler())
	} else if n.Config.isMember() {
		h.upgrade = n.credentials.trackConnections(environment.RPC)
	}
	listeners, err := n.openListeners()
	if err != nil {
		return err
	}
	defer listeners.close()
	n.monitors = &monitorSet{listener: listeners[admission.OriginMonitor], logger: n.Logger}
	var watcher sync.WaitGroup
	defer watcher.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watcher.Go(func() { n.watchCredentials(ctx, service, credentialSum) })
	if n.Listen == nil { // A simulated node has no host.
		watcher.Go(func() { logSlowRequests(ctx, n.Logger, &n.slowRequests, readHostSample) })
	}
	return n.serve(ctx, listeners, environment, h)
}

func (n *Node) serve(ctx context.Context, listeners listenerSet, environment Environment, h *handler) error {
	var endpoints []endpoint
	config := n.newServerConfig(h, environment.Admission)
	config.WriteRefusal = h.writeRefusal
	server := httpserver.New(config)
	for origin, listener := range listeners {
		endpoints = append(endpoints, endpoint{server, listener, origin})
	}
	if n.Config.SecondaryListen != "" {
		secondary, err := n.openSecondaryEndpoint(h, environment.Admission)
		if err != nil {
			return err
		}
		endpoints = append(endpoints, secondary)
	}
	serviceCtx, stopService := context.WithCancel(context.WithoutCancel(ctx))
	defer stopService()
	serviceResult, serverResult := make(chan error, 1), make(chan error, len(endpoints))
	go func() { serviceResult <- h.service.Run(serviceCtx) }()
	for _, endpoint := range endpoints {
		defer endpoint.server.Close()
		go func() { serverResult <- endpoint.server.Serve(endpoint.listener, endpoint.origin) }()
	}
	go n.diagnoseStartup(serviceCtx, h.service, environment.Peers)
	n.Logger.Info("listening", "address", listeners[admission.OriginCaller].Addr(), "cluster", n.Config.ClusterID,
		"tls", n.Config.hasCredentials(), "version", version.Get())

	select {
	case err := <-serviceResult:
		return err
	case err := <-serverResult:
		stopService()
		serviceErr := <-serviceResult
		return errors.Join(fmt.Errorf("accept connections: %w", err), serviceErr)
	case <-ctx.Done():
		n.drain(h, endpoints)
		stopService()
		if err := <-serviceResult; !errors.Is(err, context.Canceled) {
			return err
		}
		return nil
	}
}

// drain steers new requests to other nodes, and waits for those in progress.
func (n *Node) drain(h *handler, endpoints []endpoint) {
	n.Logger.Info("shutting down")
	n.announceShutdown()
	ctx, cancel := context.WithTimeout(context.Background(), n.Config.ShutdownTimeout)
	defer cancel()
	h.isDraining.Store(true)
	// Drain can wait for long transfers of peers, and a request that started meanwhile would lack the time to finish.
	defer time.AfterFunc(refusalDelay, func() { h.isRefusing.Store(true) }).Stop()
	h.service.Drain(ctx)
	var shutdowns sync.WaitGroup
	for _, endpoint := range endpoints {
		if endpoint.origin != admission.OriginCaller {
			continue // Its server also has an endpoint for callers.
		}
		shutdowns.Go(func() {
			if err := endpoint.server.Shutdown(ctx); err != nil {
				n.Logger.Warn("aborting the requests in progress", "timeout", n.Config.ShutdownTimeout, "error", err)
				_ = endpoint.server.Close()
			}
		})
	}
	shutdowns.Wait()
}

func (n *Node) openAuditLog(registerer prometheus.Registerer) (*audit.Log, error) {
	switch {
	case n.Config.AuditLog != "":
		return audit.OpenFileLog(n.Config.AuditLog, registerer)
	case n.AuditOutput != nil:
		return audit.NewStreamLog(n.AuditOutput, registerer), nil
	}
	return nil, nil
}

func (n *Node) newRegistry() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	factory := promauto.With(registry)
	factory.NewGauge(prometheus.GaugeOpts{
		Name: "smalti_build_info", Help: "Always 1; the labels identify the binary and the cluster.",
		ConstLabels: prometheus.Labels{"version": version.Get(), "cluster": n.Config.ClusterID},
	}).Set(1)
	if n.Config.hasCredentials() {
		registry.MustRegister(&n.credentials)
	}
	return registry
}
