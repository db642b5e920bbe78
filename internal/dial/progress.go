package dial

// SendState is what the kernel knows of the delivery of a TCP connection's bytes.
type SendState struct {
	AcknowledgedBytes uint64
	// IsRetransmitting is set from a retransmission timeout until the next acknowledgment. The
	// kernel of a paused or busy peer still acknowledges, so this shows a fault of the path.
	IsRetransmitting bool
	// IsProbing is set from a keepalive or zero window probe until the next acknowledgment.
	IsProbing bool
}
