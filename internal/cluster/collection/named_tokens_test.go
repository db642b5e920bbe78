package collection

import (
	"crypto/sha256"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

func TestNamedTokenChanges(t *testing.T) {
	var set *Set
	apply := func(change *protocol.NamedTokenChange) error {
		settings, err := set.Configure(&protocol.ConfigureCollectionRequest{TokenChange: change})
		if err == nil {
			settings.Revision = set.Revision() + 1
			set = set.Merge(settings)
		}
		return err
	}
	newCreation := func(name string) *protocol.NamedTokenChange {
		hash := sha256.Sum256([]byte(name))
		return &protocol.NamedTokenChange{Created: &protocol.NamedToken{Name: name, Hash: hash[:]}, BaseRevision: set.Revision()}
	}
	creation := newCreation("a")
	require.NoError(t, apply(creation))
	require.NoError(t, apply(creation), "a repeated request")
	earlier := set
	require.NoError(t, apply(&protocol.NamedTokenChange{RevokedHash: creation.Created.Hash}))
	require.ErrorIs(t, apply(creation), ErrTokensChanged, "a delayed copy must not restore the token")
	require.Empty(t, set.Find("").NamedTokens)
	require.Len(t, earlier.Find("").NamedTokens, 1, "a set is immutable")

	var err error
	longName := strings.Repeat("c", 63)
	set = set.Merge(&protocol.Collection{Name: longName, Revision: 1})
	for index := 0; err == nil; index++ {
		next := newCreation(strconv.Itoa(index))
		next.Created.Collections = slices.Repeat([]string{longName}, maxCollectionsPerToken)
		err = apply(next)
	}
	require.ErrorContains(t, err, "which is the limit")
}
