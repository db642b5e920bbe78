package collection

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// The named tokens are part of the default collection's settings, and so reach the catalogs and a rebuild as read keys do.
const (
	// maxNamedTokenBytes keeps the settings of all collections within one message; see MaxCount.
	maxNamedTokenBytes = 256 << 10
	// maxCollectionsPerToken keeps the URL of a redirected delete, which names them, below 8 KiB.
	maxCollectionsPerToken = 64
)

// ErrTokensChanged refuses a token whose request is older than another change. A delayed copy could otherwise restore a revoked token.
var ErrTokensChanged = errors.New("another command has changed the named tokens")

// CheckTokenName applies the rules of a collection's name to that of a token.
func CheckTokenName(name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("token name %.80q is invalid: expected %s", name, nameRule)
	}
	return nil
}

// changeNamedTokens applies change, which may be nil, to a copy of the settings.
func (s *Set) changeNamedTokens(settings *protocol.Collection, change *protocol.NamedTokenChange) error {
	if change == nil {
		return nil
	} else if settings.Name != "" {
		return fmt.Errorf("collection %q has no named tokens, expected the default collection", settings.Name)
	}
	settings.NamedTokens = slices.DeleteFunc(settings.NamedTokens, func(token *protocol.NamedToken) bool { return bytes.Equal(token.Hash, change.RevokedHash) })
	created := change.Created
	if created == nil || slices.ContainsFunc(settings.NamedTokens, func(token *protocol.NamedToken) bool { return proto.Equal(token, created) }) {
		return nil
	}
	if slices.ContainsFunc(settings.NamedTokens, func(token *protocol.NamedToken) bool { return token.Name == created.Name }) {
		return fmt.Errorf("token %q already exists", created.Name)
	} else if err := s.checkNamedToken(created); err != nil {
		return err
	} else if change.BaseRevision != settings.Revision {
		return ErrTokensChanged
	}
	if settings.NamedTokens = append(settings.NamedTokens, created); proto.Size(settings) > maxNamedTokenBytes {
		return fmt.Errorf("the named tokens would exceed %d bytes, which is the limit; revoke unused ones", maxNamedTokenBytes)
	}
	return nil
}

func (s *Set) checkNamedToken(token *protocol.NamedToken) error {
	if len(token.Hash) != sha256.Size {
		return fmt.Errorf("the token's hash has %d bytes, expected %d", len(token.Hash), sha256.Size)
	}
	if len(token.Collections) > maxCollectionsPerToken {
		return fmt.Errorf("the token has %d collections, expected at most %d", len(token.Collections), maxCollectionsPerToken)
	}
	for _, name := range token.Collections {
		if _, err := s.LookUp(name); err != nil {
			return err
		} else if IsReserved(name) {
			return fmt.Errorf("collection %q is reserved", name)
		}
	}
	return CheckTokenName(token.Name)
}
