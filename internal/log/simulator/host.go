package simulator

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/log/replog"
)

const dataDirectory = "/data"

var errInjected = errors.New("injected disk error")

// host is a machine: a disk, and at most one process.
type host struct {
	*simulation
	index   int
	process *process // nil while the node is down

	// cpuTimePerByte is the cost of the consensus messages.
	cpuTimePerByte time.Duration

	disk           *vfs.Memory
	extraDiskDelay time.Duration
	// isDiskDamaged holds from a wipe, corruption or rollback until the node votes again.
	isDiskDamaged bool
	// failureMode is how the host crashes when an injected disk error stops its process.
	failureMode vfs.CrashMode
	isRepaired  bool
}

// startAll bootstraps the cluster.
func (s *simulation) startAll() {
	for index := range s.nodeCount {
		h := &host{simulation: s, index: index, disk: vfs.NewMemory(s.random.Uint64())}
		s.hosts = append(s.hosts, h)
		if err := replog.BootstrapNode(h.newConfig()); err != nil {
			s.failf("bootstrap node %d: %w", index, err)
		}
	}
	for _, h := range s.hosts {
		h.start()
	}
}

func (h *host) newConfig() replog.NodeConfig {
	config := replog.NodeConfig{
		ClusterID: "simulation", NodeIndex: h.index, NodeCount: h.nodeCount, Window: h.window,
		FS: h.disk, Directory: dataDirectory, Limits: h.limits,
	}
	binary.LittleEndian.PutUint64(config.Process[:8], h.random.Uint64())
	binary.LittleEndian.PutUint64(config.Process[8:], h.random.Uint64())
	return config
}

// start starts a process unless one is running. An injected disk error may prevent it.
func (h *host) start() {
	if h.process != nil {
		return
	}
	h.logf("start node %d", h.index)
	p := &process{host: h, startTime: h.now, machine: h.oracle.newMachine(h.index)}
	config, machine := h.newConfig(), replog.StateMachine(p.machine)
	config.KeepsHistory = p.machine.KeepsHistory
	if h.hasLostHistory {
		machine = p.machine.State
	}
	node, err := replog.OpenNode(config, machine, p, 0)
	if err != nil {
		h.handleDiskError(err)
		return
	}
	p.node, h.process = node, p
	p.handleInput(node.Confirm)
}

func (h *host) handleDiskError(err error) {
	if !errors.Is(err, errInjected) {
		h.failf("node %d stopped: %w", h.index, err)
	}
	h.counters["processes stopped by a disk error"]++
	h.crash(h.failureMode)
	if h.isRepaired { // the job failed before the repair, and completed after it
		h.start()
	}
}

// crash ends the process, if there is one, and treats unsynced writes as mode says.
func (h *host) crash(mode vfs.CrashMode) {
	h.logf("crash node %d with mode %d", h.index, mode)
	if h.process != nil {
		h.oracle.checkState(h.process.machine)
		h.process.collectCounters()
		h.process = nil
	}
	h.disk.SetHook(nil)
	h.disk.Crash(mode)
}

func (h *host) pause() {
	if h.process != nil {
		h.process.isPaused = true
	}
}

func (h *host) resume() {
	if p := h.process; p != nil && p.isPaused {
		p.isPaused = false
		for _, input := range p.pausedInputs {
			p.handleInput(input)
		}
		p.pausedInputs = nil
	}
}

// repair removes all faults of the host, except damage to its disk's content.
func (h *host) repair() {
	h.disk.SetHook(nil)
	h.extraDiskDelay, h.isRepaired = 0, true
	h.resume()
	h.start()
}

func (h *host) describe() string {
	if h.process == nil {
		return "down"
	}
	return fmt.Sprintf("paused=%v %+v", h.process.isPaused, h.process.node.Status())
}
