package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/readstate"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/net/auth"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// maxAbandonedIDs bounds the deletes that run in the background.
const maxAbandonedIDs = 16384

// Delete deletes a file, or an assigned id that was never uploaded to. When it
// returns without an error, no replica serves the file again. It may be repeated.
func (c *Client) Delete(ctx context.Context, id string) error {
	_, err := c.DeleteAndGetSize(ctx, id)
	return err
}

// DeleteAndGetSize is Delete, and returns the size of the file, or 0 if no copy is left.
func (c *Client) DeleteAndGetSize(ctx context.Context, id string) (int64, error) {
	parsed, err := parseID(id)
	if err != nil {
		return 0, exportError("delete", err)
	}
	size, err := c.remove(ctx, parsed, nil)
	if err != nil {
		return 0, exportError("delete "+id, err)
	}
	return size, nil
}

// remove deletes any content if expected is nil.
func (c *Client) remove(ctx context.Context, id fileid.ID, expected *protocol.ContentSummary) (size int64, err error) {
	request := c.encodeID(id)
	request.ForwardedToken, request.ExpectedContent = auth.GetForwardedToken(ctx), expected
	var history writeHistory
	err = c.callReplicas(ctx, callDelete, id, func(replicas []*rpc.Client) error {
		response, err := protocol.Remove.CallHedged(ctx, &c.removeHedger, replicas, request)
		size = int64(response.GetSize())
		history.recordAttempt(err)
		return err
	})
	if errors.Is(err, errVolumeDropped) {
		return 0, nil
	}
	return size, history.convertRefusal(err)
}

// abandonedSet tracks the background deletes.
type abandonedSet struct {
	mutex sync.Mutex
	// files has the protocol.PackFile of each id that is being deleted.
	files    map[uint64]struct{}
	isClosed bool
	closing  chan struct{}
	running  sync.WaitGroup
}

// abandon deletes an id whose upload of body failed but may still be committed. Nobody
// knows the id, so its file would otherwise occupy space forever. replicas are those of its assign.
func (c *Client) abandon(id fileid.ID, token string, body *source, replicas ...*rpc.Client) {
	content := body.summarizeContent()
	set, file := &c.abandoned, protocol.PackFile(id.Volume, id.Key())
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if _, isAbandoned := set.files[file]; isAbandoned || set.isClosed || len(set.files) == maxAbandonedIDs {
		return
	}
	set.files[file] = struct{}{}
	set.running.Go(func() {
		c.removeAbandoned(id, token, replicas, content)
		set.mutex.Lock()
		defer set.mutex.Unlock()
		delete(set.files, file)
	})
}

// removeAbandoned outlasts the outage that failed the upload, unless the client closes. A failure costs only space, and has no caller to report to.
// Metadata nodes that resume from snapshots of their memory can give the id to another upload, so a delete expects content.
func (c *Client) removeAbandoned(id fileid.ID, token string, replicas []*rpc.Client, content *protocol.ContentSummary) {
	isContent := func(info FileInfo) bool {
		return uint64(info.Size) == content.Size && info.ETag == formatETag(content.Checksum)
	}
	err := c.removeAssigned(id, token, content)
	for rpc.CodeOf(err).IsNodeSpecific() && !c.abandoned.isClosing() {
		select {
		case <-time.After(rand.N(max(c.config.RetryTimeout, maxRetryDelay))):
		case <-c.abandoned.closing:
		}
		var info FileInfo
		info, err = c.statAssigned(id, token)
		switch {
		case err == nil && isContent(info), errors.Is(err, ErrNotFound):
			err = c.removeAssigned(id, token, content)
		case readstate.IsUncommittedRefusal(err) && c.storesOnlyContent(id, token, replicas, isContent):
			err = c.removeAssigned(id, token, nil) // The server's read would get the same refusal.
		}
	}
}

// storesOnlyContent reports whether replicas have the content under id, and leave no quorum for another one.
func (c *Client) storesOnlyContent(id fileid.ID, abandonToken string, replicas []*rpc.Client, isContent func(FileInfo) bool) bool {
	request := &protocol.AbandonRequest{FileId: id.String(), Token: abandonToken, DescribesStoredCopy: true}
	copyCount, unknownCount := 0, 0
	for _, replica := range replicas {
		ctx, cancel := context.WithTimeout(c.ctx, timeouts.Request)
		stored, err := protocol.StatAbandoned.Call(ctx, replica, request)
		cancel()
		switch code := rpc.CodeOf(err); {
		case err == nil && isContent(newFileInfo("", stored)):
			copyCount++
		case err == nil, code == rpc.Conflict:
			return false
		case code != rpc.NotFound:
			unknownCount++
		}
	}
	return replicaset.HasUploadQuorum(copyCount) || copyCount > 0 && unknownCount == 0
}

// statAssigned describes an id that this client has assigned, with abandonToken if its own token may not read the file.
func (c *Client) statAssigned(id fileid.ID, abandonToken string) (FileInfo, error) {
	info, err := c.StatAsOwner(c.ctx, id.String())
	if rpc.CodeOf(err) != rpc.PermissionDenied || abandonToken == "" {
		return info, err
	}
	request := &protocol.AbandonRequest{FileId: id.String(), Token: abandonToken}
	err = c.callReplicas(c.ctx, callRead, id, func(replicas []*rpc.Client) error {
		response, err := protocol.StatAbandoned.CallHedged(c.ctx, &c.getHedger, replicas, request)
		info = newFileInfo(request.FileId, response)
		return err
	})
	return info, exportError("stat "+request.FileId, err)
}

// removeAssigned deletes an id that this client has assigned, with abandonToken if its own token may not delete.
func (c *Client) removeAssigned(id fileid.ID, abandonToken string, expected *protocol.ContentSummary) error {
	if _, err := c.remove(c.ctx, id, expected); rpc.CodeOf(err) != rpc.PermissionDenied || abandonToken == "" {
		return err
	}
	request := &protocol.AbandonRequest{FileId: id.String(), Token: abandonToken, ExpectedContent: expected}
	return c.callReplicas(c.ctx, callDelete, id, func(replicas []*rpc.Client) error {
		_, err := protocol.Abandon.CallHedged(c.ctx, &c.removeHedger, replicas, request)
		return err
	})
}

// checkAssign fails if response has an id that is being deleted, which only restored metadata issues. No check of
// the content could keep that delete from erasing a repeated upload of the same content.
func (s *abandonedSet) checkAssign(response *protocol.AssignResponse, batchCount uint32) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, run := range response.GetRuns() {
		for index := uint32(0); len(s.files) > 0 && index < uint32(len(run.Macs))*batchCount; index++ {
			if _, isAbandoned := s.files[protocol.PackFile(run.Volume, run.FirstKey+index)]; isAbandoned {
				return rpc.Errorf(rpc.Unavailable, "the metadata has issued the abandoned key %d of volume %d again", run.FirstKey+index, run.Volume)
			}
		}
	}
	return nil
}

func (s *abandonedSet) isClosing() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isClosed
}

func (s *abandonedSet) close() {
	s.mutex.Lock()
	if !s.isClosed {
		close(s.closing)
	}
	s.isClosed = true
	s.mutex.Unlock()
	s.running.Wait()
}
