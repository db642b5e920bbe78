package replica

import (
	"bytes"
	"context"
	"io"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/digest"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
)

// This file decides whether two contents are the same. Under a weak digest scheme, that takes reading them.

const digestSize = len(storage.Digest{})

// contentID is a digest. Under a weak scheme, the keyed digest follows it.
type contentID []byte

func (c contentID) getDigest() storage.Digest { return storage.Digest(c) }
func (c contentID) getKeyed() []byte          { return c[min(len(c), digestSize):] }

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
	localSum, err := computeLocalSum(r.digestScheme, local)
	if err == nil && localSum != sum {
		return storage.ErrConflict
	}
	return err
}

func computeLocalSum(scheme *digest.Scheme, local *storage.Reader) (digest.Sum, error) {
	hasher := scheme.NewHasher()
	_, err := local.WriteRange(hasher, 0, local.Info().Size)
	return hasher.Sum(), err
}

// identifyCopy reads the copy of key in store, if scheme is weak.
func identifyCopy(scheme *digest.Scheme, store *storage.ReplicaStore, key uint32) (contentID, error) {
	if !scheme.IsWeak() {
		info, err := store.Stat(key)
		return info.Digest[:], err
	}
	local, err := store.Open(key)
	if err != nil {
		return nil, err
	}
	defer local.Close()
	sum, err := computeLocalSum(scheme, local)
	return slices.Concat(sum.Digest[:], sum.Keyed[:]), err
}

// isCopyIntact reports whether every block of the copy of key in store can be read and matches its checksum.
func isCopyIntact(store *storage.ReplicaStore, key uint32) bool {
	local, err := store.Open(key)
	if err != nil {
		return false
	}
	defer local.Close()
	_, err = local.WriteRange(io.Discard, 0, local.Info().Size)
	return err == nil
}

// identify reads the file, if the scheme is weak.
func (f *File) identify(ctx context.Context, throttle storage.Throttle) (contentID, error) {
	if !f.replica.digestScheme.IsWeak() {
		return f.Info.Digest[:], nil
	}
	sum, err := f.computeSum(ctx, throttle)
	return slices.Concat(sum.Digest[:], sum.Keyed[:]), err
}

// CompareSaved is CompareCopy for the committed content, wherever it is. record is the result of a lookup, with the state SAVED.
func (r *Replica) CompareSaved(ctx context.Context, key uint32, record *protocol.FileRecord, sum digest.Sum) error {
	switch saved, err := r.findSavedDigest(ctx, key, record); {
	case err != nil:
		return (&File{replica: r, key: key}).explainMissingCopies(ctx, err)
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
// committed digest and other content. A key is marked as verified only after such a copy is replaced.
func (r *Replica) mayHaveCollidingCopy(key uint32) bool {
	if !r.digestScheme.IsWeak() {
		return false
	}
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return !r.verified.Contains(key)
}

// verifyContent marks key as verified if the local copy has savedKeyed, the keyed digest of the saved content, which may be empty.
func (r *Replica) verifyContent(key uint32, savedKeyed []byte) {
	if len(savedKeyed) == 0 || !r.mayHaveCollidingCopy(key) {
		return
	}
	if local, err := identifyCopy(r.digestScheme, r.store, key); err == nil && bytes.Equal(local.getKeyed(), savedKeyed) {
		r.markVerified(key)
	}
}

// excludeCollision returns nil if a local copy that is opened after the call has the saved content or another digest.
func (r *Replica) excludeCollision(ctx context.Context, key uint32, savedKeyed []byte, isForRepair bool) error {
	if r.verifyContent(key, savedKeyed); !r.mayHaveCollidingCopy(key) {
		return nil
	}
	info, err := r.store.Stat(key)
	if err == nil && !r.verifyCopy(ctx, key, info.Digest) && (isForRepair || !r.isServedByMark(key, info.Digest)) {
		return errUnverified
	}
	return err
}

// hasContentOf reports whether the local copy, which has the digest of source, is intact and has its content.
func (r *Replica) hasContentOf(ctx context.Context, source *File, throttle storage.Throttle) (bool, error) {
	if !r.digestScheme.IsWeak() {
		return true, nil
	}
	sum, err := source.computeSum(ctx, throttle)
	return err == nil && r.CompareCopy(source.key, sum) == nil, err
}

func (f *File) computeSum(ctx context.Context, throttle storage.Throttle) (digest.Sum, error) {
	hasher := f.replica.digestScheme.NewHasher()
	err := f.WriteRange(ctx, throttledWriter{ctx, hasher, throttle}, 0, f.Info.Size)
	return hasher.Sum(), err
}
