package read

import (
	"context"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/digest"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/volume/copystate"
)

// CompareSaved is CompareCopy for the committed content, wherever it is. record is the result of a lookup, with the state SAVED.
func (r Reader) CompareSaved(ctx context.Context, key uint32, record *protocol.FileRecord, sum digest.Sum) error {
	switch saved, err := r.findSavedDigest(ctx, key, record); {
	case err != nil:
		return (&File{replica: r, key: key}).explainMissingCopies(ctx, err)
	case saved != sum.Digest:
		return storage.ErrConflict
	case !r.DigestScheme().IsWeak():
		return nil
	}
	file, err := r.Open(ctx, key)
	if err != nil {
		return err
	}
	defer file.Close()
	savedSum, err := file.ComputeSum(ctx, nil)
	if err == nil && savedSum != sum {
		return storage.ErrConflict
	}
	return err
}

// Identify reads the file, if the scheme is weak.
func (f *File) Identify(ctx context.Context, throttle storage.Throttle) (copystate.ContentID, error) {
	if !f.replica.DigestScheme().IsWeak() {
		return f.Info.Digest[:], nil
	}
	sum, err := f.ComputeSum(ctx, throttle)
	return slices.Concat(sum.Digest[:], sum.Keyed[:]), err
}

// ComputeSum reads the whole file.
func (f *File) ComputeSum(ctx context.Context, throttle storage.Throttle) (digest.Sum, error) {
	hasher := f.replica.DigestScheme().NewHasher()
	err := f.WriteThrottled(ctx, hasher, throttle)
	return hasher.Sum(), err
}

// findSavedDigest returns the digest of the file whose lookup returned record, with the state SAVED.
func (r Reader) findSavedDigest(ctx context.Context, key uint32, record *protocol.FileRecord) (storage.Digest, error) {
	if pinned := r.GetPinned(key); pinned != nil {
		return pinned.Digest(), nil
	}
	r.StartLoading()
	var remote *File
	readRemote := func(ctx context.Context) (err error) {
		remote, err = r.OpenRemote(ctx, key, record, AccessInfo)
		return err
	}
	local, isLocal, err := lookUpHedged(ctx, r, key, r.Store().Stat, readRemote)
	if isLocal {
		if err == nil && r.WaitUntilLoaded(ctx) && r.IsVerified(key, local.Digest) {
			return local.Digest, nil
		}
		err = readRemote(ctx)
	}
	if err != nil {
		return storage.Digest{}, err
	}
	return remote.Info.Digest, nil
}
