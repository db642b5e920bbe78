// Package importphase has the rules of an import from SeaweedFS as pure functions: the phases of a cluster, their
// transitions, and the answer to each request for a reserved volume. docs/imports.md describes them for operators.
package importphase

import (
	"errors"

	"google.golang.org/protobuf/proto"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// Phase is the state of the import of a whole cluster.
type Phase uint8

const (
	// Unreserved clusters have no volume ids for imports.
	Unreserved Phase = iota
	// Reserved clusters accept importers, and forward no request.
	Reserved
	// Forwarding clusters also send the requests for a volume to SeaweedFS until its cutover.
	Forwarding
	// Finished clusters accept no importer.
	Finished
	// The suspended phases may lack deletes or cutovers. Resume leads to the phase in their name.
	SuspendedReserved
	SuspendedForwarding
	SuspendedFinished
)

// Event changes a Phase.
type Event uint8

const (
	// Reserve is "admin reserve".
	Reserve Event = iota
	// StartForwarding and StopForwarding are "admin forward".
	StartForwarding
	StopForwarding
	// Finish and Reopen are "admin finish-import".
	Finish
	Reopen
	// Suspend is a rebuild of the metadata.
	Suspend
	// Resume is "admin accept-loss --imports".
	Resume
)

var (
	errUnreserved = errors.New("no volume ids are reserved for imports")
	errExclusive  = errors.New(`forwarding and a finished import exclude each other: first run "admin forward --stop" or "admin finish-import --undo"`)
)

// GetPhase returns the phase that settings encode. They may be nil.
func GetPhase(settings *protocol.ImportSettings) Phase {
	phase := Reserved
	switch {
	case settings.GetEndReserved() == 0: // A restore can leave settings without ids.
		return Unreserved
	case settings.IsFinished:
		phase = Finished
	case len(settings.OldMasters) > 0:
		phase = Forwarding
	}
	return phase.withSuspension(settings.IsSuspended)
}

// IsSuspended reports whether p lasts until Resume.
func (p Phase) IsSuspended() bool { return p >= SuspendedReserved }

// IsFinished is true of Finished and SuspendedFinished.
func (p Phase) IsFinished() bool { return p.withSuspension(false) == Finished }

func (p Phase) withSuspension(isSuspended bool) Phase {
	switch {
	case p == Unreserved || p.IsSuspended() == isSuspended:
		return p
	case isSuspended:
		return p + SuspendedReserved - Reserved
	}
	return p - SuspendedReserved + Reserved
}

// Apply returns the phase after event, or p and the reason for a refusal. Every event may be repeated.
func (p Phase) Apply(event Event) (Phase, error) {
	next, isSuspended := p.withSuspension(false), p.IsSuspended()
	switch {
	case p == Unreserved && event == Reserve:
		next = Reserved
	case p == Unreserved && event != Suspend:
		return p, errUnreserved
	case event == StartForwarding && next == Finished, event == Finish && next == Forwarding:
		return p, errExclusive
	case event == StartForwarding:
		next = Forwarding
	case event == StopForwarding && next == Forwarding:
		next = Reserved
	case event == Finish:
		next = Finished
	case event == Reopen && next == Finished:
		// A finished import records no deletes, so an importer could undo them.
		next, isSuspended = Reserved, true
	case event == Suspend, event == Resume:
		isSuspended = event == Suspend
	}
	return next.withSuspension(isSuspended), nil
}

// ApplyRequest applies the events of request.
func (p Phase) ApplyRequest(request *protocol.ConfigureImportsRequest) (next Phase, err error) {
	next = p
	for _, step := range []struct {
		event       Event
		isRequested bool
	}{
		{Reserve, request.EndReserved != nil},
		{StopForwarding, request.SetsOldMasters && len(request.OldMasters) == 0},
		{Reopen, request.IsFinished != nil && !*request.IsFinished},
		{StartForwarding, request.SetsOldMasters && len(request.OldMasters) > 0},
		{Finish, request.GetIsFinished()},
		{Suspend, request.GetIsSuspended()},
		{Resume, request.IsSuspended != nil && !*request.IsSuspended},
	} {
		if step.isRequested && err == nil {
			next, err = next.Apply(step.event)
		}
	}
	if next == Unreserved {
		err = errUnreserved
	}
	return next, err
}

// CheckImporter returns why no importer may change any volume, or nil.
func (p Phase) CheckImporter() error {
	switch {
	case p.IsFinished():
		return rpc.Errorf(rpc.InvalidArgument, `the import was declared finished; "smalti admin finish-import --undo" permits further passes`)
	case p.IsSuspended():
		return rpc.Errorf(rpc.Unavailable, "the import %w: %s", ErrSuspended, Remedy)
	}
	return nil
}

// SuspendSettings returns a copy of settings after Suspend, or settings itself if it reserves no id.
// It keeps the revision: no catalog needs the change, since every rebuild suspends the import.
func SuspendSettings(settings *protocol.ImportSettings) *protocol.ImportSettings {
	if GetPhase(settings) == Unreserved {
		return settings
	}
	suspended := proto.CloneOf(settings)
	suspended.IsSuspended = true
	return suspended
}

// SuspendCutovers is SuspendSettings, but includes the volumes that are cut over.
func SuspendCutovers(settings *protocol.ImportSettings) *protocol.ImportSettings {
	suspended := SuspendSettings(settings)
	if suspended.GetIsSuspended() {
		suspended.SuspendsCutovers = true
	}
	return suspended
}
