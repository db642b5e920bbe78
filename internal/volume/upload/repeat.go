package upload

import (
	"errors"
	"fmt"
	"io"

	"github.com/mosaic-lens/smalti/internal/cluster/digest"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/volume/copies"
)

// This file votes on an upload whose key already has a copy. The vote needs intact bytes, so the upload's replace
// those that cannot be read. Under a weak digest scheme, the comparison reads the copy, and nothing replaces it.

// storeFunction durably stores the content of an upload.
type storeFunction func(storage.Upload) (storage.FileInfo, error)

// makeRepeatVote is makeComparisonVote that also verifies the copy, and calls store if that fails.
func (t *Target) makeRepeatVote(sum digest.Sum, store storeFunction) vote {
	result := t.makeComparisonVote(sum)
	if result.kind != protocol.Vote_VOTE_STORED || t.Replica.DigestScheme().IsWeak() || copies.IsIntact(t.Replica.Store(), t.Key) {
		return result
	}
	return t.rewriteCopy(sum, result, store)
}

// rewriteCopy follows comparison, a vote for the header of a copy whose content cannot be read.
func (t *Target) rewriteCopy(sum digest.Sum, comparison vote, store storeFunction) vote {
	upload := t.describeUpload(sum)
	upload.Mode, upload.BlockChecksums = storage.Rewrite, nil
	if comparison.earlierAttributes != nil {
		upload.Attributes = *comparison.earlierAttributes
	}
	stored, err := store(upload)
	if err != nil {
		return t.makeRewriteFailureVote(err)
	}
	return t.makeStoreVote(stored, nil)
}

// makeRewriteFailureVote never returns NO_SPACE, which says that the replica has no record of the content.
func (t *Target) makeRewriteFailureVote(err error) vote {
	if errors.Is(err, storage.ErrNoSpace) {
		return vote{err: fmt.Errorf("rewrite the unreadable copy of key %d: %w", t.Key, err)}
	}
	return t.makeVote(err)
}

// streamRepeat verifies a copy at the rate of the stream that repeats it, so that the vote does not wait for a read of the whole file.
type streamRepeat struct {
	target         *Target
	verifiedLength int64
	// writer is nil until a read fails. It then gets the verified prefix of the copy with prefixDigest, and the rest of the stream.
	writer       *storage.Writer
	prefixDigest storage.Digest
	endTracking  func()
}

func (s *streamRepeat) writeContent(content [][]byte) error {
	if s.target.Replica.DigestScheme().IsWeak() {
		return nil
	}
	if s.writer == nil {
		if err := s.verifyRange(content); err != nil || s.writer == nil {
			return err
		}
	}
	for _, segment := range content {
		if _, err := s.writer.Write(segment); err != nil {
			return err
		}
	}
	s.writer.Flush()
	return nil
}

// verifyRange reads the range of the copy that content repeats, and opens the writer if that fails.
func (s *streamRepeat) verifyRange(content [][]byte) error {
	local := s.target.Replica
	reader, err := local.Store().Open(s.target.Key)
	if err != nil {
		return err
	}
	defer reader.Close()
	var length int64
	for _, segment := range content {
		length += int64(len(segment))
	}
	reader.Prefetch(s.verifiedLength, length)
	if _, err = reader.WriteRange(io.Discard, s.verifiedLength, length); !errors.Is(err, storage.ErrCorrupt) {
		s.verifiedLength += length
		return err
	}
	s.writer, s.prefixDigest, s.endTracking = local.NewWriter(), reader.Info().Digest, local.Store().TrackIncomingKeys(s.target.Key)
	if local.IsDeleted(s.target.Key) { // As in openCopy.
		return storage.ErrDeleted
	}
	_, err = reader.WriteRange(s.writer, 0, s.verifiedLength)
	return err
}

func (s *streamRepeat) makeVote(sum digest.Sum) vote {
	result := s.target.makeComparisonVote(sum)
	switch {
	case result.kind != protocol.Vote_VOTE_STORED || s.writer == nil:
		return result
	case s.prefixDigest != sum.Digest:
		return vote{err: fmt.Errorf("the copy of key %d was replaced during the upload", s.target.Key)}
	}
	return s.target.rewriteCopy(sum, result, s.writer.Commit)
}

func (s *streamRepeat) closeWriter() {
	if s.writer != nil {
		s.writer.Close()
		s.endTracking()
	}
}
