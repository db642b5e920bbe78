package recovery

import (
	"bytes"
	"encoding/json"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/disk/catalog"
)

const (
	propertySeedCount = 3000
	// randomDiskCount disks have the replicas with their own ids.
	randomDiskCount = 6
	randomKeyCount  = 8
)

// randomSources are disks and metadata nodes that stopped at different points of a volume's moves, with arbitrary keys.
type randomSources struct {
	random    *rand.Rand
	reports   []*protocol.Evidence
	isPresent [randomDiskCount + 1]bool
	copies    [randomDiskCount + 1][randomKeyCount]Copy
	// hasDiverged is set if the disks have seen commands that the nodes lack.
	hasDiverged bool
}

func drawSources(seed uint64) *randomSources {
	s := &randomSources{random: rand.New(rand.NewPCG(seed, 0))}
	s.hasDiverged = s.drawOneIn(4)
	states := s.drawMoves()
	for disk := uint64(1); disk <= randomDiskCount; disk++ {
		volume := proto.CloneOf(states[s.random.IntN(len(states))])
		if s.isPresent[disk] = !s.drawOneIn(4); s.isPresent[disk] && (uint32(disk) < volume.NextReplica || s.drawOneIn(8)) {
			s.addDisk(disk, volume)
		}
	}
	for range s.random.IntN(3) {
		report := &protocol.Evidence{Volume: states[s.random.IntN(len(states))], Committed: s.drawKeys(2), Deleted: s.drawKeys(8)}
		for _, replica := range report.Volume.Replicas {
			report.Held = append(report.Held, &protocol.HeldBitmap{Replica: replica.Id, Disk: replica.Disk, Keys: s.drawKeys(2).Intersect(report.Committed)})
		}
		s.reports = append(s.reports, report)
	}
	if s.drawOneIn(10) {
		s.reports = append(s.reports, newDropEvidence([][]byte{nil, newTestVolume(1).Secret, newTestVolume(2).Secret}[s.random.IntN(3)]))
	}
	return s
}

func (s *randomSources) drawOneIn(count int) bool { return s.random.IntN(count) == 0 }

func (s *randomSources) drawKeys(oneIn int) (keys bitmap.Bitmap) {
	for key := range uint32(randomKeyCount) {
		if s.drawOneIn(oneIn) {
			keys.Add(key)
		}
	}
	return keys
}

func (s *randomSources) drawDigest() []byte {
	return bytes.Repeat([]byte{"XXXXY"[s.random.IntN(5)]}, 4)
}

// drawMoves returns the states of a volume whose moves complete or are rolled back.
func (s *randomSources) drawMoves() []*protocol.Volume {
	states := []*protocol.Volume{newTestVolume(1)}
	for range s.random.IntN(randomDiskCount - replicaset.VoterCount + 1) {
		moving, sourceIndex := proto.CloneOf(states[len(states)-1]), s.random.IntN(replicaset.VoterCount)
		id := moving.NextReplica
		moving.Replicas = append(moving.Replicas, &protocol.VolumeMember{Id: id, Disk: uint64(id), Replaces: moving.Replicas[sourceIndex].Id})
		moving.State, moving.NextReplica, moving.Epoch = protocol.VolumeState_VOLUME_STATE_SEALED, id+1, moving.Epoch+1
		ended := proto.CloneOf(moving)
		if ended.Replicas[replicaset.VoterCount].Replaces = 0; s.drawOneIn(4) {
			sourceIndex = replicaset.VoterCount
		}
		ended.Replicas, ended.Epoch = slices.Delete(ended.Replicas, sourceIndex, sourceIndex+1), moving.Epoch+1
		ended.KeepsUncommitted = ended.KeepsUncommitted || s.drawOneIn(2)
		states = append(states, moving, ended)
	}
	return states
}

func (s *randomSources) addDisk(disk uint64, volume *protocol.Volume) {
	replica := &protocol.StoredReplica{
		Id: uint32(disk), Disk: disk, Stored: s.drawKeys(2), IsVerified: s.drawOneIn(5), Provenance: protocol.Provenance(s.random.IntN(3)),
	}
	replica.VerifiedKeys, replica.LostKeys = s.drawKeys(6).Intersect(replica.Stored), s.drawKeys(16).Subtract(replica.Stored)
	volume.Replicas[0].Token = s.random.Uint64N(3)
	report := &protocol.Evidence{Disk: disk, Volume: volume, Deleted: s.drawKeys(16), Replicas: []*protocol.StoredReplica{replica}}
	if s.drawOneIn(16) {
		report.Volume = nil
	} else if s.drawOneIn(40) {
		report.Volume = newTestVolume(2)
	}
	for key := range s.drawKeys(16).Keys() {
		report.PinnedDigests = append(report.PinnedDigests, &protocol.PinnedDigest{Key: key, Digest: s.drawDigest()})
	}
	for key := range uint32(randomKeyCount) {
		found := Copy{Replica: replica.Id, Disk: disk}
		if bitmap.Bitmap(replica.Stored).Contains(key) && !s.drawOneIn(10) {
			found.Digest = s.drawDigest()
		}
		if s.drawOneIn(6) {
			found.Mark = catalog.ComputeMark(s.drawDigest())
		}
		s.copies[disk][key] = found
	}
	s.reports = append(s.reports, report)
}

// merge stores every copy if isUncompressed is set.
func (s *randomSources) merge(reports []*protocol.Evidence, isUncompressed bool) (*MergedVolume, error) {
	evidence := Evidence{
		Reports: reports, IsPresent: func(disk uint64) bool { return s.isPresent[disk] },
		HasDiverged: func(report, other *protocol.Evidence) bool {
			return s.hasDiverged && report.Disk == 0 && other.Disk != 0
		},
	}
	plan := PlanComparison(evidence)
	for key := range plan.Keys.Keys() {
		var copies []Copy
		for _, replica := range plan.Replicas {
			if bitmap.Bitmap(replica.Stored).Contains(key) {
				copies = slices.Insert(copies, s.random.IntN(len(copies)+1), s.copies[replica.Disk][key])
			}
		}
		evidence.Comparison.Add(key, copies, isUncompressed || plan.Pinned.Contains(key))
	}
	return Merge(evidence)
}

func encodeJSON(t *testing.T, value any) string {
	encoded, err := json.Marshal(value)
	require.NoError(t, err)
	return string(encoded)
}

// describeMerge returns the error of the merge, or all that the rebuilt state has of it.
func (s *randomSources) describeMerge(t *testing.T, reports []*protocol.Evidence, isUncompressed bool) string {
	volume, err := s.merge(reports, isUncompressed)
	if err != nil {
		return err.Error()
	} else if volume == nil || volume.isDropped() {
		return encodeJSON(t, volume)
	}
	return encodeJSON(t, volume.seal(1, func(*protocol.VolumeMember) uint32 { return 1 }))
}

func TestMergeDependsOnlyOnTheSetOfReports(t *testing.T) {
	for seed := range uint64(propertySeedCount) {
		s := drawSources(seed)
		input := encodeJSON(t, s.reports)
		expected := s.describeMerge(t, s.reports, false)
		require.Equal(t, input, encodeJSON(t, s.reports), "seed %d: the input was modified", seed)
		require.Equal(t, expected, s.describeMerge(t, s.reports, true), "seed %d: uncompressed comparison", seed)
		s.random.Shuffle(len(s.reports), func(a, b int) { s.reports[a], s.reports[b] = s.reports[b], s.reports[a] })
		require.Equal(t, expected, s.describeMerge(t, s.reports, false), "seed %d: other order", seed)
		for _, report := range s.reports[:s.random.IntN(len(s.reports)+1)] {
			s.reports = append(s.reports, proto.CloneOf(report))
		}
		require.Equal(t, expected, s.describeMerge(t, s.reports, false), "seed %d: repeated reports", seed)
	}
}

// checkMergedVolumes calls check for each seed whose volume is rebuilt. At least one call must report that it has checked a case.
func checkMergedVolumes(t *testing.T, check func(seed uint64, s *randomSources, volume *MergedVolume) (caseCount int)) {
	caseCount := 0
	for seed := range uint64(propertySeedCount) {
		s := drawSources(seed)
		if volume, _ := s.merge(s.reports, false); volume != nil && !volume.isDropped() {
			caseCount += check(seed, s, volume)
		}
	}
	require.Positive(t, caseCount)
}

func TestMergeUndoesNoDeleteAndNoDrop(t *testing.T) {
	checkMergedVolumes(t, func(seed uint64, s *randomSources, volume *MergedVolume) int {
		for _, report := range s.reports {
			if !bytes.Equal(report.Volume.GetSecret(), volume.Secret) {
				continue
			}
			require.False(t, report.Volume.IsDropped(), "seed %d", seed)
			undone := bitmap.Bitmap(report.Deleted).Subtract(volume.deleted)
			if s.hasDiverged && report.Disk == 0 {
				undone = undone.Subtract(volume.disputed)
			}
			require.Zero(t, undone.Count(), "seed %d", seed)
		}
		return volume.disputed.Count()
	})
}

func TestMergeRemovesNoAbsentVoter(t *testing.T) {
	checkMergedVolumes(t, func(seed uint64, s *randomSources, volume *MergedVolume) (absentCount int) {
		newest := s.reports[slices.IndexFunc(s.reports, func(report *protocol.Evidence) bool {
			return report.Volume.GetEpoch() == volume.Epoch && bytes.Equal(report.Volume.Secret, volume.Secret)
		})].Volume
		for _, replica := range newest.Replicas {
			if replica.IsVoter() && !s.isPresent[replica.Disk] {
				absentCount++
				require.True(t, slices.ContainsFunc(volume.members, func(kept *member) bool { return kept.Disk == replica.Disk && kept.IsVoter() }), "seed %d", seed)
			}
		}
		hadQuorum := newest.ReplicaSet().HasConfirmationQuorum(func(index int) bool { return s.isPresent[newest.Replicas[index].Disk] })
		require.Equal(t, hadQuorum, volume.hasQuorum(), "seed %d", seed)
		return absentCount
	})
}

func TestMergeChoosesNoContentWithoutProofOrAgreement(t *testing.T) {
	checkMergedVolumes(t, func(seed uint64, s *randomSources, volume *MergedVolume) (agreedCount int) {
		var unproven bitmap.Bitmap
		for _, holder := range volume.members {
			unproven.AddAll(holder.held)
		}
		for key := range unproven.Subtract(s.listKeysWithProof()).Keys() {
			agreedCount++
			digests := map[string]bool{}
			for _, replica := range volume.listReplicas() {
				require.True(t, replica.isPresent || replica.IsLearner(), "seed %d, key %d", seed, key)
				if replica.stored.Contains(key) {
					digests[string(s.copies[replica.Disk][key].Digest)] = true
				}
			}
			require.Len(t, digests, 1, "seed %d, key %d", seed, key)
			require.NotContains(t, digests, "", "seed %d, key %d", seed, key)
		}
		return agreedCount
	})
}

func (s *randomSources) listKeysWithProof() (keys bitmap.Bitmap) {
	for _, report := range s.reports {
		for _, held := range report.Held {
			keys.AddAll(held.Keys)
		}
		for _, pin := range report.PinnedDigests {
			keys.Add(pin.Key)
		}
		for _, replica := range report.Replicas {
			if keys.AddAll(replica.VerifiedKeys); replica.IsVerified || !replicaset.IsInitial(replica.Id) {
				keys.AddAll(replica.Stored)
			}
			for key, found := range s.copies[replica.Disk] {
				if found.Mark != 0 {
					keys.Add(uint32(key))
				}
			}
		}
	}
	return keys
}
