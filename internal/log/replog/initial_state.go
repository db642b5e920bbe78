package replog

import "github.com/mosaic-lens/smalti/internal/log/history"

// SeedHistory returns a Config.InitialState whose history depends on seed. Nodes that were given
// different seeds halt when they meet, instead of applying one log to different states.
func SeedHistory(state Changes, seed uint64) Changes {
	record, _ := (&history.Record{Digest: seed}).MarshalVT() // Generated proto3 code does not fail.
	return changesWithHistory{state, record}
}
