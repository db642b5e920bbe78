package metaserver

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"slices"

	"github.com/mosaic-lens/smalti/internal/api/httpapi"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/log/replog"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/net/auth"
)

// The status endpoints show local state without a read round, so that they work
// when an operator needs them most. Their cost does not grow with the sealed volumes.

// clusterStatus has SeaweedFS's fields, then the log's. Every node names itself
// as the leader, so a client that follows the leader stays at this node.
type clusterStatus struct {
	IsLeader    bool
	Leader      string
	Peers       []string
	MaxVolumeID uint32 `json:"MaxVolumeId"`
	replog.Status
}

type topologyStatus struct {
	Topology   topology
	TopologyID string `json:"TopologyId"`
	Version    string
}

// topology counts capacity as SeaweedFS does, in replicas of full volumes.
type topology struct {
	Max, Free   uint64
	DataCenters []dataCenter
	Layouts     []layout
}

type dataCenter struct {
	ID    string `json:"Id"`
	Racks []rack
}

type rack struct {
	ID        string `json:"Id"`
	DataNodes []dataNode
}

type dataNode struct {
	URL       string `json:"Url"`
	PublicURL string `json:"PublicUrl"`
	Volumes   int
	Max       uint64
	Reachable bool
}

type layout struct {
	Replication string   `json:"replication"`
	TTL         string   `json:"ttl"`
	Writables   []uint32 `json:"writables"`
	Collection  string   `json:"collection"`
}

func (s *Server) checkStatusRequest(r *http.Request) error {
	if err := s.environment.Auth.Authorize(r, auth.ScopeMonitor); err != nil {
		return err
	}
	_, err := httpapi.ParseQuery(r)
	return err
}

func (s *Server) serveClusterStatus(w http.ResponseWriter, r *http.Request) error {
	if err := s.checkStatusRequest(r); err != nil {
		return err
	}
	status := clusterStatus{IsLeader: true, MaxVolumeID: s.state.NextVolumeID() - 1, Status: s.log.Status()}
	for _, member := range status.Members {
		if member.Index == status.NodeIndex {
			status.Leader = member.Address
		} else {
			status.Peers = append(status.Peers, member.Address)
		}
	}
	httpapi.WriteJSON(w, r, http.StatusOK, status)
	return nil
}

func (s *Server) serveTopology(w http.ResponseWriter, r *http.Request) error {
	if err := s.checkStatusRequest(r); err != nil {
		return err
	}
	result := topology{Layouts: []layout{{Replication: httpapi.Replication}}}
	zones := make(map[string]map[string][]dataNode)
	for _, server := range s.state.Servers() {
		node := dataNode{
			URL: server.Location.Address, PublicURL: server.Location.PublicAddress,
			Volumes: server.CountReplicas(), Reachable: s.liveness.IsReachable(server.ID),
		}
		freeCount := s.countFreeVolumes(server)
		node.Max = uint64(node.Volumes) + freeCount
		result.Max, result.Free = result.Max+node.Max, result.Free+freeCount
		zone := cmp.Or(server.Location.Zone, defaultDataCenter)
		if zones[zone] == nil {
			zones[zone] = make(map[string][]dataNode)
		}
		zones[zone][server.Rack] = append(zones[zone][server.Rack], node)
	}
	result.DataCenters = listDataCenters(zones)
	for _, volume := range s.state.WritableVolumes() {
		result.Layouts[0].Writables = append(result.Layouts[0].Writables, volume.ID)
	}
	httpapi.WriteJSON(w, r, http.StatusOK, topologyStatus{Topology: result, TopologyID: s.config.ClusterID, Version: s.config.Version})
	return nil
}

// defaultDataCenter has the servers without a zone.
const defaultDataCenter = "default"

// listDataCenters sorts the servers of each zone and rack. The result has at least one element.
func listDataCenters(zones map[string]map[string][]dataNode) (centers []dataCenter) {
	if len(zones) == 0 {
		return []dataCenter{{ID: defaultDataCenter}}
	}
	for _, zone := range slices.Sorted(maps.Keys(zones)) {
		center := dataCenter{ID: zone}
		for _, name := range slices.Sorted(maps.Keys(zones[zone])) {
			center.Racks = append(center.Racks, rack{ID: name, DataNodes: zones[zone][name]})
		}
		centers = append(centers, center)
	}
	return centers
}

func (s *Server) countFreeVolumes(server *metadata.Server) (volumeCount uint64) {
	for _, disk := range server.Disks {
		if !disk.Missing && disk.CapacityBytes > disk.ReservedBytes {
			volumeCount += (disk.CapacityBytes - disk.ReservedBytes) / s.policy.VolumeSizeBytes
		}
	}
	return volumeCount
}

// GetLogStatus returns this node's view of the log.
func (s *Server) GetLogStatus() replog.Status { return s.log.Status() }

// GetClusterStatus returns this node's view of the volume servers.
func (s *Server) GetClusterStatus() *protocol.ClusterStatus { return s.controller.GetClusterStatus() }

// IsReachabilityKnown reports whether this node has current evidence about every volume server.
func (s *Server) IsReachabilityKnown() bool { return s.liveness.AreAllKnown() }

// WaitForReachability returns IsReachabilityKnown, after up to a second if the node has just caught up.
func (s *Server) WaitForReachability(ctx context.Context) bool {
	return s.liveness.WaitUntil(ctx, s.liveness.AreAllKnown)
}
