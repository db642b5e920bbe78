package replicaset

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// newCandidates returns serverCount servers on their own hosts in each rack. A rack's name starts with the letter of its zone.
func newCandidates(serverCount int, racks ...string) (candidates []WitnessCandidate) {
	topology := Topology{}
	for _, rack := range racks {
		for number := range serverCount {
			address := fmt.Sprint(rack, "-", number)
			candidates = append(candidates, WitnessCandidate{address, topology.AddServer(uint32(len(candidates)), DomainNames{rack[:1], rack, address})})
		}
	}
	return candidates
}

func TestWitnessesOutlastAnyOneDomain(t *testing.T) {
	for name, test := range map[string]struct {
		candidates []WitnessCandidate
		// A restart outlasts a domain of restartLevel.
		restartLevel Level
	}{
		"three servers":            {newCandidates(3, "a1"), HostLevel},
		"three zones":              {newCandidates(50, "a1", "a2", "b1", "b2", "c1"), ZoneLevel},
		"twelve racks":             {newCandidates(50, "a0", "a1", "a2", "a3", "a4", "a5", "a6", "a7", "a8", "a9", "b0", "b1"), RackLevel},
		"two racks":                {newCandidates(50, "a1", "a2"), HostLevel},
		"three racks in two zones": {newCandidates(50, "a1", "a2", "b1"), HostLevel},
	} {
		t.Run(name, func(t *testing.T) {
			witnesses := SelectWitnesses(test.candidates)
			require.Len(t, witnesses, min(len(test.candidates), maxWitnessCount))
			require.Equal(t, 2, witnesses.GetQuorum())
			for level := range levelCount {
				for _, failed := range test.candidates {
					var silent, running []string
					for _, candidate := range test.candidates {
						if candidate.Domains.Numbers[level] == failed.Domains.Numbers[level] {
							silent = append(silent, candidate.Address)
						} else {
							running = append(running, candidate.Address)
						}
					}
					require.True(t, len(running) == 0 || witnesses.HasQuorum(running), "a write without the %v of %s", level, failed.Address)
					require.False(t, level >= test.restartLevel && witnesses.MayHideWrite(silent), "a restart without the %v of %s", level, failed.Address)
				}
			}
			reversed := slices.Clone(test.candidates)
			slices.Reverse(reversed)
			require.Equal(t, witnesses, SelectWitnesses(reversed))
		})
	}
}

func TestRestartNeedsAWitnessOfEveryWrite(t *testing.T) {
	for _, candidates := range [][]WitnessCandidate{newCandidates(2, "a1"), newCandidates(4, "a1"), newCandidates(2, "a1", "b1", "c1")} {
		witnesses := SelectWitnesses(candidates)
		selectAddresses := func(mask int) (addresses []string) {
			for index, candidate := range candidates {
				if mask>>index&1 == 1 {
					addresses = append(addresses, candidate.Address)
				}
			}
			return addresses
		}
		for synced := range 1 << len(candidates) {
			for silent := range 1 << len(candidates) {
				if witnesses.HasQuorum(selectAddresses(synced)) && !witnesses.MayHideWrite(selectAddresses(silent)) {
					require.NotZero(t, synced&^silent, "synced %v, silent %v", selectAddresses(synced), selectAddresses(silent))
				}
			}
		}
	}
}

func TestFewerThanTwoWitnessesBlockNothing(t *testing.T) {
	for serverCount := range 2 {
		witnesses := SelectWitnesses(newCandidates(serverCount, "a1"))
		require.True(t, witnesses.HasQuorum(nil))
		require.False(t, witnesses.MayHideWrite(witnesses.ListAddresses()))
	}
}
