package cli

import (
	"context"
	"errors"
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
	DeleteOrphans string `env:"-" placeholder:"CONFIRMATION" help:"Delete the files without an owner, if they are exactly those for which an audit printed this."`
}

func (*auditIndexCommand) Help() string {
	return `One index node reads all of its rows, while the index serves. The command exits with 1 if a file is lost or has no owner. Such orphans remain after a restore, and may be the only copies of the objects that it lost.`
}

func (c *auditIndexCommand) Run(ctx context.Context, s *adminSession) error {
	addresses, err := indexclient.ListAddresses(ctx, s.newMetadataGroup())
	var report *indexrpc.AuditResponse
	for _, address := range addresses {
		if report, err = indexrpc.Audit.Call(ctx, s.pool.Client(address), &indexrpc.AuditRequest{OrphanConfirmation: c.DeleteOrphans}); !rpc.CodeOf(err).IsNodeSpecific() {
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
		if report.OrphanConfirmation != "" {
			fmt.Println("Confirmation for --delete-orphans:", report.OrphanConfirmation)
		}
		_, err := fmt.Printf("%d rows own %d files. Lost files: %d. Orphaned files: %d.\n", report.RowCount, report.OwnedFileCount, report.LostFileCount, report.OrphanCount)
		return err
	})
	switch {
	case report.LostFileCount > 0 && !report.IsListingComplete:
		return fmt.Errorf(`%d files are lost, or on absent disks; see "smalti status"`, report.LostFileCount)
	case report.LostFileCount > 0:
		return fmt.Errorf("%d files are lost; upload the damaged objects again, or delete them", report.LostFileCount)
	case report.OrphanCount > 0 && report.OrphanConfirmation == "":
		return fmt.Errorf(`%d files have no owner; they can be deleted once all index nodes are upgraded, and no volume disk is absent `+
			`(see "smalti status"; if that is healthy, "smalti admin recover --declare-loss" gives up the skipped volume ids)`, report.OrphanCount)
	case report.OrphanCount > 0:
		return fmt.Errorf(`%d files have no owner; "smalti admin index audit --delete-orphans %s" deletes them`, report.OrphanCount, report.OrphanConfirmation)
	}
	return err
}

type listRestorePointsCommand struct {
	Newest bool `env:"-" help:"Print only the newest restore point, and fail if there is none."`
}

func (*listRestorePointsCommand) Help() string {
	return `It needs no index node. Each bootstrap or restore of the index starts a history, and the list has the last state of each, newest first. The command exits with 5 if a file of the archive is unavailable, since that may be a later point.`
}

type restorePointRecord struct {
	RestorePoint string    `json:"restorePoint"`
	SavedAt      time.Time `json:"savedAt"`
	ByteCount    int64     `json:"byteCount"`
}

func (c *listRestorePointsCommand) Run(ctx context.Context, admin *AdminCommand) error {
	cluster, err := openClient(&admin.Connection)
	if err != nil {
		return err
	}
	defer cluster.Close()
	// The confirmation follows a rebuild or a restart of the metadata by a few seconds.
	if err := cluster.RetryCall(ctx, func() error { return clusterfiles.Content{Cluster: cluster}.CheckArchiveConfirmed(ctx) }); err != nil {
		return err
	}
	files, err := clusterfiles.NewArchiveStorage(cluster).ListFiles(ctx)
	if err != nil {
		return err
	}
	if isComplete, err := clusterfiles.IsArchiveComplete(ctx, cluster); err != nil {
		return err
	} else if !isComplete {
		fmt.Fprintln(os.Stderr, `Absent volume disks may have later restore points; see "smalti status".`)
	}
	records, catalog := []restorePointRecord{}, archive.NewCatalog(files)
	for _, history := range slices.Backward(catalog) {
		if last := history.Summarize(); last.Sequence > 0 {
			records = append(records, restorePointRecord{last.String(), last.SaveTime.UTC(), last.CheckpointBytes + last.JournalBytes})
		}
	}
	if err = archive.CheckAvailable(files); err != nil {
		err = rpc.Errorf(rpc.Unavailable, "there may be a later restore point: %v", err)
	} else if gap := catalog.CheckNewestPoint(); gap != nil && c.Newest {
		err = fmt.Errorf("%w; a restore would undo later changes, also revocations; to accept that, choose a point from the list without --newest", gap)
	} else if gap != nil {
		fmt.Fprintf(os.Stderr, "Every listed point lacks later changes: %v.\n", gap)
	}
	switch {
	case !c.Newest:
		return errors.Join(printRestorePoints(records, admin.JSON), err)
	case err != nil:
		return err
	case len(records) == 0:
		return errors.New("the archive has no restore point")
	case admin.JSON:
		return printJSON(records[0])
	}
	_, err = fmt.Println(records[0].RestorePoint)
	return err
}

func printRestorePoints(records []restorePointRecord, isJSON bool) error {
	if isJSON {
		return printJSON(records)
	}
	t := newTable("RESTORE POINT", "SAVED", "SIZE")
	for _, record := range records {
		t.addRow(record.RestorePoint, record.SavedAt.Format(time.RFC3339), humanize.IBytes(uint64(record.ByteCount)))
	}
	return t.Flush()
}
