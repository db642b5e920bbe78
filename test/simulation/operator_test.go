package simulation

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"github.com/mosaic-lens/smalti/internal/command/cli"
	"github.com/mosaic-lens/smalti/internal/process/config"
)

// operatorDelay is how long an error lasts before the operator acts on it.
const operatorDelay = 15 * time.Second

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

// applyRemedy applies at most one of the remedies that errorText names.
func (s *simulation) applyRemedy(errorText string) {
	s.logf("the operator reads: %.1500s", errorText)
	for _, r := range slices.SortedStableFunc(slices.Values(remedies), func(a, b remedy) int { return a.priority - b.priority }) {
		matches := r.pattern.FindAllStringSubmatch(errorText, -1)
		if matches == nil {
			continue
		}
		err := r.apply(s, matches)
		s.logf("remedy %q returned %v", r.name, err)
		if err == nil {
			s.monitor.addCount(r.getCountName())
			return
		}
	}
}
