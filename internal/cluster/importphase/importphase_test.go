package importphase

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

var settingsByPhase = map[Phase]*protocol.ImportSettings{
	Reserved: {EndReserved: 9}, Forwarding: {EndReserved: 9, OldMasters: []string{"old"}}, Finished: {EndReserved: 9, IsFinished: true}, SuspendedReserved: {EndReserved: 9, IsSuspended: true},
	SuspendedForwarding: {EndReserved: 9, OldMasters: []string{"old"}, IsSuspended: true}, SuspendedFinished: {EndReserved: 9, IsFinished: true, IsSuspended: true},
}

func TestEveryTransition(t *testing.T) {
	const refused = Phase(255)
	const r, w, f, sr, sw, sf = Reserved, Forwarding, Finished, SuspendedReserved, SuspendedForwarding, SuspendedFinished
	// The columns are Reserve, StartForwarding, StopForwarding, Finish, Reopen, Suspend and Resume.
	for phase, row := range map[Phase][Resume + 1]Phase{
		Unreserved: {r, refused, refused, refused, refused, Unreserved, refused},
		r:          {r, w, r, f, r, sr, r},
		w:          {w, w, r, refused, w, sw, w},
		f:          {f, refused, f, f, sr, sf, f},
		sr:         {sr, sw, sr, sf, sr, sr, r},
		sw:         {sw, sw, sr, refused, sw, sw, w},
		sf:         {sf, refused, sf, sf, sr, sf, f},
	} {
		require.Equal(t, phase, GetPhase(settingsByPhase[phase]))
		require.Equal(t, row[Suspend], GetPhase(SuspendSettings(settingsByPhase[phase])))
		for event, expected := range row {
			next, err := phase.Apply(Event(event))
			if err != nil {
				require.Equal(t, phase, next)
				next = refused
			}
			require.Equal(t, expected, next, "phase %d, event %d", phase, event)
		}
	}
}

func listResponses() (responses []*protocol.LookupImportResponse) {
	for _, settings := range settingsByPhase {
		for _, state := range []*protocol.ImportState{nil, {}, {IsSwitched: true}} {
			for flags := range uint32(4) {
				responses = append(responses, &protocol.LookupImportResponse{Settings: settings, State: state, MayHaveAbsentParts: flags&1 != 0, UnconfirmedPart: flags & 2})
			}
		}
	}
	return responses
}

func TestEveryAnswerHasItsEvidence(t *testing.T) {
	isReached := map[VolumePhase]bool{}
	for _, response := range listResponses() {
		volume, settings, isCutOver := Classify(1, response), response.Settings, response.State.GetIsSwitched()
		isReached[volume.Phase] = true
		isKnown := !response.MayHaveAbsentParts && response.UnconfirmedPart == 0 && (isCutOver || !settings.IsSuspended)
		for _, request := range []Request{Read, Delete} {
			action, err := volume.Decide(request)
			require.Equal(t, isKnown && isCutOver, action == UseMap, response)
			require.Equal(t, isKnown && !isCutOver && len(settings.OldMasters) > 0, action == Forward, response)
			require.Equal(t, isKnown && !isCutOver && settings.IsFinished, rpc.CodeOf(err) == rpc.NotFound, response)
			require.Equal(t, action == Refuse || action == RecordAndRefuse, err != nil, response)
			if isRecorded := action == Record || action == RecordAndRefuse; request == Read || settings.IsSuspended && !isKnown {
				require.Equal(t, request == Delete, isRecorded, response)
			}
			if rpc.CodeOf(err) == rpc.Unavailable {
				require.ErrorContains(t, err, `"smalti `, "a 503 names a command")
			}
		}
		_, err := volume.Decide(Import)
		require.Equal(t, isKnown && !settings.IsSuspended && !settings.IsFinished, err == nil, response)
	}
	require.Len(t, isReached, int(Blocked)+1)
}
