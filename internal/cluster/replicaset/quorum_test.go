package replicaset

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

type testReplica Member

func (r testReplica) Membership() Member { return Member(r) }

type testSet = Set[testReplica]

func selectIDs(set testSet, ids ...uint32) Predicate {
	return func(index int) bool { return slices.Contains(ids, set[index].ID) }
}

func TestQuorumsDuringAChainedMove(t *testing.T) {
	set := testSet{{ID: 1}, {ID: 2}, {ID: 4}, {ID: 5, Replaces: 1}, {ID: 6, Replaces: 5}, {ID: 7, Replaces: 2}}
	for _, test := range []struct {
		ids                        []uint32
		confirms, deletes, mayDrop bool
	}{
		{ids: nil},
		{ids: []uint32{1, 5, 6}},
		{ids: []uint32{5, 6, 7}},
		{ids: []uint32{4, 6}, deletes: true},
		{ids: []uint32{1, 4, 5}, deletes: true, mayDrop: true},
		{ids: []uint32{1, 4, 5, 6}, confirms: true, deletes: true, mayDrop: true},
		{ids: []uint32{1, 2, 4}, confirms: true, deletes: true, mayDrop: true},
	} {
		isSelected := selectIDs(set, test.ids...)
		actual := [...]bool{set.HasConfirmationQuorum(isSelected), set.HasDeleteQuorum(isSelected), set.HasDropQuorum(isSelected)}
		if expected := [...]bool{test.confirms, test.deletes, test.mayDrop}; actual != expected {
			t.Errorf("replicas %v: confirmation, delete and drop quorums are %v, expected %v", test.ids, actual, expected)
		}
	}
}

func TestQuorumsIntersectInEveryHistory(t *testing.T) {
	configurations := listConfigurations()
	t.Logf("%d configurations", len(configurations))
	require.True(t, slices.ContainsFunc(configurations, func(c *configuration) bool { return len(c.set) == VoterCount+maxAddedCount }))
	require.NoError(t, newRules().checkAll(configurations))
}

// The model tests only the largest set of replicas that can act, which requires this.
func TestQuorumsAreMonotonic(t *testing.T) {
	r := newRules()
	for _, c := range listConfigurations() {
		for ids := range c.listSubsets() {
			for _, hasQuorum := range []func(testSet, Predicate) bool{r.delete, r.drop, r.moveRecord, r.confirmation} {
				if !hasQuorum(c.set, c.selectIDs(ids)) {
					continue
				}
				for _, added := range c.set {
					if !hasQuorum(c.set, c.selectIDs(ids|1<<added.ID)) {
						t.Fatalf("%v is a quorum of %v, but not together with replica %d", ids, c, added.ID)
					}
				}
			}
		}
	}
}

// The fault model of docs/guarantees.md excludes this: both confirming replicas have missed the move and the delete.
func TestRestoreThatLosesACompletedMoveCanMissADelete(t *testing.T) {
	require.ErrorContains(t, newRules().checkTombstones(listConfigurations()[0], func(_, _ *configuration) bool { return true }), "delete:")
}

func countReplicas(set testSet, isCounted Predicate) (replicaCount int) {
	for index := range set {
		if isCounted(index) {
			replicaCount++
		}
	}
	return replicaCount
}

func TestModelFindsPlantedErrors(t *testing.T) {
	hasTwoReplicas := func(set testSet, holds Predicate) bool { return countReplicas(set, holds) >= Quorum }
	hasTwoChains := func(set testSet, holds Predicate) bool {
		chainCount, _ := set.countChains(holds)
		return chainCount >= Quorum
	}
	configurations := listConfigurations()
	for _, test := range []struct {
		name, expectedError string
		plantError          func(*rules)
	}{
		{"one copy saves an upload", "upload:", func(r *rules) { r.upload = func(storedCount int) bool { return storedCount > 0 } }},
		{"a source and its learner acknowledge a delete", "delete:", func(r *rules) {
			r.delete = func(set testSet, holds Predicate) bool {
				return hasTwoReplicas(set, holds) && set.CountVoters(holds) > 0
			}
		}},
		{"two learners acknowledge a delete", "delete:", func(r *rules) { r.delete = hasTwoChains }},
		{"a drop counts a learner", "drop:", func(r *rules) { r.drop = r.delete }},
		{"one voter records a move", "delete:", func(r *rules) {
			r.moveRecord = func(set testSet, holds Predicate) bool { return set.CountVoters(holds) > 0 }
		}},
		{"a learner records a move", "delete:", func(r *rules) { r.moveRecord = r.delete }},
		{"a confirmation ignores learners", "delete:", func(r *rules) { r.confirmation = r.drop }},
		{"a learner confirms for its source", "delete:", func(r *rules) { r.confirmation = hasTwoChains }},
		{"a confirmation ignores the learner of a learner", "delete:", func(r *rules) {
			r.confirmation = func(set testSet, holds Predicate) bool {
				return set.HasConfirmationQuorum(func(index int) bool {
					return holds(index) || slices.ContainsFunc(set, func(source testReplica) bool { return source.ID == set[index].Replaces && source.Replaces != 0 })
				})
			}
		}},
		{"a confirmation needs all voters", "availability:", func(r *rules) {
			r.confirmation = func(set testSet, holds Predicate) bool { return set.CountVoters(holds) == VoterCount }
		}},
		{"a move counts its source", "completion:", func(r *rules) {
			r.completion = func(set testSet, index int, holds Predicate) bool { return holds(index) && hasTwoReplicas(set, holds) }
		}},
		{"a move ignores its learner", "upload:", func(r *rules) {
			r.completion = func(set testSet, learnerIndex int, holds Predicate) bool {
				return hasTwoReplicas(set, func(index int) bool { return holds(index) && set[index].ID != set[learnerIndex].Replaces })
			}
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			r := newRules()
			test.plantError(&r)
			require.ErrorContains(t, r.checkAll(configurations), test.expectedError)
		})
	}
}

func TestRoles(t *testing.T) {
	for member, expected := range map[Member]Role{{ID: 3}: InitialVoter, {ID: 4}: Voter, {ID: 4, Replaces: 1}: Learner, {ID: 3, Replaces: 1}: Learner} {
		require.Equal(t, expected, member.Role(), member)
	}
}

func TestMalformedSetHasNoFalseQuorum(t *testing.T) {
	for _, set := range []testSet{
		nil,
		{{ID: 1}, {ID: 4, Replaces: 9}},
		{{ID: 1}, {ID: 4, Replaces: 5}, {ID: 5, Replaces: 4}},
		{{ID: 1}, {ID: 1, Replaces: 1}},
	} {
		isAny := func(int) bool { return true }
		require.False(t, set.HasDeleteQuorum(isAny) || set.HasDropQuorum(isAny) || set.HasConfirmationQuorum(isAny), set)
	}
}

func TestPredicatesDoNotAllocate(t *testing.T) {
	set := testSet{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4, Replaces: 1}}
	require.Zero(t, testing.AllocsPerRun(10, func() {
		holds := func(index int) bool { return set[index].ID > 1 }
		if !set.HasDeleteQuorum(holds) || !set.HasDropQuorum(holds) || !set.HasConfirmationQuorum(holds) || !set.CanCompleteMove(3, holds) {
			t.Error("replicas 2 to 4 lack a quorum")
		}
	}))
}
