package history

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"
)

type fileState struct {
	content uint64 // 0 until saved
	deleted bool
}

// fileModel is the sequential specification of one file.
var fileModel = porcupine.Model{
	Init: func() any { return fileState{} },
	Step: func(state, input, _ any) (bool, any) {
		file, o := state.(fileState), input.(Operation)
		isPresent := file.content != 0 && !file.deleted
		switch {
		case o.Outcome == NotFound:
			return !isPresent, file
		case o.Outcome == Gone:
			return file.deleted, file
		case o.Kind == Delete:
			return true, fileState{deleted: true}
		case o.Kind == Upload && file == fileState{}:
			return true, fileState{content: o.Content}
		default:
			return o.Outcome == Failed || isPresent && file.content == o.Content, file
		}
	},
}

func generateOperations(random *rand.Rand) []Operation {
	// The longer units spread the operations over several windows.
	timeUnit := []time.Duration{1, windowDuration / 5, windowDuration / 2}[random.IntN(3)]
	templates := []Operation{
		{Kind: Upload, Outcome: OK, Content: 1}, {Kind: Upload, Outcome: Failed, Content: 1},
		{Kind: Upload, Outcome: Failed, Content: 2}, {Kind: Upload, Outcome: Gone, Content: 1},
		{Kind: Read, Outcome: OK, Content: 1}, {Kind: Read, Outcome: OK, Content: 2}, {Kind: Read, Outcome: NotFound},
		{Kind: Delete, Outcome: OK}, {Kind: Delete, Outcome: Failed}, {Kind: Delete, Outcome: NotFound},
	}
	operations := make([]Operation, 1+random.IntN(7))
	times := random.Perm(2 * len(operations))
	for i := range operations {
		o := templates[random.IntN(len(templates))]
		o.Volume, o.Node = 1, server1
		o.Start, o.End = timeUnit*time.Duration(min(times[2*i], times[2*i+1])), timeUnit*time.Duration(max(times[2*i], times[2*i+1]))
		operations[i] = o
	}
	return operations
}

// TestFileCheckAgreesWithExhaustiveSearch compares the linear-time check of a
// file with porcupine's search over all orders.
func TestFileCheckAgreesWithExhaustiveSearch(t *testing.T) {
	verdictCounts := map[bool]int{}
	for seed := range uint64(60_000) {
		operations := generateOperations(rand.New(rand.NewPCG(seed, 0)))
		var calls []porcupine.Operation
		for _, o := range operations {
			if o.Outcome != Failed {
				calls = append(calls, porcupine.Operation{Input: o, Call: int64(o.Start), Return: int64(o.End)})
			}
			if o.Outcome == Failed || o.Outcome == Gone { // it may take effect, at any time
				o.Outcome = Failed
				calls = append(calls, porcupine.Operation{Input: o, Call: int64(o.Start), Return: int64(Never)})
			}
		}
		expected := porcupine.CheckOperations(fileModel, calls)
		report := checkHistory(operations, nil)
		require.Equal(t, expected, len(report.ListSafetyViolations()) == 0, "seed %d: %+v\n%s", seed, operations, report)
		verdictCounts[expected]++
	}
	require.Greater(t, min(verdictCounts[true], verdictCounts[false]), 6000, "both verdicts must be common")
}
