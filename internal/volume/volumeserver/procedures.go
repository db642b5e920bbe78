package volumeserver

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/mosaic-lens/smalti/internal/api/blobapi"
	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/net/auth"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/volume/replica"
	"github.com/mosaic-lens/smalti/internal/volume/upload"
)

// readMemory is what a read of a small file is charged: a goroutine and a storage buffer.
const readMemory = 32 << 10

func (s *Server) registerProcedures(server *rpc.Server) {
	protocol.Put.HandleInline(server, s.handlePut)
	protocol.Get.HandleInline(server, s.handleGet)
	protocol.ListLocalVolumes.Handle(server, s.listLocalVolumes)
	protocol.Remove.Handle(server, s.handleRemove)
	protocol.Abandon.Handle(server, s.handleAbandon)
	protocol.StatAbandoned.Handle(server, s.handleStatAbandoned)
	protocol.AnnounceUpload.Handle(server, s.handleAnnounceUpload)
	protocol.FindDeletedContent.Handle(server, s.reclaimer.FindDeletedContent)
}

func (s *Server) handleAnnounceUpload(ctx context.Context, request *protocol.PutRequest) (*protocol.Empty, error) {
	id, err := decodeID(request.Id)
	if err != nil {
		return nil, err
	}
	local, err := s.admitUpload(ctx, id, request.Token)
	if err != nil {
		return nil, err
	}
	local.AnnounceUpload()
	return new(protocol.Empty), nil
}

func decodeID(encoded *protocol.FileID) (fileid.ID, error) {
	id, err := encoded.Decode()
	if err != nil {
		return id, rpc.Errorf(rpc.InvalidArgument, "malformed file id: %v", err)
	}
	return id, nil
}

func encodeInfo(info *storage.FileInfo) *protocol.FileInfo {
	return &protocol.FileInfo{
		Size: uint64(info.Size), Checksum: info.Checksum,
		Name: info.Name, ContentType: info.ContentType, ModifiedAtUnix: info.ModifiedAt,
	}
}

// handlePut starts the upload on the connection's goroutine, unless it must wait to learn of the volume or the time.
func (s *Server) handlePut(request *protocol.PutRequest, responder rpc.Responder[protocol.FileInfo]) {
	startTime := time.Now()
	var separateID *protocol.FileID
	reply := func(info storage.FileInfo, err error) {
		s.metrics.Uploads.Observe(startTime, info.Size, err)
		response := encodeInfo(&info)
		response.SeparateId = separateID
		responder.Reply(response, err)
	}
	reservedBytes := len(request.Content) + upload.RequestOverhead
	if err := s.uploadBuffers.Reserve(reservedBytes, bufferpool.ShareRequest); err != nil {
		reply(storage.FileInfo{}, err)
		return
	}
	release := func() { s.uploadBuffers.Unreserve(reservedBytes) }
	start := func() {
		target, err := s.admitPut(responder.Context(), request)
		if err != nil {
			release()
			reply(storage.FileInfo{}, err)
			return
		}
		if id, _ := request.Id.Decode(); id.BatchCount > 1 { // admitPut has checked the id.
			separateID = protocol.EncodeFileID(signSeparately(target.Replica, id))
		}
		volume := request.Id.GetVolume()
		s.replicator.StartUpload(target, request.Content, release, func(info storage.FileInfo, err error) {
			if rpc.CodeOf(err) == rpc.Gone {
				go func() { reply(info, s.confirmDeleted(responder.Context(), volume, err)) }()
			} else {
				reply(info, err)
			}
		})
	}
	if s.manager.Get(request.Id.GetVolume()) != nil && request.ModifiedAtUnix <= startTime.Unix() {
		start()
	} else {
		s.tasks.Go(start)
	}
}

func (s *Server) admitPut(ctx context.Context, request *protocol.PutRequest) (target upload.Target, err error) {
	id, err := decodeID(request.Id)
	if err != nil {
		return target, err
	}
	if len(request.Content) > protocol.MaxInlineSize {
		return target, rpc.Errorf(rpc.TooLarge, "content of %d bytes exceeds the limit of %d for one call: use HTTP", len(request.Content), protocol.MaxInlineSize)
	}
	limits := auth.GetLimits(request.Token)
	local, err := s.admitUpload(ctx, id, request.Token)
	if err != nil {
		return target, err
	}
	if err := blobapi.CheckSize(int64(len(request.Content)), blobapi.GetMaxSize(s.getMaxFileSize(local), limits)); err != nil {
		return target, err
	}
	attributes := blobapi.Attributes{Name: request.Name, ContentType: request.ContentType, ModifiedAt: request.ModifiedAtUnix}.NormalizeUpload(request.Token)
	firstAttempt := protocol.FirstAttempt{StartUnix: request.FirstAttemptStartUnix, AgeSeconds: request.FirstAttemptAgeSeconds}
	if err := s.selectModifiedTime(ctx, &attributes, request.ModifiedAtUnix, firstAttempt); err != nil {
		return target, err
	}
	local.BeginUpload()
	local.EndUpload() // The content is here, so the upload ends while the heartbeats still report it.
	err = attributes.EnforceType(limits)
	return makeTarget(local, id, attributes), err
}

func (s *Server) handleGet(request *protocol.GetRequest, responder rpc.Responder[protocol.GetResponse]) {
	startTime := time.Now()
	reply := func(response *protocol.GetResponse, err error) {
		s.metrics.Reads.Observe(startTime, int64(len(response.GetContent())), err)
		responder.Reply(response, err)
	}
	if err := s.readBuffers.Reserve(readMemory, bufferpool.ShareRequest); err != nil {
		reply(nil, err)
		return
	}
	responder.Go(func() {
		defer s.readBuffers.Unreserve(readMemory)
		if err := s.serveGet(responder.Context(), request, reply); err != nil {
			reply(nil, err)
		}
	})
}

// serveGet calls reply, which must not retain the response, unless it fails.
func (s *Server) serveGet(ctx context.Context, request *protocol.GetRequest, reply func(*protocol.GetResponse, error)) error {
	id, err := decodeID(request.Id)
	if err != nil {
		return err
	}
	access, err := getFrameAccess(ctx, request)
	if err != nil {
		return err
	}
	file, cacheControl, err := s.openFile(ctx, id, access)
	if errors.Is(err, replica.ErrReserved) {
		return s.serveImportedGet(ctx, id, access, request, reply)
	} else if err != nil {
		return err
	}
	defer file.Close()
	info := encodeInfo(&file.Info)
	info.CacheControl = cacheControl
	return s.replyWithRange(ctx, file, info, request, reply)
}

func (s *Server) serveImportedGet(ctx context.Context, id fileid.ID, access readAccess, request *protocol.GetRequest, reply func(*protocol.GetResponse, error)) error {
	expected := blobapi.Range{Offset: int64(min(request.Offset, math.MaxInt64/2)), Length: int64(min(request.Length, protocol.MaxInlineSize))}
	file, err := s.openImported(ctx, id, access, expected)
	if err != nil {
		return err
	}
	defer file.Close()
	info := file.GetInfo()
	encoded := encodeInfo(&storage.FileInfo{Attributes: storage.Attributes(info.Attributes), Size: info.Size, Checksum: info.Checksum})
	encoded.CacheControl = info.CacheControl
	return s.replyWithRange(ctx, file, encoded, request, reply)
}

func (s *Server) replyWithRange(
	ctx context.Context, file blobapi.RangeReader, info *protocol.FileInfo, request *protocol.GetRequest, reply func(*protocol.GetResponse, error),
) (err error) {
	response := &protocol.GetResponse{Info: info}
	offset := min(request.Offset, response.Info.Size)
	length := min(request.Length, response.Info.Size-offset)
	if length > protocol.MaxInlineSize {
		length = 0
	}
	if length > readMemory {
		if err := s.readBuffers.Reserve(2*int(length), bufferpool.ShareRequest); err != nil {
			return err
		}
		defer s.readBuffers.Unreserve(2 * int(length)) // The storage buffer, and the copy in ReadContiguous.
	}
	if length > 0 {
		if response.Content, err = blobapi.ReadContiguous(ctx, file, int64(offset), int64(length)); err != nil {
			return err
		}
	}
	reply(response, nil)
	return nil
}

func (s *Server) handleAbandon(ctx context.Context, request *protocol.AbandonRequest) (*protocol.RemoveResponse, error) {
	id, err := s.authorizeAbandon(request)
	if err != nil {
		return nil, err
	}
	encoded := protocol.EncodeFileID(id)
	encoded.ExpectedContent = request.ExpectedContent
	return s.handleRemove(ctx, encoded)
}

func (s *Server) authorizeAbandon(request *protocol.AbandonRequest) (fileid.ID, error) {
	id, err := fileid.Parse(request.FileId)
	if err != nil || id.BatchCount != 1 {
		return id, rpc.Errorf(rpc.InvalidArgument, "%.64q is not the id of a single assigned file", request.FileId)
	}
	return id, s.auth.VerifyAbandonToken(request.Token, id.Volume, id.Key())
}

func (s *Server) handleRemove(ctx context.Context, request *protocol.FileID) (*protocol.RemoveResponse, error) {
	startTime := time.Now()
	var size int64
	id, err := decodeID(request)
	if err == nil {
		ctx, err = s.authorizeRemove(ctx, id, request)
	}
	if err == nil {
		size, err = s.deleteMatchingFile(ctx, id, request.ExpectedContent)
	}
	s.metrics.Deletes.Observe(startTime, size, err)
	return &protocol.RemoveResponse{Size: uint64(size)}, err
}
