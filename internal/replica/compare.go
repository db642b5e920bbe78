package replica

import (
	"context"
	"slices"

	"github.com/mosaic-lens/smalti/internal/digest"
	"github.com/mosaic-lens/smalti/internal/protocol"
	"github.com/mosaic-lens/smalti/internal/storage"
)

// This file decides whether two contents are the same. Under a weak digest scheme, that takes reading them.

// DigestScheme returns the scheme of the replica's volume.
func (r *Replica) DigestScheme() *digest.Scheme { return r.digestScheme }

// CompareCopy returns nil if the local copy of key is the content that sum
// describes, storage.ErrConflict if it is other content, or the error of reading it.
func (r *Replica) CompareCopy(key uint32, sum digest.Sum) error {
	local, err := r.store.Open(key)
	if err != nil {
		return err
	}
	defer local.Close()
	info := local.Info()
	if info.Digest != sum.Digest || info.Checksum != sum.Checksum {
		return storage.ErrConflict
	}
	if !r.digestScheme.IsWeak() {
		return nil
	}
	hasher := r.digestScheme.NewHasher()
	if _, err = local.WriteRange(hasher, 0, info.Size); err == nil && hasher.Sum() != sum {
		return storage.ErrConflict
	}
	return err
}

// CompareSaved is CompareCopy for the committed content, wherever it is. record is the result of a lookup, with the state SAVED.
func (r *Replica) CompareSaved(ctx context.Context, key uint32, record *protocol.FileRecord, sum digest.Sum) error {
	switch saved, err := r.findSavedDigest(ctx, key, record); {
	case err != nil:
		return err
	case saved != sum.Digest:
		return storage.ErrConflict
	case !r.digestScheme.IsWeak():
		return nil
	}
	file, err := r.Open(ctx, key)
	if err != nil {
		return err
	}
	defer file.Close()
	savedSum, err := file.computeSum(ctx, nil)
	if err == nil && savedSum != sum {
		return storage.ErrConflict
	}
	return err
}

// GetClaimMode returns storage.Claim or, if that could mistake other content for the same, storage.Create.
func (r *Replica) GetClaimMode() storage.Mode {
	if r.digestScheme.IsWeak() {
		return storage.Create
	}
	return storage.Claim
}

// mayHaveCollidingCopy reports whether a local copy that is opened after the call may have the
// committed digest and other content.
func (r *Replica) mayHaveCollidingCopy(ctx context.Context, key uint32) bool {
	if !r.digestScheme.IsWeak() {
		return false
	}
	r.mutex.RLock()
	isVerified := r.verified.Contains(key)
	r.mutex.RUnlock()
	if isVerified {
		return false
	}
	record, err := r.LookupFile(ctx, key)
	return err != nil || !slices.ContainsFunc(record.Holders, r.isMember)
}

// replaceIfColliding copies source unless the local copy, which has its digest, has its content.
func (r *Replica) replaceIfColliding(ctx context.Context, source *File, throttle storage.Throttle) error {
	if !r.digestScheme.IsWeak() || r.isVerified(source.key, source.Info.Digest) {
		return nil
	}
	sum, err := source.computeSum(ctx, throttle)
	if err != nil || r.CompareCopy(source.key, sum) == nil {
		return err
	}
	defer r.collisionCount.Add(1)
	return r.copyFile(ctx, source, storage.Replace, throttle)
}

func (f *File) computeSum(ctx context.Context, throttle storage.Throttle) (digest.Sum, error) {
	hasher := f.replica.digestScheme.NewHasher()
	err := f.WriteRange(ctx, throttledWriter{ctx, hasher, throttle}, 0, f.Info.Size)
	return hasher.Sum(), err
}
