package cli

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/mosaic-lens/smalti/internal/index/archive"
	"github.com/mosaic-lens/smalti/internal/index/clusterfiles"
	"github.com/mosaic-lens/smalti/internal/index/indexclient"
	"github.com/mosaic-lens/smalti/internal/index/indexrpc"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

type indexCommand struct {
	Audit            auditIndexCommand        `cmd:"" help:"Check that each object has its files, and each file one owner."`
	RestorePoints    listRestorePointsCommand `cmd:"" help:"List the states of the index that its archive can restore."`
	DeleteUnreadable deleteUnreadableCommand  `cmd:"" help:"Give up the files of the index that only lost disks stored."`
}

type auditIndexCommand struct {
	DeleteOrphans uint64 `env:"-" placeholder:"COUNT" help:"Delete the files without an owner, if there are exactly this many."`
}

func (*auditIndexCommand) Help() string {
	return `One index node reads all of its rows, while the index serves. The command exits with 1 if a file is lost or has no owner. Such orphans remain after a restore, and may be the only copies of the objects that it lost.`
}

func (c *auditIndexCommand) Run(ctx context.Context, s *adminSession) error {
	addresses, err := indexclient.ListAddresses(ctx, s.newMetadataGroup())
	var report *indexrpc.AuditResponse
	for _, address := range addresses {
		if report, err = indexrpc.Audit.Call(ctx, s.pool.Client(address), &indexrpc.AuditRequest{DeletedOrphanCount: c.DeleteOrphans}); !rpc.CodeOf(err).IsNodeSpecific() {
			break
		}
	}
	if err != nil {
		return err
	}
	err = s.printResult(report, func() error {
		for _, name := range report.DamagedObjects {
			fmt.Println("Damaged:", quoteText(name))
		}
		_, err := fmt.Printf("%d rows own %d files. Lost files: %d. Orphaned files: %d.\n", report.RowCount, report.OwnedFileCount, report.LostFileCount, report.OrphanCount)
		return err
	})
	switch {
	case report.LostFileCount > 0 && !report.IsListingComplete:
		return fmt.Errorf(`%d files are lost, or on absent disks that the metadata does not know; see "smalti status"`, report.LostFileCount)
	case report.LostFileCount > 0:
		return fmt.Errorf("%d files are lost; upload the damaged objects again, or delete them", report.LostFileCount)
	case report.OrphanCount > 0:
		return fmt.Errorf(`%d files have no owner; "smalti admin index audit --delete-orphans %[1]d" deletes them`, report.OrphanCount)
	}
	return err
}

type listRestorePointsCommand struct{}

func (listRestorePointsCommand) Help() string {
	return `It needs no index node. Each bootstrap or restore of the index starts a history, and the list has the last state of each, newest first.`
}

type restorePointRecord struct {
	RestorePoint string    `json:"restorePoint"`
	SavedAt      time.Time `json:"savedAt"`
	ByteCount    int64     `json:"byteCount"`
}

func (listRestorePointsCommand) Run(ctx context.Context, admin *AdminCommand) error {
	cluster, err := openClient(&admin.Connection)
	if err != nil {
		return err
	}
	defer cluster.Close()
	catalog, err := archive.LoadCatalog(ctx, clusterfiles.NewArchiveStorage(cluster))
	if err != nil {
		return err
	}
	if isComplete, err := clusterfiles.IsArchiveComplete(ctx, cluster); err != nil {
		return err
	} else if !isComplete {
		fmt.Fprintln(os.Stderr, `Absent volume disks may have later restore points; see "smalti status".`)
	}
	records := []restorePointRecord{}
	for _, history := range slices.Backward(catalog) {
		if last := history.Summarize(); last.Sequence > 0 {
			records = append(records, restorePointRecord{last.String(), last.SaveTime.UTC(), last.CheckpointBytes + last.JournalBytes})
		}
	}
	if admin.JSON {
		return printJSON(records)
	}
	t := newTable("RESTORE POINT", "SAVED", "SIZE")
	for _, record := range records {
		t.addRow(record.RestorePoint, record.SavedAt.Format(time.RFC3339), humanize.IBytes(uint64(record.ByteCount)))
	}
	return t.Flush()
}

type deleteUnreadableCommand struct {
	Yes bool `env:"-" help:"Delete the files. Without it, the command only counts them."`
}

func (*deleteUnreadableCommand) Help() string {
	return `It concerns the files of objects and of the archive that have no proven copy and get 503. First start every volume server that can run, and finish any rebuild and waiver. Afterwards, the audit names the damaged objects.`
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
	format := "Unreadable files: %d. Add --yes to delete them.\n"
	if c.Yes {
		format = "Deleted %d unreadable files; run \"smalti admin index audit\".\n"
		for _, file := range files {
			if err := cluster.WithCollection(file.Collection).Delete(ctx, file.ID.String()); err != nil {
				return err
			}
		}
	}
	if admin.JSON {
		return printJSON(map[string]any{"fileCount": len(files), "deleted": c.Yes})
	}
	_, err = fmt.Printf(format, len(files))
	return err
}
