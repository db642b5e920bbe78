package names

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

// ReportInterval is the period of each node's reports. The log time lags real time by about as much.
const ReportInterval = 250 * time.Millisecond

// NewNodeReport returns the command with which a node reports its clock and the versions that it supports.
func NewNodeReport(nodeIndex, nodeCount int, now time.Time) *schema.Command {
	return schema.NewCommand(&schema.Command_ReportNode{ReportNode: &schema.ReportNode{
		NodeIndex: uint32(nodeIndex),
		NodeCount: uint32(nodeCount),
		Report:    &schema.NodeReport{ClockMs: now.UnixMilli(), MaxClusterVersion: uint32(version.MaxCluster)},
	}})
}

func (t *transaction) reportNode(command *schema.ReportNode) schema.Status {
	state := t.state
	if len(state.Nodes) == 0 {
		for range command.NodeCount {
			state.Nodes = append(state.Nodes, &schema.NodeReport{})
		}
	}
	if len(state.Nodes) != int(command.NodeCount) {
		return schema.Status_NODE_COUNT_MISMATCH
	}
	t.advanceExpiryClock(command)
	// A report counts until the node's next one, since it has the time of a majority of the clocks, which stays passed.
	state.Nodes[command.NodeIndex] = command.Report
	timeMs := getMajorityTime(state.Nodes)
	if AwaitsHistoryID(state) {
		state.HistoryId = chooseHistoryID(state, timeMs)
	}
	t.extendHolds(timeMs - state.TimeMs)
	state.TimeMs = max(state.TimeMs, timeMs)
	state.Holds = slices.DeleteFunc(state.Holds, func(hold *schema.Hold) bool { return hold.ExpireTimeMs <= state.TimeMs })
	if settings := command.Report.Settings; settings != nil && hasMajority(state.Nodes, settings) {
		state.Settings = newState().Settings
		t.changeSettings(settings)
	}
	return schema.Status_OK
}

// maxHoldStepMs is the most that one step of the log time takes from a hold. Idle nodes report three times as often.
const maxHoldStepMs = 15_000

// extendHolds excludes from each hold the time of an outage, during which it could not be renewed.
func (t *transaction) extendHolds(stepMs int64) {
	if stepMs <= maxHoldStepMs || t.state.ClusterVersion < uint32(version.Cluster5) {
		return
	}
	for _, hold := range t.state.Holds {
		hold.ExpireTimeMs += stepMs - maxHoldStepMs
	}
}

// AwaitsHistoryID reports whether state is restored, and the next reports decide its history id.
func AwaitsHistoryID(state *schema.State) bool {
	return state.HistoryId == 0 && state.ParentHistoryId != 0
}

// GetRootHistoryID returns the history that began on an empty index, and from which state descends by any number of restores.
// It returns 0 if that is unknown, as after two restores below cluster version 5.
func GetRootHistoryID(state *schema.State) int64 {
	switch {
	case state.RootHistoryId != 0:
		return state.RootHistoryId
	case state.ParentHistoryId == 0:
		return state.HistoryId
	case state.LastAbandonedId < restoreIDGap: // The parent was never restored.
		return state.ParentHistoryId
	}
	return 0
}

// chooseHistoryID returns an id above that of the parent, or 0 if there is none yet. It depends on timeMs, the time
// of the new reports, so that two restores of one point differ. The restored log time may be ahead of timeMs.
func chooseHistoryID(state *schema.State, timeMs int64) int64 {
	const periodMs = 24 * 60 * 60 * 1000
	switch {
	case state.ClusterVersion < uint32(version.Cluster5) && timeMs <= state.TimeMs, timeMs == 0:
		return 0
	case state.ClusterVersion < uint32(version.Cluster5), timeMs > state.ParentHistoryId:
		return timeMs
	default:
		return state.ParentHistoryId + 1 + timeMs%periodMs
	}
}

// hasMajority keeps the flags of one node, such as a short lifecycle day, from expiring anything.
func hasMajority(nodes []*schema.NodeReport, settings *schema.Settings) bool {
	count := 0
	for _, node := range nodes {
		if node.Settings != nil && proto.Equal(node.Settings, settings) {
			count++
		}
	}
	return count > len(nodes)/2
}

// getMajorityTime returns the highest time that a majority of the clocks has reached.
func getMajorityTime(nodes []*schema.NodeReport) int64 {
	clocks := make([]int64, len(nodes))
	for index, node := range nodes {
		clocks[index] = node.ClockMs
	}
	slices.Sort(clocks)
	return clocks[(len(clocks)-1)/2]
}

func (t *transaction) raiseVersion(command *schema.RaiseVersion) schema.Status {
	if command.ClusterVersion <= t.state.ClusterVersion {
		return schema.Status_OK
	}
	isTooOld := func(node *schema.NodeReport) bool { return node.MaxClusterVersion < command.ClusterVersion }
	if len(t.state.Nodes) == 0 || slices.ContainsFunc(t.state.Nodes, isTooOld) {
		return schema.Status_VERSION_NOT_ACTIVE
	}
	t.state.ClusterVersion = command.ClusterVersion
	return schema.Status_OK
}

func (t *transaction) changeSettings(changes *schema.Settings) {
	settings := t.state.Settings
	settings.LeaseDurationMs = cmp.Or(changes.LeaseDurationMs, settings.LeaseDurationMs)
	settings.GarbageDelayMs = cmp.Or(changes.GarbageDelayMs, settings.GarbageDelayMs)
	settings.PartRetentionMs = cmp.Or(changes.PartRetentionMs, settings.PartRetentionMs)
	settings.ResumableExpiryMs = cmp.Or(changes.ResumableExpiryMs, settings.ResumableExpiryMs)
	settings.LifecycleDayMs = cmp.Or(changes.LifecycleDayMs, settings.LifecycleDayMs)
}

// isDue reports whether the log time has reached timeMs. 0 means never.
func (v *view) isDue(timeMs int64) bool {
	return timeMs != 0 && timeMs <= v.state.TimeMs
}
