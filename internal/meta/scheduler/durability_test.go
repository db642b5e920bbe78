package scheduler

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

var runsFullSite = flag.Bool("full-site", false, "run the planner on sites of 600 and 2,000 servers")

// getLossProbability returns an upper bound of the probability that six random servers include a copyset.
func (s *site) getLossProbability() float64 {
	const tripleCountInSix = 20
	n := 0.0
	for _, server := range s.Servers() {
		if s.health[server.ID] == Reachable {
			n++
		}
	}
	return tripleCountInSix * float64(s.countCopysets()) / (n * (n - 1) * (n - 2) / 6)
}

func TestDurabilityOfAFullSite(t *testing.T) {
	if !*runsFullSite {
		t.Skip("needs -full-site; see make test-durability")
	}
	for _, hasUnequalSizes := range []bool{false, true} {
		t.Run(fmt.Sprint("unequal=", hasUnequalSizes), func(t *testing.T) {
			t.Parallel()
			s := newSite(t, 600, 30, 12, 6e12)
			s.hasUnequalSizes = hasUnequalSizes
			s.fillVolumes(300_000)
			checkLoss := func(label string) {
				lowest, highest := s.getUtilizationRange()
				t.Logf("%s: %d copysets, loss probability %.3f%%, disks %.0f to %.0f%% full, %d moves", label, s.countCopysets(), 100*s.getLossProbability(), 100*lowest, 100*highest, s.moveCount)
				assert.Less(t, s.getLossProbability(), 0.002)
			}
			checkLoss("start")
			// In a year, 2% of the disks and of the servers fail, and the servers and the volumes grow by a fifth.
			for half := range 2 {
				var diskRepair, serverRepair time.Duration
				for range 6 {
					for range 12 {
						diskRepair = max(diskRepair, s.replaceDisk())
					}
					serverRepair = max(serverRepair, s.replaceServer())
					s.fillVolumes(5000)
				}
				t.Logf("slowest repair of a disk %v, of a server %v", diskRepair, serverRepair)
				assert.Less(t, diskRepair, time.Hour)
				checkLoss("six months of repairs, without background moves")
				for index := range 60 {
					s.addServer(s.rackCount + siteZoneCount*half + index%siteZoneCount)
				}
				s.createVolumes(0)
				s.runMoves()
				checkLoss("three more racks, and background moves")
			}
		})
	}
}
