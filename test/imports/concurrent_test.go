package imports

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync/atomic"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/seaweed/importclient"
)

// observedFile bounds what a read may return. Its contents are the numbers of the passes.
type observedFile struct {
	needle                      fileid.Needle
	committedPass               atomic.Int32
	isDeleteSent, isDeleteAcked atomic.Bool
}

func (f *observedFile) checkRead(ctx context.Context, store *client.Client) error {
	minPass, wasDeleted := f.committedPass.Load(), f.isDeleteAcked.Load()
	file, err := store.Get(ctx, f.needle.String())
	if errors.Is(err, client.ErrNotFound) && f.isDeleteSent.Load() {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	content, err := io.ReadAll(file)
	if err == nil && (wasDeleted || int32(content[0]) < minPass) {
		return fmt.Errorf("%s has the content of pass %d after pass %d; deleted: %t", f.needle, content[0], minPass, wasDeleted)
	}
	return err
}

func (f *observedFile) delete(ctx context.Context, store *client.Client) error {
	f.isDeleteSent.Store(true)
	err := store.Delete(ctx, f.needle.String())
	f.isDeleteAcked.Store(err == nil)
	return err
}

// testMoveUnderLoad overwrites every file in every pass, and changes the part twice.
func testMoveUnderLoad(s *site, old *oldCluster) {
	const volume, fileCount, passCount, switchingPass = 6, 64, 16, 3
	seed := rand.Uint64()
	s.t.Logf("seed %d", seed)
	files := make([]observedFile, fileCount)
	for index := range files {
		files[index].needle = newNeedle(volume, uint64(index+1))
		old.putFile(files[index].needle, "\x00")
	}
	old.markReadOnly(volume)
	var isDone atomic.Bool
	load, ctx := errgroup.WithContext(s.t.Context())
	for reader := range uint64(4) {
		load.Go(func() (err error) {
			for random := rand.New(rand.NewPCG(seed, reader)); err == nil && !isDone.Load(); {
				err = files[random.IntN(fileCount)].checkRead(ctx, s.store)
			}
			return err
		})
	}
	session, order := s.open(volume), rand.New(rand.NewPCG(seed, 0)).Perm(fileCount)
	for pass := int32(1); pass <= passCount; pass++ {
		require.NoError(s.t, runConcurrently(fileCount, fileCount, func(index int) error {
			if err := s.trySave(session, files[index].needle, string(pass)); !errors.Is(err, importclient.ErrDeleted) {
				return err
			}
			return nil
		}))
		for _, index := range order[2*pass:][:2] {
			load.Go(func() error { return files[index].delete(ctx, s.store) })
		}
		if s.commit(session, pass == switchingPass); pass >= switchingPass {
			old.removeVolume(volume)
			for index := range files {
				files[index].committedPass.Store(pass)
			}
		}
		if pass%6 == 0 {
			s.sealParts(volume)
		}
	}
	isDone.Store(true)
	require.NoError(s.t, load.Wait())
	for index := range files {
		require.NoError(s.t, files[index].checkRead(s.t.Context(), s.store))
	}
	require.Len(s.t, s.listIDs(volume), fileCount-2*passCount)
}
