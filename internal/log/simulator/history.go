package simulator

import (
	"fmt"
	"math"
	"strings"

	"github.com/anishathalye/porcupine"
)

// history records what clients asked and were told, by object: a file, or the
// replica set of a volume. Objects are independent, so each is checked alone.
type history struct {
	clock      int64
	operations map[object][]*porcupine.Operation // Input is an effect
	objects    []object                          // the keys of operations, in a deterministic order
}

type object struct {
	volume uint32
	key    uint32 // replicaSetKey, or a file's key
}

const replicaSetKey = math.MaxUint32

// The states of a file. The state of a replica set is the number of changes to it.
const (
	stateNotSaved = iota
	stateSaved
	stateDeleted
)

// effect is an operation together with its result.
type effect struct {
	kind     effectKind
	observed int // the state that a read returned
}

type effectKind string

const (
	effectNone   effectKind = "none"
	effectRead   effectKind = "read"
	effectCommit effectKind = "commit"
	// effectCommitAttempt is a commit that was not reported as saved.
	effectCommitAttempt effectKind = "commit attempt"
	effectDelete        effectKind = "delete"
	effectChange        effectKind = "change"
)

// apply is the sequential specification: whether e is legal in state, and the next state.
func (e effect) apply(state int) (isLegal bool, next int) {
	switch e.kind {
	case effectRead:
		return state == e.observed, state
	case effectCommit:
		return state != stateDeleted, stateSaved
	case effectCommitAttempt:
		return true, max(state, stateSaved)
	case effectDelete:
		return true, stateDeleted
	case effectChange:
		return true, state + 1
	}
	return true, state
}

// isFull reports whether target must get no more operations. The time of the
// check is exponential in the number of concurrent ones, and faults make most of
// them concurrent.
func (h *history) isFull(target object) bool {
	const maxOperationCount = 12
	return len(h.operations[target]) >= maxOperationCount
}

// invoke starts an operation, and returns the function that completes it. An
// operation that never completes has the unconfirmed effect, at any later time or
// never.
func (h *history) invoke(target object, unconfirmed effectKind) (complete func(effect)) {
	if h.operations == nil {
		h.operations = map[object][]*porcupine.Operation{}
	}
	if h.operations[target] == nil {
		h.objects = append(h.objects, target)
	}
	h.clock++
	operation := &porcupine.Operation{Call: h.clock, Return: math.MaxInt64, Input: effect{kind: unconfirmed}}
	h.operations[target] = append(h.operations[target], operation)
	return func(result effect) {
		h.clock++
		operation.Return, operation.Input = h.clock, result
	}
}

func (h *history) checkLinearizable() error {
	model := porcupine.Model{
		Init: func() any { return 0 },
		Step: func(state, input, _ any) (bool, any) { return input.(effect).apply(state.(int)) },
	}
	for _, target := range h.objects {
		var operations []porcupine.Operation
		for _, operation := range h.operations[target] {
			if operation.Input.(effect).kind != effectNone {
				operations = append(operations, *operation)
			}
		}
		if len(operations) > 0 && !porcupine.CheckOperations(model, operations) {
			var listing strings.Builder
			for _, operation := range operations {
				fmt.Fprintf(&listing, "\n\t%v from %d to %d", operation.Input, operation.Call, operation.Return)
			}
			return fmt.Errorf("the operations on %+v have no legal order:%s", target, &listing)
		}
	}
	return nil
}
