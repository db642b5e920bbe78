package history

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWitnessKeepsTheCeilingThatRelease040Omits(t *testing.T) {
	running := new(Witness)
	running.Advance(nil, &Position{Incarnation: 1, Length: 1, VolumeCeiling: 1000})
	running.Advance(nil, &Position{Incarnation: 1, Length: 2})
	require.EqualExportedValues(t, &Position{Incarnation: 1, Length: 2, VolumeCeiling: 1000}, running.GetNewest())

	restarted := new(Witness)
	restarted.AddStored(running.GetNewest())
	restarted.AddStored(&Position{Incarnation: 2, Length: 1, VolumeCeiling: 2000})
	restarted.Advance(restarted.ListPositions(), &Position{Incarnation: 1, Length: 3})
	require.EqualExportedValues(t, &Position{Incarnation: 1, Length: 3, VolumeCeiling: 1000}, restarted.GetNewest())
}
