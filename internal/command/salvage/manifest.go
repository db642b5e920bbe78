package salvage

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

var allStates = []State{Saved, Unproven, Unconfirmed, Internal, Expired, Damaged, Incomplete, Deleted, Tombstoned, Dropped}

// ReadManifest returns the records that have one of states. It fails if any record is malformed.
func ReadManifest(path string, states ...State) (records []Record, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	decoder := json.NewDecoder(transform.NewReader(file, unicode.BOMOverride(transform.Nop)))
	for number := 1; ; number++ {
		var record Record
		switch err := decoder.Decode(&record); {
		case errors.Is(err, io.EOF):
			return records, nil
		case err != nil:
			return nil, fmt.Errorf("%s: record %d: %w", path, number, err)
		case !slices.Contains(allStates, record.State):
			return nil, fmt.Errorf("%s: record %d has the state %.40q, expected one of %v", path, number, record.State, allStates)
		case slices.Contains(states, record.State):
			records = append(records, record)
		}
	}
}
