package client

import (
	"context"
	"io"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// maxIDsPerClaim is the most ids that one call of IDOwner.ClaimFiles gets.
const maxIDsPerClaim = 1000

// IDOwner is for the packages of this module. It records ids before content is sent to them, and
// deletes the files of those that are released.
type IDOwner interface {
	// ClaimFiles releases the ids itself if it fails.
	ClaimFiles(ctx context.Context, ids ...fileid.ID) error
	// ReleaseFiles must not block.
	ReleaseFiles(ids ...fileid.ID)
}

// ClaimingUploader is for the packages of this module. It uploads only to ids that its owner has claimed, and deletes none.
type ClaimingUploader struct {
	client     *Client
	owner      IDOwner
	prefetcher prefetcher
	limiter    limiter
	// deleteLimiter is separate, because uploads also wait for the metadata nodes and the volume servers.
	deleteLimiter limiter
	// bulkDeleteLimiter is for calls with several keys, since one of them can exceed a whole limit.
	bulkDeleteLimiter limiter
}

// NewClaimingUploader is for the packages of this module.
func (c *Client) NewClaimingUploader(owner IDOwner) *ClaimingUploader {
	u := &ClaimingUploader{client: c, owner: owner}
	u.prefetcher.onDrop = u.releaseTarget
	return u
}

// Upload is Client.Upload. The id of the result is claimed, and every other id that the call took is released.
func (u *ClaimingUploader) Upload(ctx context.Context, content io.Reader, attributes Attributes) (FileInfo, error) {
	ids := &claimedIDs{ClaimingUploader: u}
	info, err := u.client.upload(ctx, ids, content, attributes)
	if err == nil {
		ids.taken = ids.taken[:len(ids.taken)-1]
	}
	if len(ids.taken) > 0 {
		u.owner.ReleaseFiles(ids.taken...)
	}
	return info, err
}

// RunLimited calls write, which waits for the owner and may upload a small file, or fails with the code Overloaded.
// The limit of Upload does not see the owner's latency, so the owner's queue would grow until every call in it timed out.
func (u *ClaimingUploader) RunLimited(ctx context.Context, write func() error) error {
	return u.limiter.run(ctx, timeouts.Request, write)
}

// RunLimitedDelete is RunLimited for a call that waits only for the owner, and counts as keyCount calls.
// write calls beginWait when it starts to wait for its own client, and calls the result once, when that wait ends.
func (u *ClaimingUploader) RunLimitedDelete(ctx context.Context, keyCount int, write func(beginWait func() func()) error) error {
	selected, weight := &u.deleteLimiter, 1
	if keyCount > 1 {
		selected, weight = &u.bulkDeleteLimiter, keyCount
	}
	return selected.runUntilStalled(ctx, timeouts.Request, weight, func() error {
		return write(func() func() { return selected.beginExternalWait(weight) })
	}, nil)
}

func (u *ClaimingUploader) claimTargets(ctx context.Context, targets ...target) error {
	ctx, cancel := context.WithTimeout(ctx, u.client.config.RetryTimeout)
	defer cancel()
	ids := make([]fileid.ID, len(targets))
	for index, assigned := range targets {
		ids[index] = assigned.id
	}
	return u.owner.ClaimFiles(ctx, ids...)
}

// pendingClaim is the claim of the ids of one prefetch. err is valid once done is closed.
type pendingClaim struct {
	done chan struct{}
	err  error
}

// prefetchIDs offers the ids before their claim has ended. Otherwise a slow index would exhaust them, and
// each upload would add a claim of its own to that load. After an error, the uploads' own calls report the cause.
func (u *ClaimingUploader) prefetchIDs(count int) {
	targets, err := u.client.assignMany(min(count, maxIDsPerClaim))
	claim := &pendingClaim{done: make(chan struct{})}
	defer close(claim.done)
	for _, assigned := range targets {
		assigned.claim = claim
	}
	if u.prefetcher.add(targets); err == nil {
		claim.err = u.claimTargets(u.client.ctx, targets...)
	}
}

// releaseTarget releases a prefetched id once its claim has ended, since an earlier release would have no effect.
func (u *ClaimingUploader) releaseTarget(unused target) {
	go func() {
		if <-unused.claim.done; unused.claim.err == nil {
			u.owner.ReleaseFiles(unused.id)
		}
	}()
}

// claimedIDs is the idSource of one upload.
type claimedIDs struct {
	*ClaimingUploader
	// taken ends with the id in use.
	taken []fileid.ID
}

func (s *claimedIDs) assign(ctx context.Context) (target, error) {
	assigned, err := s.client.assign(ctx)
	if err != nil {
		return target{}, err
	}
	if err := s.claimTargets(ctx, assigned); err != nil {
		return target{}, err
	}
	s.taken = append(s.taken, assigned.id)
	return assigned, nil
}

func (s *claimedIDs) assignAhead(ctx context.Context) (target, error) {
	next, fetchCount := s.prefetcher.take(time.Now())
	if fetchCount > 0 {
		go s.prefetchIDs(fetchCount)
	}
	if next.destination == nil {
		return s.assign(ctx)
	}
	select {
	case <-next.claim.done:
	case <-ctx.Done():
		s.releaseTarget(next)
		return target{}, ctx.Err()
	}
	if next.claim.err != nil {
		return s.assign(ctx)
	}
	s.taken = append(s.taken, next.id)
	return next, nil
}

// shouldPrefetch includes photos, because a claim of their own would double their commands in the name index.
func (s *claimedIDs) shouldPrefetch(body *source) bool { return body.isHedgeable() }

func (s *claimedIDs) discardVolume(volume uint32) { s.prefetcher.discardVolume(volume) }

// getDependencyName is no name of a collection, because these uploads also need the owner.
func (s *claimedIDs) getDependencyName() string { return "claimed " + s.client.getDependencyName() }

// abandon does nothing, because Upload releases the ids.
func (s *claimedIDs) abandon(fileid.ID, string, *source, ...*rpc.Client) {}
