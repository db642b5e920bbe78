package simulation

import (
	"encoding/json"
	"flag"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	firstSeed     = flag.Uint64("first-seed", 1, "the first seed")
	seedCount     = flag.Uint64("seeds", 2, "the number of seeds of TestSeeds")
	roundCount    = flag.Int("rounds", 1, "the number of rounds of a seed")
	simulatedTime = flag.Duration("simulated-time", 0, "add rounds until a seed has simulated this long")
	firstFault    = flag.String("fault", "", "a regular expression; every round has a fault whose name matches")
)

const resultMarker = "RESULT "

// TestSeeds runs on the ordinary runtime too, where a seed does not repeat and has no disaster.
func TestSeeds(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			encoded, err := json.Marshal(runSeed(t, seed, *roundCount, *simulatedTime))
			require.NoError(t, err)
			fmt.Fprintf(t.Output(), "%s%s\n", resultMarker, encoded)
		})
	}
}
