package metaserver

import (
	"context"
	"maps"
	"strings"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// refusalLifetime is how long a report counts. A refused process repeats it every second until it is stopped.
const refusalLifetime = 3 * time.Second

// refusalTable has the volume server processes that say that they are refused. It is soft state:
// such a process has no registration, so it reports to every node directly.
type refusalTable struct {
	mutex   sync.Mutex
	reports map[string]refusalReport // By address.
}

type refusalReport struct {
	reason      string
	arrivalTime time.Time
}

func (t *refusalTable) serveReport(_ context.Context, refused *protocol.RefusedServer) (*protocol.Empty, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.removeExpiredLocked()
	if t.reports == nil {
		t.reports = map[string]refusalReport{}
	}
	t.reports[strings.Clone(refused.Address)] = refusalReport{strings.Clone(refused.Reason), time.Now()}
	return new(protocol.Empty), nil
}

// ListRefusedServers returns why each refused volume server process is refused, by its address.
func (s *Server) ListRefusedServers() map[string]string {
	t, reasons := &s.refusals, map[string]string{}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.removeExpiredLocked()
	for address, report := range t.reports {
		reasons[address] = report.reason
	}
	return reasons
}

func (t *refusalTable) removeExpiredLocked() {
	maps.DeleteFunc(t.reports, func(_ string, report refusalReport) bool { return time.Since(report.arrivalTime) > refusalLifetime })
}
