package importphase

import (
	"errors"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// VolumePhase is the state of one reserved volume id.
type VolumePhase uint8

const (
	// Pending volumes have no import volume, and are not forwarded.
	Pending VolumePhase = iota
	// Copying volumes have an import volume, and are neither forwarded nor cut over.
	Copying
	// Forwarded volumes are served by SeaweedFS.
	Forwarded
	// CutOver volumes are served from their map.
	CutOver
	// Omitted volumes were not cut over when the import finished.
	Omitted
	// Suspended volumes may lack deletes or their cutover until Resume.
	Suspended
	// Unconfirmed volumes have an import volume that fewer than two replicas have confirmed.
	Unconfirmed
	// Blocked is Suspended for a rebuild by release 0.3.0, whose state can record no delete meanwhile.
	Blocked
)

// Request is an operation on a reserved volume.
type Request uint8

const (
	// Read is the download or the lookup of a file whose delete is not recorded.
	Read Request = iota
	// Delete is the delete of a file, or the lookup of its volume that precedes it.
	Delete
	// Import is a change by an importer.
	Import
)

// Action is how a request is served.
type Action uint8

const (
	// Refuse comes with an error.
	Refuse Action = iota
	// Forward sends the request to SeaweedFS. A delete is recorded too.
	Forward
	// UseMap reads or changes the map and its files.
	UseMap
	// Record only records a delete.
	Record
	// RecordAndRefuse records a delete, and comes with an error: a server that has the map may not know the record yet.
	RecordAndRefuse
)

const (
	// Remedy tells an operator how to end a suspension.
	Remedy = `after a rebuild of the metadata, run "smalti admin recover --declare-loss"; then repeat the application's deletes, and run "smalti admin accept-loss --imports"`
	// BlockedRemedy is Remedy for the phase Blocked. Release 0.3.0 admitted returning disks without their import volumes.
	BlockedRemedy = `rebuild again with every volume server that has returned, or else run "smalti admin finalize"; ` + Remedy
)

// ErrSuspended is wrapped by the refusals in the phases Suspended, Unconfirmed and Blocked.
var ErrSuspended = errors.New("is suspended")

// Volume has all that the answer to a request depends on.
type Volume struct {
	// Source is the reserved id.
	Source  uint32
	Phase   VolumePhase
	Cluster Phase
	// UnconfirmedID names an import volume in the phase Unconfirmed.
	UnconfirmedID uint32
}

// Classify returns the phase of the reserved volume source, which response describes.
func Classify(source uint32, response *protocol.LookupImportResponse) Volume {
	cluster := GetPhase(response.GetSettings())
	volume := Volume{Source: source, Cluster: cluster, UnconfirmedID: response.GetUnconfirmedPart()}
	switch isCutOver := response.GetState().GetIsSwitched(); {
	case response.GetMayHaveAbsentParts() && !cluster.IsSuspended():
		volume.Phase = Blocked
	case response.GetMayHaveAbsentParts(), cluster.IsSuspended() && !isCutOver:
		volume.Phase = Suspended
	case volume.UnconfirmedID != 0:
		volume.Phase = Unconfirmed
	case isCutOver:
		volume.Phase = CutOver
	case cluster == Forwarding:
		volume.Phase = Forwarded
	case cluster == Finished:
		volume.Phase = Omitted
	case response.GetState() != nil:
		volume.Phase = Copying
	}
	return volume
}

// Decide returns how to serve request, and the error for its sender if the action has one.
func (v Volume) Decide(request Request) (Action, error) {
	switch err := v.CheckResumed(); {
	case request == Import && v.Cluster.CheckImporter() != nil:
		return Refuse, v.Cluster.CheckImporter()
	case request == Delete && (v.Phase == Copying || v.Phase == Suspended):
		return Record, nil
	case request == Delete && v.Phase == Unconfirmed:
		return RecordAndRefuse, err
	case err != nil:
		return Refuse, err
	case request == Import, v.Phase == CutOver:
		return UseMap, nil
	case v.Phase == Forwarded:
		return Forward, nil
	case v.Phase == Omitted:
		return Refuse, rpc.Errorf(rpc.NotFound, "volume id %d not found: it is reserved, and has not been imported", v.Source)
	case v.Phase == Copying:
		return Refuse, rpc.Errorf(rpc.Unavailable, `the import of volume %d has not finished: complete it with "smalti import", or run "smalti admin forward"`, v.Source)
	}
	// A record would create an import volume for any id that a client sends.
	return Refuse, rpc.Errorf(rpc.Unavailable, `volume id %d is reserved, and its import has not begun: run "smalti import", "smalti admin forward" or "smalti admin finish-import"`, v.Source)
}

// CheckResumed fails with ErrSuspended if the known deletes and the map of the volume may be outdated.
func (v Volume) CheckResumed() error {
	switch v.Phase {
	case Suspended:
		return rpc.Errorf(rpc.Unavailable, "the import of volume %d %w: %s", v.Source, ErrSuspended, Remedy)
	case Blocked:
		return rpc.Errorf(rpc.Unavailable, "the import of volume %d %w: %s", v.Source, ErrSuspended, BlockedRemedy)
	case Unconfirmed:
		return rpc.Errorf(rpc.Unavailable, `the import of volume %d %w until two replicas confirm its import volume %d: start their servers; if they are lost, `+
			`run "smalti admin recover --declare-loss", repeat the application's deletes, and run "smalti admin accept-loss %[3]d"`, v.Source, ErrSuspended, v.UnconfirmedID)
	default:
		return nil
	}
}
