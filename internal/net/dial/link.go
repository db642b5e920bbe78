package dial

import (
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/mosaic-lens/smalti/internal/net/tlsbatch"
)

const (
	// MaxLinkDelay bounds the results of a Link. It is well below the 30 s for which a server waits for a stalled transfer.
	MaxLinkDelay = 15 * time.Second

	// minQueueDelay is above the 40 ms of a delayed acknowledgment.
	minQueueDelay = 50 * time.Millisecond
	// queueDelayFactor covers a handshake or a ping with a retransmission, and the lag of the smoothed round-trip time.
	queueDelayFactor = 8
	// Loss counts from minLostCount segments and minLossPercent. TCP doubles its timeout for each loss in a row.
	minLostCount, minLossPercent = 8, 2
	delayPerLossPercent          = 500 * time.Millisecond

	historySeconds   = 6
	estimateLifetime = 20 * time.Millisecond
	// baseRoundTripLifetime lets the estimate follow a new route.
	baseRoundTripLifetime = 10 * time.Minute
	// maxBaseRoundTrip keeps a queue that was full before the first sample from counting as distance.
	maxBaseRoundTrip = 400 * time.Millisecond
)

// Link estimates how long congestion can keep a healthy peer silent. It uses only the kernel's round-trip times
// and losses on connections that deliver, which a paused, busy or dead peer does not raise.
// The zero value is ready to use. A nil Link reports no delay, and so does any outside Linux.
type Link struct {
	mutex sync.Mutex
	peers map[string]*peerHistory
	// baseRoundTrip is that of the empty link. The nodes of a cluster are about equally distant.
	baseRoundTrip               time.Duration
	baseMeasuredAt, estimatedAt time.Time
	sharedDelay, maxDelay       time.Duration
	// connectProbes has the addresses with a ProbeConnect in progress. connectSamples maps an address to its last connectSample.
	connectProbes, connectSamples sync.Map
}

type peerHistory struct {
	seconds [historySeconds]trafficSum
	delay   time.Duration
}

type trafficSum struct {
	unixTime, segmentCount, lostCount int64
	// queueDelay is the sum over the segments.
	queueDelay time.Duration
}

// Record adds the traffic between two states of a connection to address.
func (l *Link) Record(address string, previous, current SendState) {
	if l == nil || current.DeliveredCount == previous.DeliveredCount {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	if current.MinRoundTrip <= l.baseRoundTrip || now.Sub(l.baseMeasuredAt) > baseRoundTripLifetime {
		l.baseRoundTrip, l.baseMeasuredAt = min(current.MinRoundTrip, maxBaseRoundTrip), now
	}
	if l.peers == nil {
		l.peers = map[string]*peerHistory{}
	}
	if l.peers[address] == nil {
		l.peers[address] = new(peerHistory)
	}
	sum := &l.peers[address].seconds[now.Unix()%historySeconds]
	if sum.unixTime != now.Unix() {
		*sum = trafficSum{unixTime: now.Unix()}
	}
	segmentCount := int64(current.DeliveredCount - previous.DeliveredCount)
	sum.segmentCount += segmentCount
	// One lost segment puts a whole window out of order, so any number of those proves only one loss.
	sum.lostCount += int64(current.LostCount - previous.LostCount + min(current.OutOfOrderCount-previous.OutOfOrderCount, 1))
	sum.queueDelay += time.Duration(segmentCount) * max(current.RoundTrip-l.baseRoundTrip, 0)
}

// GetSharedDelay returns the delay that most of the active peers have, and at least two. It is thus that of this host's own link.
func (l *Link) GetSharedDelay() time.Duration { return l.GetDelay("") }

// GetDelay returns the time to add to a timeout for address. It is 0 without congestion.
func (l *Link) GetDelay(address string) time.Duration {
	if l == nil {
		return 0
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.updateEstimates()
	if peer := l.peers[address]; peer != nil {
		return max(peer.delay, l.sharedDelay)
	}
	return l.sharedDelay
}

// GetBaseRoundTrip returns the round-trip time of the empty link, or 0 before the first sample.
func (l *Link) GetBaseRoundTrip() time.Duration {
	if l == nil {
		return 0
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.baseRoundTrip
}

// IsCongested reports whether any peer has a delay.
func (l *Link) IsCongested() bool {
	if l == nil {
		return false
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.updateEstimates()
	return l.maxDelay > 0
}

// updateEstimates needs the mutex.
func (l *Link) updateEstimates() {
	now := time.Now()
	if now.Sub(l.estimatedAt) < estimateLifetime {
		return
	}
	var delays []time.Duration
	for address, peer := range l.peers {
		total := peer.sumTraffic(now)
		if total.segmentCount == 0 {
			delete(l.peers, address)
		} else if peer.delay = total.estimateDelay(); peer.delay > 0 || total.segmentCount >= 4*minLostCount {
			delays = append(delays, peer.delay) // Fewer segments cannot show the absence of loss.
		}
	}
	slices.Sort(delays)
	l.estimatedAt, l.sharedDelay, l.maxDelay = now, 0, 0
	if len(delays) > 0 {
		l.maxDelay = delays[len(delays)-1]
	}
	if len(delays) > 1 {
		l.sharedDelay = delays[(len(delays)-1)/2]
	}
}

func (p *peerHistory) sumTraffic(now time.Time) (total trafficSum) {
	for _, sum := range p.seconds {
		if age := now.Unix() - sum.unixTime; 0 <= age && age < historySeconds {
			total.segmentCount += sum.segmentCount
			total.lostCount += sum.lostCount
			total.queueDelay += sum.queueDelay
		}
	}
	return total
}

func (s trafficSum) estimateDelay() (delay time.Duration) {
	if mean := s.queueDelay / time.Duration(s.segmentCount); mean >= minQueueDelay {
		delay = queueDelayFactor * mean
	}
	if percent := 100 * s.lostCount / s.segmentCount; s.lostCount >= minLostCount && percent >= minLossPercent {
		delay += time.Duration(percent) * delayPerLossPercent
	}
	return min(delay, MaxLinkDelay)
}

// Sampler reports the traffic of one connection to a Link. It is not safe for concurrent use.
type Sampler struct {
	Link    *Link
	Address string
	Socket  net.Conn

	last SendState
}

// RecordState returns the state of Socket, and whether the peer has acknowledged bytes since the last call.
func (s *Sampler) RecordState() (state SendState, hasAdvanced bool) {
	if state = GetConnState(s.Socket); state == (SendState{}) {
		return state, false
	}
	s.Link.Record(s.Address, s.last, state)
	hasAdvanced, s.last = state.AcknowledgedBytes != s.last.AcknowledgedBytes, state
	return state, hasAdvanced
}

// GetConnState is GetSendState for the socket under conn. It returns the zero value if there is none.
func GetConnState(conn net.Conn) SendState {
	if socket, isSocket := tlsbatch.GetSocket(conn).(syscall.Conn); isSocket {
		return GetSendState(socket)
	}
	return SendState{}
}
