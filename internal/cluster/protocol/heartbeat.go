package protocol

// SetLoggedHeartbeat sets the fields that identify heartbeat, which may be nil.
func (r *SyncResponse) SetLoggedHeartbeat(heartbeat *HeartbeatRequest) {
	r.HeartbeatRegistration, r.HeartbeatSequence, r.HeartbeatNonce = heartbeat.GetRegistration(), heartbeat.GetSequence(), heartbeat.GetNonce()
}
