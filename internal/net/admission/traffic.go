package admission

import "time"

// Traffic is what the kernel has received from a client.
type Traffic struct {
	// DataAge and AcknowledgmentAge are the times since the last segment with data, and with an acknowledgment.
	DataAge, AcknowledgmentAge time.Duration
	HasUnacknowledgedBytes     bool
}
