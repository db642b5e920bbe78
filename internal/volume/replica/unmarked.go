package replica

import (
	"bytes"
	"context"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/catalog"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/volume/copies"
	"github.com/mosaic-lens/smalti/internal/volume/copystate"
	"github.com/mosaic-lens/smalti/internal/volume/metaclient"
)

// Before cluster version 3, a copy could differ from the saved content despite its held bit: a digest could collide,
// damage could expose a replaced upload, and a restore could go unnoticed. So in a volume of that time, a copy
// without a mark is verified, and marked, only once it equals the copy of another holder.

const (
	// MinCopyHedgeDelay is the least wait for an answer to protocol.ReadCopy before the next replica is asked.
	MinCopyHedgeDelay = 20 * time.Millisecond
	// BackgroundHedgeDelay replaces it for a background request, and exceeds the source's wait for an idle disk.
	BackgroundHedgeDelay = 250 * time.Millisecond

	comparisonConcurrency = 16
)

// holderAnswer is the result of comparing the local copy with that of one other holder.
type holderAnswer uint8

const (
	holderSilent holderAnswer = iota
	holderLacksCopy
	holderDiffers
	holderEquals
)

// isCopyProven decides from the answers of the other holders. With acceptsLastCopy, the last readable copy suffices.
func isCopyProven(answers []holderAnswer, acceptsLastCopy bool) bool {
	return slices.Contains(answers, holderEquals) ||
		acceptsLastCopy && !slices.Contains(answers, holderDiffers) && !slices.Contains(answers, holderSilent)
}

func (r *Replica) needsComparison(key uint32) bool {
	return !r.hasTrustedMarks() || !r.HasMarks() && r.disk.catalog.GetMark(r.volumeID, key) == 0
}

// countUncomparedCopies counts all files of a replica whose states are not loaded yet.
func (m *Manager) countUncomparedCopies() (copyCount int) {
	for _, r := range slices.DeleteFunc(m.ListReplicas(), (*Replica).HasMarks) {
		count := r.store.GetStats().FileCount
		r.mutex.RLock()
		if r.states.Phase() != copystate.Unloaded {
			count = r.states.ListUncompared().Count()
		}
		r.mutex.RUnlock()
		copyCount += count
	}
	return copyCount
}

// compareUnmarkedCopies takes the holders by key. A comparison outlasts ctx, so a later request profits from that of a long file.
func (r *Replica) compareUnmarkedCopies(ctx context.Context, holders map[uint32][]*protocol.VolumeMember) {
	var waiters errgroup.Group
	waiters.SetLimit(comparisonConcurrency)
	for key, members := range holders {
		if ctx.Err() != nil {
			break
		}
		waiters.Go(func() error {
			select {
			case <-r.comparisons.DoChan(strconv.FormatUint(uint64(key), 10), func() (any, error) {
				return r.compareWithHolders(r.manager.ctx, key, members, false), nil
			}):
			case <-ctx.Done():
			}
			return nil
		})
	}
	_ = waiters.Wait() // No waiter fails.
}

// compareWithHolders verifies and marks the local copy of a held key if isCopyProven holds.
func (r *Replica) compareWithHolders(ctx context.Context, key uint32, holders []*protocol.VolumeMember, isBackground bool) (isProven bool) {
	local, err := copies.Identify(r.digestScheme, r.store, key)
	if err != nil {
		return false
	}
	others := slices.DeleteFunc(slices.Clone(holders), func(holder *protocol.VolumeMember) bool {
		return holder.Id == r.id || r.Volume().FindMember(holder.Id).GetIsWaived()
	})
	if !isCopyProven(r.askHolders(ctx, key, local, others, isBackground), r.Volume().IsWaived) ||
		r.GetPinned(key) != nil || r.ContradictsMark(key, local.Digest()) {
		return false
	}
	r.setMark(key, catalog.ComputeMark(local[:copystate.DigestSize]))
	r.MarkVerified(key)
	return true
}

// askHolders stops at the first equal copy. It asks the next holder after any other answer, or after a hedge delay.
func (r *Replica) askHolders(ctx context.Context, key uint32, local copystate.ContentID, holders []*protocol.VolumeMember, isBackground bool) (answers []holderAnswer) {
	hedgeDelay := MinCopyHedgeDelay
	if isBackground {
		hedgeDelay = BackgroundHedgeDelay
	}
	if r.digestScheme.IsWeak() {
		size, _ := r.store.GetSize(key) // It only extends the timeouts.
		hedgeDelay += copies.ComputeReadTime(size)
	}
	ctx, cancel := context.WithTimeout(ctx, time.Duration(len(holders))*hedgeDelay+metaclient.RequestTimeout)
	defer cancel()
	results := make(chan holderAnswer, len(holders))
	for askedCount := 0; len(answers) < len(holders) && !slices.Contains(answers, holderEquals); {
		var hedgeTimeout <-chan time.Time
		if askedCount < len(holders) {
			holder := holders[(int(key)+askedCount)%len(holders)]
			r.manager.workers.Go(func() { results <- r.askHolder(ctx, key, local, holder, isBackground) })
			askedCount, hedgeTimeout = askedCount+1, time.After(hedgeDelay)
		}
		select {
		case answer := <-results:
			answers = append(answers, answer)
		case <-hedgeTimeout:
		}
	}
	return answers
}

func (r *Replica) askHolder(ctx context.Context, key uint32, local copystate.ContentID, holder *protocol.VolumeMember, isBackground bool) holderAnswer {
	response, err := protocol.ReadCopy.Call(ctx, r.manager.config.Peers.Client(holder.Location.GetAddress()), &protocol.ReadCopyRequest{
		Volume: r.volumeID, Key: key, Holders: []uint32{holder.Id}, AcceptsUnverified: true, NeedsKeyedDigest: r.digestScheme.IsWeak(), Background: isBackground,
	})
	switch {
	case rpc.CodeOf(err) == rpc.NotFound:
		return holderLacksCopy
	case err != nil:
		return holderSilent
	case bytes.Equal(local, slices.Concat(response.Digest, response.KeyedDigest)):
		return holderEquals
	}
	return holderDiffers
}
