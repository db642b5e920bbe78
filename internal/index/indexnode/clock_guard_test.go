package indexnode

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestClockStepEntersTheLogOnlyWithWitnesses(t *testing.T) {
	const year = 365 * 24 * time.Hour
	origin := time.Unix(1_800_000_000, 0)
	// The durations are relative to origin. The witnesses do not answer if their time is 0, and an expected time of 0 is a refusal.
	type step struct{ monotonic, wall, logTime, witnessTime, expected time.Duration }
	first := step{time.Second, time.Second, 0, 0, time.Second}
	for name, steps := range map[string][]step{
		"a wrong step is ignored until its correction": {
			first, {2 * time.Second, year, time.Second, 2 * time.Second, 2 * time.Second},
			{time.Hour, year, time.Hour, time.Hour, time.Hour}, {2 * time.Hour, 2 * time.Hour, time.Hour, 0, 2 * time.Hour},
		},
		"a backward step is ignored":                 {first, {time.Hour, -year, time.Second, time.Hour, time.Hour}},
		"a backward correction counts":               {first, {2 * time.Second, -year, time.Second, -year, -year}},
		"a suspension counts":                        {first, {2 * time.Second, time.Hour, time.Second, time.Hour, time.Hour}},
		"a step without an answer is refused":        {first, {2 * time.Second, time.Hour, time.Second, 0, 0}},
		"an outage of the peers needs no witness":    {first, {time.Hour, time.Hour, time.Second, 0, time.Hour}},
		"a start after an outage counts":             {{time.Second, time.Hour, 0, time.Hour, time.Hour}},
		"a start permits witnesses that are behind":  {{time.Second, 65 * time.Second, 0, -230 * time.Second, 65 * time.Second}},
		"a start permits witnesses that are ahead":   {{time.Second, time.Second, time.Hour, 5 * time.Minute, time.Second}},
		"a start refuses a skew over the limit":      {{time.Second, time.Hour, 0, 54 * time.Minute, 0}},
		"a suspension counts with skewed witnesses":  {first, {2 * time.Second, time.Hour, time.Second, 56 * time.Minute, time.Hour}},
		"a wrong step of 3 minutes is ignored":       {first, {2 * time.Second, 3 * time.Minute, time.Second, 2 * time.Second, 2 * time.Second}},
		"a start with a wrong clock reports nothing": {{time.Second, year, 0, time.Second, 0}, {2 * time.Second, 2 * time.Second, 0, 0, 2 * time.Second}},
	} {
		var guard clockGuard
		for index, s := range steps {
			reported, err := guard.chooseTime(t.Context(), clockReading{origin.Add(s.wall), s.monotonic}, origin.Add(s.logTime),
				func(_ context.Context, minTime time.Time) (bool, error) {
					if s.witnessTime == 0 {
						return false, errors.New("no answer")
					}
					return !origin.Add(s.witnessTime).Before(minTime), nil
				})
			require.Equal(t, s.expected == 0, err != nil, "%s, step %d: %v", name, index, err)
			if err == nil {
				require.Equal(t, s.expected, reported.Sub(origin), "%s, step %d", name, index)
			}
		}
	}
}

func TestVolumeServersOfAnEarlierReleaseRefuteNoClock(t *testing.T) {
	now := clockReading{time.Unix(1_800_000_000, 0), time.Second}
	for _, logTimeLead := range []time.Duration{time.Hour, -time.Hour} {
		var guard clockGuard
		reported, err := guard.chooseTime(t.Context(), now, now.wall.Add(logTimeLead),
			func(context.Context, time.Time) (bool, error) { return false, ErrClocksUnsupported })
		require.NoError(t, err)
		require.Equal(t, now.wall, reported)
	}
}
