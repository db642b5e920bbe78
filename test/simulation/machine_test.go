package simulation

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/process/node"
	"github.com/mosaic-lens/smalti/test/simulation/harness"
)

type role string

const (
	metadataRole role = "metadata"
	volumeRole   role = "volume"
	gatewayRole  role = "gateway"
)

var storageRoles = []role{metadataRole, volumeRole}

// supervisorDelay is the time after which a process that has exited is started again.
const supervisorDelay = 2 * time.Second

// machine runs one node. Faults overlap, so it counts those that keep it stopped.
type machine struct {
	address    string
	role       role
	zone, rack string
	disks      []*disk
	newService func(system vfs.FS, directories []string, environment node.Environment) (node.Service, error)

	endpoint    *harness.Endpoint
	process     *process // The last one, if the machine is stopped.
	stopCount   int
	clockOffset time.Duration
}

func (m *machine) String() string { return m.address }

// process is a node and its supervisor, from a start of the machine to the next stop.
type process struct {
	*harness.Process
	terminate  context.CancelFunc
	exited     chan struct{}
	pauseCount int
	// lastPauseTime is the last start or end of a pause, or the time of the crash.
	lastPauseTime time.Duration
	// exitError is why the node last exited by itself.
	exitError atomic.Pointer[error]
}

func (p *process) addPauseCount(delta int) {
	p.pauseCount, p.lastPauseTime = p.pauseCount+delta, harness.GetElapsed()
	p.SetPaused(p.pauseCount > 0)
}

// addMachine starts m.
func (s *simulation) addMachine(m *machine) {
	m.endpoint = s.network.Listen(m.address)
	s.machines = append(s.machines, m)
	s.startProcess(m)
}

func (s *simulation) startProcess(m *machine) {
	var devices []*vfs.Memory
	for _, d := range m.disks {
		d.attach(&s.monitor, m)
		devices = append(devices, d.device)
	}
	system, directories := harness.MountDisks(devices)
	config := &node.Config{ProcessConfig: node.ProcessConfig{MaxConnections: 10000, ShutdownTimeout: 5 * time.Second}}
	if m.role != gatewayRole {
		config.ClusterID, config.Address, config.Metadata = clusterID, m.address, s.metadataAddresses
	}
	ctx, cancel := context.WithCancel(context.Background())
	p, endpoint := &process{Process: harness.NewProcess(), terminate: cancel, exited: make(chan struct{})}, m.endpoint.NewSuccessor()
	m.process, m.endpoint = p, endpoint
	p.SetClockOffset(int64(m.clockOffset))
	logger := slog.New(logHandler{simulation: s, source: m})
	runNode := func() error {
		var metrics prometheus.Gatherers
		defer func() { s.monitor.recordMetrics(metrics) }()
		return (&node.Node{Config: config, Logger: logger, AuditOutput: &s.audit, Listen: endpoint.OpenListener, NewService: func(environment node.Environment) (node.Service, error) {
			// These two read the real process.
			environment.Metrics.Unregister(collectors.NewGoCollector())
			environment.Metrics.Unregister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
			metrics = append(metrics, environment.Gatherer)
			return m.newService(system, directories, environment)
		}}).Run(ctx)
	}
	s.processes.Go(func() {
		defer close(p.exited)
		p.Enter()
		for ctx.Err() == nil {
			if err := runNode(); ctx.Err() == nil && !errors.Is(err, node.ErrRestart) {
				logger.Error("the process has exited", "error", err)
				p.exitError.Store(&err)
				for _, device := range devices {
					device.Crash(vfs.KeepUnsynced)
				}
				async.Sleep(ctx, supervisorDelay)
			}
		}
	})
}

// crashMachines kills the processes at one instant. A machine starts again once each of its crashes has been undone by restart.
func (s *simulation) crashMachines(mode vfs.CrashMode, machines ...*machine) (restart func()) {
	for _, m := range machines {
		m.stopCount++
		_ = m.endpoint.Close()
	}
	for _, m := range machines {
		// A goroutine cannot be killed. The process shuts down on the original devices, without a network.
		for _, d := range m.disks {
			d.device = d.copyDevice(mode)
		}
		m.process.terminate()
		m.process.addPauseCount(-m.process.pauseCount)
	}
	return func() {
		for _, m := range machines {
			if m.stopCount--; m.stopCount == 0 {
				s.startProcess(m)
			}
		}
	}
}

// cutPower is crashMachines with lost or torn writes, and without the resets from which peers learn of a crash.
func (s *simulation) cutPower(machines ...*machine) (restorePower func()) {
	restoreLinks := s.cutLinks(machines, append(slices.Clone(s.machines), s.application))
	restart := s.crashMachines(drawElement(s, []vfs.CrashMode{vfs.DropUnsynced, vfs.TearUnsynced}), machines...)
	return func() {
		restoreLinks()
		restart()
	}
}

// cutLinks blocks what sources send to targets.
func (s *simulation) cutLinks(sources, targets []*machine) (restore func()) {
	var restores []func()
	for _, source := range sources {
		for _, target := range targets {
			if source != target {
				restores = append(restores, s.network.CutOneWay(source.endpoint, target.endpoint))
			}
		}
	}
	return func() {
		for _, restoreLink := range restores {
			restoreLink()
		}
	}
}
