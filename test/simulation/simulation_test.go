package simulation

import (
	"flag"
	"fmt"
	"hash"
	"hash/fnv"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/mosaic-lens/smalti/test/simulation/harness"
)

var (
	showsLogs    = flag.Bool("logs", false, "print the logs of the nodes")
	showsAnswers = flag.Bool("answers", false, "print every answer")
)

// simulation is one run of a seed.
type simulation struct {
	t    *testing.T
	seed uint64
	// tasks has every goroutine of the simulation, apart from those of the nodes.
	tasks   sync.WaitGroup
	monitor monitor
	audit   auditLog

	// mutex guards all that follows. A task holds it except in runUnlocked.
	mutex  sync.Mutex
	random *rand.Rand
	cluster
	fileSet
	collections collectionSet
	backups     backupSet
	round       *round
	// maxSeverity is that of all rounds so far.
	maxSeverity severity
	// maxOutageDuration is the total duration of the finished rounds that were not tolerated.
	maxOutageDuration time.Duration
	old               *oldCluster // nil before the first import.
	// trace digests every answer and fault with its time.
	trace     hash.Hash64
	hasFailed bool
}

// result is what the process of a seed reports to a campaign.
type result struct {
	Trace    uint64
	Duration time.Duration
	Counts   map[string]int
}

// maxIdleDuration lets the slow timers of the nodes expire between the rounds of a long run.
const maxIdleDuration = 2 * time.Hour

// runSeed runs roundCount rounds, and then more, between idle periods, until minDuration has passed.
func runSeed(t *testing.T, seed uint64, roundCount int, minDuration time.Duration) (outcome result) {
	t.Chdir(t.TempDir())            // For the files of admin commands.
	t.Setenv("TMPDIR", t.TempDir()) // Two runs of a seed draw the same temporary names.
	harness.RunBubble(t, seed, func(t *testing.T) {
		s := &simulation{t: t, seed: seed, random: rand.New(rand.NewPCG(seed, 2)), trace: fnv.New64a()}
		s.monitor.counts, s.filesByKey = map[string]int{}, map[fileKey]*file{}
		s.startTask(func() {
			s.startCluster()
			for index := 0; index < roundCount || harness.GetElapsed() < minDuration; index++ {
				if index >= roundCount {
					s.sleepUpTo(drawElement(s, []time.Duration{time.Second, time.Minute, maxIdleDuration}))
				}
				s.runRound(index)
			}
		})
		s.tasks.Wait()
		s.stopCluster()
		s.restoreLastBackup()
		outcome = result{Trace: s.trace.Sum64(), Duration: harness.GetElapsed(), Counts: s.monitor.counts}
	})
	return outcome
}

// startTask returns a channel that is closed when the task has ended.
func (s *simulation) startTask(task func()) <-chan struct{} {
	done := make(chan struct{})
	s.tasks.Go(func() {
		defer close(done)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		task()
	})
	return done
}

func (s *simulation) waitForTasks(tasks ...<-chan struct{}) {
	for _, done := range tasks {
		s.runUnlocked(func() { <-done })
	}
}

// runUnlocked lets other tasks run while call blocks. It ends the calling task if the seed has failed.
func (s *simulation) runUnlocked(call func()) {
	func() {
		s.mutex.Unlock()
		defer s.mutex.Lock()
		call()
	}()
	if s.hasFailed {
		runtime.Goexit()
	}
}

func (s *simulation) sleep(duration time.Duration) { s.runUnlocked(func() { time.Sleep(duration) }) }

func (s *simulation) sleepUpTo(maxDuration time.Duration) { s.sleep(s.drawDuration(maxDuration)) }

// sleepDuringFault mostly takes seconds, but also less than a failure detector needs, or more than repairGracePeriod.
func (s *simulation) sleepDuringFault() {
	s.sleepUpTo(drawElement(s, []time.Duration{300 * time.Millisecond, 2 * time.Second, 5 * time.Second, 5 * time.Second, 2 * repairGracePeriod}))
}

func (s *simulation) logf(format string, arguments ...any) {
	fmt.Fprintf(io.MultiWriter(s.t.Output(), s.trace), "%.4f %s\n", harness.GetElapsed().Seconds(), fmt.Sprintf(format, arguments...))
}

// failf fails the seed, and ends all tasks.
func (s *simulation) failf(format string, arguments ...any) {
	s.logf(violationMarker+format, arguments...)
	s.t.Fail()
	s.hasFailed = true
	runtime.Goexit()
}

const violationMarker = "VIOLATION "

func (s *simulation) drawOneIn(count int) bool { return s.random.IntN(count) == 0 }

func (s *simulation) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit)))
}

func drawElement[Element any](s *simulation, elements []Element) Element {
	return elements[s.random.IntN(len(elements))]
}

// drawSubset returns up to count elements, in a random order.
func drawSubset[Element any](s *simulation, elements []Element, count int) []Element {
	shuffled := slices.Clone(elements)
	s.random.Shuffle(len(shuffled), func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
	return shuffled[:min(count, len(shuffled))]
}

func filterElements[Element any](elements []Element, isKept func(Element) bool) []Element {
	return slices.DeleteFunc(slices.Clone(elements), func(element Element) bool { return !isKept(element) })
}
