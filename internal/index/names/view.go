package names

import (
	"bytes"
	"fmt"
	"iter"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

// The settings of a new index. They are part of schema.BaseVersion: every node must start with the same.
const (
	defaultLeaseDuration   = time.Minute
	defaultGarbageDelay    = 10 * time.Minute
	defaultPartRetention   = 6 * time.Hour
	defaultResumableExpiry = 24 * time.Hour
	defaultLifecycleDay    = 24 * time.Hour
)

type message interface {
	MarshalVT() ([]byte, error)
	UnmarshalVT([]byte) error
}

// view decodes rows. Its first error is sticky: later reads find nothing, and the exported function
// that created the view returns that error in place of its result.
type view struct {
	getter Getter
	state  *schema.State
	err    error
}

func newView(getter Getter) view {
	v := view{getter: getter, state: &schema.State{}}
	if !v.readRow(makeStateKey(), v.state) {
		v.state = newState()
	} else if v.state.ClusterVersion > uint32(version.MaxCluster) {
		v.recordError(fmt.Errorf("the name index has cluster version %d, and this release supports up to %d: upgrade this node",
			v.state.ClusterVersion, version.MaxCluster))
	}
	if v.state.Settings.GetLifecycleDayMs() <= 0 {
		v.recordCorruption(makeStateKey(), "has invalid settings")
		v.state = newState()
	}
	return v
}

func newState() *schema.State {
	return &schema.State{ClusterVersion: schema.BaseVersion, Settings: &schema.Settings{
		LeaseDurationMs:   defaultLeaseDuration.Milliseconds(),
		GarbageDelayMs:    defaultGarbageDelay.Milliseconds(),
		PartRetentionMs:   defaultPartRetention.Milliseconds(),
		ResumableExpiryMs: defaultResumableExpiry.Milliseconds(),
		LifecycleDayMs:    defaultLifecycleDay.Milliseconds(),
	}}
}

// ReadState returns the state row, or the initial state if no command has been applied.
func ReadState(getter Getter) (*schema.State, error) {
	v := newView(getter)
	return getResult(&v, v.state)
}

// getResult returns result, unless the view has an error.
func getResult[T any](v *view, result T) (T, error) {
	if v.err != nil {
		var zero T
		return zero, v.err
	}
	return result, nil
}

func (v *view) recordError(err error) {
	if v.err == nil {
		v.err = err
	}
}

func (v *view) recordCorruption(key []byte, format string, arguments ...any) {
	v.recordError(fmt.Errorf("the name index is corrupt: row %q %s", key, fmt.Sprintf(format, arguments...)))
}

func (v *view) readValue(key []byte) (value []byte, isFound bool) {
	if v.err != nil {
		return nil, false
	}
	value, isFound, err := v.getter.Get(key)
	if err != nil {
		v.recordError(fmt.Errorf("read row %q: %w", key, err))
		return nil, false
	}
	return value, isFound
}

func (v *view) hasRow(key []byte) bool {
	_, isFound := v.readValue(key)
	return isFound
}

// readRow decodes the value of key into row, and reports whether it exists.
func (v *view) readRow(key []byte, row message) bool {
	value, isFound := v.readValue(key)
	return isFound && v.decodeRow(key, value, row)
}

// readRequiredRow is readRow for a row that another row refers to.
func (v *view) readRequiredRow(key []byte, row message) bool {
	isFound := v.readRow(key, row)
	if !isFound {
		v.recordCorruption(key, "is missing")
	}
	return isFound
}

func (v *view) decodeRow(key, value []byte, row message) bool {
	err := row.UnmarshalVT(value)
	if err != nil {
		v.recordCorruption(key, "cannot be decoded: %v", err)
	}
	return err == nil
}

// snapshot is a view that can also iterate.
type snapshot struct {
	view
	reader Reader
}

func newSnapshot(reader Reader) *snapshot {
	return &snapshot{view: newView(reader), reader: reader}
}

// scannedRow is the position of a scan. key and value are valid until the next iteration.
type scannedRow struct {
	key, value []byte
	// seekKey, if the loop's body sets it, is where the scan continues.
	seekKey []byte
}

// scanRange yields the rows in [startKey, endKey), until the view has an error.
func (s *snapshot) scanRange(startKey, endKey []byte) iter.Seq[*scannedRow] {
	return func(yield func(*scannedRow) bool) {
		if s.err != nil || bytes.Compare(startKey, endKey) >= 0 {
			return
		}
		iterator, err := s.reader.NewIterator(startKey, endKey)
		if err != nil {
			s.recordError(err)
			return
		}
		defer func() { s.recordError(iterator.Close()) }()
		var row scannedRow
		for isValid := iterator.SeekGE(startKey); isValid; {
			row = scannedRow{key: iterator.Key()}
			row.value, err = iterator.ValueAndErr()
			s.recordError(err)
			if !isValidKey(row.key) {
				s.recordCorruption(row.key, "has an invalid key")
			}
			if s.err != nil || !yield(&row) {
				return
			}
			if bytes.Compare(row.seekKey, row.key) > 0 {
				isValid = iterator.SeekGE(row.seekKey)
			} else {
				isValid = iterator.Next()
			}
		}
	}
}

// scanPrefix yields the rows whose keys have this prefix and are at least startKey, which may be nil.
func (s *snapshot) scanPrefix(prefix, startKey []byte) iter.Seq[*scannedRow] {
	if bytes.Compare(startKey, prefix) < 0 {
		startKey = prefix
	}
	return s.scanRange(startKey, getPrefixEnd(prefix))
}
