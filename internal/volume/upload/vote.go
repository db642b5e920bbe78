package upload

import (
	"errors"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/volume/replica"
)

// vote is one replica's answer to an upload. err says why the vote is UNKNOWN.
type vote struct {
	kind protocol.Vote
	replica.Voter
	err error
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
	case errors.Is(storeErr, storage.ErrNoSpace):
		result.kind = protocol.Vote_VOTE_NO_SPACE
	case errors.Is(storeErr, storage.ErrNotFound):
		result.kind = protocol.Vote_VOTE_CLOSED
	default:
		result.err = storeErr
	}
	return result
}

func (v vote) encode() *protocol.ReplicateResponse {
	response := &protocol.ReplicateResponse{Vote: v.kind, Incarnation: v.Incarnation, Token: v.Token}
	if v.err != nil {
		response.Error = v.err.Error()
	}
	return response
}

func decodeVote(response *protocol.ReplicateResponse, err error) vote {
	if response.GetError() != "" {
		err = errors.New(response.Error)
	}
	return vote{kind: response.GetVote(), Voter: replica.Voter{Incarnation: response.GetIncarnation(), Token: response.GetToken()}, err: err}
}
