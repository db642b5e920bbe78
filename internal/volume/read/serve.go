package read

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/volume/copies"
)

// handleReadCopy serves another replica's request.
func (s *Service) handleReadCopy(request *protocol.ReadCopyRequest, responder rpc.Responder[protocol.ReadCopyResponse]) {
	s.workers.Go(func() {
		reply := func(response *protocol.ReadCopyResponse) { responder.Reply(response, nil) }
		local, err := s.manager.ResolveCopy(responder.Context(), request)
		if err == nil {
			err = s.NewReader(local).serveCopy(responder.Context(), request, reply)
		}
		if err != nil {
			err = s.serveColocatedCopy(responder.Context(), request, reply, err)
		}
		if request.AcceptsUnverified && local != nil && (errors.Is(err, storage.ErrNotFound) || s.manager.IsCopyCorrupt(local.Store(), request.Key, err)) {
			responder.Reply(nil, rpc.Errorf(rpc.NotFound, "%s: %v", s.session.Address(), err))
		} else if err != nil {
			// Misdirected sends the caller to the next replica, without counting this server as unresponsive.
			responder.Reply(nil, rpc.Errorf(rpc.Misdirected, "%s: %v", s.session.Address(), err))
		}
	})
}

// serveCopy calls reply, which must not retain the response, unless it fails.
func (r Reader) serveCopy(ctx context.Context, request *protocol.ReadCopyRequest, reply func(*protocol.ReadCopyResponse)) error {
	if len(request.Digest) == 0 && !slices.Contains(request.Holders, r.ID()) {
		return errors.New("this replica is not a holder")
	}
	if isEncoded, err := r.serveEncodedCopy(ctx, request, reply); isEncoded {
		return err
	}
	if request.Background {
		if err := r.waitUntilDiskIsIdle(ctx, request.Key, int64(request.Offset)); err != nil {
			return err
		}
	}
	if !request.AcceptsUnverified {
		if err := r.excludeCollision(ctx, request.Key, request.KeyedDigest); err != nil {
			return err
		}
	}
	r.AddOpenCount(request.Key, 1)
	defer r.AddOpenCount(request.Key, -1)
	local, err := r.Store().Open(request.Key)
	if errors.Is(err, storage.ErrNotFound) {
		if local = r.openJournaledCopy(ctx, request.Key); local != nil {
			err = nil
		}
	}
	if err != nil {
		if errors.Is(err, storage.ErrCorrupt) {
			r.RequestRepair(request.Key, err)
		}
		return err
	}
	defer local.Close()
	info := local.Info()
	if len(request.Digest) == 0 && !request.AcceptsUnverified && !r.VerifyCopy(ctx, request.Key, info.Digest) {
		return errUnverified
	}
	if len(request.Digest) > 0 && !bytes.Equal(request.Digest, info.Digest[:]) {
		return storage.ErrConflict
	}
	response := copies.Describe(info)
	if request.NeedsKeyedDigest {
		sum, err := copies.ComputeSum(r.DigestScheme(), local)
		if err != nil {
			return err
		}
		response.KeyedDigest = sum.Keyed[:]
	}
	if request.Offset < response.Size && request.Length > 0 {
		offset, length := int64(request.Offset), int64(min(request.Length, response.Size-request.Offset))
		local.Prefetch(offset, length)
		if response.Content, err = local.Next(offset, min(length, protocol.MaxInlineSize)); err != nil {
			r.RequestRepair(request.Key, err)
			// The caller may have the block that is corrupt here, and lack the ones before it.
			if response.Content, err = local.NextBlock(offset, length); err != nil {
				return err
			}
		}
	}
	r.extendDownloadLease(request, response)
	reply(response)
	return nil
}

func (r Reader) extendDownloadLease(request *protocol.ReadCopyRequest, response *protocol.ReadCopyResponse) {
	mayBeDownload := !request.Background && !request.AcceptsUnverified && (len(request.Digest) > 0 || request.Length > 0 || response.Size > protocol.MaxInlineSize)
	if mayBeDownload && uint64(len(response.Content)) < response.Size {
		r.ExtendLease(request.Key)
	}
}

// serveColocatedCopy is serveCopy for the colocated replicas, after the open one has failed with openErr. Its error wraps only openErr.
func (s *Service) serveColocatedCopy(ctx context.Context, request *protocol.ReadCopyRequest, reply func(*protocol.ReadCopyResponse), openErr error) error {
	for _, r := range s.manager.OpenColocatedReplicas(request.Volume) {
		err := s.NewReader(r).serveCopy(ctx, request, reply)
		if err == nil {
			return nil
		}
		openErr = fmt.Errorf("%w; replica %d: %s", openErr, r.ID(), err.Error())
	}
	return openErr
}

// excludeCollision returns nil if a local copy that is opened after the call has the saved content or another digest.
func (r Reader) excludeCollision(ctx context.Context, key uint32, savedKeyed []byte) error {
	if r.VerifyContent(key, savedKeyed); !r.MayHaveCollidingCopy(key) {
		return nil
	}
	info, err := r.Store().Stat(key)
	if err == nil && !r.VerifyCopy(ctx, key, info.Digest) {
		return errUnverified
	}
	return err
}
