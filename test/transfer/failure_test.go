package transfer

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/test/cluster"
)

// With three servers, every request depends on the one that fails.
func TestFailureOfOneVolumeServerFailsNoRequest(t *testing.T) {
	seed := rand.Uint64()
	t.Logf("seed %d", seed)
	c := cluster.Start(t, cluster.Options{MetadataNodeCount: 3, VolumeServerCount: 3, VolumeSize: "64MiB", DiskSize: "4GiB"})
	store := newClient(t, c)

	var savedCount atomic.Int64
	var isStopping atomic.Bool
	workers, ctx := errgroup.WithContext(t.Context())
	for worker := range uint64(8) {
		workers.Go(func() error {
			load := &uploader{store: store, random: rand.New(rand.NewPCG(seed, worker))}
			for ; !isStopping.Load(); savedCount.Add(1) {
				if err := load.uploadAndRead(ctx); err != nil {
					return err
				}
				time.Sleep(20 * time.Millisecond)
			}
			return nil
		})
	}
	waitForUploads := func() {
		expectedCount := savedCount.Load() + 150
		cluster.WaitUntil(t, time.Minute, "150 uploads", func() bool { return savedCount.Load() >= expectedCount || ctx.Err() != nil })
	}

	waitForUploads()
	for _, index := range rand.New(rand.NewPCG(seed, 0)).Perm(3) {
		server := c.VolumeServers[index]
		if index != 0 || isFullSize {
			cluster.Kill(server)
			waitForUploads()
			cluster.Restart(server)
			waitForUploads()
		}
		if index == 0 || isFullSize {
			cluster.Pause(server)
			waitForUploads()
			cluster.Resume(server)
			waitForUploads()
		}
	}
	isStopping.Store(true)
	require.NoError(t, workers.Wait())
}

type savedFile struct {
	id     string
	digest xxh3.Uint128
}

type uploader struct {
	store  *client.Client
	random *rand.Rand
	saved  []savedFile
}

// uploadAndRead saves a file, one in 20 of which is streamed, and reads it and an earlier one.
func (u *uploader) uploadAndRead(ctx context.Context) error {
	size := u.random.Int64N(32 << 10)
	if u.random.IntN(20) == 0 {
		size = u.random.Int64N(2 << 20)
	}
	content, err := io.ReadAll(newContent(u.random.Uint64(), size))
	if err != nil {
		return err
	}
	info, err := u.store.Upload(ctx, bytes.NewReader(content), client.Attributes{})
	if err != nil {
		return err
	}
	u.saved = append(u.saved, savedFile{info.ID, xxh3.Hash128(content)})
	for _, file := range []savedFile{u.saved[len(u.saved)-1], u.saved[u.random.IntN(len(u.saved))]} {
		if err := checkFile(ctx, u.store, file.id, file.digest); err != nil {
			return err
		}
	}
	return nil
}
