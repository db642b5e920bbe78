package simulation

import (
	"regexp"
	"time"
)

// The output of a rebuild names this command.
var _ = register(&remedies, remedy{
	name: "resume compaction", priority: 10, pattern: regexp.MustCompile(`Compaction is paused`),
	apply: func(s *simulation, _ [][]string) error { return s.runAdmin(10*time.Second, "resume compaction") },
})
