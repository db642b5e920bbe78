package replica

import (
	"bytes"

	"github.com/mosaic-lens/smalti/internal/cluster/digest"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/volume/copies"
	"github.com/mosaic-lens/smalti/internal/volume/copystate"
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
	localSum, err := copies.ComputeSum(r.digestScheme, local)
	if err == nil && localSum != sum {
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

// MayHaveCollidingCopy reports whether a local copy that is opened after the call may have the
// committed digest and other content. A key is marked as verified only after such a copy is replaced.
func (r *Replica) MayHaveCollidingCopy(key uint32) bool {
	if !r.digestScheme.IsWeak() {
		return false
	}
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.states.Classify(key).Proof != copystate.Verified
}

// VerifyContent marks key as verified if the local copy has savedKeyed, the keyed digest of the saved content, which may be empty.
func (r *Replica) VerifyContent(key uint32, savedKeyed []byte) {
	if len(savedKeyed) == 0 || !r.MayHaveCollidingCopy(key) {
		return
	}
	if local, err := copies.Identify(r.digestScheme, r.store, key); err == nil && bytes.Equal(local.KeyedDigest(), savedKeyed) {
		r.MarkVerified(key)
	}
}
