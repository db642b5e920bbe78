package cli

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/base/descriptors"
	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/collection"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/command/salvage"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// uploadLogName is that of the file, beside the manifest, with one salvagedUpload on each line.
const uploadLogName = "uploads.jsonl"

// salvagedUpload is the new id of a salvaged file.
type salvagedUpload struct {
	OldID string `json:"oldFid,omitempty"`
	// Path is relative to the directory of the manifest.
	Path string `json:"path"`
	ID   string `json:"fid"`
}

// salvageUploader uploads the files of one manifest.
type salvageUploader struct {
	store     *client.Client
	directory string
	// collections has the settings of the cluster, by the names that users see.
	collections map[string]*protocol.Collection
	// variantCounts has the number of exported contents of each id.
	variantCounts map[string]int
	bytesInFlight *semaphore.Weighted
	expiredCount  atomic.Int64
	printsJSON    bool

	// earlierIDs has the new ids that the log had at the start, by path.
	earlierIDs map[string]string
	logMutex   sync.Mutex
	log        *os.File
}

// uploadSalvagedFiles uploads each file that the log lacks, so it may be repeated after a failure.
func (c *PutCommand) uploadSalvagedFiles(ctx context.Context) error {
	if c.Name != "" || c.ContentType != "" || c.Collection != "" || c.TTL != 0 {
		return rpc.Errorf(rpc.InvalidArgument, "--manifest has the name, type, collection and expiry of each file, so it excludes the flags for those")
	}
	records, err := salvage.ReadManifest(c.Manifest, salvage.Saved, salvage.Unproven, salvage.Unconfirmed)
	if err != nil {
		return MarkUsageError(err)
	}
	u := &salvageUploader{directory: filepath.Dir(c.Manifest), variantCounts: map[string]int{}, bytesInFlight: semaphore.NewWeighted(maxBytesInFlight), printsJSON: c.JSON}
	for _, record := range records {
		u.variantCounts[getSalvagedName(record)]++
	}
	if u.collections, err = c.loadCollections(ctx); err != nil {
		return err
	}
	if u.store, err = openClient(&c.Connection); err != nil {
		return err
	}
	defer u.store.Close()
	lock, err := vfs.OS{}.Lock(filepath.Join(u.directory, uploadLogName))
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := u.openLog(); err != nil {
		return err
	}
	err = runBatch(ctx, slices.Values(records), min(c.Parallel, descriptors.GetBudget().TransferCount), func(ctx context.Context, record salvage.Record) error {
		if err := u.processRecord(ctx, record); err != nil {
			return fmt.Errorf("%s: %w", getSalvagedName(record), err)
		}
		return nil
	})
	if len(u.earlierIDs) > 0 || u.expiredCount.Load() > 0 {
		fmt.Fprintf(os.Stderr, "Files that an earlier run has uploaded, according to %s: %d. Expired since the export: %d.\n", u.log.Name(), len(u.earlierIDs), u.expiredCount.Load())
	}
	return joinErrors(err, errors.Join(u.log.Sync(), u.log.Close()))
}

func getSalvagedName(record salvage.Record) string {
	return cmp.Or(record.ID, fmt.Sprintf("volume-%d-key-%d", record.Volume, record.Key))
}

func (c *PutCommand) loadCollections(ctx context.Context) (map[string]*protocol.Collection, error) {
	s, err := openSession(ctx, &c.Connection)
	if err != nil {
		return nil, err
	}
	defer s.pool.Close()
	listed, err := callProcedure(ctx, s, protocol.ListCollections, new(protocol.Empty))
	collections := map[string]*protocol.Collection{collection.DefaultName: {}}
	for _, status := range listed.GetCollections() {
		collections[collection.FormatName(status.Settings.Name)] = status.Settings
	}
	return collections, err
}

// openLog removes an incomplete last line, which a crash may have left.
func (u *salvageUploader) openLog() (err error) {
	path := filepath.Join(u.directory, uploadLogName)
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	content, u.earlierIDs = content[:bytes.LastIndexByte(content, '\n')+1], map[string]string{}
	for line := range bytes.Lines(content) {
		var upload salvagedUpload
		if err := json.Unmarshal(line, &upload); err != nil {
			return fmt.Errorf("%s: line %d: %w", path, len(u.earlierIDs)+1, err)
		}
		u.earlierIDs[upload.Path] = upload.ID
	}
	if err := os.Truncate(path, int64(len(content))); err != nil {
		return err
	}
	u.log, err = os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	return err
}

func (u *salvageUploader) processRecord(ctx context.Context, record salvage.Record) error {
	// The export may have been moved since.
	upload := salvagedUpload{OldID: record.ID, Path: filepath.Join(strconv.FormatUint(uint64(record.Volume), 10), filepath.Base(record.Path))}
	if upload.ID = u.earlierIDs[upload.Path]; upload.ID != "" {
		return u.printUpload(record, upload)
	}
	weight := min(max(record.Size, 0), maxFileWeight)
	if err := u.bytesInFlight.Acquire(ctx, weight); err != nil {
		return err
	}
	defer u.bytesInFlight.Release(weight)
	remaining := time.Until(time.Unix(record.ExpiresAt, 0))
	if record.ExpiresAt != 0 && remaining <= 0 {
		u.expiredCount.Add(1)
		return nil
	}
	store, err := u.selectStore(record, remaining)
	if err != nil {
		return err
	}
	if upload.ID, err = uploadSalvagedContent(ctx, store, filepath.Join(u.directory, upload.Path), record); err != nil {
		return err
	}
	u.logMutex.Lock()
	err = json.NewEncoder(u.log).Encode(upload)
	u.logMutex.Unlock()
	if err != nil {
		err = fmt.Errorf("%w, and to %s, the new id %s: %w", errOutput, u.log.Name(), upload.ID, err)
	}
	return errors.Join(u.printUpload(record, upload), err)
}

// selectStore returns the client whose uploads get the collection and the expiry of record, or why the file must not be uploaded.
func (u *salvageUploader) selectStore(record salvage.Record, remaining time.Duration) (*client.Client, error) {
	settings := u.collections[record.Collection]
	switch {
	case record.State == salvage.Unconfirmed:
		return nil, fmt.Errorf("it is unconfirmed: %s; if your application still has the file, change its state to saved", record.Error)
	case record.Path == "":
		return nil, errors.New("its record has no path; export it without --list")
	case u.variantCounts[getSalvagedName(record)] > 1:
		return nil, errors.New("the manifest has several contents of it; remove the records of the wrong ones")
	case record.Collection == "":
		return nil, errors.New("its record has no collection, so it may be private or expired; salvage a disk with an intact catalog, or add the collection")
	case collection.IsReserved(record.Collection):
		return nil, fmt.Errorf("collection %q is reserved", record.Collection)
	case settings == nil:
		return nil, fmt.Errorf("collection %q %w", record.Collection, collection.ErrUnknown)
	case record.IsPrivate && !settings.IsPrivate:
		return nil, fmt.Errorf("it is private, but collection %q of this cluster is public", record.Collection)
	case record.ExpiresAt == 0:
		return u.store.WithCollection(settings.Name).WithExactTTL(0), nil
	}
	ttl := collection.RoundRemainingTTL(remaining, collection.Class{TTLSeconds: record.TTLSeconds}.TTL())
	return u.store.WithCollection(settings.Name).WithExactTTL(ttl), nil
}

func uploadSalvagedContent(ctx context.Context, store *client.Client, path string, record salvage.Record) (id string, err error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	if status, err := file.Stat(); err != nil {
		return "", err
	} else if status.Size() != record.Size {
		return "", fmt.Errorf("%s has %d bytes, expected %d", path, status.Size(), record.Size)
	}
	attributes := client.Attributes{Name: record.Name, ContentType: record.ContentType}
	if record.ModifiedAt != 0 {
		attributes.Timestamp = time.Unix(record.ModifiedAt, 0)
	}
	info, err := store.Upload(ctx, io.NewSectionReader(file, 0, record.Size), attributes)
	return info.ID, err
}

func (u *salvageUploader) printUpload(record salvage.Record, upload salvagedUpload) (err error) {
	if u.printsJSON {
		err = printJSON(upload)
	} else {
		_, err = fmt.Printf("%s\t%s\n", quoteText(getSalvagedName(record)), upload.ID)
	}
	if err != nil {
		return fmt.Errorf("%w the new id %s: %w", errOutput, upload.ID, err)
	}
	return nil
}
