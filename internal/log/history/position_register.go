package history

import (
	"sync"

	"google.golang.org/protobuf/proto"
)

// PositionRegister holds the last position of a log that its owner does not follow, and that has no recoveries.
// A log that continues from a copy does so in a new era, so it cannot overwrite a lost position without having read it.
// It is safe for concurrent use, and its zero value is empty.
type PositionRegister struct {
	mutex sync.Mutex
	// stored has the number of replaced eras as its RecoveryCount, so ComparePositions orders its values across bootstraps.
	stored *Position
}

// Exchange stores offered if that extends the era of the register's position, or if that era is replacedEra. offered may be nil.
// It returns the register's position afterwards, or nil.
func (r *PositionRegister) Exchange(offered *Position, replacedEra uint64) *Position {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case offered == nil:
	case offered.Era == r.stored.GetEra():
		if offered.Length > r.stored.GetLength() {
			r.stored = withRecoveryCount(offered, r.stored.GetRecoveryCount())
		}
	case r.stored == nil || r.stored.Era == replacedEra:
		r.stored = withRecoveryCount(offered, r.stored.GetRecoveryCount()+1)
	}
	return withRecoveryCount(r.stored, 0)
}

func withRecoveryCount(position *Position, recoveryCount uint32) *Position {
	if position = proto.CloneOf(position); position != nil {
		position.RecoveryCount = recoveryCount
	}
	return position
}

// GetStored returns the value to write to a disk, or nil. The caller must not modify it.
func (r *PositionRegister) GetStored() *Position {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.stored
}

// AddStored keeps the latest of the register's value and values, which are earlier results of GetStored.
func (r *PositionRegister) AddStored(values ...*Position) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, value := range values {
		if ComparePositions(value, r.stored) > 0 {
			r.stored = value
		}
	}
}
