package proxy

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"net/http"
	"net/textproto"
	"slices"
	"sync"

	"github.com/mosaic-lens/smalti/internal/api/blobapi"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

var (
	// ErrRefused reports a delete that a server did not complete, and ErrUnanswered one with an unknown outcome.
	// With the latter, a server has confirmed the cookie, or at least half of the servers lack the key.
	ErrRefused    = errors.New("the old cluster refused the delete")
	ErrUnanswered = errors.New("a server of the old cluster did not answer the delete")

	errWrongCookie     = errors.New("its cookie is wrong")
	errUnexpectedReply = errors.New("unexpected reply of the old cluster")
)

// ReplaceUncheckedCookie returns the id to pass to Delete. In an erasure-coded volume, the cookie 0 deletes a file
// with any cookie. So unless a read shows that it is right, it is replaced by a random one, which the servers check.
func (c *Client) ReplaceUncheckedCookie(ctx context.Context, masters []string, needle fileid.Needle) (fileid.Needle, error) {
	if needle.Cookie != 0 {
		return needle, nil
	}
	file, err := c.Open(ctx, masters, needle, blobapi.Range{})
	if err == nil {
		file.Close()
	} else if errors.Is(err, errFileNotFound) || errors.Is(err, ErrCookieUnchecked) {
		needle.Cookie, err = rand.Uint32()|1, nil
	}
	return needle, err
}

// Delete deletes a file, and returns the size that the old cluster reports, or 0 if no server finds the file. It fails with
// InvalidArgument for a wrong cookie, and with ErrRefused if the volume is read-only or lacks a replica, or the file is empty.
func (c *Client) Delete(ctx context.Context, masters []string, needle fileid.Needle) (size int64, err error) {
	// A server that no longer has the volume answers 404, so cached locations will not do.
	found, err := c.lookUp(ctx, masters, needle)
	if err != nil {
		return 0, err
	}
	heads := map[string]headFunc{}
	for _, server := range found.servers {
		heads[server] = sync.OnceValues(func() (reply, error) { return c.call(ctx, http.MethodHead, server+"/"+needle.String(), nil) })
	}
	isCookieConfirmed, err := confirmCookie(found.servers, heads, needle)
	if err != nil {
		return 0, err
	}
	attempt := func(server string) (int64, error) {
		if err := checkDeletable(heads[server]); err != nil {
			return 0, err
		}
		return c.deleteAt(ctx, server, needle, found.writeHeader)
	}
	size, failures := callHedged(found.servers, attempt, func(int64) {})
	// A refusal goes first, because the cookie of another replica may be damaged. It does not prove the cookie: an erasure-coded
	// volume also refuses a file that it cannot read. As after a 404, the caller's record of the delete includes the cookie.
	for _, kind := range []error{ErrRefused, errWrongCookie, errUnexpectedReply} {
		if index := slices.IndexFunc(failures, func(err error) bool { return errors.Is(err, kind) }); index >= 0 {
			return 0, failures[index]
		}
	}
	unanswered := slices.DeleteFunc(failures, func(err error) bool { return !errors.Is(err, ErrUnanswered) })
	if len(unanswered) == 0 {
		return size, nil
	} else if !isCookieConfirmed && 2*len(unanswered) > len(found.servers) {
		return 0, newCookieCheckError(needle, unanswered[0])
	}
	return 0, unanswered[0]
}

// headFunc returns one server's reply to a HEAD of the file. Only its first call sends the request.
type headFunc func() (reply, error)

// confirmCookie reports whether the first server that answers has the file. It precedes the delete, since a server
// that has deleted a file answers only after all replicas have, and then denies the file whatever the cookie.
func confirmCookie(servers []string, heads map[string]headFunc, needle fileid.Needle) (bool, error) {
	answer, failures := callHedged(servers, func(server string) (reply, error) { return heads[server]() }, func(reply) {})
	// After an unparsable reply, the delete checks the cookie.
	if len(failures) > 0 && !slices.ContainsFunc(failures, func(err error) bool { return !errors.Is(err, context.DeadlineExceeded) }) {
		return false, newCookieCheckError(needle, failures[0])
	}
	return answer.status == http.StatusOK, nil
}

// checkDeletable returns nil if the server of head checks the cookie of a delete. It deletes an empty file with any cookie.
func checkDeletable(head headFunc) error {
	answer, err := head()
	if _, isUnparsable := errors.AsType[textproto.ProtocolError](err); isUnparsable {
		return nil // The file's type has a control character, and an empty file has no type.
	} else if err != nil {
		return rpc.Errorf(rpc.Unavailable, "%w: %v", ErrUnanswered, err)
	}
	if answer.status == http.StatusOK && answer.header.Get("Content-Length") == "0" {
		return rpc.Errorf(rpc.Unavailable, "%w: it cannot check the cookie of an empty file", ErrRefused)
	}
	return nil
}

// newCookieCheckError does not wrap cause, which may be ErrUnanswered.
func newCookieCheckError(needle fileid.Needle, cause error) error {
	return rpc.Errorf(rpc.Unavailable, "too few servers of the old cluster answer to check the cookie of file id %s: %v", needle, cause)
}

func (c *Client) deleteAt(ctx context.Context, server string, needle fileid.Needle, header http.Header) (size int64, err error) {
	answer, err := c.call(ctx, http.MethodDelete, server+"/"+needle.String(), header)
	switch isRefused := answer.status == http.StatusInternalServerError; {
	case err != nil:
		return 0, rpc.Errorf(rpc.Unavailable, "%w: %v", ErrUnanswered, err)
	case answer.status == http.StatusAccepted:
		var decoded struct{ Size int64 }
		_ = json.Unmarshal(answer.body, &decoded) // The file is deleted, whatever its size.
		return decoded.Size, nil
	// Only the text tells a wrong cookie in an erasure-coded volume.
	case answer.status == http.StatusBadRequest || isRefused && bytes.Contains(answer.body, []byte("Deletion Failed: unexpected cookie")):
		return 0, rpc.Errorf(rpc.InvalidArgument, "file id %s was never assigned: %w", needle, errWrongCookie)
	// The servers of the shards with the cookie have not answered this one.
	case isRefused && bytes.Contains(answer.body, []byte("Deletion Failed: ReadEcShardIntervals")):
		return 0, rpc.Errorf(rpc.Unavailable, "%w: %.200s", ErrUnanswered, answer.body)
	case isRefused:
		return 0, rpc.Errorf(rpc.Unavailable, "%w: %.200s", ErrRefused, answer.body)
	case answer.status == http.StatusNotFound:
		return 0, errFileNotFound
	}
	return 0, rpc.Errorf(rpc.Unavailable, "delete %s: %w: %s answered %d %.200q", needle, errUnexpectedReply, server, answer.status, answer.body)
}
