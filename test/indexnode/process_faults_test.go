package indexnode

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// processFault returns once its victims run again.
type processFault struct {
	name   string
	inject func(t *testing.T, processes []*process)
}

var minorityFaults = []processFault{
	{"pause", func(t *testing.T, processes []*process) {
		require.NoError(t, processes[0].command.Process.Signal(syscall.SIGSTOP))
		time.Sleep(2 * time.Second)
		require.NoError(t, processes[0].command.Process.Signal(syscall.SIGCONT))
	}},
	{"kill", func(_ *testing.T, processes []*process) {
		processes[1].killNode()
		time.Sleep(time.Second)
		processes[1].startNode()
	}},
	{"wipe", func(t *testing.T, processes []*process) {
		for _, p := range processes {
			waitUntil(t, "the journals are trimmed", func() bool { return p.getStatus().FirstJournalSequence > 1 })
		}
		victim := processes[2]
		victim.killNode()
		require.NoError(t, os.RemoveAll(victim.config.Directory))
		victim.startNode()
		waitUntil(t, "a checkpoint is copied", func() bool { return victim.getStatus().CopiedCheckpointCount > 0 })
	}},
}

func restartAll(_ *testing.T, processes []*process) {
	for _, p := range processes {
		p.killNode()
	}
	for _, p := range processes {
		p.startNode()
	}
}

func TestProcessFaults(t *testing.T) {
	limits := smallLimits
	limits.JournalBytes = 128 << 10
	processes, c := startProcesses(t, limits)
	w := startWorkload(t, c, 5*time.Millisecond)
	for _, fault := range append(minorityFaults, processFault{"restart of all", restartAll}) {
		fault.inject(t, processes)
		for _, p := range processes {
			p.waitUntilServing()
		}
		t.Logf("%s: the longest operation took %v", fault.name, w.takeMaxLatency())
	}
	w.stopAndVerify()
}
