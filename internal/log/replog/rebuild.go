package replog

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/log/history"
)

const (
	// A generation does not count while a file has its name and stagedSuffix.
	stagedSuffix = ".staged"
	// replacedFileName marks the generation that a rebuild has replaced.
	replacedFileName = "replaced"
	// slotsPerRecovery is more than a log uses in ten years.
	slotsPerRecovery = 1 << 48
)

// StageRebuild writes a new log that starts from state, beside the node's current one. After
// activate, which must follow the end of Run, the next Open uses it.
//
// The new log's slots and disk versions are above those of every earlier one. To it, a node with an
// earlier log has a rolled-back disk: its votes are discarded, and it downloads a snapshot.
func (l *Log) StageRebuild(origin *history.Record, state Changes) (activate func() error, err error) {
	c := l.config
	generations, err := c.listGenerations()
	if err != nil {
		return nil, err
	}
	directory := c.formatGenerationPath(slices.Max(generations) + 1)
	if err := vfs.WriteFileAtomic(c.FS, directory+stagedSuffix, nil); err != nil {
		return nil, err
	}
	record, err := origin.MarshalVT()
	if err != nil {
		return nil, err
	}
	activate = func() error {
		// The state of a surviving node is evidence that no other disk may have, and the rebuild may be wrong.
		previous := filepath.Join(c.formatGenerationPath(slices.Max(generations)), replacedFileName)
		if err := vfs.WriteFileAtomic(c.FS, previous, nil); err != nil {
			return err
		}
		return errors.Join(c.FS.Remove(directory+stagedSuffix), c.FS.SyncDir(c.Directory))
	}
	return activate, c.createLog(directory, origin.RecoveryCount, changesWithHistory{state, record})
}

// removeEarlierGenerations keeps the last of generations, and the one before it if a rebuild replaced that.
func (c NodeConfig) removeEarlierGenerations(generations []int) error {
	earlier := generations[:len(generations)-1]
	if last := len(earlier) - 1; last >= 0 {
		if _, err := vfs.ReadFile(c.FS, filepath.Join(c.formatGenerationPath(earlier[last]), replacedFileName)); !errors.Is(err, fs.ErrNotExist) {
			earlier = earlier[:last]
		}
	}
	return c.removeGenerations(earlier)
}

// ListPendingKeys returns the conflict keys of the batches that the node has accepted, and does not know as chosen.
func (l *Log) ListPendingKeys(ctx context.Context) ([]uint64, error) {
	return async.Await(ctx, func(done func([]uint64, error)) {
		if err := l.startTask(func() { done(l.node.core.ListPendingKeys(), nil) }); err != nil {
			done(nil, err)
		}
	})
}
