package replica

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/readstate"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const (
	minCopyHedgeDelay = 20 * time.Millisecond
	// hedgedCopyTimeout ends the attempt that asks one replica after another.
	hedgedCopyTimeout = 300 * time.Millisecond
	// backgroundHedgeDelay exceeds maxExtentDelay.
	backgroundHedgeDelay = 250 * time.Millisecond
	// copyTimeout is the wait for a replica that answers pings, and whose disk is busy.
	copyTimeout = 5 * time.Second
	// sizeTimeout bounds how long a delete asks other replicas for the size in its reply.
	sizeTimeout = 50 * time.Millisecond
)

// findSavedDigest returns the digest of the file whose lookup returned record, with the state SAVED.
func (r *Replica) findSavedDigest(ctx context.Context, key uint32, record *protocol.FileRecord) (storage.Digest, error) {
	if pinned := r.getPinned(key); pinned != nil {
		return pinned.getDigest(), nil
	}
	r.startLoading()
	var remote *File
	readRemote := func(ctx context.Context) (err error) {
		remote, err = r.openRemote(ctx, key, record, accessInfo)
		return err
	}
	local, isLocal, err := lookUpHedged(ctx, r, key, r.store.Stat, readRemote)
	if isLocal {
		if err == nil && r.waitUntilLoaded(ctx) && r.isVerified(key, local.Digest) {
			return local.Digest, nil
		}
		err = readRemote(ctx)
	}
	if err != nil {
		return storage.Digest{}, err
	}
	return remote.Info.Digest, nil
}

// remoteAccess is what a caller needs of a file at another replica.
type remoteAccess uint8

const (
	accessInfo remoteAccess = iota
	// accessContent also fetches the start of the content.
	accessContent
	// accessForRepair is accessContent for all of the content, with no client waiting.
	accessForRepair
)

// openRemote opens a saved file at its other holders or, if its digest is pinned, at any other replica.
func (r *Replica) openRemote(ctx context.Context, key uint32, record *protocol.FileRecord, access remoteAccess) (*File, error) {
	request := &protocol.ReadCopyRequest{Volume: r.volumeID, Key: key}
	switch access {
	case accessInfo:
	case accessContent:
		request.Length = protocol.MaxInlineSize
	case accessForRepair:
		request.Length, request.Background = storage.MaxFileSize, true
	}
	sources, minCopyCount, hasMark := record.Holders, 2, false
	if pinned := r.getPinned(key); pinned != nil {
		request.Digest, request.KeyedDigest, sources = pinned[:digestSize], pinned.getKeyed(), slices.Concat(sources, r.Volume().Replicas)
	} else if len(record.Candidates) > 0 {
		sources, minCopyCount = record.Candidates, 1 // As in a recovery at which all replicas are present.
	} else if len(sources) == 0 {
		sources = r.Volume().Replicas // A recovery left the content undecided, so only their agreement finds it.
		if hasMark = r.disk.catalog.GetMark(r.volumeID, key) != 0; hasMark {
			minCopyCount = 1 // The mark replaces the second copy.
		}
	}
	for _, holder := range record.Holders {
		request.Holders = append(request.Holders, holder.Id)
	}
	response, err := r.readCopy(ctx, sources, request, timeouts.Request-timeouts.Ping, nil)
	if err != nil && access != accessInfo && !errors.Is(err, errNoAnswer) {
		// The holders' first blocks may be corrupt. With the digest, any replica is a source.
		return r.openRemote(ctx, key, record, accessInfo)
	}
	// A holder with a commit mark has answered by itself. Equal copies without one may all be of a failed upload.
	acceptsAgreement := request.Digest == nil && (len(record.Holders) == 0 || !r.hasMarks())
	if err != nil && acceptsAgreement && (!errors.Is(err, errNoAnswer) || slices.ContainsFunc(sources, (*protocol.VolumeMember).GetIsWaived)) {
		if agreed := r.findAgreedContent(ctx, key, sources, minCopyCount); agreed != nil && (!hasMark || !r.contradictsMark(key, agreed.getDigest())) {
			request.Digest, request.KeyedDigest = agreed[:digestSize], agreed.getKeyed()
			response, err = r.readCopy(ctx, sources, request, timeouts.Request, nil)
		}
	}
	switch {
	case err == nil:
		return r.newRemoteFile(key, response, request.Background), nil
	case acceptsAgreement && request.Digest == nil:
		return nil, rpc.Errorf(rpc.Unavailable, "%w; a copy without proof is served once all replicas answer with equal copies; %s; "+
			"if the copies differ, delete the file with smalti rm", err, readstate.DescribeWaiver(r.volumeID))
	case len(record.Holders) > 0 && !slices.ContainsFunc(record.Holders, func(holder *protocol.VolumeMember) bool { return !holder.IsWaived }):
		return nil, rpc.Errorf(rpc.Unavailable, "%w; only lost disks had this file, and the repair of its volume waits until you delete it with smalti rm", err)
	default:
		return nil, rpc.Errorf(rpc.Unavailable, "%w; %s", err, readstate.DescribeWaiver(r.volumeID))
	}
}

func (r *Replica) newRemoteFile(key uint32, response *protocol.ReadCopyResponse, isBackground bool) *File {
	return &File{replica: r, key: key, isBackground: isBackground, fetched: response.Content, Info: storage.FileInfo{
		Attributes: storage.Attributes{Name: response.Name, ContentType: response.ContentType, ModifiedAt: response.ModifiedAtUnix},
		Size:       int64(response.Size), Checksum: response.Checksum, Digest: storage.Digest(response.Digest),
	}}
}

func describeCopy(info storage.FileInfo) *protocol.ReadCopyResponse {
	return &protocol.ReadCopyResponse{
		Size: uint64(info.Size), Checksum: info.Checksum, Digest: info.Digest[:],
		Name: info.Name, ContentType: info.ContentType, ModifiedAtUnix: info.ModifiedAt,
	}
}

// fetch reads a prefix of the range from any other replica that has the file's content.
func (f *File) fetch(ctx context.Context, offset, length int64) error {
	f.startLeaseRenewals()
	if f.recycler == nil {
		f.recycler = new(rpc.Recycler)
	}
	f.fetched = nil
	f.recycler.Recycle()
	request := &protocol.ReadCopyRequest{
		Volume: f.replica.volumeID, Key: f.key, Offset: uint64(offset), Length: uint64(length), Digest: f.Info.Digest[:],
		Background: f.isBackground,
	}
	response, err := f.replica.readCopy(ctx, f.replica.Volume().Replicas, request, copyTimeout, f.recycler)
	if err != nil && f.isBackground { // Only a repair verifies the checksum of the whole file.
		if offered := f.replica.manager.readOfferedCopy(ctx, request); len(offered.GetContent()) > 0 {
			response, err = offered, nil
		}
	}
	if err != nil {
		return err
	}
	if len(response.Content) == 0 {
		return rpc.Errorf(rpc.Internal, "a replica returned no content at offset %d of %d bytes", offset, f.Info.Size)
	}
	f.fetched, f.fetchedOffset = response.Content, offset
	return nil
}

var (
	errNoAnswer   = errors.New("does not answer")
	errUnverified = errors.New("this replica's copy is not known to be the saved content")
)

// readCopy asks the other replicas among sources. It waits at most answerTimeout for one that does not answer at all.
// recycler may be nil.
func (r *Replica) readCopy(
	ctx context.Context, sources []*protocol.VolumeMember, request *protocol.ReadCopyRequest, answerTimeout time.Duration, recycler *rpc.Recycler,
) (*protocol.ReadCopyResponse, error) {
	var clients []*rpc.Client
	for _, source := range sources {
		if client := r.manager.config.Peers.BulkClient(source.Location.GetAddress()); source.Id != r.id && !slices.Contains(clients, client) {
			clients = append(clients, client)
		}
	}
	answerDeadline := time.Now().Add(answerTimeout)
	hedgedCtx, cancel := context.WithTimeout(ctx, hedgedCopyTimeout)
	defer cancel()
	hedger := &r.manager.copyHedger
	if request.Background {
		hedger = &rpc.Hedger{MinDelay: backgroundHedgeDelay} // An early hedge would read the file on two disks.
	}
	response, err := protocol.ReadCopy.WithRecycler(recycler).CallHedged(hedgedCtx, hedger, clients, request)
	if err != nil && len(clients) > 0 && ctx.Err() == nil {
		response, err = r.manager.readFirstCopy(ctx, clients, request, answerDeadline, recycler)
	}
	if err == nil && len(response.Digest) != len(storage.Digest{}) {
		err = errors.New("the response has no digest")
	}
	if err != nil {
		return nil, rpc.Errorf(rpc.Unavailable, "no reachable replica has an intact copy of key %d of volume %d: %w", request.Key, r.volumeID, err)
	}
	return response, nil
}

// readFirstCopy asks all clients at once. It gives up on each one that has not answered a ping by answerDeadline.
func (m *Manager) readFirstCopy(
	ctx context.Context, clients []*rpc.Client, request *protocol.ReadCopyRequest, answerDeadline time.Time, recycler *rpc.Recycler,
) (*protocol.ReadCopyResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, copyTimeout)
	defer cancel()
	responses, failures := make([]*protocol.ReadCopyResponse, len(clients)), make([]error, len(clients))
	var calls sync.WaitGroup
	for index, client := range clients {
		ctx, cancelCall := context.WithCancelCause(ctx)
		calls.Go(func() {
			// The ping does not share a connection with content.
			if err := m.config.Peers.Client(client.Address()).Probe(ctx, time.Until(answerDeadline)); err != nil {
				cancelCall(fmt.Errorf("%s %w", client.Address(), errNoAnswer))
			}
		})
		calls.Go(func() {
			defer cancelCall(nil)
			switch response, err := protocol.ReadCopy.WithRecycler(recycler).Call(ctx, client, request); {
			case err == nil:
				responses[index] = response
				cancel()
			case errors.Is(context.Cause(ctx), errNoAnswer):
				failures[index] = context.Cause(ctx)
			default:
				failures[index] = err
			}
		})
	}
	calls.Wait()
	if response := cmp.Or(responses...); response != nil {
		return response, nil
	}
	return nil, errors.Join(failures...)
}

// findSize returns the size of any replica's copy, or 0.
func (r *Replica) findSize(ctx context.Context, key uint32) (size int64) {
	readRemote := func(ctx context.Context) error {
		size = r.findRemoteSize(ctx, key)
		return nil
	}
	switch localSize, isLocal, err := lookUpHedged(ctx, r, key, r.store.GetSize, readRemote); {
	case !isLocal:
		return size
	case err == nil || errors.Is(err, storage.ErrDeleted):
		return localSize
	default:
		return r.findRemoteSize(ctx, key)
	}
}

func (r *Replica) findRemoteSize(ctx context.Context, key uint32) int64 {
	ctx, cancel := context.WithTimeout(ctx, sizeTimeout)
	defer cancel()
	members := r.Volume().Replicas
	request := &protocol.ReadCopyRequest{Volume: r.volumeID, Key: key, AcceptsUnverified: true}
	for _, member := range members {
		request.Holders = append(request.Holders, member.Id)
	}
	response, _ := r.readCopy(ctx, members, request, sizeTimeout, nil) // The size is informational.
	return int64(response.GetSize())
}

// handleReadCopy serves another replica's request.
func (m *Manager) handleReadCopy(request *protocol.ReadCopyRequest, responder rpc.Responder[protocol.ReadCopyResponse]) {
	m.workers.Go(func() {
		reply := func(response *protocol.ReadCopyResponse) { responder.Reply(response, nil) }
		replica, err := m.resolveCopy(responder.Context(), request)
		if err == nil {
			err = replica.serveCopy(responder.Context(), request, reply)
		}
		if err != nil {
			err = m.serveShadowedCopy(responder.Context(), request, reply, err)
		}
		if request.AcceptsUnverified && replica != nil && (errors.Is(err, storage.ErrNotFound) || m.isCopyCorrupt(replica.store, request.Key, err)) {
			responder.Reply(nil, rpc.Errorf(rpc.NotFound, "%s: %v", m.session.Address(), err))
		} else if err != nil {
			// Misdirected sends the caller to the next replica, without counting this server as unresponsive.
			responder.Reply(nil, rpc.Errorf(rpc.Misdirected, "%s: %v", m.session.Address(), err))
		}
	})
}

// serveCopy calls reply, which must not retain the response, unless it fails.
func (r *Replica) serveCopy(ctx context.Context, request *protocol.ReadCopyRequest, reply func(*protocol.ReadCopyResponse)) error {
	if len(request.Digest) == 0 && !slices.Contains(request.Holders, r.id) {
		return errors.New("this replica is not a holder")
	}
	if request.Background {
		if err := r.waitUntilDiskIsIdle(ctx, request.Key, int64(request.Offset)); err != nil {
			return err
		}
	}
	if !request.AcceptsUnverified {
		if err := r.excludeCollision(ctx, request.Key, request.KeyedDigest, request.Background); err != nil {
			return err
		}
	}
	r.addOpenCount(request.Key, 1)
	defer r.addOpenCount(request.Key, -1)
	local, err := r.store.Open(request.Key)
	if errors.Is(err, storage.ErrNotFound) {
		if local = r.openJournaledCopy(ctx, request.Key); local != nil {
			err = nil
		}
	}
	if err != nil {
		if errors.Is(err, storage.ErrCorrupt) {
			r.startRepair(request.Key, err)
		}
		return err
	}
	defer local.Close()
	info := local.Info()
	if len(request.Digest) == 0 && !request.AcceptsUnverified && !r.verifyCopy(ctx, request.Key, info.Digest) &&
		(request.Background || request.Length == 0 || !r.isServedByMark(request.Key, info.Digest)) {
		return errUnverified
	}
	if len(request.Digest) > 0 && !bytes.Equal(request.Digest, info.Digest[:]) {
		return storage.ErrConflict
	}
	response := describeCopy(info)
	if request.NeedsKeyedDigest {
		sum, err := computeLocalSum(r.digestScheme, local)
		if err != nil {
			return err
		}
		response.KeyedDigest = sum.Keyed[:]
	}
	if request.Offset < response.Size && request.Length > 0 {
		offset, length := int64(request.Offset), int64(min(request.Length, response.Size-request.Offset))
		local.Prefetch(offset, length)
		if response.Content, err = local.Next(offset, min(length, protocol.MaxInlineSize)); err != nil {
			r.startRepair(request.Key, err)
			// The caller may have the block that is corrupt here, and lack the ones before it.
			if response.Content, err = local.NextBlock(offset, length); err != nil {
				return err
			}
		}
	}
	mayBeDownload := !request.Background && !request.AcceptsUnverified && (len(request.Digest) > 0 || request.Length > 0 || info.Size > protocol.MaxInlineSize)
	if mayBeDownload && uint64(len(response.Content)) < response.Size {
		r.extendLease(request.Key)
	}
	reply(response)
	return nil
}
