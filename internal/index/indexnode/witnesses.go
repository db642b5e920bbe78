package indexnode

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/index/schema"
	"github.com/mosaic-lens/smalti/internal/log/history"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// A node answers a write once a quorum of replicaset.Witnesses has synced the log's position. Unlike a file of
// the archive, that position is overwritten in place, needs no commit, and outlasts a rebuild of the metadata.

const (
	// maxPublicationCount bounds the positions that a node sends at once. The writes that commit meanwhile share the next one.
	maxPublicationCount = 4
	// witnessHedgeDelay is the time after which a position goes to all witnesses.
	witnessHedgeDelay = timeouts.Ping
	// witnessListInterval is how soon a node follows a change of the witnesses.
	witnessListInterval = 2 * time.Second
	witnessDescription  = "a volume server"
)

// Witnesses are the volume servers, each of which has a history.PositionRegister.
type Witnesses interface {
	// ListAddresses returns all volume servers.
	ListAddresses(context.Context) ([]string, error)
	// ListWitnesses is linearizable. It returns the witnesses of new writes, and those that a restart must consult too, if any.
	ListWitnesses(context.Context) (current, former replicaset.Witnesses, _ error)
	// ExchangePosition calls history.PositionRegister.Exchange at address. A result in the era of offered is durable.
	ExchangePosition(ctx context.Context, address string, offered *history.Position, replacedEra uint64) (*history.Position, error)
}

// positionPublisher is the state of waitForWitnesses.
type positionPublisher struct {
	// rounds has the callbacks of the writes that wait.
	rounds async.Coalescer[[]func(struct{}, error)]
	// witnesses is nil until the first listing. It stays in use while the metadata is unavailable.
	witnesses atomic.Pointer[replicaset.Witnesses]
	// lastQuorum has the addresses that were the first to sync the last position. It is nil before that.
	lastQuorum atomic.Pointer[[]string]
}

func (r *replica) refreshWitnesses(ctx context.Context) (current, former replicaset.Witnesses, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeouts.Request)
	defer cancel()
	current, former, err = r.node.config.Witnesses.ListWitnesses(ctx)
	if err != nil {
		return nil, nil, rpc.Errorf(rpc.Unavailable, "list the volume servers that witness the index: %v", err)
	}
	r.publisher.witnesses.Store(&current)
	return current, former, nil
}

func (r *replica) refreshWitnessesPeriodically(ctx context.Context) error {
	for isRunning := true; isRunning; isRunning = async.SleepUntilTick(ctx, witnessListInterval) {
		_, _, _ = r.refreshWitnesses(ctx) // A write that lacks a list repeats this, and reports the error.
	}
	return nil
}

// compareWithWitnesses halts the node, and fails, if the log lacks the position of a volume server. It also
// fails while the silent witnesses can be the only ones with a position.
func (r *replica) compareWithWitnesses(ctx context.Context) error {
	servers := r.node.config.Witnesses
	if servers == nil || r.log.History().GetPosition() == nil { // No position is that of a new or restored index.
		return nil
	}
	current, former, err := r.refreshWitnesses(ctx)
	if err != nil {
		return err
	}
	callCtx, cancel := context.WithTimeout(ctx, timeouts.Request)
	defer cancel()
	addresses, err := servers.ListAddresses(callCtx) // Any server may have been a witness.
	if err != nil {
		return fmt.Errorf("list the volume servers: %w", err)
	}
	addresses = slices.Compact(slices.Sorted(slices.Values(slices.Concat(addresses, current.ListAddresses(), former.ListAddresses()))))
	callCtx, cancel = context.WithTimeout(ctx, timeouts.Request)
	defer cancel()
	positions, failures := make([]*history.Position, len(addresses)), make([]error, len(addresses))
	var calls sync.WaitGroup
	for index, address := range addresses {
		calls.Go(func() { positions[index], failures[index] = servers.ExchangePosition(callCtx, address, nil, 0) })
	}
	calls.Wait()
	var silentAddresses []string
	for index, address := range addresses {
		if err := r.checkWitnessedPosition(ctx, witnessDescription, positions[index]); err != nil {
			return err
		}
		_, isCurrent := current[address]
		if _, isFormer := former[address]; (isCurrent || isFormer) && failures[index] != nil {
			silentAddresses = append(silentAddresses, address)
		}
	}
	if current.MayHideWrite(silentAddresses) || former.MayHideWrite(silentAddresses) {
		return fmt.Errorf(`only the volume servers %s may know its last writes, and they do not answer or are still opening a disk; `+
			`start them, and "umount --lazy" a disk that hangs; if they are lost, run "smalti admin drain SERVER --no-wait"; if that has no target, declare their loss (docs/loss.md)`,
			strings.Join(silentAddresses, " "))
	}
	return nil
}

// needsWitnesses is false for the operations that matter only while their sender runs, which witnesses the log itself.
func needsWitnesses(operation *schema.Operation) bool {
	switch operation.GetKind().(type) {
	case *schema.Operation_ClaimFiles, *schema.Operation_ReleaseFiles,
		*schema.Operation_AcquireHold, *schema.Operation_RenewHold, *schema.Operation_ReleaseHold:
		return false
	}
	return true
}

// waitForWitnesses returns nil once a quorum of the witnesses has synced a position that includes all applied commands.
func (r *replica) waitForWitnesses(ctx context.Context) error {
	if r.node.config.Witnesses == nil {
		return nil
	}
	_, err := async.Await(ctx, func(done func(struct{}, error)) {
		r.publisher.rounds.Join(func(waiters *[]func(struct{}, error)) { *waiters = append(*waiters, done) })
	})
	return err
}

// startPublisher must precede waitForWitnesses, which fails once ctx has ended.
func (r *replica) startPublisher(ctx context.Context) {
	r.publisher.rounds.MaxInFlight = maxPublicationCount
	r.publisher.rounds.Process = func(waiters *[]func(struct{}, error)) {
		err := r.publishPosition(ctx)
		for _, done := range *waiters {
			done(struct{}{}, err)
		}
	}
}

// orderWitnesses returns the witnesses to call at once, which are in different domains, and the others.
func (p *positionPublisher) orderWitnesses(witnesses replicaset.Witnesses) (initial, remaining []string) {
	addresses := witnesses.ListAddresses()
	if last := p.lastQuorum.Load(); last != nil {
		addresses = slices.Concat(*last, addresses)
	}
	for _, address := range addresses {
		domain, isWitness := witnesses[address]
		switch {
		case !isWitness || slices.Contains(initial, address) || slices.Contains(remaining, address):
		case len(initial) < replicaset.WitnessDomainCount && !slices.ContainsFunc(initial, func(other string) bool { return witnesses[other] == domain }):
			initial = append(initial, address)
		default:
			remaining = append(remaining, address)
		}
	}
	return initial, remaining
}

func (r *replica) getWitnesses(ctx context.Context) (replicaset.Witnesses, error) {
	if listed := r.publisher.witnesses.Load(); listed != nil {
		return *listed, nil
	}
	current, _, err := r.refreshWitnesses(ctx)
	return current, err
}

func (r *replica) publishPosition(ctx context.Context) error {
	witnesses, err := r.getWitnesses(ctx)
	if err != nil || witnesses.GetQuorum() == 0 {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, slowSyncTimeout)
	defer cancel()
	type outcome struct {
		address string
		err     error
	}
	outcomes := make(chan outcome, len(witnesses))
	var synced, unfailed, failures []string
	startOffers := func(addresses []string) {
		for _, address := range addresses {
			unfailed = append(unfailed, address)
			go func() { outcomes <- outcome{address, r.offerPosition(ctx, address)} }()
		}
	}
	initial, remaining := r.publisher.orderWitnesses(witnesses)
	startOffers(initial)
	for hedge := time.After(witnessHedgeDelay); !witnesses.HasQuorum(synced); {
		isHedgeDue := false
		select {
		case <-hedge:
			isHedgeDue = true
		case result := <-outcomes: // Each offer ends with ctx.
			if result.err == nil {
				synced = append(synced, result.address)
				break
			}
			unfailed = slices.DeleteFunc(unfailed, func(address string) bool { return address == result.address })
			failures = append(failures, fmt.Sprintf("%s: %v", result.address, result.err))
		}
		if isHedgeDue || !witnesses.HasQuorum(unfailed) {
			startOffers(remaining)
			remaining = nil
		}
		if !witnesses.HasQuorum(unfailed) {
			return rpc.Errorf(rpc.Unavailable, "the command is committed, but its answer needs volume servers in %d failure domains to sync its position (%s)",
				witnesses.GetQuorum(), strings.Join(failures, "; "))
		}
	}
	r.publisher.lastQuorum.Store(&synced)
	return nil
}

// offerPosition replaces the position of another era only after the log has been found to contain it.
func (r *replica) offerPosition(ctx context.Context, address string) error {
	var replacedEra uint64
	for range 3 { // Other nodes may change the era of the witness between two calls.
		offered := r.log.History().GetPosition()
		stored, err := r.node.config.Witnesses.ExchangePosition(ctx, address, offered, replacedEra)
		if err != nil || stored.GetEra() == offered.GetEra() {
			return err
		}
		if err := r.checkWitnessedPosition(ctx, witnessDescription, stored); err != nil {
			return err
		}
		replacedEra = stored.GetEra()
	}
	return errors.New("the era of the witness keeps changing")
}
