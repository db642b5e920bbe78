package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/seaweed/format"
	"github.com/mosaic-lens/smalti/internal/seaweed/importer"
)

// loadLiveIDs reads --live-ids, and keeps only the ids of the volumes at locations.
func (c *ImportCommand) loadLiveIDs(locations []format.Location) (ids importer.LiveIDs, err error) {
	if c.LiveIDs == "" {
		return importer.LiveIDs{}, nil
	}
	file := os.Stdin
	if c.LiveIDs != "-" {
		if file, err = os.Open(c.LiveIDs); err != nil {
			return nil, err
		}
		defer file.Close()
	}
	return readLiveIDs(file, locations)
}

// readLiveIDs takes the ids of every column. It refuses any line that it cannot read, since a file that the list omits may be deleted.
func readLiveIDs(list io.Reader, locations []format.Location) (importer.LiveIDs, error) {
	ids, possibleIDs := importer.LiveIDs{}, importer.LiveIDs{}
	for _, location := range locations {
		ids[location.VolumeID] = nil
	}
	addID := func(id fileid.ID) {
		if listed, isLocal := ids[id.Volume]; isLocal {
			ids[id.Volume] = append(listed, id.Needle())
		}
	}
	input, hasRows := newLineReader(list), false
	for row := range input.listRows {
		id, err := parseRowID(row.text)
		// A truncated id of SeaweedFS is the valid spelling of another.
		if err == nil && input.isUnterminated {
			err = errors.New("the list may be truncated; end a complete list with a line break")
		}
		if err != nil {
			return nil, row.annotateError(err)
		}
		addID(id)
		certainIDs := []fileid.ID{id}
		for other := range findIDs(row.text) {
			if other != id {
				addID(other)
				certainIDs = append(certainIDs, other)
			}
		}
		for other := range findPossibleIDs(row.text) {
			if _, isLocal := ids[other.Volume]; isLocal && !slices.Contains(certainIDs, other) {
				possibleIDs[other.Volume] = append(possibleIDs[other.Volume], other.Needle())
			}
		}
		hasRows = true
	}
	if !hasRows && input.Err() == nil {
		return nil, errors.New("the list has no file id")
	}
	for volume, needles := range possibleIDs {
		// The first id of a volume lets the import delete its unlisted files, so a possible id is never the first.
		if len(ids[volume]) > 0 {
			ids[volume] = append(ids[volume], needles...)
		}
	}
	return ids, input.Err()
}

// parseReplicaPatterns normalizes the values of --prefer-replica.
func parseReplicaPatterns(values []string) (patterns []string, err error) {
	for _, value := range values {
		host, directory, hasDirectory := strings.Cut(strings.TrimSpace(value), ":")
		if host == "" || strings.Contains(host, "/") || strings.HasPrefix(directory, "//") || hasDirectory && !path.IsAbs(directory) {
			return nil, fmt.Errorf("--prefer-replica %q: expected HOST or HOST:/DIRECTORY, as a refusal names the replica", value)
		}
		patterns = append(patterns, host+":"+path.Clean("/"+directory))
	}
	return patterns, nil
}
