package simulation

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/test/simulation/harness"
)

// outageReadLease outlasts the outage of the invariant "Outage reads".
const outageReadLease = 4 * repairGracePeriod

// getOutageReadLease returns outageReadLease in one of four seeds with outage reads, and otherwise 0.
func (s *simulation) getOutageReadLease() time.Duration {
	if !harness.IsDeterministic || !s.hasOutageReads() || rand.New(rand.NewPCG(s.seed, 624)).IntN(4) != 0 {
		return 0
	}
	return outageReadLease
}

// Every replica can coordinate deletes again, so that the next round's tolerated faults delay none.
var _ = register(&invariants, invariant{name: "Fenced predecessors", checkConverged: func(s *simulation) error {
	if s.getOutageReadLease() == 0 {
		return nil
	}
	for _, m := range s.listMachines(volumeRole) {
		a := newAnswer("metrics", m.address, nil)
		if metrics := s.sendHTTP(a, http.MethodGet, "metrics", nil); a.isSuccess() && !strings.Contains(string(metrics), "\nsmalti_volume_unfenced_replicas 0\n") {
			return fmt.Errorf("%s has replicas that wait for the outage-read-lease of their predecessors", m)
		}
	}
	return nil
}})

// deleteAfterFalseConfirmation deletes files at clones while originals still run without the log, and then reads them at originals.
// Meanwhile those may be paused, and either their wall clocks may be set back, or their monotonic clocks may stop during the pause.
func (s *simulation) deleteAfterFalseConfirmation(files []*file, originals, clones []*machine) {
	if members, err := callMetadata(s, protocol.Members, new(protocol.Empty)); err != nil || version.Cluster(members.ClusterVersion) < version.Cluster5 {
		return
	}
	pauseCount, clockStep := s.random.IntN(2), drawElement(s, []time.Duration{0, -outageReadLease, -4 * outageReadLease})
	isSuspended, startTime := pauseCount > 0 && clockStep == 0 && !s.drawOneIn(4), harness.GetElapsed()
	s.logf("%v are confirmed as stopped; pauses: %d, clock step: %v, suspended: %t", originals, pauseCount, clockStep, isSuspended)
	for _, m := range originals {
		m.process.SetClockOffset(int64(m.clockOffset + clockStep))
		m.process.addPauseCount(pauseCount)
	}
	_ = s.runAdmin(10*time.Second, "confirm-stopped %s", strings.Trim(fmt.Sprint(originals), "[]")) // A refusal repeats it.
	s.deleteWithConfirmation(files, clones)
	for _, m := range originals {
		if isSuspended {
			m.process.ShiftMonotonicClock(int64(startTime - harness.GetElapsed()))
		}
		m.process.addPauseCount(-pauseCount)
	}
	for _, f := range files {
		for _, original := range originals {
			s.readFile(f, original.address)
		}
	}
	s.monitor.addCount("deletes after a false confirm-stopped")
}
