package gateway

// HasReadTimeout keeps the client from reading the request on a goroutine that could outlive its buffers.
func (stream) HasReadTimeout() bool { return true }
