package shardstore

import (
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"

	"github.com/mosaic-lens/smalti/internal/erasure/shard"
)

// Origin is in the name of a shard's file, so it outlasts any damage to the content.
type Origin struct {
	Volume, StripeNumber uint32
	// RecoveryCount is that of a log which had the stripe.
	RecoveryCount uint32
}

func formatName(id shard.ID, origin Origin) string {
	return fmt.Sprintf("%d-%d-%d.%s%s", origin.Volume, origin.StripeNumber, origin.RecoveryCount, id, shardSuffix)
}

func parseName(name string) (id shard.ID, origin Origin, isValid bool) {
	text, isShard := strings.CutSuffix(name, shardSuffix)
	if !isShard {
		return id, origin, false
	}
	var idText string
	_, err := fmt.Sscanf(text, "%d-%d-%d.%s", &origin.Volume, &origin.StripeNumber, &origin.RecoveryCount, &idText)
	id, isValid = shard.ParseID(idText)
	return id, origin, err == nil && isValid && name == formatName(id, origin)
}

// FindOrigin fails with fs.ErrNotExist if the shard has no file. It lists the directory unless it has seen that file.
func (s *Store) FindOrigin(id shard.ID) (Origin, error) {
	origin, isKnown := s.origins.Load(id)
	if !isKnown {
		if _, err := s.ListShardFiles(); err != nil {
			return Origin{}, err
		}
		if origin, isKnown = s.origins.Load(id); !isKnown {
			return Origin{}, fmt.Errorf("shard %s in %s: %w", id, s.directory, fs.ErrNotExist)
		}
	}
	return origin.(Origin), nil
}

func (s *Store) findPath(id shard.ID) (string, error) {
	origin, err := s.FindOrigin(id)
	return filepath.Join(s.directory, formatName(id, origin)), err
}
