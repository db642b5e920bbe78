package importclient

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/importphase"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// A lease only keeps importers from repeating each other's work. Safety comes from the metadata,
// which refuses the grants and the maps of a session that has lost it.
const (
	renewalInterval = 2 * time.Second
	// LeaseTimeout is how long a lease must go without a renewal before another owner takes it.
	LeaseTimeout = protocol.LeaseTimeout
	closeTimeout = 2 * time.Second
)

// lease is the right to change one volume.
type lease struct {
	cluster *Cluster
	volume  uint32
	session uint64
	// restartCount is nil if a metadata node of release 0.3.0 opened the session.
	restartCount *uint64
}

func (c *Cluster) acquireLease(ctx context.Context, volume uint32, options Options) (*lease, error) {
	response, err := c.lookUp(ctx, volume, false)
	if err != nil {
		return nil, err
	}
	if _, err := importphase.Classify(volume, response).Decide(importphase.Import); errors.Is(err, importphase.ErrSuspended) {
		return nil, fmt.Errorf("%w: %w", ErrPartUnavailable, err) // ChangeImport would be retried until its timeout.
	}
	state := response.State
	if state.GetSession() != 0 && state.Owner != options.Owner && !c.leases.IsAbandoned(state) {
		return nil, fmt.Errorf("volume %d: %w: %s", volume, ErrBusy, state.Owner)
	}
	l := &lease{cluster: c, volume: volume, session: rand.Uint64() | 1}
	opened, err := callMetadata(ctx, c, protocol.ChangeImport, &protocol.ChangeImportRequest{
		Action: protocol.ChangeImportRequest_OPEN, Source: volume, Session: l.session, PreviousSession: state.GetSession(),
		Owner: options.Owner, Collection: options.Collection, PartSizeBytes: getPartSize(options.ExpectedBytes),
	})
	if rpc.CodeOf(err) == rpc.Conflict {
		err = ErrBusy
	}
	if err != nil {
		return nil, fmt.Errorf("volume %d: %w", volume, err)
	}
	l.restartCount = opened.RestartCount
	return l, nil
}

// change fails with ErrSuperseded if the lease is lost, or a metadata majority has restarted.
func (l *lease) change(ctx context.Context, request *protocol.ChangeImportRequest) (*protocol.ChangeImportResponse, error) {
	request.Source, request.Session = l.volume, l.session
	if request.Action != protocol.ChangeImportRequest_CLOSE {
		request.RestartCount = l.restartCount
	}
	response, err := callMetadata(ctx, l.cluster, protocol.ChangeImport, request)
	if rpc.CodeOf(err) == rpc.Conflict {
		err = fmt.Errorf("volume %d: %w", l.volume, ErrSuperseded)
	}
	return response, err
}

// renew runs until ctx ends. The session's next grant or commit reports any failure.
func (l *lease) renew(ctx context.Context) {
	for async.Sleep(ctx, renewalInterval) {
		_, _ = l.change(ctx, &protocol.ChangeImportRequest{Action: protocol.ChangeImportRequest_RENEW})
	}
}

// release ignores a lease that is already lost, or released by a duplicate of its request.
func (l *lease) release() error {
	ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
	defer cancel()
	_, err := l.change(ctx, &protocol.ChangeImportRequest{Action: protocol.ChangeImportRequest_CLOSE})
	if errors.Is(err, ErrSuperseded) {
		return nil
	}
	return err
}
