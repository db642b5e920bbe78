package indexnode

import (
	"context"
	"fmt"

	"github.com/mosaic-lens/smalti/internal/index/journal"
	"github.com/mosaic-lens/smalti/internal/index/names"
	"github.com/mosaic-lens/smalti/internal/index/pebblestore"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

// maxTransactionBytes bounds the commands of one transaction: about 2,000 names.
const maxTransactionBytes = 256 << 10

// minCheckedOperationCount is the size from which a batch's prefetch costs much more than names.IsRepeatedBatch.
const minCheckedOperationCount = 32

// runApplier applies the journal to the store, until ctx ends or the store fails.
func (r *replica) runApplier(ctx context.Context) error {
	var cursor journal.Cursor
	for ctx.Err() == nil {
		if err := r.journal.Flush(); err != nil {
			return err
		}
		_, appliedSequence := r.progress.getSequences()
		records, err := r.journal.Read(&cursor, appliedSequence+1, maxTransactionBytes)
		if err != nil {
			return err
		}
		if len(records) > 0 {
			results, err := applyRecords(ctx, r.store, &r.digests, records)
			if err != nil {
				return err
			}
			r.progress.recordResults(results)
			continue
		}
		select {
		case <-r.appended:
		case <-ctx.Done():
		case <-r.store.Failed():
			return r.store.Err()
		}
	}
	return nil
}

// appendPrefetchKeys omits a large batch that is a repetition. An overload causes those, so they must not add to it.
func appendPrefetchKeys(keys [][]byte, rows *pebblestore.Store, command *schema.Command) ([][]byte, error) {
	if batch := command.GetBatch(); len(batch.GetOperations()) >= minCheckedOperationCount {
		isRepeated, err := pebblestore.Read(rows, func(reader names.Reader) (bool, error) { return names.IsRepeatedBatch(reader, batch) })
		if isRepeated || err != nil {
			return keys, err
		}
	}
	return names.AppendReadKeys(keys, command), nil
}

func applyRecords(ctx context.Context, rows *pebblestore.Store, digests *digestSamples, records []journal.Record) (_ []*schema.Result, err error) {
	commands, results := make([]*schema.Command, len(records)), make([]*schema.Result, len(records))
	var readKeys [][]byte
	for index, record := range records {
		if commands[index], err = names.DecodeCommand(record.Command); err != nil {
			return nil, fmt.Errorf("decode index command %d: %w", record.Sequence, err)
		}
		if readKeys, err = appendPrefetchKeys(readKeys, rows, commands[index]); err != nil {
			return nil, err
		}
	}
	return results, rows.Update(ctx, readKeys, func(store names.Store) (err error) {
		for index, record := range records {
			if results[index], err = names.Apply(store, record.Sequence, commands[index]); err != nil {
				return fmt.Errorf("apply index command %d: %w", record.Sequence, err)
			}
			if err := digests.sampleState(store, record.Sequence); err != nil {
				return err
			}
		}
		return nil
	})
}
