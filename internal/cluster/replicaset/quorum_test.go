package replicaset

import (
	"slices"
	"testing"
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
