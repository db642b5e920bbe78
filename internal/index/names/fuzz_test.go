package names_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/index/names"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

// FuzzCommand checks that no command that a node would propose halts the index or corrupts it.
func FuzzCommand(f *testing.F) {
	x := newFixture(f)
	for _, data := range x.journal {
		f.Add(data)
	}
	for _, command := range x.commands {
		data, err := command.MarshalVT()
		require.NoError(f, err)
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		command, err := names.DecodeCommand(data)
		if err != nil {
			return
		}
		names.AppendReadKeys(nil, command)
		names.AppendConflictKeys(nil, command)
		store := x.store.Clone()
		_, err = names.Apply(store, x.getNextSequence(), command)
		require.NoError(t, err)
		// Only its sender can know that a claimed id is new.
		hasClaim := slices.ContainsFunc(command.GetBatch().GetOperations(), func(o *schema.Operation) bool { return o.GetClaimFiles() != nil })
		if _, err = names.Audit(store); err != nil {
			require.True(t, hasClaim, err)
			require.ErrorContains(t, err, "second owner")
		}
	})
}

func FuzzQuery(f *testing.F) {
	x := newFixture(f)
	for _, query := range x.queries {
		data, err := query.MarshalVT()
		require.NoError(f, err)
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		query := &schema.Query{}
		if query.UnmarshalVT(data) != nil {
			return
		}
		names.ListQueryConflictKeys(query)
		_, err := names.RunQuery(x.store, query)
		require.Equal(t, query.Check() == nil, err == nil, err)
	})
}

// FuzzRow checks that a damaged value causes no panic, and no error other than one that describes the state.
func FuzzRow(f *testing.F) {
	x := newFixture(f)
	for index, key := range x.keys {
		value, _, _ := x.store.Get(key)
		f.Add(uint8(index), value)
		f.Add(uint8(index), []byte{})
	}
	f.Fuzz(func(t *testing.T, rowIndex uint8, value []byte) {
		store := x.store.Clone()
		store.Set(x.keys[int(rowIndex)%len(x.keys)], value)
		checkError := func(_ any, err error) {
			if err != nil {
				require.ErrorContains(t, err, "the name index")
			}
		}
		checkError(names.Audit(store))
		checkError(names.PlanCollection(store))
		commands, _, err := names.PlanLifecycle(store, nil)
		checkError(commands, err)
		for _, query := range x.queries {
			checkError(names.RunQuery(store, query))
		}
		for _, command := range x.commands {
			if state, err := names.ReadState(store); err == nil {
				checkError(names.Apply(store.Clone(), state.Sequence+1, command))
			}
		}
	})
}
