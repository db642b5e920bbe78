package indexnode

import "github.com/anishathalye/porcupine"

// The names of a group share a prefix, and are checked together with the listings of that prefix.
const groupCount, groupSize = 2, 3

type operationKind int

const (
	kindGet operationKind = iota
	kindList
	kindPut
	kindConditionalPut
	kindDelete
	kindCount
)

// groupState has the value of each name, or 0 if it is absent.
type groupState [groupSize]uint64

type input struct {
	kind                 operationKind
	name                 int
	value, expectedValue uint64
}

type output struct {
	values    groupState
	isWritten bool
}

var groupModel = porcupine.Model{
	Init: func() any { return groupState{} },
	Step: func(previous, anyInput, anyOutput any) (bool, any) {
		state, in, out := previous.(groupState), anyInput.(input), anyOutput.(output)
		switch {
		case in.kind == kindGet:
			return out.values[in.name] == state[in.name], state
		case in.kind == kindList:
			return out.values == state, state
		case in.kind == kindDelete:
			state[in.name] = 0
			return true, state
		case in.kind == kindConditionalPut && state[in.name] != in.expectedValue:
			return !out.isWritten, state
		}
		state[in.name] = in.value
		return out.isWritten, state
	},
}
