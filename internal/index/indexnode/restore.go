package indexnode

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/internal/index/archive"
	"github.com/mosaic-lens/smalti/internal/index/journal"
	"github.com/mosaic-lens/smalti/internal/index/pebblestore"
	"github.com/mosaic-lens/smalti/internal/index/schema"
	"github.com/mosaic-lens/smalti/internal/log/replog"
)

// restoreState creates the first generation from the archive, and returns the log's initial state. The
// result depends only on c.RestorePoint, so it is the same on every node.
func (c Config) restoreState(ctx context.Context) (replog.Changes, error) {
	reader, err := archive.NewReader(ctx, c.Archive, c.RestorePoint)
	if err != nil {
		return nil, err
	}
	last := c.newRestoreRecord()
	return counter(last.Sequence), c.createState(1, func(store *pebblestore.Store) error {
		if err := LoadArchive(ctx, reader, store); err != nil {
			return err
		}
		if _, err := applyRecords(ctx, store, new(digestSamples), []journal.Record{last}); err != nil {
			return err
		}
		return store.Flush()
	})
}

// newRestoreRecord returns the command that follows c.RestorePoint. No journal has it.
func (c Config) newRestoreRecord() journal.Record {
	// Generated proto3 code does not fail.
	command, _ := schema.NewCommand(&schema.Command_RecordRestore{RecordRestore: &schema.RecordRestore{}}).MarshalVT()
	return journal.Record{Sequence: c.RestorePoint.Sequence + 1, Command: command}
}

// LoadArchive fills an empty store with the state that reader leads to.
func LoadArchive(ctx context.Context, reader *archive.Reader, store *pebblestore.Store) error {
	pages := make(chan []byte, maxQueuedPages)
	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() error { return reader.ReadPages(groupCtx, pages) })
	group.Go(func() error { return store.LoadPages(pages) })
	if err := group.Wait(); err != nil {
		return err
	}
	return reader.ReadCommands(ctx, func(records []journal.Record) error {
		_, err := applyRecords(ctx, store, new(digestSamples), records)
		return err
	})
}
