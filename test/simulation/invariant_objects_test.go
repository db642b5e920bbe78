package simulation

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net/http"
	"strings"

	"github.com/anishathalye/porcupine"
)

const (
	namesPerPrefix = 2
	// These two bound the search for a linearization.
	maxRequestsPerPrefix  = 24
	maxUndecidedPerPrefix = 8
)

// Every object must become readable, and the calls under each prefix must be linearizable.
var _ = register(&invariants, invariant{name: "Objects", checkAfterConvergence: func(s *simulation) error {
	if s.index == nil {
		return nil
	}
	for _, p := range s.index.prefixes {
		p.requestCount, p.isChecked = maxRequestsPerPrefix, true
		p.mayBeDamaged = p.mayBeDamaged || s.round.mayHaveLostRequests()
		for nameIndex := range namesPerPrefix {
			s.waitUntilResolved(func() error {
				if reply := s.getObject(p, nameIndex); reply.isIndefinite() && !p.mayBeDamaged {
					return errors.New(reply.String())
				}
				return nil
			})
		}
		if err := p.checkHistory(); err != nil {
			return err
		}
	}
	s.index.prefixes = drawSubset(s, s.index.prefixes, 50)
	return nil
}})

// objectPrefix is a few names that one listing covers, and the calls that concern them.
type objectPrefix struct {
	text      string
	calls     []objectCall
	lastETags objectETags
	// contentETags maps the ETag of each multipart object to that of its content.
	contentETags map[string]string
	requestCount int
	// undecidedCount has the requests without a definite answer so far.
	undecidedCount int
	// isChecked is set at the end of its round, after which it gets only reads.
	isChecked bool
	// mayBeDamaged is set if it had objects when two volume servers were lost.
	mayBeDamaged bool
}

// objectETags has "" for a name without an object.
type objectETags [namesPerPrefix]string

type objectCallKind int

const (
	// putCall is a delete if its eTag is "".
	putCall objectCallKind = iota
	getCall
	listCall
	// selfCopyCall reads an object, and gives a multipart object the ETag of its content.
	selfCopyCall
)

type objectCall struct {
	kind        objectCallKind
	nameIndex   int
	condition   http.Header
	eTag        string
	listedETags objectETags
	reply       s3Reply
}

func (s *simulation) selectPrefix() *objectPrefix {
	index := s.index
	if last := len(index.prefixes) - 1; last < 0 || index.prefixes[last].requestCount >= maxRequestsPerPrefix || index.prefixes[last].undecidedCount >= maxUndecidedPerPrefix {
		index.prefixCount++
		index.prefixes = append(index.prefixes, &objectPrefix{
			text: fmt.Sprintf("p%d-", index.prefixCount), lastETags: objectETags{`"0"`, `"0"`}, contentETags: map[string]string{},
		})
	}
	p := index.prefixes[len(index.prefixes)-1]
	p.requestCount++
	p.undecidedCount++
	return p
}

func (p *objectPrefix) formatName(nameIndex int) string { return fmt.Sprint(p.text, nameIndex) }

// recordCall reports whether the call succeeded.
func (p *objectPrefix) recordCall(call objectCall) bool {
	if !call.reply.isIndefinite() {
		p.undecidedCount--
	}
	if !call.reply.isRefused() && (call.kind == putCall || call.kind == selfCopyCall || !call.reply.isIndefinite()) {
		p.calls = append(p.calls, call)
	}
	if call.reply.isSuccess() && call.eTag != "" {
		p.lastETags[call.nameIndex] = call.eTag
	}
	return call.reply.isSuccess()
}

func (p *objectPrefix) checkHistory() error {
	var (
		history []porcupine.Operation
		lines   []string
	)
	for _, call := range p.calls {
		entry := porcupine.Operation{Input: call, Call: int64(call.reply.startTime), Return: int64(call.reply.endTime)}
		if call.reply.isIndefinite() {
			entry.Return = math.MaxInt64
		}
		history, lines = append(history, entry), append(lines, fmt.Sprintln(call.reply, call.eTag, call.listedETags))
	}
	model := porcupine.Model{
		Init: func() any { return objectETags{} },
		Step: func(state, input, _ any) (bool, any) {
			return input.(objectCall).applyTo(state.(objectETags), p.contentETags)
		},
	}
	if !porcupine.CheckOperations(model, history) {
		return fmt.Errorf("these calls are not linearizable:\n%s", strings.Join(lines, ""))
	}
	return nil
}

// applyTo reports whether the reply is right in state, and returns the next state.
func (c objectCall) applyTo(state objectETags, contentETags map[string]string) (bool, objectETags) {
	current, expected := state[c.nameIndex], c.condition.Get("If-Match")
	switch {
	case c.kind == listCall:
		return c.reply.isSuccess() && c.listedETags == state, state
	case c.kind == getCall:
		return c.eTag == current && (current != "" || c.reply.status == http.StatusNotFound), state
	case c.kind == selfCopyCall:
		state[c.nameIndex] = cmp.Or(contentETags[current], current)
		return c.reply.isIndefinite() || c.eTag == state[c.nameIndex] && (current != "" || c.reply.status == http.StatusNotFound), state
	case expected != "" && current == "":
		return c.reply.isIndefinite() || c.reply.status == http.StatusNotFound, state
	case expected != "" && expected != current || c.condition.Get("If-None-Match") != "" && current != "":
		return c.reply.isIndefinite() || c.reply.status == http.StatusPreconditionFailed, state
	}
	state[c.nameIndex] = c.eTag
	return c.reply.isIndefinite() || c.reply.isSuccess(), state
}
