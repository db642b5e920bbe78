package objects

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
)

const (
	// maxBucketAge bounds the use of a bucket's configuration, which the index does not validate.
	maxBucketAge = time.Second
	// bucketRefreshAge lets one request read a row again before all others have to wait for it.
	bucketRefreshAge = maxBucketAge / 2
	// A decoded configuration takes up to configMemoryFactor times its encoded size, and ruleMemory for each rule.
	configMemoryFactor = 8
	ruleMemory         = 256
)

// bucketCache has the buckets that were read within maxBucketAge, by name.
type bucketCache struct {
	// budget counts the configurations.
	budget  *bufferpool.Budget
	mutex   sync.RWMutex
	entries map[string]*bucketEntry
	queries singleflight.Group
}

type bucketEntry struct {
	// bucket is nil after a change, so that the result of an earlier query is not stored.
	bucket *Bucket
	// readTime is the start of the query.
	readTime     time.Time
	isRefreshing atomic.Bool
	memorySize   int
	expiryTimer  *time.Timer
}

// getBucket returns nil if the caller must read the row.
func (c *bucketCache) getBucket(name string) *Bucket {
	c.mutex.RLock()
	entry := c.entries[name]
	c.mutex.RUnlock()
	if entry == nil {
		return nil
	}
	age := async.ComputeMaxAge(entry.readTime, time.Now())
	if age >= maxBucketAge || age > bucketRefreshAge && entry.isRefreshing.CompareAndSwap(false, true) {
		return nil
	}
	return entry.bucket
}

// setBucket stores the result of a query that started at readTime, if the budget has room. bucket may be nil.
func (c *bucketCache) setBucket(name string, bucket *Bucket, readTime time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if previous := c.entries[name]; previous != nil && previous.readTime.After(readTime) {
		return
	}
	c.removeEntry(name)
	memorySize := estimateConfigMemory(bucket)
	if memorySize > 0 && c.budget.Reserve(memorySize, bufferpool.ShareOptional) != nil {
		bucket, memorySize = nil, 0
	}
	name, entry := strings.Clone(name), &bucketEntry{bucket: bucket, readTime: readTime, memorySize: memorySize}
	c.entries[name] = entry
	entry.expiryTimer = time.AfterFunc(maxBucketAge-time.Since(readTime), func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.entries[name] == entry {
			c.removeEntry(name)
		}
	})
}

// removeEntry requires the mutex.
func (c *bucketCache) removeEntry(name string) {
	if entry := c.entries[name]; entry != nil {
		delete(c.entries, name)
		entry.expiryTimer.Stop()
		c.budget.Unreserve(entry.memorySize)
	}
}

// dropBucket removes a bucket that does not exist. It adds no entry, since anyone can request any name.
func (c *bucketCache) dropBucket(name string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if entry := c.entries[name]; entry != nil && entry.bucket != nil {
		c.removeEntry(name)
	}
}

// invalidateBucket follows a change, which this gateway then applies at once.
func (c *bucketCache) invalidateBucket(name string) {
	c.queries.Forget(name)
	c.setBucket(name, nil, time.Now())
}

func estimateConfigMemory(bucket *Bucket) int {
	if bucket == nil {
		return 0
	}
	ruleCount := len(bucket.Config.GetCorsRules()) + len(bucket.Config.GetLifecycleRules())
	return configMemoryFactor*bucket.Config.SizeVT() + ruleMemory*ruleCount
}

// getRecentBucket returns a row that was current less than maxBucketAge before the call. Concurrent callers share
// one query, so that a slow index does not get another one for each request.
func (s *Store) getRecentBucket(ctx context.Context, name string) (*Bucket, error) {
	if bucket := s.buckets.getBucket(name); bucket != nil {
		return bucket, nil
	}
	for callTime := time.Now(); ; {
		shared, err, _ := s.buckets.queries.Do(name, func() (_ any, err error) {
			entry := &bucketEntry{readTime: time.Now()}
			entry.bucket, err = s.loadBucket(context.WithoutCancel(ctx), name, nil)
			return entry, err
		})
		entry := shared.(*bucketEntry)
		age := callTime.Sub(entry.readTime)
		if err != nil && age > 0 { // The refusal or the timeout is that of an earlier request.
			ctx, cancel := context.WithDeadline(ctx, callTime.Add(s.config.IndexTimeout))
			defer cancel()
			return s.loadBucket(ctx, name, nil)
		} else if age < maxBucketAge {
			return entry.bucket, err
		}
	}
}
