package upload

import (
	"errors"

	"github.com/mosaic-lens/smalti/internal/cluster/digest"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/volume/replica"
)

// vote is one replica's answer to an upload. err says why the vote is UNKNOWN.
type vote struct {
	kind protocol.Vote
	replica.Voter
	err error
	// earlierAttributes is nil unless the replica has kept other attributes, from an earlier upload of the content.
	earlierAttributes *storage.Attributes
}

// makeVote returns this server's vote, given the result of storing the content.
func (t *Target) makeVote(storeErr error) (result vote) {
	if storeErr == nil {
		result.Voter, storeErr = t.Replica.GetVoter()
	}
	switch {
	case storeErr == nil:
		result.kind = protocol.Vote_VOTE_STORED
	case errors.Is(storeErr, storage.ErrConflict):
		result.kind = protocol.Vote_VOTE_CONFLICT
	case errors.Is(storeErr, storage.ErrDeleted):
		result.kind = protocol.Vote_VOTE_DELETED
	// A failed disk may keep the records of a failed write, and a repeat gets the error of other uploads in its batch.
	case errors.Is(storeErr, storage.ErrNoSpace) && t.Replica.Store().Disk().Err() == nil && t.Replica.Store().IsKeyFree(t.Key):
		result.kind = protocol.Vote_VOTE_NO_SPACE
	case errors.Is(storeErr, storage.ErrNotFound):
		result.kind = protocol.Vote_VOTE_CLOSED
	default:
		result.err = storeErr
	}
	return result
}

// makeStoreVote is makeVote for the results of a call that also describes the stored copy.
func (t *Target) makeStoreVote(stored storage.FileInfo, storeErr error) vote {
	result := t.makeVote(storeErr)
	if result.kind == protocol.Vote_VOTE_STORED && stored.Attributes != t.Attributes {
		result.earlierAttributes = new(stored.Attributes)
	}
	return result
}

// makeComparisonVote votes for the content that sum describes if the local copy is that content.
func (t *Target) makeComparisonVote(sum digest.Sum) vote {
	if err := t.Replica.CompareCopy(t.Key, sum); err != nil {
		return t.makeVote(err)
	}
	return t.makeStoreVote(t.Replica.StatCopy(t.Key))
}

func (v vote) encode() *protocol.ReplicateResponse {
	response := &protocol.ReplicateResponse{Vote: v.kind, Incarnation: v.Incarnation, Token: v.Token}
	if v.err != nil {
		response.Error = v.err.Error()
	}
	if earlier := v.earlierAttributes; earlier != nil {
		response.EarlierAttributes = &protocol.StoredAttributes{Name: []byte(earlier.Name), ContentType: []byte(earlier.ContentType), ModifiedAtUnix: earlier.ModifiedAt}
	}
	return response
}

func decodeVote(response *protocol.ReplicateResponse, err error) vote {
	if response.GetError() != "" {
		err = errors.New(response.Error)
	}
	result := vote{kind: response.GetVote(), Voter: replica.Voter{Incarnation: response.GetIncarnation(), Token: response.GetToken()}, err: err}
	if earlier := response.GetEarlierAttributes(); earlier != nil {
		result.earlierAttributes = &storage.Attributes{Name: string(earlier.Name), ContentType: string(earlier.ContentType), ModifiedAt: earlier.ModifiedAtUnix}
	}
	return result
}
