// Package encoding writes and verifies the pending stripes for which the metadata has chosen a replica of this server.
//
// It keeps no durable state. A stripe gets one attempt, and any failure aborts it, so that no two images share a stripe id.
package encoding

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/erasure/shard"
	"github.com/mosaic-lens/smalti/internal/volume/maintenance"
	"github.com/mosaic-lens/smalti/internal/volume/metaclient"
	"github.com/mosaic-lens/smalti/internal/volume/replica"
	"github.com/mosaic-lens/smalti/internal/volume/stripeclient"
)

// Service encodes and verifies for one volume server.
type Service struct {
	manager      *replica.Manager
	config       replica.Config
	getThrottles maintenance.GetThrottlesFunc
	// The memory limit has room for one encoding and one verification; see stripeclient.Pass.
	encoderSlot, verifierSlot *semaphore.Weighted

	encodedBytes, verifiedBytes, abortedStripes prometheus.Counter
}

// New returns a service that does nothing until Run.
func New(manager *replica.Manager, getThrottles maintenance.GetThrottlesFunc) *Service {
	config := manager.Config()
	return &Service{
		manager: manager, config: config, getThrottles: getThrottles, encoderSlot: semaphore.NewWeighted(1), verifierSlot: semaphore.NewWeighted(1),
		encodedBytes:   config.NewCounter("encoded_bytes_total", "Bytes of the images whose shards this server has written."),
		verifiedBytes:  config.NewCounter("verified_stripe_bytes_total", "Bytes of the images whose shards this server has verified."),
		abortedStripes: config.NewCounter("aborted_stripes_total", "Encodings and verifications that failed."),
	}
}

// Run works until ctx ends, and returns nil once all work has stopped.
func (s *Service) Run(ctx context.Context) error {
	var workers sync.WaitGroup
	defer workers.Wait()
	for running := map[shard.StripeID]context.CancelFunc{}; async.SleepUntilTick(ctx, metaclient.HeartbeatInterval); {
		continued := map[shard.StripeID]context.CancelFunc{}
		for _, r := range s.manager.ListReplicas() {
			volume := r.Volume()
			if r.ID() != volume.PendingStripe.GetEncoderReplica() && r.ID() != volume.PendingStripe.GetVerifierReplica() {
				continue
			}
			id := stripeclient.GetID(volume.PendingStripe)
			if continued[id] = running[id]; continued[id] == nil {
				taskCtx, cancel := context.WithCancel(ctx)
				continued[id] = cancel
				repairRate, _ := s.getThrottles(r.Store().Disk())
				workers.Go(func() { s.runTask(taskCtx, &task{Replica: r, volume: volume, service: s, throttle: repairRate}) })
			}
			delete(running, id)
		}
		for _, cancel := range running {
			cancel()
		}
		running = continued
	}
	return nil
}

// task is the encoding or the verification of one stripe.
type task struct {
	*replica.Replica
	// volume has the stripe as its PendingStripe.
	volume   *protocol.Volume
	service  *Service
	throttle storage.Throttle
}

var errRestarted = errors.New("the disk of the replica was registered again after the stripe began")

// runTask returns when its result is committed, or when ctx ends because the stripe is no longer pending.
func (s *Service) runTask(ctx context.Context, t *task) {
	pending, role, run := t.volume.PendingStripe, "encode", t.encodeStripe
	if t.ID() == pending.VerifierReplica {
		role, run = "verify", t.verifyStripe
	}
	err := errRestarted
	if voter, _ := t.GetVoter(); voter.Token <= pending.Slot { // A closed replica fails later.
		err = run(ctx)
	}
	if err == nil || ctx.Err() != nil {
		return
	}
	s.abortedStripes.Inc()
	s.config.Logger.Warn("aborting a stripe", "step", role, "volume", t.volume.Id, "stripe", stripeclient.GetID(pending).String(), "error", err)
	request := &protocol.AbortStripeRequest{Volume: t.volume.Id, StripeId: pending.Id, Reason: fmt.Sprintf("%s at %s: %.500v", role, s.config.Session.Address(), err)}
	for s.config.Session.AbortStripe(ctx, request) != nil && async.Sleep(ctx, metaclient.HeartbeatInterval) {
	}
}
