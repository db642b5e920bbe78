package volumeserver

import (
	"cmp"
	"errors"
	"net/http"
	"slices"
	"strings"

	"github.com/mosaic-lens/smalti/internal/api/httpapi"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/net/auth"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/volume/replica"
)

// ServeHTTP serves the HTTP API that docs/http-api.md describes.
func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	switch path := r.URL.Path; {
	case path == "/status":
		s.serveStatus(w, r)
	case path == "/" || path == "/favicon.ico" || strings.HasPrefix(path, "/dir/"):
		httpapi.WriteError(w, rpc.Errorf(rpc.NotFound, "this is a volume server, and %.64q is not a file id", path))
	default:
		s.serveFile(w, r)
	}
}

func (s *Server) serveFile(w http.ResponseWriter, r *http.Request) {
	err := s.files.ServeFile(w, r)
	if misdirected, found := errors.AsType[*replica.MisdirectedError](err); found {
		err = s.redirector.Redirect(w, r, misdirected.Location.PublicAddress)
	}
	if err != nil {
		httpapi.WriteError(w, err)
	}
}

// statusReply has the fields of SeaweedFS's /status that have a meaning here.
type statusReply struct {
	Version      string
	Volumes      []volumeStatus
	DiskStatuses []diskStatus
}

type volumeStatus struct {
	ID               uint32 `json:"Id"`
	Size             int64
	FileCount        int
	DeletedByteCount int64
	ReadOnly         bool
}

type diskStatus struct {
	Directory string `json:"dir"`
	All       int64  `json:"all"`
	Used      int64  `json:"used"`
	Free      int64  `json:"free"`
	Error     string `json:"error,omitempty"`
}

func (s *Server) serveStatus(w http.ResponseWriter, r *http.Request) {
	if !httpapi.RequireMethod(w, r, http.MethodGet, http.MethodHead) {
		return
	}
	if err := s.auth.Authorize(r, auth.ScopeMonitor); err != nil {
		httpapi.WriteError(w, err)
		return
	}
	reply := statusReply{Version: version.Get(), Volumes: []volumeStatus{}, DiskStatuses: s.describeDisks()}
	for _, local := range s.manager.ListReplicas() {
		volume, stats := local.Volume(), local.GetStats()
		reply.Volumes = append(reply.Volumes, volumeStatus{
			ID: volume.Id, Size: stats.SizeBytes, FileCount: stats.FileCount, DeletedByteCount: stats.GarbageBytes,
			ReadOnly: volume.State >= protocol.VolumeState_VOLUME_STATE_SEALING,
		})
	}
	slices.SortFunc(reply.Volumes, func(a, b volumeStatus) int { return cmp.Compare(a.ID, b.ID) })
	httpapi.WriteJSON(w, r, http.StatusOK, reply)
}

func (s *Server) describeDisks() (statuses []diskStatus) {
	for _, disk := range s.disks.DescribeDisks() {
		capacityBytes, freeBytes := int64(disk.CapacityBytes), int64(disk.FreeBytes)
		statuses = append(statuses, diskStatus{Directory: disk.Path, All: capacityBytes, Used: capacityBytes - freeBytes, Free: freeBytes, Error: disk.Reason})
	}
	return statuses
}
