package replica

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const maxRemainingContentCount = 100

func (m *Manager) listRemainingContent(_ context.Context, request *protocol.ListRemainingContentRequest) (*protocol.RemainingContent, error) {
	isSelected := func(id uint64) bool { return request.Disk == 0 || id == request.Disk }
	disks, content := slices.DeleteFunc(m.listLoadedDisks(), func(d *disk) bool { return !isSelected(d.ID()) }), new(protocol.RemainingContent)
	for _, d := range disks {
		if err := m.addRemainingContent(content, d); err != nil {
			content.Kept = append(content.Kept, fmt.Sprintf("disk %s was not checked: %v", d.Directory(), err))
		}
	}
	// A closed disk lists no replica, so this check is last.
	for _, status := range m.config.Disks.DescribeDisks() {
		if isSelected(status.Disk) && !slices.ContainsFunc(disks, func(d *disk) bool { return d.ID() == status.Disk && d.Err() == nil }) {
			content.Kept = append(content.Kept, fmt.Sprintf("disk %s is out of service, and was not checked", status.Path))
		}
	}
	if len(disks) == 0 || m.ctx.Err() != nil {
		return nil, rpc.Errorf(rpc.Unavailable, "no selected disk is in service")
	}
	content.PendingCount = uint32(len(content.Pending))
	content.Pending = content.Pending[:min(len(content.Pending), maxRemainingContentCount)]
	content.Kept = content.Kept[:min(len(content.Kept), maxRemainingContentCount)]
	return content, nil
}

func (m *Manager) addRemainingContent(content *protocol.RemainingContent, d *disk) error {
	for _, store := range d.ListReplicas() {
		name := fmt.Sprintf("replica %v in %s", store.ID(), d.Directory())
		if m.uncommitted.subtract(store, nil) {
			content.Kept = append(content.Kept, name+` has files without a commit; delete the orphans among "smalti ls --uncommitted" (docs/recovery.md#erasure)`)
		} else if store.GetStats().FileCount > 0 {
			content.Pending = append(content.Pending, name+" is not erased, and may have last copies; the server's log has the cause")
		} else if _, _, err := store.ListAllKeys(); err != nil {
			content.Pending = append(content.Pending, fmt.Sprintf("%s: %v", name, err))
		}
	}
	// An erasure writes its displaced copies first.
	names, err := d.Guard().ReadDir(d.Directory())
	for _, name := range names {
		if _, _, _, isValid := parseDisplacedName(name); isValid {
			content.Kept = append(content.Kept, filepath.Join(d.Directory(), name)+` may be a last copy; remove it once "smalti status --check" passes`)
		}
	}
	return err
}
