package cli

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/command/salvage"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// salvagedDeleteRetryTimeout is short, because every delete in a volume with one replica takes effect, and is retried this long.
const salvagedDeleteRetryTimeout = 3 * time.Second

// repeatSalvagedDeletes deletes the deleted ids of the manifest, and the files of its dropped volumes.
func (c *RemoveCommand) repeatSalvagedDeletes(ctx context.Context) error {
	records, err := salvage.ReadManifest(c.Manifest, salvage.Deleted, salvage.Dropped)
	if err != nil {
		return MarkUsageError(err)
	}
	var ids []string
	var unnamedErr error
	secretsByVolume := map[uint32][][]byte{}
	for _, record := range records {
		switch {
		case record.State == salvage.Dropped:
			secretsByVolume[record.Volume] = append(secretsByVolume[record.Volume], record.Secret)
		case record.ID == "":
			unnamedErr = fmt.Errorf("some deleted files have no id, such as key %d of volume %d; repeat your application's deletes", record.Key, record.Volume)
		default:
			ids = append(ids, record.ID)
		}
	}
	droppedIDs, listErr := c.listDroppedFiles(ctx, secretsByVolume)
	recordedCount, err := c.deleteSalvagedIDs(ctx, append(ids, droppedIDs...))
	if err = joinErrors(joinErrors(err, listErr), unnamedErr); err != nil || recordedCount == 0 {
		return err
	}
	return rpc.Errorf(rpc.Unavailable, "every delete has taken effect, but %d are on fewer than two replicas; repeat the command once their volumes are repaired", recordedCount)
}

// deleteSalvagedIDs does not count the deletes of isRecordedDelete as failures.
func (c *RemoveCommand) deleteSalvagedIDs(ctx context.Context, ids []string) (recordedCount int64, _ error) {
	clientConfig, err := NewClientConfig(&c.Connection)
	if err != nil {
		return 0, err
	}
	clientConfig.RetryTimeout = salvagedDeleteRetryTimeout
	store, err := client.New(clientConfig)
	if err != nil {
		return 0, err
	}
	defer store.Close()
	var deleted, recorded, foreign atomic.Int64
	outages := &outageTracker{store: store}
	err = runBatch(ctx, slices.Values(ids), parallelDeleteCount, func(ctx context.Context, text string) error {
		id, err := parseRowID(text)
		if err != nil {
			return err
		}
		switch err := outages.processFile(ctx, id, func() error { return store.Delete(ctx, id.String()) }); {
		case errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrInvalid):
			foreign.Add(1)
		case isRecordedDelete(err):
			recorded.Add(1)
		case err != nil:
			return err
		default:
			if deleted.Add(1); c.JSON {
				return printJSON(map[string]any{"fid": id.String(), "deleted": true})
			}
		}
		return nil
	})
	fmt.Fprintf(os.Stderr, "Of %d ids, %d are deleted, and %d are not of this cluster.\n", len(ids), deleted.Load()+recorded.Load(), foreign.Load())
	return recorded.Load(), err
}

// listDroppedFiles returns the ids that the cluster has in the dropped volumes. With an error, it returns those that it has found.
func (c *RemoveCommand) listDroppedFiles(ctx context.Context, secretsByVolume map[uint32][][]byte) (ids []string, err error) {
	if len(secretsByVolume) == 0 {
		return nil, nil
	}
	s, err := openSession(ctx, &c.Connection)
	if err != nil {
		return nil, err
	}
	defer s.pool.Close()
	var secretErr error
	addFiles := func(listed *protocol.ListedFiles) {
		for _, secret := range secretsByVolume[listed.Volume] {
			if len(secret) != fileid.SecretSize {
				secretErr = fmt.Errorf("the drop of volume %d has no secret, so the files that smalti ls lists in it may be those of another volume; "+
					"repeat your application's deletes", listed.Volume)
				continue
			}
			signer := fileid.NewSigner(listed.Volume, secret)
			for index, key := range listed.Keys {
				if id := (fileid.ID{Volume: listed.Volume, BaseKey: key, BatchCount: 1, MAC: listed.Macs[index]}); signer.Verify(id) {
					ids = append(ids, id.String())
				}
			}
		}
	}
	volumes := slices.Sorted(maps.Keys(secretsByVolume))
	// A waiver may save a copy that has no commit.
	for _, procedure := range []listProcedure{protocol.ListFiles, protocol.ListUncommittedFiles} {
		if err := visitVolumeFiles(ctx, s, procedure, volumes, addFiles); err != nil {
			return ids, fmt.Errorf("list the files of the dropped volumes: %w", err)
		}
	}
	return ids, secretErr
}

type listProcedure = rpc.Procedure[protocol.ListFilesRequest, protocol.ListFilesResponse]

// visitVolumeFiles visits at least the files of volumes, which is sorted.
func visitVolumeFiles(ctx context.Context, s *session, procedure listProcedure, volumes []uint32, visit func(*protocol.ListedFiles)) error {
	for start := uint64(0); len(volumes) > 0; {
		page, err := callProcedure(ctx, s, procedure, &protocol.ListFilesRequest{Start: max(start, protocol.PackFile(volumes[0], 0))})
		if err != nil {
			return err
		}
		for _, listed := range page.Volumes {
			visit(listed)
		}
		if start = page.NextStart; start == 0 {
			break
		}
		nextVolume, _ := protocol.UnpackFile(start)
		index, _ := slices.BinarySearch(volumes, nextVolume)
		volumes = volumes[index:]
	}
	return nil
}
