package simulator

import (
	"container/heap"
	"errors"
	"time"
)

// maxEventCount ends a run in which the nodes spin.
const maxEventCount = 5_000_000

// scheduler is the simulated clock. Events with equal times run in the order in
// which they were scheduled.
type scheduler struct {
	now        time.Duration
	events     eventHeap
	eventCount uint64
}

type event struct {
	time     time.Duration
	sequence uint64
	run      func()
}

func (s *scheduler) schedule(delay time.Duration, run func()) {
	s.eventCount++
	if s.eventCount > maxEventCount {
		panic(violation{errors.New("liveness: the nodes exceeded the event limit")})
	}
	heap.Push(&s.events, &event{s.now + delay, s.eventCount, run})
}

func (s *scheduler) runFor(duration time.Duration) {
	end := s.now + duration
	for len(s.events) > 0 && s.events[0].time <= end {
		next := heap.Pop(&s.events).(*event)
		s.now = next.time
		next.run()
	}
	s.now = end
}

type eventHeap []*event

func (h eventHeap) Len() int      { return len(h) }
func (h eventHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *eventHeap) Push(x any)   { *h = append(*h, x.(*event)) }

func (h eventHeap) Less(i, j int) bool {
	return h[i].time < h[j].time || h[i].time == h[j].time && h[i].sequence < h[j].sequence
}

func (h *eventHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
