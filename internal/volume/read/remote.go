package read

import (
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
	"github.com/mosaic-lens/smalti/internal/volume/copystate"
	"github.com/mosaic-lens/smalti/internal/volume/replica"
)

const (
	// hedgedCopyTimeout ends the attempt that asks one replica after another.
	hedgedCopyTimeout = 300 * time.Millisecond
	// copyTimeout is the wait for a replica that answers pings, and whose disk is busy.
	copyTimeout = 5 * time.Second
	// sizeTimeout bounds how long a delete asks other replicas for the size in its reply.
	sizeTimeout = 50 * time.Millisecond
)

// RemoteAccess is what a caller needs of a file at another replica.
type RemoteAccess uint8

const (
	// AccessInfo fetches only the attributes.
	AccessInfo RemoteAccess = iota
	// AccessContent also fetches the start of the content.
	AccessContent
	// AccessForRepair is AccessContent for all of the content, with no client waiting.
	AccessForRepair
)

// OpenRemote opens a saved file at its other holders or, if its digest is pinned, at any other replica.
func (r Reader) OpenRemote(ctx context.Context, key uint32, record *protocol.FileRecord, access RemoteAccess) (*File, error) {
	request := &protocol.ReadCopyRequest{Volume: r.VolumeID(), Key: key}
	switch access {
	case AccessInfo:
	case AccessContent:
		request.Length = protocol.MaxInlineSize
	case AccessForRepair:
		request.Length, request.Background = storage.MaxFileSize, true
	}
	sources, minCopyCount, hasMark := record.Holders, 2, false
	if pinned := r.GetPinned(key); pinned != nil {
		request.Digest, request.KeyedDigest, sources = pinned[:copystate.DigestSize], pinned.KeyedDigest(), slices.Concat(sources, r.Volume().Replicas)
	} else if len(record.Candidates) > 0 {
		sources, minCopyCount = record.Candidates, 1 // As in a recovery at which all replicas are present.
	} else if len(sources) == 0 {
		sources = r.Volume().Replicas // A recovery left the content undecided, so only their agreement finds it.
		if hasMark = r.Disk().Catalog().GetMark(r.VolumeID(), key) != 0; hasMark {
			minCopyCount = 1 // The mark replaces the second copy.
		}
	}
	for _, holder := range record.Holders {
		request.Holders = append(request.Holders, holder.Id)
	}
	response, err := r.readCopy(ctx, sources, request, timeouts.Request-timeouts.Ping, nil)
	if err != nil && access != AccessInfo && !errors.Is(err, errNoAnswer) {
		// The holders' first blocks may be corrupt. With the digest, any replica is a source.
		file, err := r.OpenRemote(ctx, key, record, AccessInfo)
		if err == nil {
			file.isBackground = request.Background
		}
		return file, err
	}
	// A holder with a commit mark has answered by itself. Equal copies without one may all be of a failed upload.
	acceptsAgreement := request.Digest == nil && (len(record.Holders) == 0 || !r.HasMarks())
	if err != nil && acceptsAgreement && (!errors.Is(err, errNoAnswer) || slices.ContainsFunc(sources, (*protocol.VolumeMember).GetIsWaived)) {
		if agreed := r.FindAgreedContent(ctx, key, sources, minCopyCount); agreed != nil && (!hasMark || !r.ContradictsMark(key, agreed.Digest())) {
			request.Digest, request.KeyedDigest = agreed[:copystate.DigestSize], agreed.KeyedDigest()
			response, err = r.readCopy(ctx, sources, request, timeouts.Request, nil)
		}
	}
	switch {
	case err == nil:
		return r.newRemoteFile(key, response, request.Background), nil
	case acceptsAgreement && request.Digest == nil:
		return nil, rpc.Errorf(rpc.Unavailable, "%w; a copy without proof is served once all replicas answer with equal copies; %s; "+
			"if the copies differ, delete the file with smalti rm", err, readstate.DescribeWaiver(r.VolumeID()))
	case len(record.Holders) > 0 && !slices.ContainsFunc(record.Holders, func(holder *protocol.VolumeMember) bool { return !holder.IsWaived }):
		// A rebuild drops the held bit of a disk that may be an outdated copy, so a replica that is no holder may have the saved content.
		return nil, rpc.Errorf(rpc.Unavailable, "%w; according to the metadata, only lost disks had this file; "+
			"a remaining replica may have an unproven copy, which smalti salvage exports; "+
			"the repair of the volume waits until you delete the file with smalti rm, which erases such a copy", err)
	case r.Volume().IsWaived:
		return nil, rpc.Errorf(rpc.Unavailable, "%w; if every remaining replica has answered, only lost disks had this file: delete it with smalti rm; %s", err, readstate.DescribeWaiver(r.VolumeID()))
	default:
		return nil, rpc.Errorf(rpc.Unavailable, "%w; %s", err, readstate.DescribeWaiver(r.VolumeID()))
	}
}

// OpenByDigest returns a source for the repair of key that reads the content with info from other replicas. It does no I/O.
func (r Reader) OpenByDigest(key uint32, info storage.FileInfo) *File {
	return &File{replica: r, key: key, Info: info, isBackground: true}
}

func (r Reader) newRemoteFile(key uint32, response *protocol.ReadCopyResponse, isBackground bool) *File {
	return &File{replica: r, key: key, isBackground: isBackground, fetched: response.Content, Info: storage.FileInfo{
		Attributes: storage.Attributes{Name: response.Name, ContentType: response.ContentType, ModifiedAt: response.ModifiedAtUnix},
		Size:       int64(response.Size), Checksum: response.Checksum, Digest: storage.Digest(response.Digest),
	}}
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
		Volume: f.replica.VolumeID(), Key: f.key, Offset: uint64(offset), Length: uint64(length), Digest: f.Info.Digest[:],
		Background: f.isBackground,
	}
	response, err := f.replica.readCopy(ctx, f.replica.Volume().Replicas, request, copyTimeout, f.recycler)
	if err != nil && f.isBackground { // Only a repair verifies the checksum of the whole file.
		if offered := f.replica.service.readOfferedCopy(ctx, request); len(offered.GetContent()) > 0 {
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
func (r Reader) readCopy(
	ctx context.Context, sources []*protocol.VolumeMember, request *protocol.ReadCopyRequest, answerTimeout time.Duration, recycler *rpc.Recycler,
) (*protocol.ReadCopyResponse, error) {
	var clients []*rpc.Client
	for _, source := range sources {
		if client := r.service.config.Peers.BulkClient(source.Location.GetAddress()); source.Id != r.ID() && !slices.Contains(clients, client) {
			clients = append(clients, client)
		}
	}
	answerDeadline := time.Now().Add(answerTimeout)
	hedgedCtx, cancel := context.WithTimeout(ctx, hedgedCopyTimeout)
	defer cancel()
	hedger := &r.service.copyHedger
	if request.Background && len(clients) > 0 {
		r.service.sourceLatencies.promoteFastest(clients)
		defer r.service.sourceLatencies.recordCall(clients[0], time.Now())
		hedger = &rpc.Hedger{MinDelay: replica.BackgroundHedgeDelay} // An early hedge would read the file on two disks.
	}
	response, err := protocol.ReadCopy.WithRecycler(recycler).CallHedged(hedgedCtx, hedger, clients, request)
	if err != nil && len(clients) > 0 && ctx.Err() == nil {
		response, err = r.service.readFirstCopy(ctx, clients, request, answerDeadline, recycler)
	}
	if err == nil && len(response.Digest) != len(storage.Digest{}) {
		err = errors.New("the response has no digest")
	}
	if err != nil {
		return nil, rpc.Errorf(rpc.Unavailable, "no reachable replica has an intact copy of key %d of volume %d: %w", request.Key, r.VolumeID(), err)
	}
	return response, nil
}

// readFirstCopy asks all clients at once. It gives up on each one that has not answered a ping by answerDeadline.
func (s *Service) readFirstCopy(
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
			if err := s.config.Peers.Client(client.Address()).Probe(ctx, time.Until(answerDeadline)); err != nil {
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

// FindSize returns the size of any replica's copy, or 0.
func (r Reader) FindSize(ctx context.Context, key uint32) (size int64) {
	if size, isEncoded := r.findEncodedSize(ctx, key); isEncoded {
		return size
	}
	readRemote := func(ctx context.Context) error {
		size = r.findRemoteSize(ctx, key)
		return nil
	}
	switch localSize, isLocal, err := lookUpHedged(ctx, r, key, r.Store().GetSize, readRemote); {
	case !isLocal:
		return size
	case err == nil || errors.Is(err, storage.ErrDeleted):
		return localSize
	default:
		return r.findRemoteSize(ctx, key)
	}
}

func (r Reader) findRemoteSize(ctx context.Context, key uint32) int64 {
	ctx, cancel := context.WithTimeout(ctx, sizeTimeout)
	defer cancel()
	members := r.Volume().Replicas
	request := &protocol.ReadCopyRequest{Volume: r.VolumeID(), Key: key, AcceptsUnverified: true}
	for _, member := range members {
		request.Holders = append(request.Holders, member.Id)
	}
	response, _ := r.readCopy(ctx, members, request, sizeTimeout, nil) // The size is informational.
	return int64(response.GetSize())
}
