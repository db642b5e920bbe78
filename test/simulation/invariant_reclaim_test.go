package simulation

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"regexp"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const shortReclaimDeadline = 30 * time.Second

// getReclaimDeadline returns 0, the default, in five seeds of six, since the inspections make a seed slower.
func (s *simulation) getReclaimDeadline() time.Duration {
	if rand.New(rand.NewPCG(s.seed, 40)).IntN(6) != 0 {
		return 0
	}
	return shortReclaimDeadline
}

// No disk has a byte of a file that the status reports as erased, and without any command the status comes to report every delete.
var _ = register(&invariants, invariant{name: "Erased", checkConverged: confirmWipedDisks, checkAfterConvergence: func(s *simulation) (violation error) {
	startTime, awaitsErasure := time.Now(), s.getReclaimDeadline() != 0 && s.drawOneIn(2)
	var checkedTime time.Time
	s.waitUntilResolved(func() error {
		if err := confirmWipedDisks(s); err != nil {
			return err
		}
		status, err := callMetadata(s, protocol.GetClusterStatus, new(protocol.Empty))
		if err != nil || status.Reclaim == nil {
			return err
		}
		erasedTime := time.UnixMilli(status.Reclaim.ErasedBeforeUnixMilli)
		if erasedTime.After(checkedTime) {
			checkedTime, violation = erasedTime, s.findErasedFile(s.scanDisks(), func(storedCopy) time.Time { return erasedTime })
		}
		if violation == nil && awaitsErasure && erasedTime.Before(startTime) {
			return fmt.Errorf("the deletes before the convergence are not erased: %v", status.Reclaim)
		}
		return nil
	})
	return violation
}})

// confirmWipedDisks is the operator, who has wiped or replaced every disk that leaves the cluster.
func confirmWipedDisks(s *simulation) error {
	status, err := callMetadata(s, protocol.GetClusterStatus, new(protocol.Empty))
	for _, removed := range status.GetReclaim().GetRemovedDisks() {
		if status.Reclaim.ErasedBeforeUnixMilli != 0 {
			s.failf("Erased: the status reports an erasure without the wipe of a removed disk: %v", status.Reclaim)
		}
		if err := s.runAdmin(10*time.Second, "confirm-wiped %016x", removed.Id); err != nil {
			return err
		}
	}
	return err
}

// identifiedCopy is unreached if isRecordOf no longer matches the record format.
var identifiedCopy = rarePath{name: "a record header identifies the copy of a deleted file"}

var _ = register(&rarePaths, identifiedCopy)

// findErasedFile fails if one of copies is of a file that was deleted before its getErasedTime.
func (s *simulation) findErasedFile(copies map[uint64][]storedCopy, getErasedTime func(storedCopy) time.Time) error {
	for _, f := range filterElements(s.listAllFiles(), func(f *file) bool { return !f.deleteTime.IsZero() }) {
		// A client that makes the assign may have sent the content to other ids too.
		hasOnlyCopies := f.assignment.ID != "" || f.isImported
		for _, c := range f.contents {
			for _, stored := range copies[c.serial] {
				if !hasOnlyCopies {
					if !stored.isRecordOf(f.fileKey, c) {
						continue
					}
					s.monitor.addCount(identifiedCopy.getCountName())
				}
				if erasedTime := getErasedTime(stored); f.deleteTime.Before(erasedTime) {
					return fmt.Errorf("the status reports the deletes before %v as erased, but %s, deleted at %v, remains in %v", erasedTime, f.id, f.deleteTime, stored)
				}
			}
		}
	}
	return nil
}

// During the faults too, each server's own time covers its disks. The minimum over all servers would hide most wrong times.
// A restored disk brings back bytes before anybody can know, so destructive rounds are checked only after their convergence.
var _ = register(&operations, operation{name: "check the erasure times", weight: 1, run: func(s *simulation) bool {
	if s.getReclaimDeadline() == 0 || s.round.severity > transient {
		return false
	}
	times := s.listErasureTimes()
	copies := s.scanDisks()
	if s.recordWrongClocks(); s.collections.wrongMajorityTime != 0 {
		return false
	}
	if err := s.findErasedFile(copies, readShardErasureTime); err != nil {
		s.failf("Erased: by reclaim.json, %v", err)
	}
	getErasedTime := func(stored storedCopy) time.Time { return time.UnixMilli(times[stored.server.address]) }
	if s.findErasedFile(copies, getErasedTime) == nil {
		return len(times) > 0
	}
	// Before the scan, a time may have fallen for a shard's write, or a server may have got another's disk.
	unready := filterElements(s.listMachines(volumeRole), func(m *machine) bool { return s.checkReady(m) != nil })
	laterTimes := s.listErasureTimes()
	for _, m := range s.listMachines(volumeRole) {
		if times[m.address] = min(times[m.address], laterTimes[m.address]); slices.Contains(unready, m) {
			delete(times, m.address)
		}
	}
	if err := s.findErasedFile(copies, getErasedTime); err != nil {
		s.failf("Erased: %v", err)
	}
	return false
}})

var shardNamePattern = regexp.MustCompile(`\.([\da-f]{32}\.\d+)\.shard`)

// readShardErasureTime returns the time that the disk has for the shard with stored, which the disk's older garbage may hide
// in the status. It returns the zero time for a copy outside a shard.
func readShardErasureTime(stored storedCopy) time.Time {
	var ledger struct {
		Record struct {
			LastListing int64 `json:"last_listing"`
			Items       map[string]struct {
				ErasedBefore int64 `json:"erased_before"`
			}
		}
	}
	match := shardNamePattern.FindStringSubmatch(stored.path)
	if match == nil {
		return time.Time{}
	}
	encoded, _ := vfs.ReadFile(stored.disk.device.Clone(), "/data/reclaim.json")
	_ = json.Unmarshal(encoded, &ledger) // An absent or corrupt file claims nothing.
	if entry, isListed := ledger.Record.Items[match[1]]; isListed {
		return time.UnixMilli(entry.ErasedBefore)
	}
	return time.UnixMilli(ledger.Record.LastListing)
}

// listErasureTimes is linearizable. It returns the lowest time of the disks of each reachable server, by address. It is empty after an error.
func (s *simulation) listErasureTimes() map[string]int64 {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
	defer cancel()
	pool := rpc.NewPool(rpc.Dialer{ClusterID: clusterID, LocalAddress: s.application.endpoint})
	node := pool.Client(drawElement(s, s.metadataAddresses))
	var status *protocol.ClusterStatus
	s.runUnlocked(func() {
		defer pool.Close()
		if _, err := protocol.ListVolumeDetails.Call(ctx, node, &protocol.ListVolumeDetailsRequest{AfterVolume: math.MaxInt32}); err == nil {
			status, _ = protocol.GetClusterStatus.Call(ctx, node, new(protocol.Empty))
		}
	})
	times := map[string]int64{}
	for _, server := range status.GetServers() {
		for _, d := range server.Disks {
			lowest, isListed := times[server.Location.Address]
			if !server.Reachable {
				d.ErasedBeforeUnixMilli = 0
			}
			if !isListed || d.ErasedBeforeUnixMilli < lowest {
				times[server.Location.Address] = d.ErasedBeforeUnixMilli
			}
		}
	}
	return times
}

var _ = register(&rarePaths, rarePath{name: "a replica gets holes", counter: "smalti_volume_hole_punches_total"})
