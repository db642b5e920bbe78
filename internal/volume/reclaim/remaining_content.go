package reclaim

import (
	"context"
	"fmt"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/volume/replica"
)

const maxRemainingContentCount = 100

func (s *Service) listRemainingContent(_ context.Context, request *protocol.ListRemainingContentRequest) (*protocol.RemainingContent, error) {
	isSelected := func(id uint64) bool { return request.Disk == 0 || id == request.Disk }
	disks, content := slices.DeleteFunc(s.manager.ListLoadedDisks(), func(d *replica.Disk) bool { return !isSelected(d.ID()) }), new(protocol.RemainingContent)
	for _, d := range disks {
		if err := s.addRemainingContent(content, d); err != nil {
			content.Kept = append(content.Kept, fmt.Sprintf("disk %s was not checked: %v", d.Directory(), err))
		}
	}
	// A closed disk lists no replica, so this check is last.
	for _, status := range s.config.Disks.DescribeDisks() {
		if isSelected(status.Disk) && !slices.ContainsFunc(disks, func(d *replica.Disk) bool { return d.ID() == status.Disk && d.Err() == nil }) {
			content.Kept = append(content.Kept, fmt.Sprintf("disk %s is out of service, and was not checked", status.Path))
		}
	}
	if len(disks) == 0 || s.ctx.Err() != nil {
		return nil, rpc.Errorf(rpc.Unavailable, "no selected disk is in service")
	}
	content.PendingCount = uint32(len(content.Pending))
	content.Pending = content.Pending[:min(len(content.Pending), maxRemainingContentCount)]
	content.Kept = content.Kept[:min(len(content.Kept), maxRemainingContentCount)]
	return content, nil
}

func (s *Service) addRemainingContent(content *protocol.RemainingContent, d *replica.Disk) error {
	for _, store := range d.ListReplicas() {
		name := fmt.Sprintf("replica %v in %s", store.ID(), d.Directory())
		if s.manager.Uncommitted().HasFiles(store) {
			content.Kept = append(content.Kept, name+` has files without a commit; delete the orphans among "smalti ls --uncommitted" (docs/recovery.md#erasure)`)
		} else if store.GetStats().FileCount > 0 {
			content.Pending = append(content.Pending, name+" is not erased, and may have last copies; the server's log has the cause")
		} else if _, _, err := store.ListAllKeys(); err != nil {
			content.Pending = append(content.Pending, fmt.Sprintf("%s: %v", name, err))
		}
	}
	s.shards.AddRemainingContent(content, d)
	// An erasure writes its quarantined copies first.
	quarantined, err := d.Quarantine().ListCopies()
	for _, kept := range quarantined {
		content.Kept = append(content.Kept, kept.Path+` may be a last copy; remove it once "smalti status --check" passes`)
	}
	return err
}
