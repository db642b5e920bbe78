package simulation

import (
	"regexp"
	"slices"
)

// severity is the worst kind of fault in a round, and so decides which promises apply.
type severity int

const (
	// tolerated faults stop a minority of the metadata nodes and one volume server. No call of a client may fail.
	tolerated severity = iota
	// transient faults strike any nodes at once, but destroy nothing that was synced.
	transient
	// destructive faults lose synced data of a minority of the metadata nodes and of one volume server.
	destructive
	// A disaster needs an operator. A round has at most one, and transient faults beside it.
	disaster
)

func (level severity) String() string {
	return [...]string{"tolerated", "transient", "destructive", "disaster"}[level]
}

// fault is a failure, or an action of an operator.
type fault struct {
	name     string
	severity severity
	// needsDeterminism is set if the fault needs harness.IsDeterministic.
	needsDeterminism bool
	// isLasting is set by newLastingFault.
	isLasting bool
	// needsIndex makes a round that starts with the fault add a name index.
	needsIndex bool
	// needsStripes omits the fault in a cluster that encodes no volume. In another, the second round starts with such a fault.
	needsStripes bool
	// roles has those of the possible targets. nil means any.
	roles []role
	// inject returns when the fault has ended, and reports whether it took effect.
	inject func(s *simulation, target *machine) bool
}

// operation is what a client does. It passes each answer to recordAnswer.
type operation struct {
	name string
	// weight is its relative frequency.
	weight int
	// needsIndex omits it in a cluster without a name index.
	needsIndex bool
	// needsStripes omits it in a cluster that is too small for erasure coding.
	needsStripes bool
	// run reports whether the operation succeeded.
	run func(s *simulation) bool
}

// invariant is a promise. It sets at least one of the functions.
type invariant struct {
	name string
	// checkAnswer gets each answer, before answer.file reflects it. An error fails the seed.
	checkAnswer func(s *simulation, a *answer) error
	// checkConverged is polled after a round's faults. An error fails the seed if it outlasts
	// convergenceTimeout. After a disaster, the operator applies the remedy that its text names.
	checkConverged func(s *simulation) error
	// checkAfterConvergence runs once every checkConverged has passed. An error fails the seed.
	checkAfterConvergence func(s *simulation) error
}

// remedy is what the operator does about a lasting error that matches pattern.
type remedy struct {
	name    string
	pattern *regexp.Regexp
	// priority orders the remedies that match. Only the lowest that does not return errNotApplicable is applied.
	priority int
	// apply gets the submatches of each match.
	apply func(s *simulation, matches [][]string) error
}

// rarePath is a path of the product that a campaign must reach. It sets one of the signals.
type rarePath struct {
	name string
	// logMessage is a prefix of a node's log message, and answerText a part of an error that a client gets.
	logMessage, answerText string
	// counter is the name of a metric.
	counter string
}

// The registries are in the order of the file names.
var (
	faults     []fault
	operations []operation
	invariants []invariant
	remedies   []remedy
	rarePaths  []rarePath
)

// register is called as: var _ = register(&faults, fault{...}).
func register[Entry any](registry *[]Entry, entries ...Entry) bool {
	*registry = append(*registry, entries...)
	return true
}

func (f fault) getCountName() string     { return "fault: " + f.name }
func (o operation) getCountName() string { return "operation: " + o.name }
func (r remedy) getCountName() string    { return "remedy: " + r.name }
func (p rarePath) getCountName() string  { return "rare path: " + p.name }

// listRequiredCounts returns the keys of result.Counts that a campaign must reach.
func listRequiredCounts() []string {
	return slices.Concat(listCountNames(faults), listCountNames(operations), listCountNames(remedies), listCountNames(rarePaths))
}

func listCountNames[Entry interface{ getCountName() string }](registry []Entry) (names []string) {
	for _, entry := range registry {
		names = append(names, entry.getCountName())
	}
	return names
}
