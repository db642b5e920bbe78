package metaclient

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// refusalReportInterval is how often a refused process tells the metadata nodes, which show it in the status.
const refusalReportInterval = time.Second

var errDiskSuperseded = errors.New("another server has registered this disk. If that one has the original, erase this copy; " +
	"otherwise stop it, and restart this server")

func newSupersededError(cause error) error {
	return fmt.Errorf("%w. Two processes have run on copies of one disk: stop the one with the outdated copy, "+
		"and erase that copy. If this one has the original, then restart it", cause)
}

func newDiskInUseError(inUse *protocol.DiskInUse) error {
	return fmt.Errorf("disk %016x is in use by the running server at %s. If this is a copy of that disk, stop this server "+
		"and erase the copy; to move the disk, stop that server", inUse.Disk, inUse.Address)
}

func newCopyError(inUse *protocol.DiskInUse) error {
	return fmt.Errorf("%w, and restart this one", newDiskInUseError(inUse))
}

// describeFencedDisks names the directory of each disk, and each remedy once.
func (s *Session) describeFencedDisks(fenced []*protocol.FencedDisk) error {
	names := map[protocol.FenceReason][]string{}
	for _, status := range s.inventory.DescribeDisks() {
		for _, disk := range fenced {
			if disk.Disk == status.Disk {
				names[disk.Reason] = append(names[disk.Reason], fmt.Sprintf("disk %016x in %s", disk.Disk, status.Path))
			}
		}
	}
	var groups []string
	for _, reason := range slices.Sorted(maps.Keys(names)) {
		groups = append(groups, strings.Join(names[reason], ", ")+": "+reason.Explain())
	}
	return errors.New(strings.Join(groups, "; "))
}

// checkRefusal returns why the metadata nodes refuse this process, or nil.
func (s *Session) checkRefusal() error {
	if reason := s.refusal.Load(); reason != nil {
		return rpc.Errorf(rpc.Unavailable, "this volume server is refused: %v", *reason)
	}
	return nil
}

// setRefusal returns reason.
func (s *Session) setRefusal(reason error) error {
	s.refusal.Store(&reason)
	return reason
}

// halt permanently ends the registration and the heartbeats, and closes all replicas. It returns reason.
// The process keeps running: a supervisor would restart it, and it would take the disks back.
func (s *Session) halt(reason error) error {
	s.config.Logger.Error("this volume server has stopped serving", "reason", s.setRefusal(reason))
	s.endRegistration()
	s.inventory.ApplyGrants(nil, 0)
	return reason
}

func (s *Session) runRefusalReports(ctx context.Context) {
	for async.Sleep(ctx, refusalReportInterval) {
		if reason := s.refusal.Load(); reason != nil {
			for _, client := range s.metadata.group.Clients() {
				protocol.ReportRefusal.Send(client, &protocol.RefusedServer{Address: s.Address(), Reason: (*reason).Error()})
			}
		}
	}
}
