package simulation

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/test/simulation/harness"
)

// With a new token, each private or expiring file must get 200, or 404 once it is overdue. readWithToken checks that either answer is right.
var _ = register(&invariants, invariant{name: "Private and expiring files", checkConverged: func(s *simulation) error {
	return visitInBatches(s, slices.Clone(s.collections.files), s.checkClassFile)
}})

func (s *simulation) checkClassFile(f *classFile) error {
	f.mayBeLost = f.mayBeLost || s.hasAcceptedLoss()
	isOverdue := f.isOverdue(harness.GetElapsed())
	if f.verifiedRound == s.round && (f.isGone || !isOverdue) {
		return nil
	}
	var token string
	if f.isPrivate {
		a := newAnswer(lookupRequest, goClientRoute, nil)
		s.callGoClient(a, http.StatusOK, func(ctx context.Context) (err error) {
			token, err = s.goClient.IssueReadToken(ctx, f.id, simulatedTokenLife)
			return err
		})
		mayBeAbsent := f.mayBeLost || s.mayHaveExpired(f)
		if !a.isSuccess() && (a.status != http.StatusNotFound || !mayBeAbsent) {
			return fmt.Errorf("file %s gets no read token: %v", f.id, a)
		}
	}
	a := s.readWithToken(f, token, func() bool { return token != "" || !f.isPrivate })
	if a.status != http.StatusNotFound && (!a.isSuccess() || isOverdue) {
		return fmt.Errorf("file %s, with the ttl %v, is overdue: %t: %v", f.id, f.ttl, isOverdue, a)
	}
	f.verifiedRound = s.round
	return nil
}

// describeClassFile returns the current state of f as that of a file, in which an expiry is a delete.
func (s *simulation) describeClassFile(f *classFile) *file {
	parsed, _ := fileid.Parse(f.id) // The Go client has returned it.
	described := &file{id: f.id, fileKey: fileKey{parsed.Volume, parsed.Key()}, contents: []*content{f.content}}
	if !f.mayBeLost && !s.hasAcceptedLoss() {
		described.fileState = fileState{savedContent: f.content, mayBeDeleted: s.mayHaveExpired(f), isDeleted: f.isGone, deleteTime: f.goneTime}
	}
	return described
}

// listAllFiles returns s.files and the descriptions of the private and expiring files, for the invariants that scan the disks.
func (s *simulation) listAllFiles() []*file {
	files := slices.Clone(s.files)
	for _, f := range s.collections.files {
		files = append(files, s.describeClassFile(f))
	}
	return files
}
