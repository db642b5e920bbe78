package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/index/clusterfiles"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

type deleteUnreadableCommand struct {
	IDs []string `arg:"" optional:"" name:"fid" help:"Delete exactly these files, which may be unproven."`
	Yes bool     `env:"-" help:"Delete the files. Without it, the command only lists them."`
}

func (*deleteUnreadableCommand) Help() string {
	return `It lists the files of objects and of the archive that get 503. A file is "lost" if every disk that is not declared lost has said that it lacks the file, "unproven" if some have a copy that may not be the saved content, and "unavailable" if one has not answered. Without ids, --yes deletes only the lost ones, and fails if others remain. It never deletes an unavailable file. Afterwards, the audit names the damaged objects.`
}

type unreadableFileRecord struct {
	ID         string                `json:"fid"`
	Collection string                `json:"collection"`
	State      clusterfiles.Evidence `json:"state"`
	Cause      string                `json:"cause,omitempty"`
	IsDeleted  bool                  `json:"deleted"`
}

func (c *deleteUnreadableCommand) Run(ctx context.Context, admin *AdminCommand) error {
	cluster, err := openClient(&admin.Connection)
	if err != nil {
		return err
	}
	defer cluster.Close()
	files, err := clusterfiles.ListUnreadableFiles(ctx, cluster)
	if err != nil {
		return err
	}
	if len(c.IDs) > 0 {
		if files, err = c.selectNamedFiles(files); err != nil {
			return err
		}
	}
	records := make([]unreadableFileRecord, len(files))
	var selectedIndexes []int
	for index, file := range files {
		records[index] = unreadableFileRecord{ID: file.ID.String(), Collection: file.Collection, State: file.Evidence, Cause: file.Cause}
		if c.Yes && (file.Evidence == clusterfiles.Lost || len(c.IDs) > 0) {
			selectedIndexes = append(selectedIndexes, index)
		}
	}
	// A delete in a volume with one replica commits, but succeeds only after a repair, which waits for the deletes of the other lost files.
	var successCount atomic.Int64
	outages := &outageTracker{store: cluster}
	err = runBatch(ctx, slices.Values(selectedIndexes), parallelDeleteCount, func(ctx context.Context, index int) error {
		record := &records[index]
		err := outages.processFile(ctx, files[index].ID, func() error { return cluster.WithCollection(record.Collection).Delete(ctx, record.ID) })
		if record.IsDeleted = err == nil; record.IsDeleted {
			successCount.Add(1)
		}
		return err
	})
	deletedCount := int(successCount.Load())
	if printErr := c.printRecords(records, deletedCount, admin.JSON); err != nil || printErr != nil {
		return errors.Join(err, printErr)
	}
	if keptCount := len(records) - deletedCount; c.Yes && keptCount > 0 {
		return rpc.Errorf(rpc.Unavailable, "%d files are not known to be lost, and were kept; start the servers of the unavailable ones, "+
			"and pass the ids of the unproven ones to delete them", keptCount)
	}
	return nil
}

// selectNamedFiles fails unless each id names a file whose replicas have all answered.
func (c *deleteUnreadableCommand) selectNamedFiles(files []clusterfiles.UnreadableFile) ([]clusterfiles.UnreadableFile, error) {
	isNamed := map[fileid.ID]bool{}
	for _, text := range c.IDs {
		id, err := fileid.ParseAny(text)
		if err != nil {
			return nil, MarkUsageError(err)
		}
		isNamed[id] = true
	}
	files = slices.DeleteFunc(files, func(file clusterfiles.UnreadableFile) bool { return !isNamed[file.ID] })
	for _, file := range files {
		if file.Evidence == clusterfiles.Unavailable {
			return nil, rpc.Errorf(rpc.Unavailable, "nothing was deleted, because %s is not known to be lost: %s", file.ID, file.Cause)
		}
	}
	if len(files) < len(isNamed) {
		return nil, rpc.Errorf(rpc.Conflict, "nothing was deleted, because only %d of the %d ids name unreadable files of the index", len(files), len(isNamed))
	}
	return files, nil
}

func (c *deleteUnreadableCommand) printRecords(records []unreadableFileRecord, deletedCount int, isJSON bool) (err error) {
	if isJSON {
		fileCount := len(records)
		if c.Yes {
			fileCount = deletedCount
		}
		return printJSON(map[string]any{"fileCount": fileCount, "deleted": c.Yes, "files": records})
	}
	if len(records) > 0 {
		t := newTable("FID", "COLLECTION", "STATE", "DELETED", "CAUSE")
		for _, record := range records {
			t.addRow(record.ID, record.Collection, string(record.State), fmt.Sprint(record.IsDeleted), record.Cause)
		}
		if err := t.Flush(); err != nil {
			return err
		}
	}
	if c.Yes {
		_, err = fmt.Printf("Deleted %d unreadable files; run \"smalti admin index audit\".\n", deletedCount)
	} else {
		_, err = fmt.Printf("Unreadable files: %d. Add --yes to delete the lost ones.\n", len(records))
	}
	return err
}
