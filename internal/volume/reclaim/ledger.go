package reclaim

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

const (
	// A replica or a stripe is due at least 1/slackDivisor of the deadline, and minSlack, before the deadline.
	slackDivisor = 4
	minSlack     = 10 * time.Second
	// maxClockStep exceeds the difference between two precise readings of the clocks.
	maxClockStep = 5 * time.Second
	// maxRequestCount and maxObstacleLength bound a disk's part of each heartbeat.
	maxRequestCount   = 16
	maxObstacleLength = 240
)

// ledger has, for each item of a disk that can hold content, the time before which it has no byte of a deleted file.
// It has no clock or I/O. Times are Unix milliseconds, and 0 means that there is no such time.
//
// A time advances only with evidence: an inspection that began then has found no garbage, or the segments that had the garbage are gone.
type ledger struct {
	FirstInspection int64 `json:"first_inspection"`
	// LastListing is the start of the last inspection that listed every item. A replica that it did not list has that time,
	// since its files were live later. Shards and quarantined copies can bring the files of earlier deletes; see admitItem and isLocalCopy.
	LastListing int64                  `json:"last_listing"`
	Items       map[string]ledgerEntry `json:"items"`

	// admitted has the items that the running inspection may not have listed.
	admitted map[string]bool
}

type ledgerEntry struct {
	ErasedBefore int64 `json:"erased_before"`
	// Unless MarkTime is 0, every file that was deleted before it is garbage in a segment up to MarkSegment.
	MarkTime    int64  `json:"mark_time,omitzero"`
	MarkSegment uint32 `json:"mark_segment,omitzero"`
}

// finding is the result of the inspection of one item.
type finding struct {
	name string
	// content is nil if the item has no bytes of deleted files. Its Volume is 0 if it stands for items that could not be listed.
	content *protocol.DeletedContent
	// finishedGrant is that of an open replica before its inspection.
	finishedGrant uint64
	// isLocalCopy is set for an item that was copied from another of the disk, which may be gone.
	isLocalCopy bool
}

// beginInspection precedes the listing of the disk's items.
func (l *ledger) beginInspection() { l.admitted = nil }

// admitItem adds an item that has no file that was deleted before erasedBefore. Every later listing must have it while it exists.
func (l *ledger) admitItem(name string, erasedBefore int64) {
	if l.Items == nil {
		l.Items = map[string]ledgerEntry{}
	}
	if l.admitted == nil {
		l.admitted = map[string]bool{}
	}
	l.Items[name], l.admitted[name] = ledgerEntry{ErasedBefore: max(erasedBefore, l.Items[name].ErasedBefore)}, true
}

// getErasedBefore returns the time of the whole disk.
func (l *ledger) getErasedBefore() int64 {
	erasedBefore := l.LastListing
	for _, entry := range l.Items {
		erasedBefore = min(erasedBefore, entry.ErasedBefore)
	}
	return erasedBefore
}

// recordInspection takes the findings of an inspection that began at startTime.
func (l *ledger) recordInspection(startTime int64, findings []finding) {
	l.forgetFutureTimes(startTime)
	l.FirstInspection = cmp.Or(l.FirstInspection, startTime)
	items, isComplete := map[string]ledgerEntry{}, true
	for name := range l.admitted {
		items[name] = l.Items[name]
	}
	diskTime := l.getErasedBefore()
	for _, found := range findings {
		entry := l.getEntry(found.name)
		if _, isKnown := l.Items[found.name]; !isKnown && found.isLocalCopy {
			entry.ErasedBefore = diskTime
		}
		if !l.admitted[found.name] { // Otherwise found may be of an earlier file with that name.
			items[found.name] = entry.advance(startTime, found.content)
		}
		isComplete = isComplete && (found.content == nil || found.content.Volume != 0)
	}
	if isComplete || l.Items == nil {
		l.Items = items
	} else {
		maps.Copy(l.Items, items)
	}
	if isComplete {
		l.LastListing = startTime
	}
}

func (l *ledger) getEntry(name string) ledgerEntry {
	if entry, isKnown := l.Items[name]; isKnown {
		return entry
	}
	return ledgerEntry{ErasedBefore: l.LastListing}
}

// forgetFutureTimes drops the times that a majority of wrong clocks has given, which would make later deletes look erased.
func (l *ledger) forgetFutureTimes(now int64) {
	forget := func(recorded *int64) {
		if *recorded > now+maxClockStep.Milliseconds() {
			*recorded = 0
		}
	}
	forget(&l.FirstInspection)
	forget(&l.LastListing)
	for name, entry := range l.Items {
		if l.admitted[name] { // Its time may be later than now, which is the start of the running inspection.
			continue
		}
		forget(&entry.ErasedBefore)
		forget(&entry.MarkTime)
		l.Items[name] = entry
	}
}

func (e ledgerEntry) advance(startTime int64, content *protocol.DeletedContent) ledgerEntry {
	if content == nil {
		return ledgerEntry{ErasedBefore: startTime}
	}
	if e.MarkTime != 0 && content.FirstSegment > e.MarkSegment {
		e = ledgerEntry{ErasedBefore: e.MarkTime}
	}
	// A compaction in progress may have copied the files of later deletes, so its mark stays.
	if content.Obstacle == "" && (e.MarkTime == 0 || e.MarkSegment == content.LastSegment) {
		e.MarkTime, e.MarkSegment = startTime, content.LastSegment
	}
	return e
}

// isDue reports whether the item of found has to be rewritten. Each has a fixed phase in a period of most of the deadline, so
// the rewrites are spread evenly, and steady deletes cause one in each period. All shards of a stripe have the same phase.
func (l *ledger) isDue(found finding, now int64, deadline time.Duration) bool {
	period := (deadline - max(deadline/slackDivisor, minSlack)).Milliseconds()
	if period <= 0 {
		return true
	}
	phase := int64(xxhash.Sum64(binary.LittleEndian.AppendUint64(nil, uint64(found.content.Volume)<<32|uint64(found.content.Replica))) % uint64(period))
	return (now+phase)/period > (cmp.Or(l.getEntry(found.name).ErasedBefore, l.FirstInspection, now)+phase)/period
}

// newReport takes the findings of the last inspection, if any.
func (l *ledger) newReport(findings []finding, now int64, deadline time.Duration) *protocol.ReclaimReport {
	report := &protocol.ReclaimReport{ErasedBeforeUnixMilli: l.getErasedBefore()}
	if report.ErasedBeforeUnixMilli == 0 {
		report.TrackedSinceUnixMilli = l.FirstInspection
	}
	pending := slices.DeleteFunc(slices.Clone(findings), func(found finding) bool { return found.content == nil })
	slices.SortStableFunc(pending, func(a, b finding) int { return cmp.Compare(l.Items[a.name].ErasedBefore, l.Items[b.name].ErasedBefore) })
	for _, found := range pending {
		content := found.content
		if content.Obstacle != "" && report.Obstacle == "" && (l.Items[found.name].ErasedBefore == report.ErasedBeforeUnixMilli || content.Volume == 0) {
			report.Obstacle = formatObstacle(content)
		}
		if content.Obstacle != "" || len(report.Requests) == maxRequestCount || !l.isDue(found, now, deadline) {
			continue
		}
		request := &protocol.ReclaimRequest{Volume: content.Volume, Replica: content.Replica, FinishedGrant: found.finishedGrant}
		if content.Replica == 0 {
			request.StripeNumber = content.FirstSegment
		}
		report.Requests = append(report.Requests, request)
	}
	return report
}

func formatObstacle(content *protocol.DeletedContent) string {
	text := content.Obstacle
	if content.Volume != 0 {
		text = fmt.Sprintf("volume %d: %s", content.Volume, text)
	}
	return strings.ToValidUTF8(text[:min(len(text), maxObstacleLength)], "")
}
