package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

func TestPartStaysOpenUntilItsVolumeIsSwitched(t *testing.T) {
	f, ages := newFixture(t, 3), Ages{State: time.Hour}
	f.Reserve(10)
	part := f.OpenImport(1, volumeSize)
	f.ReportSize(part, gibibyte, 0)
	require.Empty(t, f.step(part, ages))
	f.Import(1, &protocol.ChangeImportRequest{Action: protocol.ChangeImportRequest_CLOSE})
	require.Equal(t, []string{"RESERVE"}, f.step(part, ages))

	f.OpenImport(1, 0)
	f.Import(1, &protocol.ChangeImportRequest{Action: protocol.ChangeImportRequest_PUBLISH, MapFile: 1, MapVersion: 1, Switches: true})
	require.Empty(t, f.step(part, ages))
	f.Import(1, &protocol.ChangeImportRequest{Action: protocol.ChangeImportRequest_CLOSE})
	require.Equal(t, []string{"SEAL"}, f.step(part, ages))
}

func TestEmptyPartKeepsRecordedDeletesUntilThereIsAMap(t *testing.T) {
	f := newFixture(t, 3)
	f.Reserve(10)
	part := f.Import(1, &protocol.ChangeImportRequest{Action: protocol.ChangeImportRequest_RECORD_DELETE, NeedleKey: 1})
	f.ReportSize(part, 0, 0)
	f.Seal(part)
	require.Empty(t, f.settle(part))

	f.OpenImport(1, 0)
	f.Import(1, &protocol.ChangeImportRequest{Action: protocol.ChangeImportRequest_ADD_PART, Part: part})
	f.Import(1, &protocol.ChangeImportRequest{Action: protocol.ChangeImportRequest_PUBLISH, MapFile: 1, MapVersion: 1})
	require.Equal(t, []string{"DROP"}, f.settle(part))
	state, _ := f.GetImport(1)
	require.True(t, state.HasDeleted(1, 0))
}

func TestPartNeedsRoomOnTwoReachableDisks(t *testing.T) {
	f := newFixture(t, 3)
	_, err := f.newPlanner().PlanPart(diskSize)
	require.ErrorIs(t, err, ErrNoTarget)
	f.health[1] = Unreachable
	part, err := f.newPlanner().PlanPart(diskSize / 2)
	require.NoError(t, err)
	require.EqualValues(t, 1, part.Replicas[2].Server)
	f.health[2] = Unreachable
	_, err = f.newPlanner().PlanPart(gibibyte)
	require.ErrorIs(t, err, ErrTargetsUnreachable)
	_, err = f.newPlanner().PlanPart(diskSize)
	require.Equal(t, ErrNoTarget, err)
}
