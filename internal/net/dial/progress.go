package dial

import "time"

// SendState is what the kernel knows of the delivery of a TCP connection's bytes.
type SendState struct {
	AcknowledgedBytes uint64
	// IsRetransmitting is set from a retransmission timeout until the next acknowledgment. The
	// kernel of a paused or busy peer still acknowledges, so this shows a fault of the path.
	IsRetransmitting bool
	// IsProbing is set from a keepalive or zero window probe until the next acknowledgment.
	IsProbing bool
	// HasBacklog is set while written bytes wait for the path, and not for the peer's receive window.
	HasBacklog bool
	// DeliveredCount counts the segments of both directions, LostCount those that this side
	// retransmitted, and OutOfOrderCount those that arrived after a gap. All wrap around.
	DeliveredCount, LostCount, OutOfOrderCount uint32
	RoundTrip, MinRoundTrip                    time.Duration
	// ReceivedCount counts the segments with data from the peer, also those after a gap.
	ReceivedCount uint32
}
