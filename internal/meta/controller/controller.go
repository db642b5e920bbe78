// Package controller runs the scheduler on a metadata node, and serves the
// operator's procedures.
//
// Every node runs a controller; none is elected. They plan at different phases
// of a common period, so each usually sees what the previous one did and has
// nothing left to propose. When two do race, one compare-and-swap fails. A dead
// node only leaves its phase unused.
package controller

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/log/replog"
	"github.com/mosaic-lens/smalti/internal/meta/clock"
	"github.com/mosaic-lens/smalti/internal/meta/commandguard"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/meta/scheduler"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/process/node"
)

const (
	roundPeriod = 250 * time.Millisecond
	// maxStateAge is how far the state of a round may be behind the log. The margin of a seal covers it.
	maxStateAge = time.Second
	// maxVolumesPerRound bounds the work of a round.
	maxVolumesPerRound = 4096
	// maxChangesPerCommand keeps a command under half of replog.MaxCommandSize.
	maxChangesPerCommand = 4096
	// restartDrainRoundCount outlasts the release of the space that the volumes reserve which a
	// restart of a majority has drained. Until then, a lack of space is not reported.
	restartDrainRoundCount = 40
	// rebalanceRoundCount spaces out the planning of a rebalance, which reads
	// the volumes of every overfull disk.
	rebalanceRoundCount = 4
)

// Config describes the controller of one node.
type Config struct {
	NodeIndex, NodeCount int
	Policy               scheduler.Config
	// Commands, unless nil, makes each of an operator's commands take effect once.
	Commands *commandguard.Service
	// ListRequestedRacks, unless nil, returns the racks that this node's assigns have named recently.
	ListRequestedRacks func() []string
	// ListClassDemands, unless nil, returns the classes that are in use.
	ListClassDemands func() []scheduler.ClassDemand
	// ReadClock is needed only for volumes whose files expire, for maintenance and for encodings.
	ReadClock func(context.Context) (clock.Bounds, error)
	// IsReachabilityKnown, unless nil, is false of a server whose reachability is only an estimate.
	IsReachabilityKnown func(server uint32) bool
	// IsIsolated, unless nil, is as in protocol.ServerStatus.
	IsIsolated func(server uint32) bool
	// PingPeers, unless nil, calls that procedure of the volume server at address.
	PingPeers func(ctx context.Context, address string, peers []string) (silentPeers []string, err error)
	// CheckIndexWitnesses, unless nil, fails if the cluster has a name index, and the servers at remainingAddresses include no quorum of its witnesses.
	CheckIndexWitnesses func(ctx context.Context, remainingAddresses []string) error
	// IsAwaitedAsWitness, unless nil, is true of an unreachable server without which the history or a volume stays unconfirmed.
	IsAwaitedAsWitness func(server uint32) bool
	// IsHistoryConfirmed, unless nil, is false from a restart of a majority until the log has its record.
	IsHistoryConfirmed func() bool
	// PersistAllTombstones, unless nil, calls that procedure of a volume server before a drop.
	PersistAllTombstones func(ctx context.Context, address string, request *protocol.GetFileStatesRequest) error
}

// Log is the part of *replog.Log that a controller uses.
type Log interface {
	Propose(ctx context.Context, proposal replog.Proposal) (replog.Result, error)
	Read(ctx context.Context) (*replog.ReadRound, error)
	WaitApplied(ctx context.Context, index uint64) error
}

// Controller turns the state of a cluster into the commands that maintain it.
type Controller struct {
	peers       *rpc.Pool
	config      Config
	state       *metadata.State
	log         Log
	logger      *slog.Logger
	metrics     *metrics
	copysets    *scheduler.CopysetIndex
	health      *healthTracker
	diskFaults  diskFaultTracker
	stalls      *stallTracker
	queue       *queue
	sweep       *sweep
	lag         lagTracker
	totals      totalsCache
	demand      demandTracker
	outOfSpace  atomic.Bool
	collections collectionState
	stripes     stripeTracker
	// creationError, unless nil, is why uploads stop once the writable volumes are full.
	creationError atomic.Pointer[error]
	// restartDrainRounds counts down from restartDrainRoundCount.
	restartDrainRounds atomic.Int64

	// Only Run's goroutine uses the remaining fields.
	roundCount  int
	ages        ageTracker
	failures    compactionFailures
	drops       dropChecks
	retired     *retiredChecks
	lastRound   roundInputs
	leaseExpiry leaseExpiry
}

// roundInputs are the inputs of a round whose changes no event announces.
type roundInputs struct {
	settings       metadata.Settings
	conditions     scheduler.Conditions
	evacuatedDisks map[uint64]uint32
}

// New returns a controller, and registers the operator's procedures. It adds an
// observer to state, so it must be called before log runs. isReachable reports
// whether a volume server has sent a heartbeat recently.
func New(config Config, state *metadata.State, log Log, isReachable func(server uint32) bool, environment node.Environment) (*Controller, error) {
	var err error
	if config.Policy, err = config.Policy.Resolve(); err != nil {
		return nil, err
	}
	if config.IsReachabilityKnown == nil {
		config.IsReachabilityKnown = func(uint32) bool { return true }
	}
	c := &Controller{
		config: config, state: state, log: log, logger: environment.Logger, copysets: scheduler.NewCopysetIndex(state),
		health: newHealthTracker(isReachable, config.Policy.RepairGracePeriod),
		queue:  newQueue(), sweep: newSweep(state), lag: lagTracker{state: state}, ages: make(ageTracker), stalls: newStallTracker(),
		peers: environment.Peers, retired: newRetiredChecks(environment.Peers), failures: make(compactionFailures),
	}
	c.collections.volumesRequested, c.collections.expiries, c.collections.audit = async.NewSignal(), map[uint32]expirySchedule{}, environment.Audit
	c.metrics = newMetrics(environment.Metrics, c)
	c.observeState()
	c.registerProcedures(environment.RPC)
	protocol.ReportSyncedTombstones.Handle(environment.RPC, c.drops.recordReports)
	return c, nil
}

func (c *Controller) observeState() {
	c.state.AddObserver(metadata.Observer{
		VolumeChanged: func(_ uint64, previous, current *metadata.Volume) {
			if previous == nil {
				return
			}
			if previous.State == metadata.Writable && current.State != metadata.Writable {
				if status, found := c.state.GetVolumeStatus(current.ID); found && scheduler.IsFilled(status) && current.Class.IsZero() {
					c.demand.countFill()
				}
				if current.KeepsUncommitted {
					c.restartDrainRounds.Store(restartDrainRoundCount)
				}
			}
			c.queue.add(previous.ID)
		},
		FilesDeleted: func(_ uint64, files *metadata.DeleteFiles) { c.queue.add(files.Volumes...) },
		HeldReported: func(_ uint64, report *metadata.ReportHeld) {
			for _, held := range report.Replicas {
				c.queue.add(held.Volume)
				c.stalls.recordProgress(held.Volume, held.Replica)
			}
			for _, name := range report.CompleteReplicas {
				c.queue.add(name.Volume)
			}
		},
		HeartbeatApplied: func(_ uint64, heartbeat *protocol.HeartbeatRequest) {
			for _, status := range heartbeat.Replicas {
				c.queue.add(status.Volume)
			}
			c.enqueueReclaimRequests(heartbeat)
		},
		Restored: func(uint64) { c.sweep.requestFastPass() },
	})
}

// Run plans rounds until ctx ends, and then returns nil.
func (c *Controller) Run(ctx context.Context) error {
	var sampling sync.WaitGroup
	defer sampling.Wait()
	defer c.drops.calls.Wait()
	sampling.Go(func() { c.lag.run(ctx, c.catchUp) })
	phase := roundPeriod * time.Duration(c.config.NodeIndex) / time.Duration(max(c.config.NodeCount, 1))
	for {
		// The wall clock only staggers the nodes. Skew costs some lost races.
		now := time.Now()
		if !c.waitForRound(ctx, now.Add(-phase).Truncate(roundPeriod).Add(roundPeriod+phase).Sub(now)) {
			return nil
		}
		c.catchUpAndRunRound(ctx)
	}
}

// catchUpAndRunRound plans nothing from a state that may be old. A compare-and-swap would not
// refuse such a plan, because the servers' reports do not change a volume's epoch.
func (c *Controller) catchUpAndRunRound(ctx context.Context) {
	startTime := time.Now()
	if c.catchUp(ctx) != nil {
		return
	}
	if now := time.Now(); now.Sub(startTime) <= maxStateAge {
		c.runRound(ctx, now)
	}
}

// IsOutOfSpace reports whether, in the last round, every volume was full and the
// disks had no room for another, whether or not their servers were reachable.
func (c *Controller) IsOutOfSpace() bool { return c.outOfSpace.Load() }

func (c *Controller) newPlanner() *scheduler.Planner {
	planner := scheduler.NewPlanner(c.config.Policy, c.state, c.copysets, c.health.getHealth, c.diskFaults.getFaultAge, rand.New(rand.NewPCG(rand.Uint64(), 0)))
	planner.SetObservations(func(server uint32) scheduler.Observation {
		return scheduler.Observation{
			Silence: c.health.getSilence(server), IsHealthEstimated: !c.config.IsReachabilityKnown(server), IsStalled: c.stalls.isServerStalled(server),
			IsReplaced: c.health.isReplaced(server), IsReturnExpected: c.isReturnExpected(server), ShardStall: c.stripes.getStall(server),
			IsExcludedFromUploads: c.IsExcludedFromUploads(server),
		}
	})
	planner.SetTime(c.stripes.getTime())
	return planner
}

// runRound plans from the local state, and waits for its proposals so that the
// next round sees them.
func (c *Controller) runRound(ctx context.Context, now time.Time) {
	started := time.Now()
	c.roundCount++
	c.health.update(c.state, now)
	c.health.zones.update(c.state.Servers(), c.health, now)
	c.diskFaults.update(c.state, now)
	c.stalls.startRound(now)
	settings := c.state.Settings()
	if c.lastRound.settings.CompactionPaused && !settings.CompactionPaused || c.lastRound.settings.RepairPaused && !settings.RepairPaused ||
		c.lastRound.settings.EncodingPaused && !settings.EncodingPaused {
		c.sweep.requestFastPass()
	}
	c.lastRound.settings = settings
	planner := c.newPlanner()
	if conditions := planner.GetConditions(); conditions != c.lastRound.conditions {
		c.lastRound.conditions = conditions
		c.sweep.requestFastPass()
	}
	c.assessCapacity(planner)
	var racks []string
	if c.config.ListRequestedRacks != nil {
		racks = c.config.ListRequestedRacks()
	}
	creations := planner.PlanCreations(c.demand.predictFills(now, c.lag.getCatchUpTime()), racks...)
	creations = planner.PlanClassCreations(creations, c.listClassDemands())
	c.enqueueEvacuations(planner)
	groupChanges := c.planGroups(ctx, planner, now)
	changes, completeReplicas := c.planVolumes(ctx, planner, now)
	balanced := false
	if settings.Rebalancing && !settings.RepairPaused && c.roundCount%rebalanceRoundCount == 0 {
		var moves []*metadata.VolumeChange
		moves, balanced = planner.PlanRebalance()
		changes = append(changes, moves[:min(len(moves), maxVolumesPerRound)]...)
	}
	c.metrics.roundDuration.Observe(time.Since(started).Seconds())

	var group sync.WaitGroup
	group.Go(func() { c.reportComplete(ctx, completeReplicas, now) })
	// Replacements exist before the volumes that they replace are drained.
	c.createVolumes(ctx, creations)
	planner.RecordStartedMoves(c.changeGroups(ctx, groupChanges))
	c.changeVolumes(ctx, planner, changes, now)
	c.removeReplacedServers(ctx)
	c.expireFiles(ctx)
	c.expireMaintenance(ctx)
	c.recordSilentDisks(ctx)
	c.lowerOutageReadLease(ctx)
	if balanced {
		// On failure the setting stays, and a later round tries again.
		_, _ = c.log.Propose(ctx, metadata.NewProposal(&metadata.ConfigureCluster{Rebalancing: new(false)}))
	}
	group.Wait()
}

// assessCapacity must precede the planning of new volumes, which reserves their space.
func (c *Controller) assessCapacity(planner *scheduler.Planner) {
	isOutOfSpace := c.restartDrainRounds.Add(-1) < 0 && planner.IsOutOfSpace()
	c.outOfSpace.Store(isOutOfSpace)
	err := planner.CheckCreation()
	c.collections.lacksVolumeSpace.Store(c.restartDrainRounds.Load() < 0 && errors.Is(err, scheduler.ErrNoVolumeSpace) && planner.LacksVolumeSpace())
	// ErrNoVolumeSpace alone is no fault: the reservations of writable volumes may take all the space of a small cluster.
	if isOutOfSpace || errors.Is(err, scheduler.ErrTooFewDomains) {
		c.creationError.Store(&err)
	} else if err := c.state.CheckNextVolumeID(); err != nil {
		c.creationError.Store(&err)
	} else {
		c.creationError.Store(nil)
	}
}

// enqueueEvacuations enqueues the volumes of the disks that have just begun to need it.
func (c *Controller) enqueueEvacuations(planner *scheduler.Planner) {
	evacuated := planner.ListEvacuatedDisks()
	for disk, server := range evacuated {
		if _, known := c.lastRound.evacuatedDisks[disk]; !known {
			c.logger.Warn("moving the replicas off a disk", "server", c.getAddress(server), "disk", formatDisk(disk))
			for _, volume := range c.listServerVolumes(server) {
				c.queue.add(volume.ID)
			}
			c.enqueueShardVolumes(server, disk)
		}
	}
	c.lastRound.evacuatedDisks = evacuated
}

// planVolumes plans the writable volumes, those in the queue, and the next part of the sweep.
func (c *Controller) planVolumes(ctx context.Context, planner *scheduler.Planner, now time.Time) (changes []*metadata.VolumeChange, complete []*metadata.ReplicaName) {
	ids := append(c.queue.take(now, maxVolumesPerRound), c.sweep.advance()...)
	for _, volume := range c.state.WritableVolumes() {
		ids = append(ids, volume.ID)
	}
	slices.SortFunc(ids, c.failures.compareVolumes)
	// The volumes with the fewest copies get the first choice of disks.
	var byAvailableCount [replicaset.VoterCount + 1][]metadata.VolumeStatus
	for _, id := range slices.Compact(ids) {
		if status, found := c.state.GetVolumeStatus(id); found {
			count := min(planner.CountAvailableReplicas(status.Volume), replicaset.VoterCount)
			byAvailableCount[count] = append(byAvailableCount[count], status)
		} else {
			delete(c.ages, id)
			delete(c.failures, id)
			delete(c.retired.emptyTimes, id)
			c.stalls.recordCopies(id, nil)
		}
	}
	for _, statuses := range byAvailableCount {
		for _, status := range statuses {
			c.observeExpiry(status.Volume)
			ages := c.ages.observe(status, now)
			// Before the plan, because progress or the return of a source restarts the stall time.
			c.stalls.recordCopies(status.ID, planner.ListPendingCopies(status))
			ages.Stalls, ages.AccountedReports = c.stalls.getStalls(status.ID), c.stalls.getAccountedReports(status.ID)
			status.Volume = c.excludeRetiredReplicas(ctx, status, now)
			plan := planner.PlanVolume(status, ages)
			c.failures.observe(status, plan, now)
			plan.Changes = c.withholdUnsyncedDrop(ctx, status, plan.Changes, now)
			changes, complete = append(changes, plan.Changes...), append(complete, plan.CompleteReplicas...)
			if plan.RevisitAfter > 0 {
				c.queue.addAt(status.ID, now.Add(plan.RevisitAfter))
			}
		}
	}
	return changes, complete
}

func (c *Controller) createVolumes(ctx context.Context, command *metadata.CreateVolumes) {
	if command == nil {
		return
	}
	for _, volume := range command.Volumes {
		volume.Secret = make([]byte, fileid.SecretSize)
		cryptorand.Read(volume.Secret)
	}
	// The next round plans whatever is still missing.
	if result, err := c.log.Propose(ctx, metadata.NewProposal(command)); err == nil {
		created := result.Value.(metadata.CreateResult)
		c.metrics.countChanges("create", nil, created.CreatedCount)
		c.metrics.countChanges("create", created.Err, len(command.Volumes)-created.CreatedCount)
	}
}

// changeVolumes proposes changes, and plans the volumes of the failed ones again later.
func (c *Controller) changeVolumes(ctx context.Context, planner *scheduler.Planner, changes []*metadata.VolumeChange, now time.Time) {
	drawStripeIDs(changes)
	for batch := range slices.Chunk(changes, maxChangesPerCommand) {
		for index, err := range c.proposeChanges(ctx, planner.NewCommand(batch), false) {
			if err != nil {
				c.queue.addAt(batch[index].Volume, now.Add(roundPeriod))
			}
		}
	}
}

// proposeChanges returns one error for each change.
func (c *Controller) proposeChanges(ctx context.Context, command *metadata.ChangeVolumes, awaitFinality bool) []error {
	changes := command.Changes
	if len(changes) == 0 {
		return nil
	}
	proposal := metadata.NewProposal(command)
	proposal.Background, proposal.AwaitFinality = true, awaitFinality
	result, err := commandguard.Propose(ctx, c.log, proposal)
	if err != nil {
		return slices.Repeat([]error{err}, len(changes))
	}
	results := result.Value.([]error)
	for index, change := range changes {
		c.metrics.countChanges(change.Action.String(), results[index], 1)
		if errors.Is(results[index], metadata.ErrInvalid) {
			c.logger.Warn("volume change was rejected", "volume", change.Volume, "action", change.Action, "error", results[index])
		} else if results[index] == nil {
			c.logStripeChange(change)
		}
	}
	return results
}

func (c *Controller) reportComplete(ctx context.Context, replicas []*metadata.ReplicaName, now time.Time) {
	if len(replicas) == 0 {
		return
	}
	proposal := metadata.NewProposal(&metadata.ReportHeld{CompleteReplicas: replicas})
	proposal.Background = true
	proposal.Validate = func() ([]byte, error) {
		isRetired := func(name *metadata.ReplicaName) bool { return c.state.CheckReplica(name.Volume, name.Replica) != nil }
		if !slices.ContainsFunc(replicas, isRetired) {
			return nil, nil
		}
		return metadata.Encode(&metadata.ReportHeld{CompleteReplicas: slices.DeleteFunc(slices.Clone(replicas), isRetired)}), nil
	}
	if _, err := c.log.Propose(ctx, proposal); err != nil {
		for _, name := range replicas {
			c.queue.addAt(name.Volume, now.Add(roundPeriod))
		}
	}
}
