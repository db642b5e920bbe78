package history

import (
	"cmp"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	metadata1 NodeID = iota + 1
	metadata2
	server1
	server2
	server3
	server4
	server5
	server6
)

var (
	originalReplicas = ReplicaSet{server1, server2, server3}
	movedReplicas    = ReplicaSet{server4, server2, server3}
)

func newSegment(operations []Operation, faults []Fault, endTime time.Duration) *Segment {
	return &Segment{
		EndTime:    endTime,
		Operations: operations,
		Faults:     faults,
		NodeNames:  []string{"go-client", "m1", "m2", "s1", "s2", "s3", "s4", "s5", "s6"},
		Details:    []string{""},
	}
}

// checkHistory passes each operation in a segment of its own, as soon as it ends.
func checkHistory(operations []Operation, faults []Fault) *Report {
	checker := NewChecker()
	for _, o := range slices.SortedFunc(slices.Values(operations), func(a, b Operation) int { return cmp.Compare(a.End, b.End) }) {
		checker.AddSegment(newSegment([]Operation{o}, faults, o.End))
	}
	return checker.Finish()
}

// newOperation returns an operation on file 1/1, with times in milliseconds.
func newOperation(start, end int, kind Kind, outcome Outcome) Operation {
	o := Operation{Start: time.Duration(start) * time.Millisecond, End: time.Duration(end) * time.Millisecond, Kind: kind, Outcome: outcome, Volume: 1, Key: 1, Node: server1}
	switch {
	case kind == Assign || kind == LookupFile || kind == LookupVolume:
		o.Node, o.Count = metadata1, 1
	case kind == Upload || kind == CountCopies || kind == Read && outcome == OK:
		o.Content = 1
	}
	return o
}

func (o Operation) withContent(content uint64) Operation { o.Content = content; return o }
func (o Operation) withNode(node NodeID) Operation       { o.Node = node; return o }
func (o Operation) withReplicas(s ReplicaSet) Operation  { o.Replicas = s; return o }
func (o Operation) withFlags(flags Flags) Operation      { o.Flags = flags; return o }
func (o Operation) withKeys(key uint64, count uint16) Operation {
	o.Key, o.Count = key, count
	return o
}

func TestCheckReportsPlantedViolations(t *testing.T) {
	op := newOperation
	saved := op(0, 1, Upload, OK)
	move := op(2, 3, Move, OK).withReplicas(ReplicaSet{server1, server4})
	isolation := Fault{Start: 0, CutStart: time.Second, CutEnd: 8 * time.Second, End: 9 * time.Second, Nodes: []NodeID{metadata1}}
	outage := isolation
	outage.Nodes, outage.Outage = nil, true
	deadDisk := Fault{Start: 4 * time.Second, End: 34 * time.Second, Nodes: []NodeID{server2}, ImpairsStorage: true}
	probe := func(start, end int, kind Kind, outcome Outcome) []Operation {
		o := op(start, end, kind, outcome).withNode(GoClient)
		o.Volume = 0
		return []Operation{o}
	}

	tests := []struct {
		name       string
		expected   ViolationKind // empty for a legal history
		operations []Operation
		faults     []Fault
	}{
		{"read misses a saved file", LostFile, []Operation{saved, op(2, 3, Read, NotFound)}, nil},
		{"lookup misses a saved file", LostFile, []Operation{saved, op(2, 3, LookupFile, NotFound)}, nil},
		{"delete misses a saved file", LostFile, []Operation{saved, op(2, 3, Delete, NotFound)}, nil},
		{"saved file is gone", LostFile, []Operation{saved, op(2, 3, Upload, Gone)}, nil},
		{"file is lost before its delete", LostFile, []Operation{saved, op(2, 3, Read, NotFound), op(4, 5, Delete, OK)}, nil},
		{"read races an upload", "", []Operation{op(0, 3, Upload, OK), op(1, 4, Read, NotFound)}, nil},
		{"failed delete applies late", "", []Operation{saved, op(2, 3, Delete, Failed), op(4, 5, Read, OK), op(6, 7, Read, NotFound)}, nil},
		{"failed upload applies late", "", []Operation{op(0, 1, Upload, Refused), op(2, 3, Read, NotFound), op(4, 5, Read, OK)}, nil},
		{"failed upload flickers", UnstableFile, []Operation{op(0, 1, Upload, Failed), op(2, 3, Read, OK), op(4, 5, Read, NotFound)}, nil},

		{"read after a delete", ReappearedFile, []Operation{saved, op(2, 3, Delete, OK), op(4, 5, Read, OK)}, nil},
		{"lookup after a delete", ReappearedFile, []Operation{saved, op(2, 3, Delete, OK), op(4, 5, LookupFile, OK)}, nil},
		{"upload after a delete", ReappearedFile, []Operation{saved, op(2, 3, Delete, OK), op(4, 5, Upload, OK)}, nil},
		{"observed delete is undone", ReappearedFile, []Operation{saved, op(2, 3, Delete, Failed), op(4, 5, Read, NotFound), op(6, 7, Read, OK)}, nil},
		{"read a minute after a delete", ReappearedFile, []Operation{saved, op(2, 3, Delete, OK), op(60000, 60001, Read, OK)}, nil},
		{"conflict a minute after a delete", UnfoundedAnswer, []Operation{saved, op(2, 3, Delete, OK), op(60000, 60001, Upload, Conflict)}, nil},
		{"upload is deleted before its answer", "", []Operation{op(0, 5, Upload, Gone), op(1, 2, Read, OK), op(3, 4, Delete, OK)}, nil},
		{"read races a delete", "", []Operation{saved, op(2, 4, Delete, OK), op(3, 5, Read, OK)}, nil},

		{"import undoes a delete", ReappearedFile, []Operation{saved.withFlags(AtOldCluster), op(2, 3, Delete, OK).withFlags(AtOldCluster), op(4, 5, Read, OK)}, nil},
		{"old cluster needs no majority", "", []Operation{op(2000, 2001, Upload, OK).withFlags(AtOldCluster)}, []Fault{outage}},
		{"old cluster hides no delay", SlowCommit, []Operation{
			op(0, 1, Upload, Refused), op(2, 3, Upload, OK).withFlags(AtOldCluster), op(1000, 1001, Upload, OK),
		}, nil},

		{"corrupt read", WrongContent, []Operation{saved, op(2, 3, Read, OK).withContent(2)}, nil},
		{"corrupt read of a failed upload", WrongContent, []Operation{op(0, 1, Upload, Failed), op(2, 3, Read, OK).withContent(2)}, nil},
		{"two contents saved", WrongContent, []Operation{saved, op(0, 1, Upload, OK).withContent(2)}, nil},
		{"one of two contents saved", "", []Operation{saved, op(0, 1, Upload, Conflict).withContent(2)}, nil},
		{"conflict without other content", UnfoundedAnswer, []Operation{saved, op(2, 3, Upload, Conflict)}, nil},
		{"file found before its upload", UnfoundedAnswer, []Operation{op(0, 1, LookupFile, OK), op(2, 3, Upload, OK)}, nil},

		{"key repeats", DuplicateFileID, []Operation{op(0, 1, Assign, OK), op(2, 3, Assign, OK)}, nil},
		{"key repeats after a minute", DuplicateFileID, []Operation{op(0, 1, Assign, OK), op(60000, 60001, Assign, OK)}, nil},
		{"batches overlap", DuplicateFileID, []Operation{op(0, 1, Assign, OK).withKeys(1, 5), op(2, 3, Assign, OK).withKeys(5, 1)}, nil},
		{"batches adjoin", "", []Operation{op(0, 1, Assign, OK).withKeys(1, 5), op(2, 3, Assign, OK).withKeys(6, 1)}, nil},
		{"removed volume is assigned", ReusedVolumeID, []Operation{op(0, 1, Assign, OK), op(2, 3, LookupVolume, NotFound), op(4, 5, Assign, OK).withKeys(2, 1)}, nil},
		{"volume has two replica sets", ReusedVolumeID, []Operation{
			op(0, 1, LookupVolume, OK).withReplicas(originalReplicas),
			op(2, 3, LookupVolume, OK).withReplicas(ReplicaSet{server4, server5, server6}),
		}, nil},
		{"lookup misses an assigned volume", UnknownVolume, []Operation{op(0, 1, Assign, OK), op(2, 3, LookupVolume, NotFound), op(4, 5, LookupVolume, OK)}, nil},

		{"lookup names the source", StaleLocation, []Operation{move, op(4, 5, LookupVolume, OK).withReplicas(originalReplicas)}, nil},
		{"lookup names the destination", "", []Operation{move, op(4, 5, LookupVolume, OK).withReplicas(movedReplicas)}, nil},
		{"repair moves the replica back", "", []Operation{move, op(2000, 2001, LookupVolume, OK).withReplicas(originalReplicas)},
			[]Fault{{Start: time.Second, End: 3 * time.Second, CausesRepair: true}}},
		{"replica moves back", "", []Operation{
			move, op(4, 5, Move, Failed).withReplicas(ReplicaSet{server4, server1}),
			op(6, 7, LookupVolume, OK).withReplicas(originalReplicas),
		}, nil},

		{"minority assigns", MinorityWrite, []Operation{op(2000, 2001, Assign, OK)}, []Fault{isolation}},
		{"majority assigns", "", []Operation{op(2000, 2001, Assign, OK).withNode(metadata2)}, []Fault{isolation}},
		{"upload in an outage", MinorityWrite, []Operation{op(2000, 2001, Upload, OK)}, []Fault{outage}},
		{"delete in an outage", MinorityWrite, []Operation{saved, op(2000, 2001, Delete, OK)}, []Fault{outage}},
		{"repeated delete in an outage", MinorityWrite, []Operation{
			saved, op(2000, 2001, Delete, Failed), op(3000, 3001, Upload, Gone), op(6000, 6001, Delete, OK),
		}, []Fault{outage}},
		{"minority refuses", "", []Operation{op(2000, 2900, Assign, Refused), op(5000, 5900, Assign, Refused)}, []Fault{isolation}},
		{"minority hangs", SlowRefusal, []Operation{op(2000, 3000, Assign, Refused)}, []Fault{isolation}},

		{"slow commit", SlowCommit, []Operation{op(2000, 3000, Assign, OK).withNode(metadata2)}, []Fault{isolation}},
		{"slow commit on an impaired node", "", []Operation{op(7000, 9500, Assign, OK)}, []Fault{isolation}},
		{"slow commit after a fault", SlowCommit, []Operation{op(9500, 10500, Assign, OK)}, []Fault{isolation}},
		{"quick refusals for a second", SlowCommit, []Operation{op(0, 1, Assign, Refused), op(500, 501, Assign, Refused), op(1000, 1001, Assign, OK)}, nil},
		{"refusals span two windows", SlowCommit, []Operation{op(4500, 4501, Assign, Refused), op(5500, 5501, Assign, OK)}, nil},
		{"separate refusals", "", []Operation{op(0, 1, Assign, Refused), op(500, 501, Assign, OK), op(1000, 1001, Assign, Refused)}, nil},
		{"slow read", SlowRead, []Operation{saved, op(2, 1002, Read, OK)}, nil},
		{"Go client fails", ClientFailure, []Operation{op(2000, 2001, Upload, Failed).withNode(GoClient)}, []Fault{isolation}},
		{"call never times out", IgnoredTimeout, []Operation{op(0, 50000, Upload, OK), op(45000, 45001, Assign, OK)}, nil},
		{"undocumented status", UnexpectedAnswer, []Operation{op(0, 1, Upload, Unexpected)}, nil},

		{"gateway fails", GatewayFailure, []Operation{op(2000, 2001, Upload, Refused).withFlags(ViaGateway)}, []Fault{isolation}},
		{"gateway is slow", SlowCommit, []Operation{op(2000, 3000, Upload, OK).withFlags(ViaGateway)}, []Fault{isolation}},
		{"gateway reports a sealed volume", "", []Operation{op(2000, 2001, Upload, Refused).withFlags(ViaGateway | Excused)}, nil},
		{"gateway retries in an outage", "", []Operation{op(2000, 7000, Upload, Refused).withFlags(ViaGateway)}, []Fault{outage}},
		{"gateway assigns in an outage", MinorityWrite, []Operation{op(2000, 2001, Assign, OK).withFlags(ViaGateway)}, []Fault{outage}},
		{"gateway returns a prefetched id", "", []Operation{op(1100, 1101, Assign, OK).withFlags(ViaGateway)}, []Fault{outage}},
		{"gateway uploads just after a cut", MinorityWrite, []Operation{op(1100, 1101, Upload, OK).withFlags(ViaGateway)}, []Fault{outage}},
		{"video takes seconds", "", []Operation{op(0, 9000, Upload, OK).withFlags(LongTransfer)}, nil},
		{"video fails with another server's disk", BrokenTransfer, []Operation{op(0, 9000, Upload, Refused).withFlags(LongTransfer)}, []Fault{deadDisk}},
		{"video fails with its server's disk", "", []Operation{op(0, 9000, Upload, Refused).withFlags(LongTransfer).withNode(server2)}, []Fault{deadDisk}},

		{"saved file lacks a copy", MissingCopies, []Operation{saved, op(5000, 5100, CountCopies, Failed)}, []Fault{isolation}},
		{"file lacks a copy before its delete", MissingCopies, []Operation{saved, op(5000, 5100, CountCopies, Failed), op(5200, 5201, Delete, OK)}, nil},
		{"copy is on a disk that failed long ago", MissingCopies, []Operation{saved, op(35000, 35100, CountCopies, Failed)}, []Fault{deadDisk}},
		{"copy is on a disk that just failed", "", []Operation{saved, op(5000, 5100, CountCopies, Failed)}, []Fault{deadDisk}},
		{"third copy is in flight", "", []Operation{saved, op(100, 200, CountCopies, Failed)}, nil},
		{"delete races the scan", "", []Operation{saved, op(5000, 5100, CountCopies, Failed), op(5050, 5200, Delete, Failed)}, nil},
		{"losing content lacks copies", "", []Operation{saved, op(5000, 5100, CountCopies, Failed).withContent(2)}, nil},
		{"healthy status without uploads", FailingUploads, probe(5000, 6000, CheckStatus, Failed), []Fault{outage}},
		{"outage begins just before the status", "", probe(100, 6000, CheckStatus, Failed), []Fault{outage}},
		{"status reports a problem", "", probe(0, 2000, CheckStatus, Refused), nil},
		{"status omits a failed disk", UnreportedDisk, probe(4000, 34000, FindFailedDisk, NotFound), []Fault{deadDisk}},
		{"status names a failed disk", "", probe(4000, 9000, FindFailedDisk, OK), []Fault{deadDisk}},
		{"successful upload leaves an orphan", AbandonedFile, probe(0, 1, ReadOrphan, OK), nil},
		{"failed upload leaves an orphan", "", []Operation{probe(0, 1, ReadOrphan, OK)[0].withFlags(Excused)}, nil},
		{"request without permission is served", UnauthorizedAccess, probe(2000, 2001, ProbeAccess, OK), []Fault{outage}},
		{"request without permission is refused", "", probe(0, 1, ProbeAccess, Failed), nil},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			report := checkHistory(test.operations, test.faults)
			if test.expected == "" {
				require.Empty(t, report.ListViolations(), report)
				return
			}
			require.Equal(t, []ViolationKind{test.expected}, report.ListViolations(), report)
			require.Contains(t, report.String(), "VIOLATION: "+test.expected)
		})
	}
}

func TestCheckerReportsALostFileBeforeTheEnd(t *testing.T) {
	checker := NewChecker()
	checker.AddSegment(newSegment([]Operation{newOperation(0, 1, Upload, OK), newOperation(2, 3, Read, NotFound)}, nil, time.Minute))
	require.Equal(t, []ViolationKind{LostFile}, checker.BuildReport().ListViolations())
	require.Empty(t, checker.volumes[1].fileOperations)
	require.Equal(t, map[ViolationKind]int{LostFile: 1}, checker.Finish().ViolationCounts)
}

func TestCountSharedFindsIDsIssuedToTwoRecorders(t *testing.T) {
	checkAssign := func(key uint64, count uint16) GrantedKeys {
		checker := NewChecker()
		checker.AddSegment(newSegment([]Operation{newOperation(0, 1, Assign, OK).withKeys(key, count)}, nil, time.Second))
		checker.Finish()
		path := filepath.Join(t.TempDir(), "keys")
		require.NoError(t, checker.GetGrantedKeys().WriteFile(path))
		keys, err := ReadGrantedKeys(path)
		require.NoError(t, err)
		return keys
	}
	require.Equal(t, 10, checkAssign(1, 69).CountShared(checkAssign(60, 20)))
	require.Zero(t, checkAssign(1, 59).CountShared(checkAssign(60, 20)))
}

func TestMonitorSavesWhatItChecks(t *testing.T) {
	const keyCount = 1000
	recorder := NewRecorder()
	path := filepath.Join(t.TempDir(), "history")
	monitor, err := StartMonitor(recorder, path, t.Logf)
	require.NoError(t, err)
	node := recorder.IdentifyNode("127.0.0.1:9333")
	for key := range uint64(keyCount + 1) {
		recorder.Record(Operation{Kind: Assign, Outcome: OK, Node: node, Volume: 1, Key: key % keyCount, Count: 1}, "")
	}
	recorder.Record(Operation{Kind: Upload, Outcome: Refused, Node: node}, "503 volume 17 is sealed")
	recorder.BeginFault(Fault{Kind: "kill", Nodes: []NodeID{node}, End: Never})
	expected, err := monitor.Finish()
	require.NoError(t, err)
	require.Equal(t, keyCount+2, expected.OperationCount)
	require.Equal(t, []ViolationKind{DuplicateFileID}, expected.ListViolations())

	checker := NewChecker()
	require.NoError(t, ReadSegments(path, func(segment *Segment) error {
		checker.AddSegment(segment)
		return nil
	}))
	require.Equal(t, []string{"", "503 volume N is sealed"}, checker.latest.Details)
	require.Equal(t, expected, checker.Finish())
}

// BenchmarkChecker checks ten million operations on a million files.
func BenchmarkChecker(b *testing.B) {
	kinds := []Kind{Assign, Upload, Read, Read, LookupFile, Read, Read, Read, Read, Delete}
	var operations []Operation
	for key := range uint64(1_000_000) {
		for i, kind := range kinds {
			start := int(key)/20 + i*1000
			o := newOperation(start, start+1, kind, OK).withKeys(key/1000, 1)
			o.Volume = uint32(key%1000 + 1)
			operations = append(operations, o)
		}
	}
	for b.Loop() {
		checker := NewChecker()
		checker.AddSegment(newSegment(operations, nil, time.Minute))
		require.Empty(b, checker.Finish().ListViolations())
	}
}
