// Package statuspage adds the status page, and the overview that it displays, to a metadata node.
package statuspage

import (
	"context"
	"crypto/x509"
	"embed"
	"errors"
	"net/http"
	"path"
	"strings"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/api/httpapi"
	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/cluster/clientlinks"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/log/replog"
	"github.com/mosaic-lens/smalti/internal/net/auth"
	"github.com/mosaic-lens/smalti/internal/process/node"
)

const (
	reportPath = "/cluster/node"
	// A node without a majority must still report in time, so its readiness check ends earlier.
	reportTimeout    = 700 * time.Millisecond
	readinessTimeout = 400 * time.Millisecond
	// probeTimeout lets a volume server name the replica or the metadata nodes that did not answer it.
	probeTimeout = timeouts.Promised
	// maxProbeAge is exceeded if this node was paused, which also fails its probes.
	maxProbeAge = probeTimeout + reportTimeout
)

//go:embed assets
var assets embed.FS

// MetadataService is what the page needs of a metadata node.
type MetadataService interface {
	node.Service
	GetLogStatus() replog.Status
	GetClusterStatus() *protocol.ClusterStatus
	ListRefusedServers() map[string]string
	IsHistoryConfirmed() bool
	IsRestoring() bool
	AwaitsUnknownVolumes() bool
	HasUnseenRebuildRanges() bool
	ListWaitingVolumes() map[string][]uint32
	ListAwaitedAddresses() []string
	IsReachabilityKnown() bool
	WaitForReachability(ctx context.Context) (isKnown bool)
	// ProbeUploads returns the results of dry runs of uploads to some writable volumes.
	ProbeUploads(ctx context.Context) []error
}

type service struct {
	MetadataService
	clusterID      string
	environment    node.Environment
	indexAddresses []string
	clients        *clientlinks.Registry
}

// Wrap returns metadata with the page at "/".
func Wrap(metadata MetadataService, clusterID string, environment node.Environment, indexAddresses ...string) node.Service {
	return &service{
		MetadataService: metadata, clusterID: clusterID, environment: environment, indexAddresses: indexAddresses,
		clients: clientlinks.NewRegistry(environment.RPC, indexAddresses),
	}
}

func (s *service) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	switch name, isAsset := strings.CutPrefix(r.URL.Path, "/assets/"); {
	case isAsset || name == "/":
		if httpapi.RequireMethod(w, r, http.MethodGet, http.MethodHead) {
			// The assets hold no data, so they need no token.
			w.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'")
			w.Header().Set("Cache-Control", "no-cache")
			http.ServeFileFS(w, r, assets, path.Join("assets", name))
		}
	case name == OverviewPath || name == reportPath:
		if err := s.environment.Auth.Authorize(r, auth.ScopeMonitor); err != nil {
			httpapi.WriteError(w, err)
		} else if name == reportPath {
			httpapi.WriteJSON(w, r, http.StatusOK, s.buildReport(r.Context()))
		} else {
			httpapi.WriteJSON(w, r, http.StatusOK, s.buildOverview(r))
		}
	default:
		s.MetadataService.ServeHTTP(w, r)
	}
}

func (s *service) buildOverview(r *http.Request) Overview {
	ctx, cancel := context.WithTimeout(r.Context(), reportTimeout)
	defer cancel()
	status, scheme, token := s.GetLogStatus(), httpapi.GetScheme(r), auth.GetToken(r)
	overview := Overview{ClusterID: s.clusterID, Metadata: make([]MetadataNode, len(status.Members))}
	var group sync.WaitGroup
	for i, member := range status.Members {
		entry := &overview.Metadata[i]
		entry.MemberStatus = member
		if member.Index == status.NodeIndex {
			overview.Address = member.Address
			group.Go(func() { entry.Report = s.buildReport(ctx) })
			continue
		}
		group.Go(func() {
			var report NodeReport
			err := FetchJSON(ctx, s.environment.HTTP, scheme+"://"+member.Address+reportPath, token, &report)
			if err == nil {
				entry.Report = &report
			} else if invalid, found := errors.AsType[x509.CertificateInvalidError](err); found {
				entry.HasExpiredCertificate = invalid.Reason == x509.Expired
			}
		})
	}
	group.Go(func() { overview.Index = s.fetchIndexNodes(r.Context(), status.Members) })
	wasReachabilityKnown := s.WaitForReachability(r.Context())
	probeCtx, cancelProbe := context.WithTimeout(r.Context(), probeTimeout)
	defer cancelProbe()
	probeStartTime := time.Now()
	probeResults := s.ProbeUploads(probeCtx)
	group.Wait()
	overview.Storage = Storage{s.GetClusterStatus()}
	overview.RefusedServers = s.ListRefusedServers()
	overview.isEvidenceStale = !wasReachabilityKnown || !s.IsReachabilityKnown() || time.Since(probeStartTime) > maxProbeAge
	overview.isUnconfirmed = !s.IsHistoryConfirmed() && len(overview.Storage.Servers) > 0
	overview.WaitingVolumes, overview.AwaitedAddresses = s.ListWaitingVolumes(), s.ListAwaitedAddresses()
	overview.isRestoring, overview.awaitsUnknownVolumes = s.IsRestoring(), s.AwaitsUnknownVolumes()
	overview.hasUnseenRebuildRanges = s.HasUnseenRebuildRanges()
	overview.assess(probeResults)
	return overview
}

func (s *service) buildReport(ctx context.Context) *NodeReport {
	status := s.GetLogStatus()
	report := &NodeReport{
		Zone: s.environment.Zone, Clients: s.clients.ListClients(),
		Version: version.Get(), AppliedIndex: status.AppliedIndex, WALBytes: status.WALBytes,
		Counters: make(map[string]float64), UnixMilli: time.Now().UnixMilli(),
		CertificateExpiryUnix: s.environment.Auth.GetCertificateExpiry(), AuditProblem: s.environment.Audit.DescribeProblem(),
	}
	for _, member := range status.Members {
		if !member.Reachable && member.Index != status.NodeIndex {
			report.SilentPeers = append(report.SilentPeers, member.Index)
		}
	}
	families, _ := s.environment.Gatherer.Gather() // After an error, the other families are still valid.
	for _, family := range families {
		switch name := strings.TrimPrefix(family.GetName(), "smalti_metadata_"); name {
		case "assigns_total", "commits_total", "deletes_total", "lookups_total":
			report.Counters[strings.TrimSuffix(name, "_total")] = family.Metric[0].GetCounter().GetValue()
		case "commit_duration_seconds":
			histogram := family.Metric[0].GetHistogram()
			report.CommitCount = histogram.GetSampleCount()
			for _, bucket := range histogram.GetBucket() {
				report.CommitLatency = append(report.CommitLatency, Bucket{bucket.GetUpperBound(), bucket.GetCumulativeCount()})
			}
		}
	}
	ctx, cancel := context.WithTimeout(ctx, readinessTimeout)
	defer cancel()
	if err := s.CheckReady(ctx); err != nil {
		report.NotReady = err.Error()
	}
	return report
}

// FetchJSON decodes the reply to GET url into result. Its errors have an rpc.Code.
func FetchJSON(ctx context.Context, client *http.Client, url, token string, result any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	return httpapi.ExchangeJSON(client, request, token, result)
}
