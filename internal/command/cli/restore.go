package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/backup/indexcopy"
	"github.com/mosaic-lens/smalti/internal/backup/restore"
	"github.com/mosaic-lens/smalti/internal/cluster/collection"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/index/schema"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// RestoreCommand is "smalti restore".
type RestoreCommand struct {
	Source            string   `arg:"" help:"A directory or s3://BUCKET/PREFIX."`
	AcceptLoss        bool     `env:"-" group:"Whole cluster" help:"Accept that the uploads and deletes after the start of the last backup are undone."`
	AcceptLostDeletes bool     `env:"-" group:"Whole cluster" help:"Accept that files and S3 objects whose deletes the last backup could not read are served, unless --exclude lists them."`
	Exclude           string   `env:"-" group:"Whole cluster" type:"rawpath" placeholder:"FILE" help:"Ids that stay deleted, one on each line, or - for standard input."`
	AccessKeys        []string `env:"-" group:"Whole cluster" placeholder:"ID" help:"Restore these S3 access keys. Name only keys that were not revoked since the backup."`
	ReadKeys          []string `env:"-" group:"Whole cluster" placeholder:"COLLECTION" help:"Restore the read keys of these collections. Name only keys that were not replaced since the backup."`
	PublicBuckets     []string `env:"-" group:"Whole cluster" placeholder:"NAME" help:"Make these S3 buckets public. All others are restored as private."`
	SkipDamaged       bool     `env:"-" group:"Whole cluster" help:"Finish without the files that cannot be restored. They then get 404."`
	DeletedSince      string   `env:"-" group:"Deleted files" placeholder:"TIME" help:"Save the files that were deleted since then under new ids, such as 2027-01-09T12:00:00Z or 3h."`
	IDs               string   `name:"ids" env:"-" group:"Deleted files" type:"rawpath" placeholder:"FILE" help:"Select these ids, one on each line, or - for standard input."`
	Collection        []string `env:"-" group:"Deleted files" placeholder:"NAME" help:"Select the files of these collections, such as default."`
	Bucket            []string `env:"-" group:"Deleted files" placeholder:"NAME" help:"Select the objects of these S3 buckets."`
	Prefix            string   `env:"-" group:"Deleted files" help:"With --bucket, select only the names with this prefix."`
	backupFlags
}

// Help returns the details for --help.
func (*RestoreCommand) Help() string {
	return `Without --deleted-since, it fills a new cluster whose --first-volume-id is above the backup's ceiling, and every file keeps its id. Run it again to resume. With --deleted-since, it prints the old and the new id of each file. It needs an admin token. See docs/backup.md.

Examples:

    smalti dev --first-volume-id 16777216
    smalti restore /mnt/backup --encryption-key-file backup.key --accept-loss --exclude deleted-ids.txt
    smalti restore /mnt/backup --encryption-key-file backup.key --deleted-since 3h --collection default > new-ids.txt`
}

// Run restores the backup, or some of its deleted files.
func (c *RestoreCommand) Run(ctx context.Context) error {
	hasSelector := c.IDs != "" || len(c.Collection)+len(c.Bucket) > 0
	switch {
	case c.DeletedSince == "" && (hasSelector || c.Prefix != ""):
		return MarkUsageError(errors.New("--ids, --collection, --bucket and --prefix need --deleted-since"))
	case c.DeletedSince != "" && (c.Exclude != "" || len(c.AccessKeys)+len(c.ReadKeys)+len(c.PublicBuckets) > 0 || c.SkipDamaged || c.AcceptLostDeletes || c.Volumes != nil):
		return MarkUsageError(errors.New("--exclude, --access-keys, --read-keys, --public-buckets, --skip-damaged, --accept-lost-deletes and --volumes do not apply to --deleted-since"))
	case c.DeletedSince != "" && !hasSelector, c.Prefix != "" && len(c.Bucket) == 0:
		return MarkUsageError(errors.New("--deleted-since needs --ids, --collection or --bucket, and --prefix needs --bucket"))
	}
	ids, spellings, err := readIDList(cmp.Or(c.IDs, c.Exclude), c.IDs != "")
	if err != nil {
		return MarkUsageError(fmt.Errorf("%s: %w", cmp.Or(c.IDs, c.Exclude), err))
	}
	source, err := c.openSource(ctx, c.Source)
	if err != nil {
		return err
	}
	cluster, err := c.openCluster()
	if err != nil {
		return err
	}
	defer cluster.Close()
	defer showProgress(ctx, source.Counters)()
	if c.DeletedSince != "" {
		return c.undeleteFiles(ctx, source, cluster, ids, spellings)
	}
	return c.restoreCluster(ctx, source, cluster, ids)
}

// readIDList returns nil for an empty path. With keepsSpellings, spellings has the distinct texts of each file.
func readIDList(path string, keepsSpellings bool) (ids []fileid.ID, spellings map[fileid.Needle][]string, err error) {
	if path == "" {
		return nil, nil, nil
	}
	file := os.Stdin
	if path != "-" {
		if file, err = os.Open(path); err != nil {
			return nil, nil, err
		}
		defer file.Close()
	}
	input, spellings := newLineReader(file), map[fileid.Needle][]string{}
	for row := range input.listRows {
		id, err := input.parseWholeID(row.text)
		if err == nil {
			err = checkJoinedRow(row.text, id)
		}
		if err != nil {
			return nil, nil, row.annotateError(err)
		}
		ids = append(ids, id)
		if !keepsSpellings {
			continue
		}
		if text := findSpelling(row.text, id); !slices.Contains(spellings[id.Needle()], text) {
			spellings[id.Needle()] = append(spellings[id.Needle()], text)
		}
	}
	if len(ids) == 0 && input.Err() == nil {
		return nil, nil, errors.New("the list has no file id; omit the flag if that is intended")
	}
	return ids, spellings, input.Err()
}

// findSpelling returns the text in line that parseRowID has parsed as id. An imported id has many.
func findSpelling(line string, id fileid.ID) string {
	for _, match := range idPattern.FindAllStringSubmatch(line, -1) {
		text := match[1] + "," + match[2]
		if parsed, err := fileid.ParseAny(text); err == nil && parsed == id {
			return text
		}
	}
	return id.String()
}

func (c *RestoreCommand) restoreCluster(ctx context.Context, source restore.Source, cluster *client.Client, excludedIDs []fileid.ID) error {
	loss := fmt.Sprintf("backup %d began at %s: later uploads may be lost, and files that were deleted later return unless --exclude lists them",
		source.Manifest.Generation, source.Manifest.GetStartTime().Format(time.RFC3339))
	if source.Manifest.MayLackDeletes() {
		loss += fmt.Sprintf("; some volumes or S3 names were unavailable or lost, so list all deletes since %s", source.Manifest.GetDeletesTime().Format(time.RFC3339))
	}
	if missingCount := source.Manifest.CountMissingFiles(); missingCount > 0 {
		loss += fmt.Sprintf("; %d files are restored that the cluster no longer had, and that may have been either lost or deleted", missingCount)
	}
	accessKeys, err := c.selectAccessKeys(source)
	if err != nil {
		return err
	}
	readKeys, err := c.selectReadKeys(source)
	if err != nil {
		return err
	}
	if len(c.PublicBuckets) > 0 && indexcopy.GetCurrentPoint(source.Manifest.Index) == nil {
		return MarkUsageError(errors.New("--public-buckets: the backup has no bucket"))
	}
	if !c.AcceptLoss {
		flags := "--accept-loss"
		if source.Manifest.MayLackDeletes() {
			flags += " and --accept-lost-deletes"
		}
		return MarkUsageError(fmt.Errorf("%s; pass %s to restore it into a cluster with --first-volume-id %d", loss, flags, uint64(source.Manifest.VolumeCeiling)+1))
	}
	fmt.Fprintf(os.Stderr, "Restoring. The %s.\n", loss)
	isFinished, err := restore.Run(ctx, restore.Config{
		Source: source, Cluster: cluster, Volumes: c.getRange(), ExcludedIDs: excludedIDs, AccessKeys: accessKeys, SkipsDamage: c.SkipDamaged,
		ReadKeys: readKeys, PublicBuckets: c.PublicBuckets, AcceptsLostDeletes: c.AcceptLostDeletes,
		OnPublicBucket: func(name string) {
			if !slices.Contains(c.PublicBuckets, name) {
				fmt.Fprintf(os.Stderr, "Omitted: the public access to the bucket %s. Unless it was made private, name it in --public-buckets.\n", name)
			}
		},
		OnSubstituteCollection: func(source uint32, name string) {
			fmt.Fprintf(os.Stderr, "The backup lacks the collection of the imported volume %d. Its files are in the new collection %s, with the same privacy.\n", source, name)
		},
		OnSkip: func(volume uint32, cause error) {
			fmt.Fprintf(os.Stderr, "Skipped files of volume %d: %v\n", volume, cause)
		},
	})
	switch {
	case errors.Is(err, restore.ErrLostDeletes):
		return MarkUsageError(fmt.Errorf("nothing was changed: %w", err))
	case err != nil:
		return err
	case isFinished:
		fmt.Fprintln(os.Stderr, "The restore has finished.")
	case c.Volumes == nil:
		return errors.New("the cluster lacks volumes that this command has restored; run it again")
	default:
		fmt.Fprintln(os.Stderr, "These volumes are restored. The host that restores the last ones finishes the restore.")
	}
	return c.printSummary(source.Manifest, source.Counters, "Restored")
}

// selectAccessKeys returns the keys of the backup that --access-keys names, and prints the others.
func (c *RestoreCommand) selectAccessKeys(source restore.Source) (selected []*schema.AccessKey, _ error) {
	keys, err := indexcopy.DecodeAccessKeys(source.Manifest.Index)
	if err != nil {
		return nil, err
	}
	for _, key := range keys {
		if slices.Contains(c.AccessKeys, key.Id) {
			selected = append(selected, key)
		} else {
			fmt.Fprintf(os.Stderr, "Omitted: the S3 access key %s (%q). Unless it was revoked, name it in --access-keys.\n", key.Id, key.Description)
		}
	}
	for _, id := range c.AccessKeys {
		if !slices.ContainsFunc(selected, func(key *schema.AccessKey) bool { return key.Id == id }) {
			return nil, MarkUsageError(fmt.Errorf("--access-keys: the backup has no access key %q", id))
		}
	}
	return selected, nil
}

// selectReadKeys returns the keys of the collections that --read-keys names, by name, and prints the other private collections.
func (c *RestoreCommand) selectReadKeys(source restore.Source) (map[string]string, error) {
	selected := map[string]string{}
	for _, settings := range source.ListValidCollections() {
		if settings.IsPrivate && slices.Contains(c.ReadKeys, settings.Name) {
			selected[settings.Name] = settings.ReadKey
		} else if settings.IsPrivate {
			fmt.Fprintf(os.Stderr, "Omitted: the read key of the collection %s. Unless it was replaced, name the collection in --read-keys.\n", settings.Name)
		}
	}
	for _, name := range c.ReadKeys {
		if selected[name] == "" {
			return nil, MarkUsageError(fmt.Errorf("--read-keys: the backup has no private collection %q", name))
		}
	}
	return selected, nil
}

// parsePastTime parses a time with its zone, or a duration before now.
func parsePastTime(text string, now time.Time) (time.Time, error) {
	parsed, err := time.Parse(time.RFC3339, strings.Replace(strings.ToUpper(strings.TrimSpace(text)), " ", "T", 1))
	if seconds, durationErr := collection.ParseSeconds(text); durationErr == nil {
		return now.Add(-time.Duration(seconds) * time.Second), nil
	} else if err != nil {
		return parsed, fmt.Errorf("%.40q is neither a time with its zone, such as 2027-01-09T12:00:00Z, nor a duration, such as 3h", text)
	} else if parsed.After(now) {
		return parsed, fmt.Errorf("%s is in the future", parsed.Format(time.RFC3339))
	}
	return parsed, nil
}

// undeletedFile has the first two fields or the last two.
type undeletedFile struct {
	OldID  string `json:"oldFid,omitempty"`
	NewID  string `json:"fid,omitempty"`
	Bucket string `json:"bucket,omitempty"`
	Name   string `json:"name,omitempty"`
}

func (c *RestoreCommand) undeleteFiles(
	ctx context.Context, source restore.Source, cluster *client.Client, ids []fileid.ID, spellings map[fileid.Needle][]string,
) (err error) {
	settings := restore.UndeleteConfig{Source: source, Cluster: cluster, IDs: ids, Buckets: c.Bucket, Prefix: c.Prefix}
	if settings.Since, err = parsePastTime(c.DeletedSince, time.Now()); err != nil {
		return MarkUsageError(fmt.Errorf("--deleted-since: %w", err))
	}
	for _, text := range c.Collection {
		name, err := collection.ParseName(text)
		if err != nil {
			return MarkUsageError(err)
		}
		settings.Collections = append(settings.Collections, name)
	}
	var isSaved sync.Map
	printFile := func(file undeletedFile, line string) error {
		if c.JSON {
			return printJSON(file)
		}
		_, err := fmt.Println(line)
		return err
	}
	settings.OnFile = func(oldID, newID string) error {
		texts := []string{oldID}
		if id, err := fileid.ParseAny(oldID); err == nil && len(spellings[id.Needle()]) > 0 {
			isSaved.Store(id.Needle(), nil)
			texts = spellings[id.Needle()]
		}
		for _, text := range texts {
			if err := printFile(undeletedFile{OldID: text, NewID: newID}, text+"\t"+newID); err != nil {
				return err
			}
		}
		return nil
	}
	settings.OnObject = func(bucket, name string) error {
		return printFile(undeletedFile{Bucket: bucket, Name: name}, quoteText("s3://"+bucket+"/"+name))
	}
	if err := restore.Undelete(ctx, settings); err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "Saved %d files again, from the backup that began at %s.\n", source.Counters.FileCount.Load(), source.Manifest.GetStartTime().Format(time.RFC3339))
	unsavedCount := 0
	for _, id := range ids {
		if _, found := isSaved.LoadOrStore(id.Needle(), nil); !found {
			unsavedCount++
			fmt.Fprintln(os.Stderr, "Not saved:", spellings[id.Needle()][0])
		}
	}
	if unsavedCount > 0 {
		return rpc.Errorf(rpc.NotFound, "%d of the listed files are live, expired, deleted before that time, or not in the backup", unsavedCount)
	}
	return nil
}
