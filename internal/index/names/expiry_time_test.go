package names_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/index/names"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

// advanceWithStep reports clocks that are ahead of the continuous time by step, after duration.
func (x *index) advanceWithStep(duration, step time.Duration) {
	x.now = x.now.Add(duration)
	for nodeIndex := range nodeCount {
		command := names.NewNodeReport(nodeIndex, nodeCount, x.now.Add(step))
		command.GetReportNode().ContinuousClockMs, command.GetReportNode().StepMs = x.now.UnixMilli(), step.Milliseconds()
		x.applyCommand(command)
	}
}

func newGatewayWithExpiryClock(t *testing.T) *gateway {
	g := newGateway(t)
	require.Equal(t, schema.Status_OK, g.applyKind(&schema.RaiseVersion{ClusterVersion: uint32(version.Cluster5)}).Status)
	g.advanceWithStep(0, 0)
	return g
}

func TestExpiryTimeFollowsOnlyAStepThatPersists(t *testing.T) {
	const hour = time.Hour
	type report struct{ duration, step, expectedLead time.Duration }
	for name, reports := range map[string][]report{
		"persistent step": {{0, 9 * day, 0}, {23 * hour, 9 * day, 0}, {hour, 9 * day, 9 * day}},
		"corrected step":  {{0, 9 * day, 0}, {hour, 0, 0}, {22 * hour, 9 * day, 0}, {2 * hour, 9 * day, 0}},
		"second step":     {{0, hour, 0}, {23 * hour, 9 * day, 0}, {hour, 9 * day, hour}, {23 * hour, 9 * day, 0}},
	} {
		g := newGatewayWithExpiryClock(t)
		for index, r := range reports {
			g.advanceWithStep(r.duration, r.step)
			require.Equal(t, g.now.Add(r.expectedLead).UnixMilli(), names.GetExpiryTimeMs(g.readState()), "%s, report %d", name, index)
		}
	}
}

func TestPendingStepKeepsUploadsUntilTheirAbort(t *testing.T) {
	g := newGatewayWithExpiryClock(t)
	id := g.requireOK(&schema.CreateUpload{Nonce: computeMD5(""), Resumable: &schema.ResumableTarget{Length: 2 * schema.MinPartSize}}).UploadId
	part := g.claimContent("1")
	g.requireOK(&schema.AppendPart{UploadId: id, Content: part})
	g.advanceWithStep(time.Second, 9*day)
	g.runMaintenance()
	g = g.openPeer()
	g.requireOK(&schema.AppendPart{UploadId: id, Offset: part.Size, Content: g.claimContent("2")})
	g.requireOK(&schema.FinishUpload{UploadId: id, FileId: g.claimContent("12").FileId})
	g.runMaintenance()
	g.advanceWithStep(time.Hour, 9*day)
	require.Len(t, g.deleteDueGarbage(), 2)
	g.requireOK(&schema.AbortUpload{Upload: &schema.UploadRef{Id: id}})
	require.Equal(t, schema.Status_NO_SUCH_UPLOAD, g.runQuery(&schema.ListParts{Upload: &schema.UploadRef{Id: id}}).Status)
	g.runAudit()
}
