package client

import (
	"cmp"
	"slices"

	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// minSendCount is how often long content is sent without getting further, whatever the retry timeout: once for each replica.
const minSendCount = 3

// sendHistory has the failed transfers of content that is too long to hedge. One of
// them can outlast the retry timeout, which therefore cannot bound them alone.
type sendHistory struct {
	// lastOffset is how far the transfer in progress has got.
	lastOffset, furthestOffset int64
	// failureCount counts the failed transfers that had sent content, and furthestFailure is the one that got furthest.
	failureCount, furthestFailure, reportedFailure int
	// lastFailures has the last such failure at each replica.
	lastFailures map[*rpc.Client]int
}

// recordFailure reports whether the transfer had sent content.
func (h *sendHistory) recordFailure(replica *rpc.Client) bool {
	if h.lastOffset == 0 {
		return false
	}
	if h.failureCount++; h.lastOffset > h.furthestOffset {
		h.furthestOffset, h.furthestFailure = h.lastOffset, h.failureCount
	}
	if h.lastFailures == nil {
		h.lastFailures = map[*rpc.Client]int{}
	}
	h.lastOffset, h.lastFailures[replica] = 0, h.failureCount
	return true
}

// renewsRetryTimeout reports whether a transfer since the last call starts the retry timeout anew.
func (h *sendHistory) renewsRetryTimeout() bool {
	isNew := h.failureCount > h.reportedFailure
	h.reportedFailure = h.failureCount
	return isNew && h.failureCount-h.furthestFailure < minSendCount-1
}

// sortReplicas puts those last that have failed most recently.
func (h *sendHistory) sortReplicas(replicas []*rpc.Client) []*rpc.Client {
	return slices.SortedStableFunc(slices.Values(replicas), func(a, b *rpc.Client) int { return cmp.Compare(h.lastFailures[a], h.lastFailures[b]) })
}
