package client

import (
	"context"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/collection"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/auth"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// maxCachedAssigners bounds the memory of a gateway whose callers name many collections or ttls.
const maxCachedAssigners = 2 * collection.MaxCount

// assignClass is what the assigns of a view request.
type assignClass struct {
	collection string
	ttl        time.Duration
	isTTLExact bool
}

// getName returns a key that differs for classes with different volumes.
func (c assignClass) getName() string {
	if c.ttl == 0 {
		return c.collection
	}
	return c.collection + "/" + c.ttl.String()
}

// assigner is shared by the views of one assignClass.
type assigner struct {
	assigns       assignQueues
	prefetcher    prefetcher
	failedVolumes failedVolumeList
}

type assignerCache struct {
	mutex   sync.Mutex
	byClass map[assignClass]*assigner
}

// WithCollection returns a view of the client whose assigns and uploads go to the named collection.
// A view is cheap, and shares the client's connections. Close on any of them closes all.
func (c *Client) WithCollection(name string) *Client {
	return c.withClass(assignClass{name, c.class.ttl, c.class.isTTLExact})
}

// WithTTL returns a view of the client whose files are deleted ttl after their assign. 0 selects the ttl of the collection.
func (c *Client) WithTTL(ttl time.Duration) *Client {
	return c.withClass(assignClass{c.class.collection, ttl, false})
}

// WithExactTTL is for the packages of this module, and needs an admin token. It is WithTTL for a file that is saved again:
// the ttl of the collection does not apply, and 0 means no expiry.
func (c *Client) WithExactTTL(ttl time.Duration) *Client {
	return c.withClass(assignClass{c.class.collection, ttl, true})
}

// WithReadToken returns a view of the client whose reads present token, as a file of a private collection requires.
func (c *Client) WithReadToken(token string) *Client {
	if token = strings.TrimSpace(token); token == c.readToken {
		return c
	}
	view := *c
	view.readToken = token[:min(len(token), collection.MaxTokenLength+1)]
	return &view
}

// WithScanReads returns a view for a program that reads every file once. Its reads do not make
// a volume popular, which would postpone or undo that volume's erasure coding.
func (c *Client) WithScanReads() *Client {
	view := *c
	view.isScan = true
	return &view
}

// WithoutRetryTimeout is for the packages of this module. It returns a view whose reads repeat a failure only once.
func (c *Client) WithoutRetryTimeout() *Client {
	view := *c
	view.hasNoRetryTimeout = true
	return &view
}

func (c *Client) getRetryTimeout() time.Duration {
	if c.hasNoRetryTimeout {
		return 0
	}
	return c.config.RetryTimeout
}

func (c *Client) withClass(class assignClass) *Client {
	if class == c.class && c.assigner != nil {
		return c
	}
	cache := &c.assigners
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.byClass[class] == nil {
		if cache.byClass == nil || len(cache.byClass) >= maxCachedAssigners {
			cache.byClass = map[assignClass]*assigner{}
		}
		class.collection = strings.Clone(class.collection) // It may be a substring of a request.
		shared := &Client{core: c.core, assigner: new(assigner), class: class}
		shared.assigns.initialize(shared)
		cache.byClass[class] = shared.assigner
	}
	view := *c
	view.assigner, view.class = cache.byClass[class], class
	return &view
}

// callAssign adds the class of the view to request.
func (c *Client) callAssign(ctx context.Context, request *protocol.AssignRequest) (_ *protocol.AssignResponse, err error) {
	if request.Collection = c.class.collection; !collection.IsReserved(request.Collection) {
		request.Collection, err = collection.ParseName(request.Collection)
	}
	if err == nil {
		request.TtlSeconds, err = collection.ConvertToSeconds(c.class.ttl)
	}
	if err != nil {
		return nil, rpc.Errorf(rpc.InvalidArgument, "%w", err)
	}
	request.HasExactTtl, request.AvoidedVolumes = c.class.isTTLExact, c.failedVolumes.listVolumes()
	response, err := protocol.Assign.CallAny(ctx, c.metadata, request)
	if err := c.abandoned.checkAssign(response, request.BatchCount); err != nil {
		return nil, err
	}
	if err == nil && request.HasExactTtl && !response.HasExactTtl {
		if err := c.checkNoCollectionTTL(ctx, request.Collection); err != nil {
			return nil, err
		}
	}
	if err == nil && !response.HonorsClass && (request.Collection != "" || request.TtlSeconds != 0) {
		return nil, rpc.Errorf(rpc.InvalidArgument, "collection and ttl need a cluster of release 0.4.0, after smalti admin finalize")
	}
	return response, err
}

// checkNoCollectionTTL fails if the collection has a ttl, which a metadata node of release 0.4.0 applies to every assign.
func (c *Client) checkNoCollectionTTL(ctx context.Context, name string) error {
	listed, err := protocol.ListCollections.CallAny(ctx, c.metadata, new(protocol.Empty))
	for _, status := range listed.GetCollections() {
		if status.Settings.GetName() == name && status.Settings.GetTtlSeconds() != 0 {
			return rpc.Errorf(rpc.InvalidArgument, "collection %q has a ttl, so a file keeps its expiry only if every metadata node runs release 0.4.1",
				collection.FormatName(name))
		}
	}
	return err
}

// encodeID returns the id for a read or a delete.
func (c *Client) encodeID(id fileid.ID) *protocol.FileID {
	encoded := protocol.EncodeFileID(id)
	if collection.IsReserved(c.class.collection) {
		encoded.ReservedCollection = c.class.collection
	}
	return encoded
}

// appendReadTarget appends the request line of a read, and the headers that authorize it, without the last line's end.
func (c *Client) appendReadTarget(request []byte, id fileid.ID) []byte {
	request = append(append(request, "GET /"...), id.String()...)
	if c.readToken != "" {
		request = append(append(request, "?jwt="...), url.QueryEscape(c.readToken)...)
	}
	request = append(request, " HTTP/1.1"...)
	if c.isScan {
		request = append(request, "\r\n"+protocol.ScanHeader+": true"...)
	}
	if collection.IsReserved(c.class.collection) {
		request = append(append(request, "\r\n"+protocol.ReservedCollectionHeader+": "...), c.class.collection...)
		request = append(append(request, "\r\nAuthorization: Bearer "...), url.QueryEscape(*c.token.Load())...)
	}
	return request
}

// IssueReadToken returns a token that permits reading one file for lifetime, or "" if the file is not private. It needs an API token.
func (c *Client) IssueReadToken(ctx context.Context, id string, lifetime time.Duration) (string, error) {
	lifetimeSeconds, err := collection.ConvertToSeconds(lifetime)
	if err != nil || lifetimeSeconds == 0 {
		return "", exportError("issue a read token", rpc.Errorf(rpc.InvalidArgument, "lifetime %v is not between 1s and 136 years", lifetime))
	}
	request := &protocol.IssueReadTokenRequest{FileId: id, LifetimeSeconds: lifetimeSeconds, ForwardedToken: auth.GetForwardedToken(ctx)}
	var response *protocol.IssueReadTokenResponse
	err = c.RetryCall(ctx, func() (err error) {
		response, err = protocol.IssueReadToken.CallAny(ctx, c.metadata, request)
		return err
	})
	return response.GetToken(), exportError("issue a read token for "+id, err)
}

// SignReadToken is IssueReadToken without a call. readKey is what "smalti admin collection key" prints.
func SignReadToken(readKey, id string, expiresAt time.Time) (string, error) {
	parsed, err := parseID(id)
	if err != nil {
		return "", exportError("sign a read token", err)
	}
	return collection.SignReadToken(strings.TrimSpace(readKey), collection.ReadClaims{ID: parsed, ExpiresAt: expiresAt}), nil
}

// ownReadTokenLifetime outlasts a long download, which presents its token again when it changes servers.
const ownReadTokenLifetime = 24 * time.Hour

// GetRangeAsOwner is for the packages of this module. It is GetRange, and has a read token issued if the file needs one.
func (c *Client) GetRangeAsOwner(ctx context.Context, id string, offset, length int64) (*File, error) {
	file, err := c.GetRange(ctx, id, offset, length)
	if rpc.CodeOf(err) != rpc.Unauthenticated || c.readToken != "" {
		return file, err
	}
	token, err := c.IssueReadToken(ctx, id, ownReadTokenLifetime)
	if err != nil {
		return nil, err
	}
	return c.WithReadToken(token).GetRange(ctx, id, offset, length)
}

// StatAsOwner is for the packages of this module. It is to Stat what GetRangeAsOwner is to GetRange.
func (c *Client) StatAsOwner(ctx context.Context, id string) (FileInfo, error) {
	return describeFile(c.GetRangeAsOwner(ctx, id, 0, 0))
}
