package simulation

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"github.com/mosaic-lens/smalti/internal/command/cli"
	"github.com/mosaic-lens/smalti/internal/process/config"
	"github.com/mosaic-lens/smalti/test/simulation/harness"
)

// operatorDelay is how long an error lasts before the operator acts on it.
const operatorDelay = 8 * time.Second

// runAdmin runs "smalti admin" with the formatted arguments, and interrupts it after timeout.
func (s *simulation) runAdmin(timeout time.Duration, format string, arguments ...any) error {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	var commands struct {
		Admin cli.AdminCommand `cmd:""`
	}
	line := "admin " + fmt.Sprintf(format, arguments...)
	parser := kong.Must(&commands, kong.OptionFunc(config.RegisterPathTypes), kong.BindTo(ctx, (*context.Context)(nil)))
	addresses := drawSubset(s, s.metadataAddresses, len(s.metadataAddresses))
	command, err := parser.Parse(append(strings.Fields(line), "--metadata", strings.Join(addresses, ",")))
	if err != nil {
		s.failf("smalti %s: %v", line, err)
	}
	commands.Admin.LocalAddress = s.application.endpoint
	s.logf("smalti %s", line)
	s.runUnlocked(func() { err = command.Run() })
	s.logf("smalti %s returned %v", line, err)
	s.monitor.emitEvent(commandReturned, nil)
	return err
}

// maxInterruptionCount bounds how often a round's time to converge starts again after a failed remedy.
const maxInterruptionCount = 2

var errNotApplicable = errors.New("the remedy does not apply")

// applyRemedy applies at most one of the remedies that errorText names, under load, and perhaps while a metadata node crashes.
func (s *simulation) applyRemedy(errorText string) {
	s.logf("the operator reads: %s", summarizeErrors(errorText))
	stopWorkload := s.startWorkload()
	hasCrashed := false
	crash := s.startTask(func() {
		if s.drawOneIn(4) {
			s.sleepUpTo(drawElement(s, []time.Duration{50 * time.Millisecond, time.Second}))
			target := drawElement(s, s.listMachines(metadataRole))
			s.logf("%s loses power", target)
			hasCrashed = true
			s.cutPower(target)()
		}
	})
	for _, r := range slices.SortedStableFunc(slices.Values(remedies), func(a, b remedy) int { return a.priority - b.priority }) {
		if s.tryRemedy(r, errorText) {
			if hasCrashed && !s.round.appliedRemedies[r.name] && s.round.interruptionCount < maxInterruptionCount {
				s.round.interruptionCount++
				s.round.interruptionTime = harness.GetElapsed()
			}
			s.sleepUpTo(3 * time.Second)
			break
		}
	}
	s.waitForTasks(crash)
	stopWorkload()
	s.forgetVerifiedFiles()
}

func (s *simulation) tryRemedy(r remedy, errorText string) (isApplicable bool) {
	matches := r.pattern.FindAllStringSubmatch(errorText, -1)
	if matches == nil {
		return false
	}
	err := r.apply(s, matches)
	if errors.Is(err, errNotApplicable) {
		return false
	}
	s.logf("the remedy %q returned %.500v", r.name, err)
	if err == nil {
		s.round.appliedRemedies[r.name] = true
		s.monitor.addCount(r.getCountName())
	}
	return true
}

var numberPattern = regexp.MustCompile(`\d[\da-f]*`)

// summarizeErrors omits the lines of text that differ from an earlier one only in their numbers.
func summarizeErrors(text string) string {
	isSeen := map[string]bool{}
	return strings.Join(slices.DeleteFunc(strings.Split(text, "\n"), func(line string) bool {
		template := numberPattern.ReplaceAllString(line, "")
		defer func() { isSeen[template] = true }()
		return isSeen[template]
	}), "\n")
}
