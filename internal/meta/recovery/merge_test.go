package recovery

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/catalog"
	"github.com/mosaic-lens/smalti/internal/log/history"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// The states of a replica's copy of key 0, other than a content such as 'X'.
const (
	absentDisk = '?'
	noCopy     = '-'
	unreadable = '!'
)

var keyZero = []uint64{1}

// testDisks has one state for each of the disks 1, 2 and 3, which have the replicas 1, 2 and 3.
type testDisks string

func (d testDisks) isPresent(disk uint64) bool { return d[disk-1] != absentDisk }

// collectEvidence gives markedDisk, unless it is 0, the commit mark of 'Y'.
func (d testDisks) collectEvidence(markedDisk uint64, all ...*protocol.Evidence) Evidence {
	evidence := Evidence{Reports: all, IsPresent: d.isPresent, HasDiverged: func(_, _ *protocol.Evidence) bool { return false }}
	plan := PlanComparison(evidence)
	var copies []Copy
	for _, replica := range plan.Replicas {
		found := Copy{Replica: replica.Id, Disk: replica.Disk}
		if state := d[replica.Disk-1]; state != unreadable {
			found.Digest = bytes.Repeat([]byte{state}, 4)
		}
		if replica.Disk == markedDisk {
			found.Mark = catalog.ComputeMark([]byte("YYYY"))
		}
		if bitmap.Bitmap(replica.Stored).Contains(0) {
			copies = append(copies, found)
		}
	}
	evidence.Comparison.Add(0, copies, plan.Pinned.Contains(0))
	return evidence
}

func newTestVolume(secret byte) *protocol.Volume {
	return &protocol.Volume{
		Id: 7, Epoch: 1, NextReplica: 4, Secret: bytes.Repeat([]byte{secret}, fileid.SecretSize),
		Replicas: []*protocol.VolumeMember{{Id: 1, Disk: 1}, {Id: 2, Disk: 2}, {Id: 3, Disk: 3}},
	}
}

func (d testDisks) listEvidence() (all []*protocol.Evidence) {
	for index, state := range d {
		replica := &protocol.StoredReplica{Id: uint32(index + 1), Disk: uint64(index + 1), Provenance: protocol.Provenance_PROVENANCE_CURRENT}
		if state != noCopy {
			replica.Stored = keyZero
		}
		if state != absentDisk {
			all = append(all, &protocol.Evidence{VolumeId: 7, Disk: replica.Disk, Volume: newTestVolume(1), Replicas: []*protocol.StoredReplica{replica}})
		}
	}
	return all
}

func (d testDisks) merge(t *testing.T, all ...*protocol.Evidence) *MergedVolume {
	volume, err := Merge(d.collectEvidence(0, all...))
	require.NoError(t, err)
	return volume
}

// describeOutcome returns "uncommitted", or the states of the holders' copies.
func (d testDisks) describeOutcome(volume *MergedVolume) string {
	if !volume.committed.Contains(0) {
		return "uncommitted"
	}
	outcome := []byte("---")
	for index, holder := range volume.members {
		if holder.held.Contains(0) {
			outcome[index] = d[index]
		}
	}
	return string(outcome)
}

func TestContentWithoutProofNeedsTheAgreementOfAllReplicas(t *testing.T) {
	for disks, expected := range map[testDisks]string{
		"XXX": "XXX", "XX-": "XX-", "X--": "X--", "--?": "uncommitted",
		"YXX": "---", "XY-": "---", "XYZ": "---", "XY?": "---", "XY!": "---", "!!-": "---",
		"XX?": "---", "X-?": "---", "X??": "---", "X!-": "---",
	} {
		volume := disks.merge(t, disks.listEvidence()...)
		require.Equal(t, expected, disks.describeOutcome(volume), disks)
		require.Equal(t, expected == "---", len(volume.undecidedKeys) == 1, disks)
		require.Equal(t, expected == "---" && disks[0] == 'X' && disks[1] != 'Y', len(volume.unconfirmedKeys) == 1, disks)
		if expected == "uncommitted" {
			require.True(t, volume.seal(1, func(*protocol.VolumeMember) uint32 { return 1 }).KeepsUncommitted, disks)
		}
	}
}

func TestProofOutweighsTheCopyOnARestoredDisk(t *testing.T) {
	const disks testDisks = "XYX"
	for name, addProof := range map[string]func(all []*protocol.Evidence){
		"a running server has verified its copy": func(all []*protocol.Evidence) { all[1].Replicas[0].VerifiedKeys = keyZero },
		"a node has the held bits": func(all []*protocol.Evidence) {
			all[1].Held = []*protocol.HeldBitmap{{Replica: 1, Disk: 1, Keys: keyZero}, {Replica: 2, Disk: 2, Keys: keyZero}}
		},
	} {
		all := disks.listEvidence()
		all[0].Replicas[0].Provenance, all[1].Volume.Replicas[0].Token = protocol.Provenance_PROVENANCE_UNKNOWN, 9
		addProof(all)
		require.Equal(t, "-Y-", disks.describeOutcome(disks.merge(t, all...)), name)
	}
}

func TestCopiesThatDifferStayUnsavedIfASourceSawTheSealWithoutTheirCommit(t *testing.T) {
	sealed := newTestVolume(1)
	sealed.State, sealed.KeepsUncommitted = metadata.Sealed, true
	for _, evidence := range []*protocol.Evidence{{UncommittedKeys: []uint32{0}}, {Volume: sealed, Held: []*protocol.HeldBitmap{{Replica: 1, Disk: 1}}}} {
		for disks, expected := range map[testDisks]string{"XY?": "uncommitted", "XX?": "uncommitted", "XYX": "uncommitted", "XX-": "XX-"} {
			require.Equal(t, expected, disks.describeOutcome(disks.merge(t, append(disks.listEvidence(), evidence)...)))
		}
	}
}

func TestSurvivingNodeDecidesBetweenCopies(t *testing.T) {
	held := &protocol.Evidence{Volume: newTestVolume(1), Committed: keyZero, Held: []*protocol.HeldBitmap{
		{Replica: 2, Disk: 2, Keys: keyZero}, {Replica: 3, Disk: 3, Keys: keyZero},
	}}
	for disks, expected := range map[testDisks]string{"XY?": "-Y?", "X??": "-??", "XY-": "-Y-"} {
		require.Equal(t, expected, disks.describeOutcome(disks.merge(t, append(disks.listEvidence(), held)...)), disks)
	}
	const disks testDisks = "XY?"
	pinned := &protocol.Evidence{PinnedDigests: []*protocol.PinnedDigest{{Digest: []byte("X")}}}
	require.Equal(t, "X--", disks.describeOutcome(disks.merge(t, append(disks.listEvidence(), pinned)...)))
}

func TestOnlyVerifiedReplicaIsNotTheOnlyHolder(t *testing.T) {
	for disks, expected := range map[testDisks]string{"XXX": "XXX", "XYX": "X-X", "XX?": "XX-", "!XX": "!--", "!X-": "!--", "!XY": "!--"} {
		all := disks.listEvidence()
		all[0].Replicas[0].IsVerified = true
		require.Equal(t, expected, disks.describeOutcome(disks.merge(t, all...)), disks)
	}
}

func TestVerifiedReplicaDoesNotHoldContradictedContent(t *testing.T) {
	addPin := func(evidence *protocol.Evidence, digest string) {
		evidence.PinnedDigests = []*protocol.PinnedDigest{{Digest: []byte(digest)}}
	}
	for name, test := range map[string]struct {
		disks    testDisks
		hasMark  bool
		addProof func(all []*protocol.Evidence)
		expected string
	}{
		"two votes":                      {disks: "XYY", expected: "---"},
		"a mark":                         {disks: "XY?", hasMark: true, expected: "-Y-"},
		"the mark of an unreadable copy": {disks: "X!?", hasMark: true, expected: "---"},
		"a mark that agrees":             {disks: "Y!X", hasMark: true, expected: "Y--"},
		"a running server":               {disks: "XYY", expected: "-YY", addProof: func(all []*protocol.Evidence) { all[1].Replicas[0].VerifiedKeys = keyZero }},
		"a pin beside other verified replicas": {disks: "XYY", expected: "-YY", addProof: func(all []*protocol.Evidence) {
			all[1].Replicas[0].IsVerified, all[2].Replicas[0].IsVerified = true, true
			addPin(all[0], "Y")
		}},
		"pins that differ": {disks: "XYY", expected: "---", addProof: func(all []*protocol.Evidence) {
			addPin(all[0], "X")
			addPin(all[1], "Y")
			addPin(all[2], "X")
		}},
	} {
		t.Run(name, func(t *testing.T) {
			all, markedDisk := test.disks.listEvidence(), uint64(0)
			if all[0].Replicas[0].IsVerified = true; test.hasMark {
				markedDisk = 2
			} else if test.addProof != nil {
				test.addProof(all)
			}
			volume, err := Merge(test.disks.collectEvidence(markedDisk, all...))
			require.NoError(t, err)
			require.Equal(t, test.expected, test.disks.describeOutcome(volume))
			require.Equal(t, test.expected == "---", len(volume.undecidedKeys) == 1)
		})
	}
}

func TestVerifiedReplicaNeedsNoOther(t *testing.T) {
	for disks, mayLackFiles := range map[testDisks]bool{"X??": true, "XYZ": false} {
		all := disks.listEvidence()
		require.Equal(t, mayLackFiles, disks.merge(t, all...).MayLackFiles)
		all[0].Replicas[0].IsVerified = true
		volume := disks.merge(t, all...)
		require.Equal(t, "X--", disks.describeOutcome(volume))
		require.Equal(t, mayLackFiles, volume.MayLackFiles)
	}
}

// The log had lost the commit of key 0, so the replicas 4 and 5 replaced 1 and 2 without copying it.
func TestRetiredReplicaBecomesTheSourceOfItsUncommittedFiles(t *testing.T) {
	for disks, expectedHolders := range map[testDisks][]uint32{"XX---": {1, 2}, "XXY--": nil, "X?---": nil, "??X--": nil} {
		all, described := disks.listEvidence(), newTestVolume(1)
		described.KeepsUncommitted, described.NextReplica = true, 6
		described.Replicas = []*protocol.VolumeMember{{Id: 3, Disk: 3}, {Id: 4, Disk: 4}, {Id: 5, Disk: 5}}
		all[len(all)-1].Volume = described
		sealed := disks.merge(t, all...).seal(1, func(*protocol.VolumeMember) uint32 { return 1 })
		var holders []uint32
		for index, replica := range sealed.Replicas {
			if bitmap.Bitmap(sealed.Held[index]).Contains(0) {
				holders = append(holders, replica.ID)
			}
			require.Equal(t, replica.ID < 3, sealed.FindSuccessor(replica.ID) != nil, disks)
		}
		require.Equal(t, expectedHolders, holders, disks)
		require.Equal(t, disks[1] != absentDisk, bitmap.Bitmap(sealed.Committed).Contains(0), disks)
		require.Equal(t, disks[1] == absentDisk, sealed.MayLackFiles, disks)
	}
}

// The retired replica 1 has an uncommitted file, and its server also has disk 5.
func TestVolumeWithAReinstatedReplicaCanBeConfirmedWithoutItsServer(t *testing.T) {
	const disks testDisks = "X----"
	for name, replicas := range map[string][]*protocol.VolumeMember{
		"a learner": {{Id: 2, Disk: 2}, {Id: 3, Disk: 3}, {Id: 4, Disk: 4}, {Id: 5, Disk: 5, Replaces: 2}},
		"a voter":   {{Id: 3, Disk: 3}, {Id: 5, Disk: 5}, {Id: 6, Disk: 4}},
	} {
		described := newTestVolume(1)
		described.KeepsUncommitted, described.NextReplica, described.Replicas = true, 7, replicas
		all := disks.listEvidence()[:1]
		for _, replica := range replicas {
			stored := []*protocol.StoredReplica{{Id: replica.Id, Disk: replica.Disk}}
			all = append(all, &protocol.Evidence{VolumeId: 7, Disk: replica.Disk, Volume: described, Replicas: stored})
		}
		isOnServer := func(disk uint64) bool { return disk == 1 || disk == 5 }
		evidence := disks.collectEvidence(0, all...)
		evidence.HaveSameServer = func(disk, other uint64) bool { return isOnServer(disk) && isOnServer(other) }
		volume, err := Merge(evidence)
		require.NoError(t, err)
		require.NotNil(t, findReplica(volume.members, 1, 1), name)
		require.True(t, volume.getReplicaSet().HasConfirmationQuorum(func(index int) bool { return !isOnServer(volume.members[index].Disk) }), name)
	}
}

// The disk of the former replica 1 is gone, and the others list the saved keys.
func TestOnlyALaterDeclarationKeepsAVolumeIncomplete(t *testing.T) {
	const disks testDisks = "?XXX"
	for declarationRecoveryCount, isIncomplete := range []bool{false, true} {
		described := newTestVolume(1)
		described.NextReplica, described.Replicas = 5, append(described.Replicas[1:], &protocol.VolumeMember{Id: 4, Disk: 4})
		all := disks.listEvidence()
		for _, report := range all {
			report.Volume, report.SavedKeys = described, &protocol.KeySet{Bitmap: keyZero}
		}
		evidence := disks.collectEvidence(0, all...)
		evidence.RecoveryCount = 1
		first, err := Merge(evidence)
		require.NoError(t, err)
		require.True(t, first.MayLackFiles)

		described.MayLackFiles, described.IncompleteSinceRecovery = true, first.IncompleteSinceRecovery
		evidence.RecoveryCount, evidence.HasEveryServer = 2, true
		evidence.MinLossEpoch = (&history.Position{RecoveryCount: uint32(declarationRecoveryCount)}).NewLossEpoch(time.Unix(1, 0))
		second, err := Merge(evidence)
		require.NoError(t, err)
		require.Equal(t, isIncomplete, second.MayLackFiles)
	}
}

func TestPartlyRestoredVolumeStaysIncompleteInEveryRebuild(t *testing.T) {
	disks := testDisks("XXX")
	previous := &protocol.Volume{State: protocol.VolumeState_VOLUME_STATE_DRAINING, MayLackFiles: true}
	for rebuildIndex := range 3 {
		all := disks.listEvidence()
		for _, report := range all {
			report.Volume.State, report.Volume.MayLackFiles = previous.State, previous.MayLackFiles
			report.Volume.IncompleteSinceRecovery = previous.IncompleteSinceRecovery
		}
		previous = disks.merge(t, all...).Volume
		require.True(t, previous.MayLackFiles, "rebuild %d", rebuildIndex)
		previous.State = protocol.VolumeState_VOLUME_STATE_SEALED
	}
}

func TestOneSourceIsEnoughForADeleteOrADrop(t *testing.T) {
	const disks testDisks = "X-?"
	all := disks.listEvidence()
	all[1].Deleted = keyZero
	require.True(t, disks.merge(t, all...).deleted.Contains(0))
	all[1] = &protocol.Evidence{Volume: metadata.EncodeDroppedVolume(7)}
	// Without a secret, the drop may be another volume's. It erases nothing, but no file is served either.
	volume, err := Merge(disks.collectEvidence(0, all...))
	require.ErrorIs(t, err, errAmbiguousDrop)
	require.Nil(t, volume)
	all[1].Volume.Secret = all[0].Volume.Secret
	require.True(t, disks.merge(t, all...).isDropped())
}

func TestTwoVolumesWithOneID(t *testing.T) {
	const disks testDisks = "XXX"
	other := &protocol.Evidence{VolumeId: 7, Volume: newTestVolume(2), Deleted: keyZero, Replicas: []*protocol.StoredReplica{{Id: 1, Disk: 9}}}
	other.Volume.Epoch = 5
	require.Equal(t, "XXX", disks.describeOutcome(disks.merge(t, append(disks.listEvidence(), other)...)))
	// A volume whose only stored key is deleted has no file. Its tombstone must not apply to the other volume.
	other.Replicas[0].Stored = keyZero
	for _, all := range [][]*protocol.Evidence{append(disks.listEvidence(), other), append([]*protocol.Evidence{other}, disks.listEvidence()...)} {
		volume := disks.merge(t, all...)
		require.Equal(t, newTestVolume(1).Secret, volume.Secret)
		require.Equal(t, "XXX", disks.describeOutcome(volume))
		require.False(t, volume.deleted.Contains(0))
	}
	other.Deleted = nil
	_, err := Merge(disks.collectEvidence(0, append(disks.listEvidence(), other)...))
	require.ErrorContains(t, err, "two volumes with files have the id 7")
}

func TestKeepsUncommittedEndsOnlyIfEveryFormerDiskHasNoSuchFile(t *testing.T) {
	for disks, keepsUncommitted := range map[testDisks]bool{"--XXX": false, "X-XXX": false, "?-XXX": true, "--XX?": true} {
		all := disks.listEvidence()
		for _, evidence := range all {
			evidence.Volume.KeepsUncommitted, evidence.Volume.NextReplica = true, 6
			evidence.Volume.Replicas = []*protocol.VolumeMember{{Id: 3, Disk: 3}, {Id: 4, Disk: 4}, {Id: 5, Disk: 5}}
		}
		ofNode := &protocol.Evidence{Volume: all[0].Volume}
		sealed := disks.merge(t, append(all, ofNode)...).seal(1, func(*protocol.VolumeMember) uint32 { return 1 })
		require.Equal(t, keepsUncommitted, sealed.KeepsUncommitted, disks)
	}
}

// Replica 4 was rolled back before its disk had the volume.
func TestUnusedReplicaIDLeavesNoDoubtIfEveryServerIsPresent(t *testing.T) {
	const disks testDisks = "XXX"
	all := disks.listEvidence()
	all[0].Volume.NextReplica = 5
	evidence := disks.collectEvidence(0, all...)
	for _, evidence.HasEveryServer = range []bool{false, true} {
		volume, err := Merge(evidence)
		require.NoError(t, err)
		require.Equal(t, !evidence.HasEveryServer, volume.MayLackFiles)
	}
}

// Three moves have rotated the replicas over four disks, so only one disk is no member's.
func TestMergeFindsTheInitialVotersOnDisksThatMovesHaveUsedAgain(t *testing.T) {
	for _, isRecorded := range []bool{false, true} {
		volume := newTestVolume(1)
		volume.NextReplica, volume.Replicas = 7, []*protocol.VolumeMember{{Id: 4, Disk: 4}, {Id: 5, Disk: 1}, {Id: 6, Disk: 2}}
		evidence := Evidence{IsPresent: func(uint64) bool { return true }, HasEveryServer: true, HasDiverged: func(_, _ *protocol.Evidence) bool { return false }}
		for disk := uint64(1); disk <= 4; disk++ {
			report := &protocol.Evidence{VolumeId: volume.Id, Disk: disk, Volume: volume}
			if isRecorded && disk == 1 {
				report.InitialDisks = map[uint32]uint64{1: 1, 2: 2, 3: 3}
			}
			for _, member := range volume.Replicas {
				if member.Disk == disk {
					report.Replicas = []*protocol.StoredReplica{{Id: member.Id, Disk: disk, Stored: keyZero}}
				}
			}
			evidence.Reports = append(evidence.Reports, report)
		}
		merged, err := Merge(evidence)
		require.NoError(t, err)
		require.Equal(t, !isRecorded, merged.MayLackFiles)
	}
}
