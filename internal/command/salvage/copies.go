package salvage

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/mosaic-lens/smalti/internal/cluster/digest"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
)

// storedCopy is a copy of a file whose header is intact, in a replica or a stripe.
type storedCopy struct {
	storage.FileInfo
	// source names its location in an error.
	source string
	// replicaID is 0 in a stripe.
	replicaID uint32
	// isCommitted is set if that location takes only committed content, or was verified.
	isCommitted bool
	// readContent verifies the checksums. An error that is not of output is a sourceError.
	readContent func(output io.Writer) error
}

// sourceError is a failure to read a copy, as opposed to one of the output.
type sourceError struct{ error }

// listCopies also returns why the last of the other locations has no copy.
func (v *volume) listCopies(ctx context.Context, key uint32) (copies []storedCopy, lastDamage string) {
	lastDamage = "the data files of its volume are missing"
	for _, r := range v.replicas {
		info, err := r.Stat(key)
		if err != nil {
			lastDamage = describeDamage(r, err)
			continue
		}
		copies = append(copies, storedCopy{
			FileInfo: info, source: r.Disk().Directory(), readContent: func(output io.Writer) error { return r.readContent(output, key) },
			replicaID: r.ID().Replica, isCommitted: !replicaset.IsInitial(r.ID().Replica) || r.catalog.IsVerified(v.id, r.ID().Replica),
		})
	}
	for _, s := range v.stripes {
		record, isEncoded := s.Manifest.FindRecord(key)
		if !isEncoded {
			continue
		}
		if found, err := s.findEncodedCopy(ctx, record); err == nil {
			copies = append(copies, found)
		} else {
			lastDamage = fmt.Sprintf("%s: %v", found.source, err)
		}
	}
	return copies, lastDamage
}

// copyContent verifies the checksums of the content and, if the secret is known, its digest.
func (v *volume) copyContent(output io.Writer, found storedCopy) error {
	if v.newest == nil {
		return found.readContent(output)
	}
	hasher := digest.NewScheme(v.newest.FormatVersion(), v.newest.Secret).NewHasher()
	if err := found.readContent(io.MultiWriter(output, hasher)); err != nil {
		return err
	}
	if hasher.Sum().Digest != found.Digest {
		return sourceError{errors.New("the content does not match its digest")}
	}
	return nil
}

func (r replica) readContent(output io.Writer, key uint32) error {
	reader, err := r.Open(key)
	if err != nil {
		return sourceError{err}
	}
	defer reader.Close()
	for offset, size := int64(0), reader.Info().Size; offset < size; {
		reader.Prefetch(offset, size-offset)
		content, err := reader.Next(offset, size-offset)
		if err != nil {
			return sourceError{err}
		}
		if _, err := output.Write(content); err != nil {
			return err
		}
		offset += int64(len(content))
	}
	return nil
}
