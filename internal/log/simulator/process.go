package simulator

import (
	"time"

	"github.com/mosaic-lens/smalti/internal/log/consensus"
	"github.com/mosaic-lens/smalti/internal/log/replog"
)

const (
	// maxFlushDelay lets several inputs share a Flush.
	maxFlushDelay = 20 * time.Microsecond
	// maxPausedInputs is the backlog at which a paused process loses messages.
	maxPausedInputs = 200
)

// process is one run of a node, and its replog.Driver. Its events are ignored
// once the host has crashed.
type process struct {
	*host
	node      *replog.Node
	machine   *checkedMachine
	startTime time.Duration // the origin of the process's clock

	isPaused     bool
	pausedInputs []func()

	// The process takes no input from a Flush until the CPU time of its messages has passed.
	cpuTime      time.Duration
	isBusy       bool
	queuedInputs []func()

	isFlushScheduled bool
	wakeTime         time.Duration // of the earliest pending timer event
	takeoverCount    uint64
}

func (p *process) isAlive() bool { return p.process == p }

func (p *process) isSocketFull() bool { return len(p.pausedInputs) >= maxPausedInputs }

// handleInput runs input, which may call the node, unless the process is paused
// or dead. A Flush follows.
func (p *process) handleInput(input func()) {
	switch {
	case !p.isAlive():
	case p.isPaused:
		p.pausedInputs = append(p.pausedInputs, input)
	case p.isBusy:
		p.queuedInputs = append(p.queuedInputs, input)
	default:
		p.node.SetTime(p.now - p.startTime)
		input()
		if !p.isFlushScheduled {
			p.isFlushScheduled = true
			p.schedule(p.drawBelow(maxFlushDelay), p.flush)
		}
	}
}

// scheduleInput is handleInput after delay. Callbacks of the node use it, since
// they must not call the node.
func (p *process) scheduleInput(delay time.Duration, input func()) {
	p.schedule(delay, func() { p.handleInput(input) })
}

func (p *process) flush() {
	p.isFlushScheduled = false
	if !p.isAlive() || p.isPaused {
		p.handleInput(func() {})
		return
	}
	p.node.SetTime(p.now - p.startTime)
	deadline, err := p.node.Flush()
	if err != nil {
		p.handleDiskError(err)
		return
	}
	if wakeTime := max(p.startTime+deadline, p.now); p.wakeTime <= p.now || wakeTime < p.wakeTime {
		p.wakeTime = wakeTime
		p.scheduleInput(wakeTime-p.now, func() {})
	}
	if p.isDiskDamaged || p.onTakeover != nil {
		p.observeStatus(p.node.Status().Consensus)
	}
	if p.cpuTime > 0 {
		p.isBusy = true
		p.schedule(p.cpuTime, p.handleQueuedInputs)
	}
}

func (p *process) handleQueuedInputs() {
	inputs := p.queuedInputs
	p.cpuTime, p.isBusy, p.queuedInputs = 0, false, nil
	for _, input := range inputs {
		p.handleInput(input)
	}
}

// chargeMessage adds the CPU time of a message that the process sends or receives.
func (p *process) chargeMessage(data []byte) {
	p.cpuTime += time.Duration(len(data)) * p.cpuTimePerByte
}

// observeStatus informs the fault injector.
func (p *process) observeStatus(status consensus.Status) {
	if status.Phase == consensus.PhaseVoting && status.Lanes[p.index].Disk.Position > 0 {
		p.isDiskDamaged = false
	}
	if count := status.Counters.Revocations + status.Counters.Rejoins; count > p.takeoverCount {
		p.takeoverCount = count
		if p.onTakeover != nil {
			p.onTakeover(p.host)
		}
	}
}

// Send implements replog.Driver.
func (p *process) Send(message *consensus.Message) {
	data := message.AppendTo(make([]byte, 0, 256))
	p.chargeMessage(data)
	p.network.transmit(p.index, int(message.To), func(receiver *process) {
		receiver.chargeMessage(data)
		message, err := consensus.DecodeMessage(data)
		if err == nil {
			err = receiver.node.Receive(message)
		}
		receiver.requireValidMessage(err)
	})
}

// SendTransfer implements replog.Driver.
func (p *process) SendTransfer(peer int, message *replog.TransferMessage) {
	data, err := message.MarshalVT()
	p.requireValidMessage(err)
	p.network.transmit(p.index, peer, func(receiver *process) {
		message := new(replog.TransferMessage)
		err := message.UnmarshalVT(data)
		if err == nil {
			err = receiver.node.ReceiveTransfer(p.index, message)
		}
		receiver.requireValidMessage(err)
	})
}

func (p *process) requireValidMessage(err error) {
	if err != nil {
		p.failf("node %d has an invalid message: %w", p.index, err)
	}
}

// StartJob implements replog.Driver. The disk does the work at a random time
// within the job's latency, even while the process is paused.
func (p *process) StartJob(job *replog.Job) {
	latency := p.drawAround(p.diskLatency + p.extraDiskDelay)
	workDelay := p.drawBelow(latency)
	isWitness := job.Kind == replog.JobCommit && p.backup.isOutdatedAt(p)
	backup := p.backup
	p.schedule(workDelay, func() {
		if !p.isAlive() {
			return
		}
		job.Run()
		p.scheduleInput(latency-workDelay, func() {
			p.node.Complete(job)
			if isWitness {
				p.scheduleInput(2*maxFlushDelay, func() { backup.addWitness(p) })
			}
		})
	})
}

// collectCounters is called once, at the end of the process or of the run.
func (p *process) collectCounters() {
	p.requireNoHalt()
	status := p.node.Status()
	core, node := status.Consensus.Counters, status.Counters
	p.counters.Add(Counters{
		"lanes revoked":                   core.Revocations,
		"skips chosen by a proxy":         core.ProxySkips,
		"lanes rejoined":                  core.Rejoins,
		"batches recovered by a takeover": core.RecoveredBatches,
		"batches that lost their slot":    core.LostProposals,
		"batches hidden by a snapshot":    core.UnknownProposals,
		"read rounds hedged":              core.HedgedReads,
		"entries fetched":                 core.FetchedEntries,
		"snapshots installed":             core.SnapshotsInstalled,
		"rollbacks detected":              core.RollbacksDetected,
		"disks recovered":                 core.DisksRecovered,
		"superseded votes discarded":      core.SupersededVotes,
		"commands acknowledged":           node.Commands,
		"commands proposed again":         node.Reproposals,
		"snapshots written":               node.Snapshots,
		"corrupt disks detected":          node.DiscardedDisks,
	})
}
