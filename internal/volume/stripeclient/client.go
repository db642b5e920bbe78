// Package stripeclient reads, writes and checks the shards of a stripe at their volume servers.
//
// It knows no tombstones: the caller decides whether a file may be served.
package stripeclient

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const (
	// foregroundTimeout bounds a call for which a client waits, and any call that needs no disk.
	foregroundTimeout = 2 * time.Second
	// backgroundTimeout includes the wait for the repair rate of a busy disk.
	backgroundTimeout = 2 * time.Minute
)

// Client is safe for concurrent use.
type Client struct {
	peers       *rpc.Pool
	hedges      hedgeBudget
	memory      Memory
	decodeBytes *semaphore.Weighted

	reads, decodedReads, hedgedReads prometheus.Counter
}

// New returns the client of one volume server. registerer may be nil.
func New(peers *rpc.Pool, memory Memory, registerer prometheus.Registerer) *Client {
	newCounter := func(name, help string) prometheus.Counter {
		return promauto.With(registerer).NewCounter(prometheus.CounterOpts{Name: "smalti_volume_" + name, Help: help})
	}
	return &Client{
		peers: peers, memory: memory, decodeBytes: semaphore.NewWeighted(memory.Reads.GetLimitBytes() / decodeBudgetDivisor),
		reads:        newCounter("stripe_reads_total", "Files that were opened in a stripe."),
		decodedReads: newCounter("degraded_reads_total", "Files in a stripe for which other shards than their own were read."),
		hedgedReads:  newCounter("hedged_shard_reads_total", "Reads of a shard that were also decoded, because that shard was slow."),
	}
}

// GetShardCount returns the number of data and parity shards of placement.
func GetShardCount(placement *protocol.Stripe) int {
	return int(placement.GetDataCount() + placement.GetParityCount())
}

// listMembers returns the members that may have the shard at shardIndex: the source of a move, and then its target.
func listMembers(placement *protocol.Stripe, shardIndex int) (members []*protocol.ShardMember) {
	for _, member := range placement.GetMembers() {
		if int(member.Index) == shardIndex {
			members = append(members, member)
		}
	}
	return members
}

func newLocator(placement *protocol.Stripe, member *protocol.ShardMember) *protocol.ShardLocator {
	return &protocol.ShardLocator{Disk: member.Disk, Stripe: placement.Id, Index: member.Index}
}

// StatShards fails unless a member has each shard, intact and with descriptorDigest, or with any digest if that is empty.
// It returns the statuses by index. That of a shard which fails is nil, or says that it is corrupt.
func (c *Client) StatShards(ctx context.Context, placement *protocol.Stripe, descriptorDigest []byte) ([]*protocol.ShardStatus, error) {
	statuses, failures := make([]*protocol.ShardStatus, GetShardCount(placement)), make([]error, GetShardCount(placement))
	var calls sync.WaitGroup
	for index := range statuses {
		calls.Go(func() { statuses[index], failures[index] = c.statShard(ctx, placement, index, descriptorDigest) })
	}
	calls.Wait()
	return statuses, errors.Join(failures...)
}

func (c *Client) statShard(ctx context.Context, placement *protocol.Stripe, shardIndex int, descriptorDigest []byte) (corrupt *protocol.ShardStatus, _ error) {
	failure := errNoMember
	for _, member := range listMembers(placement, shardIndex) {
		callCtx, cancel := context.WithTimeout(ctx, foregroundTimeout)
		status, err := protocol.StatShard.Call(callCtx, c.peers.Client(member.Address), newLocator(placement, member))
		cancel()
		switch {
		case status.GetIsCorrupt():
			corrupt, failure = status, errCorruptShard
		case err == nil && (len(descriptorDigest) == 0 || bytes.Equal(status.DescriptorDigest, descriptorDigest)):
			return status, nil
		default:
			failure = cmp.Or(err, errOtherDescriptor)
		}
	}
	return corrupt, fmt.Errorf("shard %s.%d: %s", GetID(placement), shardIndex, failure.Error())
}

var (
	errNoMember        = errors.New("the stripe has no member for the shard")
	errCorruptShard    = errors.New("the shard is corrupt")
	errOtherDescriptor = errors.New("the shard has the descriptor of another encoding")
)

// FetchDescriptor returns the encoded descriptor with descriptorDigest from any member of placement.
func (c *Client) FetchDescriptor(ctx context.Context, placement *protocol.Stripe, descriptorDigest []byte) ([]byte, error) {
	encoded, _, err := c.fetchDescriptor(ctx, placement, descriptorDigest)
	return encoded, err
}

// FetchDatedDescriptor is FetchDescriptor with that member's ShardStatus.ErasedBeforeUnixMilli, or 0 if it does not answer again.
func (c *Client) FetchDatedDescriptor(ctx context.Context, placement *protocol.Stripe) (encoded []byte, erasedBefore int64, _ error) {
	encoded, member, err := c.fetchDescriptor(ctx, placement, placement.DescriptorDigest)
	if err != nil {
		return nil, 0, err
	}
	status, _ := c.statShard(ctx, placement, int(member.Index), placement.DescriptorDigest)
	return encoded, status.GetErasedBeforeUnixMilli(), nil
}

func (c *Client) fetchDescriptor(ctx context.Context, placement *protocol.Stripe, descriptorDigest []byte) ([]byte, *protocol.ShardMember, error) {
	ctx, cancel := context.WithTimeout(ctx, backgroundTimeout)
	defer cancel()
	type result struct {
		member  *protocol.ShardMember
		encoded *rpc.Bytes
		err     error
	}
	members, failure := placement.GetMembers(), errNoMember
	results := make(chan result, len(members))
	for startedCount, endedCount := 0, 0; endedCount < len(members); {
		var hedgeTimeout <-chan time.Time
		if startedCount < len(members) {
			member := members[(int(GetID(placement)[0])+startedCount)%len(members)]
			protocol.ReadShardDescriptor.Start(c.peers.BulkClient(member.Address), newLocator(placement, member), func(encoded *rpc.Bytes, err error) {
				results <- result{member, encoded, err}
			})
			startedCount, hedgeTimeout = startedCount+1, time.After(hedgeDelay)
		}
		select {
		case fetched := <-results:
			if fetched.err == nil && bytes.Equal(ComputeDigest(*fetched.encoded), descriptorDigest) {
				return *fetched.encoded, fetched.member, nil
			}
			endedCount, failure = endedCount+1, cmp.Or(fetched.err, errOtherDescriptor)
		case <-hedgeTimeout:
		case <-ctx.Done():
			endedCount, failure = len(members), ctx.Err()
		}
	}
	return nil, nil, rpc.Errorf(rpc.Unavailable, "no member has returned the descriptor of stripe %s: %s", GetID(placement), failure.Error())
}
