package controller

import (
	"context"
	"math"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/collection"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/meta/clock"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/process/audit"
)

// maxExpiredKeysPerRound lets five nodes delete over 300,000 keys a second.
const maxExpiredKeysPerRound = 1 << 14

// expirySchedule says when a volume next needs attention, as of an epoch.
type expirySchedule struct {
	epoch     uint64
	dueAtUnix int64
}

// observeExpiry is called for each planned volume, and so for every volume after a start or a change.
func (c *Controller) observeExpiry(volume *metadata.Volume) {
	if (len(volume.ExpiryMarks) > 0 || volume.Class.TTLSeconds != 0) && c.collections.expiries[volume.ID].epoch != volume.Epoch {
		c.collections.expiries[volume.ID] = expirySchedule{epoch: volume.Epoch}
	}
}

// expireFiles deletes the keys that have expired by the clocks of a majority. The next round repeats whatever fails.
func (c *Controller) expireFiles(ctx context.Context) {
	expiries := c.collections.expiries
	if len(expiries) == 0 {
		return
	}
	bounds, err := c.config.ReadClock(ctx)
	if err != nil {
		return
	}
	nowUnix, remainingCount := bounds.Earliest.Unix(), maxExpiredKeysPerRound
	var expired []uint32
	var corrections []*metadata.VolumeChange
	for id, schedule := range expiries {
		if schedule.dueAtUnix > nowUnix || remainingCount <= 0 || len(corrections) == maxChangesPerCommand {
			continue
		}
		volume, files := c.state.Volume(id), new(metadata.DeleteFiles)
		if volume == nil {
			delete(expiries, id)
		} else if keyCount := c.state.AddExpiredKeys(files, id, nowUnix, remainingCount); keyCount > 0 {
			firstKey, endKey := files.GetKeyRange()
			c.collections.audit.RecordSystemEvents(NewExpiryEvent(volume, firstKey, endKey))
			expired, remainingCount = append(expired, id), remainingCount-keyCount
		} else if change := c.planExpiryCorrection(volume, bounds); change != nil {
			corrections = append(corrections, change)
		} else if bounds.IsPrecise() {
			expiries[id] = expirySchedule{volume.Epoch, findNextExpiry(volume, nowUnix)}
		}
	}
	c.deleteExpiredKeys(ctx, expired, nowUnix)
	c.proposeChanges(ctx, &metadata.ChangeVolumes{Changes: corrections}, false)
}

// NewExpiryEvent describes the expiry of keys from firstKey up to endKey.
func NewExpiryEvent(volume *metadata.Volume, firstKey, endKey uint32) audit.Event {
	return audit.Event{
		Action: "ExpireFiles", Collection: collection.FormatName(volume.Class.Collection),
		Details: map[string]uint32{"volume": volume.ID, "firstKey": firstKey, "lastKey": endKey - 1},
	}
}

func findNextExpiry(volume *metadata.Volume, nowUnix int64) int64 {
	nextUnix := int64(math.MaxInt64)
	for _, mark := range volume.ExpiryMarks {
		if mark.ExpiresAtUnix > nowUnix {
			nextUnix = min(nextUnix, mark.ExpiresAtUnix)
		}
	}
	return nextUnix
}

// maxMarkLead is how much later than those of a grant at present the marks of a volume may be, before they count as wrong.
const maxMarkLead = time.Minute

// planExpiryCorrection handles files whose marks a rebuild has lost, and marks that a fast clock has set while too few others
// answered. Every key of a sealed volume was assigned before now, so it may expire one ttl from now.
func (c *Controller) planExpiryCorrection(volume *metadata.Volume, bounds clock.Bounds) *metadata.VolumeChange {
	if volume.Class.TTLSeconds == 0 {
		return nil
	}
	markedEndKey := volume.ExpiryMarks.EndKey()
	lastUnix, _ := volume.ExpiryMarks.FindExpiry(markedEndKey - 1)
	isLate := lastUnix > volume.Class.ComputeGrantExpiry(bounds.Latest.Add(maxMarkLead))
	change := &metadata.VolumeChange{Volume: volume.ID, Epoch: volume.Epoch, Action: metadata.VolumeChange_DRAIN}
	if volume.State == metadata.Writable && isLate {
		return change
	} else if volume.State != metadata.Sealed {
		return nil
	}
	endKey := c.state.GetCommittedEndKey(volume.ID)
	if !isLate && endKey <= markedEndKey {
		return nil
	}
	change.Action, change.Expiry = metadata.VolumeChange_LIMIT_EXPIRY, &protocol.ExpiryMark{EndKey: endKey, ExpiresAtUnix: volume.Class.ComputeGrantExpiry(bounds.Latest)}
	return change
}

func (c *Controller) deleteExpiredKeys(ctx context.Context, volumes []uint32, nowUnix int64) {
	if len(volumes) == 0 {
		return
	}
	proposal := metadata.NewProposal(new(metadata.DeleteFiles))
	proposal.Validate = func() ([]byte, error) {
		files, remainingCount := new(metadata.DeleteFiles), maxExpiredKeysPerRound
		for _, id := range volumes {
			remainingCount -= c.state.AddExpiredKeys(files, id, nowUnix, remainingCount)
		}
		return metadata.Encode(files), nil
	}
	_, _ = c.log.Propose(ctx, proposal) // The volumes stay due.
}
