package statuspage

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/log/replog"
)

func newHealthyOverview() *Overview {
	expiry := time.Now().Add(48 * time.Hour).Unix()
	return &Overview{
		Address:  "m1",
		Metadata: []MetadataNode{{MemberStatus: replog.MemberStatus{Address: "m1"}, Report: &NodeReport{CertificateExpiryUnix: expiry}}},
		Storage: Storage{&protocol.ClusterStatus{Servers: []*protocol.ServerStatus{{
			Id: 1, Location: &protocol.Location{Address: "v1"}, Reachable: true, CertificateExpiryUnix: expiry,
			Disks: []*protocol.DiskDetail{{Id: 7, Path: "/mnt/1", CapacityBytes: 100, FreeBytes: 50}},
		}}}},
	}
}

func TestEachFaultOfAServerIsNamed(t *testing.T) {
	const failed, slow = protocol.DiskHealth_DISK_HEALTH_FAILED, protocol.DiskHealth_DISK_HEALTH_SLOW
	for _, testCase := range []struct {
		state, problem string
		disk           *protocol.DiskDetail
		drain          *protocol.DrainStatus
	}{
		{state: "ready"},
		{state: "ready", disk: &protocol.DiskDetail{Id: 8, Missing: true, Health: failed}},
		{"1 disk failed", "Volume servers with a failed or missing disk: v1 disk 0x0000000000000008", &protocol.DiskDetail{Id: 8, Missing: true, Health: failed, ReplicaCount: 1}, nil},
		{"1 disk failed", "Volume servers with a failed or missing disk: v1 /mnt/2 (EIO)", &protocol.DiskDetail{Missing: true, Health: failed, Path: "/mnt/2", Reason: "EIO"}, nil},
		{"1 disk slow", "Volume servers with a slow disk: v1 /mnt/2", &protocol.DiskDetail{Health: slow, Path: "/mnt/2"}, nil},
		{"ready", "Volume servers with a nearly full disk: v1 /mnt/2", &protocol.DiskDetail{Path: "/mnt/2", CapacityBytes: 100, FreeBytes: 4}, nil},
		{"ready", "Disks with drops or files that the metadata lacks (see docs/recovery.md#after-a-rebuild): v1 /mnt/2 (9 B)", &protocol.DiskDetail{Path: "/mnt/2", UnknownBytes: 9}, nil},
		{state: "drained", drain: &protocol.DrainStatus{}},
		{state: "drained, keeps uncommitted files", drain: &protocol.DrainStatus{KeptBytes: 1}},
		{state: "1 disk drained", disk: &protocol.DiskDetail{Id: 8, Draining: true}, drain: &protocol.DrainStatus{}},
		{state: "draining (3 left)", drain: &protocol.DrainStatus{RemainingCount: 3}},
		{"drain stuck (3 left)", "Drains that are stuck: v1 (no space)", nil, &protocol.DrainStatus{RemainingCount: 3, StuckReason: "no space"}},
	} {
		overview := newHealthyOverview()
		server := overview.Storage.Servers[0]
		server.Draining = testCase.drain != nil && testCase.disk == nil
		if server.Drain = testCase.drain; testCase.disk != nil {
			server.Disks = append(server.Disks, testCase.disk)
		}
		overview.assess([]error{nil})
		require.Equal(t, testCase.state, overview.ServerStates[1].Summary)
		require.Equal(t, testCase.problem, strings.Join(overview.Problems, "\n"))
	}
}

func TestUploadsNeedEvidence(t *testing.T) {
	failure := errors.New("no answer")
	for _, testCase := range []struct {
		expected      Level
		probeResults  []error
		creationError string
	}{
		{LevelOK, []error{nil, nil}, ""}, {LevelWarning, []error{nil, failure}, ""}, {LevelWarning, []error{nil}, "no space"},
		{LevelFailing, []error{failure}, ""}, {LevelFailing, nil, ""},
	} {
		overview := newHealthyOverview()
		overview.Storage.CreationError = testCase.creationError
		overview.assess(testCase.probeResults)
		require.Equal(t, testCase.expected, overview.Uploads.Level)
		require.Equal(t, testCase.expected == LevelOK, len(overview.Problems) == 0)
	}
}

func TestExpiredCertificatesAreProblems(t *testing.T) {
	overview := newHealthyOverview()
	overview.Storage.Servers[0].CertificateExpiryUnix = time.Now().Add(-time.Minute).Unix()
	overview.Metadata[0].Report.CertificateExpiryUnix = time.Now().Add(time.Hour).Unix()
	overview.Metadata = append(overview.Metadata, MetadataNode{MemberStatus: replog.MemberStatus{Address: "m2"}, HasExpiredCertificate: true})
	overview.assess([]error{nil})
	require.Equal(t, []string{
		"Metadata nodes that do not answer: m2",
		"Metadata nodes whose certificate has expired or expires within a day: m1, m2",
		"Volume servers whose certificate has expired or expires within a day: v1",
	}, overview.Problems)
}

func TestNodeWithStaleEvidenceSaysUnknown(t *testing.T) {
	for _, probeResult := range []error{nil, errors.New("no answer")} {
		overview := newHealthyOverview()
		overview.isEvidenceStale = true
		overview.assess([]error{probeResult})
		require.False(t, overview.IsCurrent)
		require.NotEmpty(t, overview.Problems)
		for _, question := range overview.ListQuestions() {
			require.Equal(t, LevelUnknown, question.Level)
		}
	}
}

func TestUnconfirmedHistoryFailsReadsAndIsNamed(t *testing.T) {
	for _, isEvidenceStale := range []bool{false, true} {
		overview := newHealthyOverview()
		overview.isUnconfirmed, overview.isEvidenceStale = true, isEvidenceStale
		overview.assess([]error{nil})
		require.Equal(t, LevelFailing, overview.Reads.Level)
		require.Equal(t, LevelFailing, overview.Uploads.Level)
		require.Contains(t, strings.Join(overview.Problems, "\n"), "Unconfirmed history")
	}
}

func TestUnconfirmedVolumesFailReads(t *testing.T) {
	overview := newHealthyOverview()
	overview.WaitingVolumes = map[string][]uint32{"unconfirmed": {7, 12}}
	overview.assess([]error{nil})
	require.Equal(t, LevelFailing, overview.Reads.Level)
	require.Regexp(t, "Unconfirmed volumes.*smalti admin accept-loss.*: 7, 12", strings.Join(overview.Problems, "\n"))
}
