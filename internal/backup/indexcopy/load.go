package indexcopy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/internal/backup/clusterclient"
	"github.com/mosaic-lens/smalti/internal/backup/repository"
	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/index/names"
	"github.com/mosaic-lens/smalti/internal/index/schema"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const (
	// loadBytes ends an operation. A larger row has one of its own.
	loadBytes          = 64 << 10
	maxConcurrentLoads = 8
)

// Load is the transfer of a snapshot to the index of a new cluster. Each step may be repeated.
type Load struct {
	index      *Index
	id         uint64
	isFinished bool
}

// BeginLoad makes the index answer 503 for every bucket, until Finish.
func (i *Index) BeginLoad(ctx context.Context, id uint64) (*Load, error) {
	if err := i.waitForVersion(ctx, version.Cluster5); err != nil {
		return nil, err
	}
	l := &Load{index: i, id: id}
	status, err := l.loadRows(ctx, new(schema.LoadRows))
	if l.isFinished = status == schema.Status_ALREADY_FINISHED; status == schema.Status_ALREADY_EXISTS {
		return nil, errors.New("the name index of the cluster has had a bucket; a restore needs a new one")
	}
	return l, err
}

// waitForVersion allows for a new index, which raises its version once each of its nodes has started.
func (i *Index) waitForVersion(ctx context.Context, required version.Cluster) error {
	for deadline := time.Now().Add(clusterclient.RetryTimeout); ; {
		state, err := i.ReadState(ctx)
		if err != nil || state.ClusterVersion >= uint32(required) {
			return err
		}
		if time.Now().After(deadline) || !async.Sleep(ctx, names.ReportInterval) {
			return fmt.Errorf(`the name index has cluster version %d, expected %d; start every index node with this release, and run "smalti admin finalize"`,
				state.ClusterVersion, required)
		}
	}
}

func newLoadOperation(load *schema.LoadRows) *schema.Operation {
	return &schema.Operation{Kind: &schema.Operation_LoadRows{LoadRows: load}}
}

func (l *Load) loadRows(ctx context.Context, load *schema.LoadRows) (schema.Status, error) {
	load.LoadId = l.id
	result, err := l.index.apply(ctx, newLoadOperation(load), schema.Status_ALREADY_FINISHED)
	if err != nil {
		err = fmt.Errorf("load the name index: %w", err)
	}
	return result.GetStatus(), err
}

// visitLoads calls visit with the operations of a load, except for its first and last. The receiver and onPublicBucket may be nil.
func (s *Snapshot) visitLoads(isSelected func(*names.StoredObject) bool, onPublicBucket func(name string), visit func(*schema.LoadRows) error) error {
	if s == nil {
		return nil
	}
	return s.read(func(reader names.Reader) error {
		state, err := names.ReadState(reader)
		if err != nil {
			return err
		}
		if err := visit(&schema.LoadRows{LastId: state.LastId}); err != nil {
			return err
		}
		pending, pendingBytes := new(schema.LoadRows), 0
		err = names.ExportRows(reader, isSelected, func(row *schema.Row) (err error) {
			if s.OmitsBucketConfigs && names.IsBucketConfig(row) {
				return nil
			}
			if name, err := names.RemovePublicAccess(row); err != nil {
				return err
			} else if name != "" && onPublicBucket != nil {
				onPublicBucket(name)
			}
			if pendingBytes > 0 && pendingBytes+row.SizeVT() > loadBytes {
				err = visit(pending)
				pending, pendingBytes = new(schema.LoadRows), 0
			}
			pending.Rows, pendingBytes = append(pending.Rows, row), pendingBytes+row.SizeVT()
			return err
		})
		if err != nil {
			return err
		}
		return visit(pending)
	})
}

// CheckLoad fails if an index would refuse an operation of the load of s. The receiver may be nil.
func (s *Snapshot) CheckLoad() error {
	return s.visitLoads(func(*names.StoredObject) bool { return true }, nil, func(load *schema.LoadRows) error {
		load.LoadId = 1
		return newLoadOperation(load).Check()
	})
}

// Finish writes the buckets of snapshot, which may be nil, and its objects for which isSelected holds.
// All buckets are private, since the source may have revoked any access after the backup. onPublicBucket, unless nil, gets those that were not.
func (l *Load) Finish(ctx context.Context, snapshot *Snapshot, isSelected func(*names.StoredObject) bool, onPublicBucket func(name string)) error {
	if l.isFinished {
		return nil
	}
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentLoads)
	err := snapshot.visitLoads(isSelected, onPublicBucket, func(load *schema.LoadRows) error {
		group.Go(func() error {
			_, err := l.loadRows(groupCtx, load)
			return err
		})
		return groupCtx.Err()
	})
	if err = cmp.Or(group.Wait(), err); err == nil {
		_, err = l.loadRows(ctx, &schema.LoadRows{IsLast: true})
	}
	return err
}

// DecodeAccessKeys returns the access keys of saved, which may be nil.
func DecodeAccessKeys(saved *repository.IndexBackup) (keys []*schema.AccessKey, _ error) {
	for _, encoded := range saved.GetAccessKeys() {
		key := new(schema.AccessKey)
		if err := key.UnmarshalVT(encoded); err != nil {
			return nil, err
		}
		keys = append(keys, key)
	}
	return keys, nil
}

// CreateAccessKeys creates those keys whose ids the index lacks. The receiver may be nil.
func (i *Index) CreateAccessKeys(ctx context.Context, keys []*schema.AccessKey) error {
	if i == nil && len(keys) > 0 {
		return errors.New("the cluster needs a name index for access keys")
	}
	for _, key := range keys {
		if _, err := i.apply(ctx, &schema.Operation{Kind: &schema.Operation_CreateAccessKey{CreateAccessKey: key}}, schema.Status_ALREADY_EXISTS); err != nil {
			return fmt.Errorf("create the access key %q: %w", key.Id, err)
		}
	}
	return nil
}

// MakeBucketsPublic follows the end of a load. The receiver may be nil.
func (i *Index) MakeBucketsPublic(ctx context.Context, bucketNames []string) error {
	if i == nil && len(bucketNames) > 0 {
		return errors.New("the cluster needs a name index for public buckets")
	}
	for _, name := range bucketNames {
		found, err := i.query(ctx, &schema.Query{Kind: &schema.Query_GetBucket{GetBucket: &schema.GetBucket{Name: name}}}, schema.Status_NO_SUCH_BUCKET)
		if err != nil {
			return err
		} else if found.Status != schema.Status_OK {
			return rpc.Errorf(rpc.InvalidArgument, "the restored index has no bucket %q to make public", name)
		}
		change := &schema.ConfigureBucket{BucketId: found.Bucket.Id, IsPublic: new(true)}
		if _, err := i.apply(ctx, &schema.Operation{Kind: &schema.Operation_ConfigureBucket{ConfigureBucket: change}}); err != nil {
			return fmt.Errorf("make the bucket %q public: %w", name, err)
		}
	}
	return nil
}
