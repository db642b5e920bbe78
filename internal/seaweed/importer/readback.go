package importer

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/seaweed/importclient"
)

const parallelReadCount = 16

// readBack reads every live file of the volume by its id, and refuses those that differ from what was imported.
func (p *pass) readBack(ctx context.Context) error {
	failures := map[fileid.Needle]error{}
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(parallelReadCount)
	for held := range p.session.Entries() {
		if held.State != importclient.Live || groupCtx.Err() != nil {
			continue
		}
		group.Go(func() error {
			id := fileid.Needle{Volume: p.job.volumeID, Key: held.Key, Cookie: held.Cookie}
			err := p.compareFile(groupCtx, id, decodeStamp(held.Stamp))
			if err == nil || errors.Is(err, client.ErrUnavailable) {
				return err
			}
			p.mutex.Lock()
			defer p.mutex.Unlock()
			failures[id] = err
			return nil
		})
	}
	if err := errors.Join(group.Wait(), ctx.Err()); err != nil || len(failures) == 0 {
		return err
	}
	// A client may have deleted a file meanwhile.
	snapshot, err := p.cluster.Load(ctx, p.job.volumeID)
	if err != nil {
		return err
	}
	for id, err := range failures {
		if held, _ := snapshot.Find(id.Key); held.State != importclient.Deleted {
			p.refusals[id.Key] = refusal{event: Refusal{Volume: id.Volume, Key: formatKey(id.Key), ID: id.String(), Cause: "read back: " + err.Error()}}
		}
	}
	return nil
}

func (p *pass) compareFile(ctx context.Context, id fileid.Needle, version stamp) error {
	saved, err := p.store.GetRangeAsOwner(ctx, id.String(), 0, -1)
	if err != nil {
		return err
	}
	defer saved.Close()
	hash, expected := crc32.New(castagnoli), formatChecksum(version.Checksum)
	if _, err := io.Copy(hash, saved); err != nil {
		return err
	}
	if version.IsManifest {
		expected = saved.ETag // That was compared with the chunks when the file was saved.
	}
	if actual := formatChecksum(hash.Sum32()); actual != expected {
		return fmt.Errorf("the content has checksum %s, expected %s", actual, expected)
	}
	return nil
}
