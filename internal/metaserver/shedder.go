package metaserver

import (
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/protocol"
	"github.com/mosaic-lens/smalti/internal/rpc"
)

// The limit is the recent rate of assigns, times a factor that is 1 at targetDelay and halves with each
// halvingDelay beyond it. Admitting a share of the requests instead oscillates: a delay is known only
// one latency later, and the effect of a share grows with the load. journal/overload.md has the figures.
const (
	// congestionDelay starts the limit. Much later, the callers' new connections take the CPU that would end the queue.
	congestionDelay = 50 * time.Millisecond
	targetDelay     = 30 * time.Millisecond
	halvingDelay    = 80 * time.Millisecond
	minFactor       = 0.2
	// The recent rate falls no faster than at minCountedFactor, so it is still near the capacity when a long queue has drained.
	minCountedFactor = 0.75
	rateTimeConstant = time.Second
	// minAssignsPerSecond keeps uploads, and so reports, coming.
	minAssignsPerSecond = 100
	burstDuration       = 20 * time.Millisecond
	// eventLifetime is how long a report, an assign to a server or a refusal counts.
	eventLifetime  = time.Second
	medianInterval = 10 * time.Millisecond
)

var errCongested = rpc.Errorf(rpc.Unavailable, "overloaded: uploads are queued at most volume servers")

// shedder limits the rate of HTTP assigns, from when most of the servers that get them report a queue until
// the callers ask for less than the limit. No later refusal of an upload is as cheap. Servers report only
// with volumeserver.Config.ShedAssigns. The zero value is ready for use.
type shedder struct {
	// hasReports spares assigns the mutex in a cluster with the defaults.
	hasReports atomic.Bool

	mutex      sync.Mutex
	servers    map[string]*serverLoad // By address.
	reportTime time.Time              // Of any server.

	updateTime       time.Time
	assignsPerSecond float64
	tokenCount       float64
	refusalTime      time.Time

	medianTime  time.Time
	medianDelay time.Duration
}

type serverLoad struct {
	assignTime, reportTime time.Time
	delay                  time.Duration
}

func (s *Server) serveReportDelay(request *protocol.ReportDelayRequest, responder rpc.Responder[protocol.Empty]) {
	s.shedder.recordDelay(strings.Clone(request.Address), time.Duration(request.DelayMicroseconds)*time.Microsecond)
	responder.Reply(new(protocol.Empty), nil)
}

func (s *shedder) recordDelay(address string, delay time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.hasReports.Store(true)
	s.reportTime = time.Now()
	load := s.getLoadLocked(address)
	load.reportTime, load.delay = s.reportTime, delay
}

// recordAssign follows admitAssign, with the address of the server that will get the upload.
func (s *shedder) recordAssign(address string) {
	if !s.hasReports.Load() {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.getLoadLocked(address).assignTime = s.updateTime
}

func (s *shedder) getLoadLocked(address string) *serverLoad {
	if s.servers == nil {
		s.servers = make(map[string]*serverLoad)
	}
	if s.servers[address] == nil {
		s.servers[address] = new(serverLoad)
	}
	return s.servers[address]
}

func (s *shedder) admitAssign() error {
	if !s.hasReports.Load() {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	elapsed := now.Sub(s.updateTime).Seconds()
	s.updateTime = now
	s.assignsPerSecond *= math.Exp(-elapsed / rateTimeConstant.Seconds())
	weight := 1.0
	if delay := s.getMedianDelayLocked(now); delay > congestionDelay || now.Sub(s.refusalTime) < eventLifetime {
		factor := max(math.Exp2(float64(targetDelay-delay)/float64(halvingDelay)), minFactor)
		limit := max(s.assignsPerSecond*factor, minAssignsPerSecond)
		if s.tokenCount = min(s.tokenCount+limit*elapsed, limit*burstDuration.Seconds()); s.tokenCount < 1 {
			s.refusalTime = now
			return errCongested
		}
		s.tokenCount--
		weight = max(minCountedFactor/factor, 1)
	}
	s.assignsPerSecond += weight / rateTimeConstant.Seconds()
	return nil
}

// getMedianDelayLocked returns the delay that more than half of the servers
// with recent assigns have reached, so that one slow server sheds nothing.
func (s *shedder) getMedianDelayLocked(now time.Time) time.Duration {
	if now.Sub(s.reportTime) >= eventLifetime {
		return 0
	}
	if now.Sub(s.medianTime) < medianInterval {
		return s.medianDelay
	}
	var delays []time.Duration
	for _, load := range s.servers {
		if now.Sub(load.reportTime) >= eventLifetime {
			load.delay = 0
		}
		if now.Sub(load.assignTime) < eventLifetime {
			delays = append(delays, load.delay)
		}
	}
	s.medianTime, s.medianDelay = now, 0
	if slices.Sort(delays); len(delays) > 1 {
		s.medianDelay = delays[(len(delays)-1)/2]
	}
	return s.medianDelay
}
