package protocol

import "github.com/mosaic-lens/smalti/internal/log/history"

// WitnessRequest is a request that a metadata node serves only if its log has the history that the
// volume server has seen.
type WitnessRequest interface {
	GetSeenHistory() []*history.Position
	SetSeenHistory(positions []*history.Position)
}

// WitnessResponse answers a WitnessRequest with the end of the node's history, which includes
// every ordered change in the response. It is nil in cluster version 1.
type WitnessResponse interface {
	GetHistory() *history.Position
}

// SetSeenHistory implements WitnessRequest.
func (x *RegisterRequest) SetSeenHistory(positions []*history.Position) { x.SeenHistory = positions }

// SetSeenHistory implements WitnessRequest.
func (x *HeartbeatRequest) SetSeenHistory(positions []*history.Position) { x.SeenHistory = positions }

// SetSeenHistory implements WitnessRequest.
func (x *SyncRequest) SetSeenHistory(positions []*history.Position) { x.SeenHistory = positions }

// SetSeenHistory implements WitnessRequest.
func (x *ListVolumesRequest) SetSeenHistory(positions []*history.Position) { x.SeenHistory = positions }

// SetSeenHistory implements WitnessRequest.
func (x *CommitRequest) SetSeenHistory(positions []*history.Position) { x.SeenHistory = positions }

// SetSeenHistory implements WitnessRequest.
func (x *GetFileStatesRequest) SetSeenHistory(positions []*history.Position) {
	x.SeenHistory = positions
}

// SetSeenHistory implements WitnessRequest.
func (x *ClearVoterRequest) SetSeenHistory(positions []*history.Position) {
	x.SeenHistory = positions
}

// SetSeenHistory implements WitnessRequest.
func (x *DeleteRequest) SetSeenHistory(positions []*history.Position) { x.SeenHistory = positions }

// SetSeenHistory implements WitnessRequest.
func (x *ReportHeldRequest) SetSeenHistory(positions []*history.Position) { x.SeenHistory = positions }

// SetSeenHistory implements WitnessRequest.
func (x *LookupFilesRequest) SetSeenHistory(positions []*history.Position) { x.SeenHistory = positions }

// GetHistory implements WitnessResponse.
func (x *HeartbeatResponse) GetHistory() *history.Position { return x.GetChanges().GetHistory() }
