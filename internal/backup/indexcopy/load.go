package indexcopy

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/internal/backup/repository"
	"github.com/mosaic-lens/smalti/internal/index/names"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

const (
	// loadBytes leaves room for the largest row in an operation.
	loadBytes          = 64 << 10
	maxConcurrentLoads = 8
)

// Load is the transfer of a snapshot to the index of a new cluster. Each step may be repeated.
type Load struct {
	index      *Index
	snapshot   *Snapshot
	id, lastID uint64
	isFinished bool
}

// BeginLoad makes the index answer 503 for every bucket, until Finish.
func (i *Index) BeginLoad(ctx context.Context, snapshot *Snapshot, id uint64) (*Load, error) {
	l := &Load{index: i, snapshot: snapshot, id: id}
	err := snapshot.read(func(reader names.Reader) error {
		state, err := names.ReadState(reader)
		l.lastID = state.GetLastId()
		return err
	})
	if err != nil {
		return nil, err
	}
	status, err := l.loadRows(ctx, nil, false)
	if l.isFinished = status == schema.Status_ALREADY_FINISHED; status == schema.Status_ALREADY_EXISTS {
		return nil, errors.New("the name index of the cluster has had a bucket; a restore needs a new one")
	}
	return l, err
}

func (l *Load) loadRows(ctx context.Context, rows []*schema.Row, isLast bool) (schema.Status, error) {
	operation := &schema.Operation{Kind: &schema.Operation_LoadRows{LoadRows: &schema.LoadRows{LoadId: l.id, LastId: l.lastID, Rows: rows, IsLast: isLast}}}
	result, err := l.index.apply(ctx, operation, schema.Status_ALREADY_FINISHED)
	if err != nil {
		err = fmt.Errorf("load the name index: %w", err)
	}
	return result.GetStatus(), err
}

// Finish writes all buckets and objects.
func (l *Load) Finish(ctx context.Context) error {
	if l.isFinished {
		return nil
	}
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentLoads)
	var pending []*schema.Row
	pendingBytes := 0
	startLoad := func() {
		rows := pending
		group.Go(func() error {
			_, err := l.loadRows(groupCtx, rows, false)
			return err
		})
		pending, pendingBytes = nil, 0
	}
	err := l.snapshot.read(func(reader names.Reader) error {
		return names.ExportRows(reader, func(row *schema.Row) error {
			if pendingBytes+row.SizeVT() > loadBytes {
				startLoad()
			}
			pending, pendingBytes = append(pending, row), pendingBytes+row.SizeVT()
			return groupCtx.Err()
		})
	})
	startLoad()
	if err = cmp.Or(group.Wait(), err); err == nil {
		_, err = l.loadRows(ctx, nil, true)
	}
	return err
}

// CreateAccessKeys creates those access keys of saved whose ids the index lacks.
func (i *Index) CreateAccessKeys(ctx context.Context, saved *repository.IndexBackup) error {
	for _, encoded := range saved.GetAccessKeys() {
		key := new(schema.AccessKey)
		if err := key.UnmarshalVT(encoded); err != nil {
			return err
		}
		if _, err := i.apply(ctx, &schema.Operation{Kind: &schema.Operation_CreateAccessKey{CreateAccessKey: key}}, schema.Status_ALREADY_EXISTS); err != nil {
			return fmt.Errorf("create the access key %q: %w", key.Id, err)
		}
	}
	return nil
}
