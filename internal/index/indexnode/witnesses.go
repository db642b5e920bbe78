package indexnode

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/log/history"
)

// After each write, and without delaying its reply, a node sends the log's position to witnessCount volume servers.
// Unlike a file of the archive, that position is overwritten in place, needs no commit, and outlasts a rebuild of the metadata.

const (
	witnessCount = 3
	// minPublishInterval bounds the calls of one node to one witness.
	minPublishInterval = 50 * time.Millisecond
	// publishRetryInterval follows the failure of every witness of a group.
	publishRetryInterval = time.Second
	// witnessListLifetime is the time after which a node lists the witnesses again, and returns to the one that all nodes prefer.
	witnessListLifetime = time.Minute
	witnessDescription  = "a volume server"
)

// Witnesses are the volume servers, each of which has a history.PositionRegister.
type Witnesses interface {
	// ListAddresses returns the same order to all nodes.
	ListAddresses(context.Context) ([]string, error)
	// ExchangePosition calls history.PositionRegister.Exchange at address.
	ExchangePosition(ctx context.Context, address string, offered *history.Position, replacedEra uint64) (*history.Position, error)
}

// compareWithWitnesses halts the node, and fails, if the log lacks the position of a witness. It does not require
// an answer: any witness may be lost, and one that returns presents its position at the next write.
func (r *replica) compareWithWitnesses(ctx context.Context) error {
	witnesses := r.node.config.Witnesses
	if witnesses == nil {
		return nil
	}
	callCtx, cancel := context.WithTimeout(ctx, timeouts.Request)
	defer cancel()
	addresses, err := witnesses.ListAddresses(callCtx)
	if err != nil {
		return fmt.Errorf("list the volume servers: %w", err)
	}
	callCtx, cancel = context.WithTimeout(ctx, timeouts.Request)
	defer cancel()
	positions := make([]*history.Position, len(addresses))
	var calls sync.WaitGroup
	for index, address := range addresses {
		calls.Go(func() { positions[index], _ = witnesses.ExchangePosition(callCtx, address, nil, 0) })
	}
	calls.Wait()
	for _, position := range positions {
		if err := r.checkWitnessedPosition(ctx, witnessDescription, position); err != nil {
			return err
		}
	}
	return nil
}

// positionPublisher keeps one witness current. It uses only the addresses whose index is group modulo witnessCount,
// so no two publishers of a node share a witness, and a silent witness delays only one of them.
type positionPublisher struct {
	replica *replica
	group   int
	// candidates starts with the witness in use. The others have not failed since listTime.
	candidates []string
	listTime   time.Time
}

// publishPositions sends the log's position to a witness of group after each notification of r.pendingPositions[group].
func (r *replica) publishPositions(ctx context.Context, group int) error {
	p := &positionPublisher{replica: r, group: group}
	for {
		select {
		case <-r.pendingPositions[group]:
		case <-ctx.Done():
			return nil
		}
		delay := minPublishInterval
		if err := p.publishPosition(ctx); err != nil {
			if r.pendingPositions[group].Notify(); len(p.candidates) == 0 {
				delay = publishRetryInterval
			}
		}
		async.Sleep(ctx, delay)
	}
}

func (p *positionPublisher) publishPosition(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, timeouts.Request)
	defer cancel()
	if len(p.candidates) == 0 || time.Since(p.listTime) > witnessListLifetime {
		if err := p.listCandidates(ctx); len(p.candidates) == 0 {
			return err
		}
	}
	err := p.offerPosition(ctx, p.candidates[0])
	if err != nil {
		p.candidates = p.candidates[1:]
	}
	return err
}

// listCandidates keeps the earlier candidates if it fails. Each group starts in another part of the
// list, since servers that registered together often share a rack.
func (p *positionPublisher) listCandidates(ctx context.Context) error {
	p.listTime = time.Now()
	addresses, err := p.replica.node.config.Witnesses.ListAddresses(ctx)
	if err != nil {
		return err
	}
	p.candidates = nil
	for offset := range addresses {
		if index := (p.group*len(addresses)/witnessCount + offset) % len(addresses); index%witnessCount == p.group {
			p.candidates = append(p.candidates, addresses[index])
		}
	}
	return nil
}

// offerPosition replaces the position of another era only after the log has been found to contain it.
func (p *positionPublisher) offerPosition(ctx context.Context, address string) error {
	r := p.replica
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
