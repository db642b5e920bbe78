package reclaim

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/volume/replica"
)

// searchPageTime is the time after which FindDeletedContent starts no further volume.
const searchPageTime = 2 * time.Second

// FindDeletedContent serves that procedure.
func (s *Service) FindDeletedContent(ctx context.Context, request *protocol.FindDeletedContentRequest) (*protocol.FindDeletedContentResponse, error) {
	isSelected := func(volume uint32) bool {
		_, isListed := slices.BinarySearch(request.Volumes, volume)
		return volume >= request.StartVolume && (isListed || len(request.Volumes) == 0)
	}
	disks, response := s.manager.ListLoadedDisks(), new(protocol.FindDeletedContentResponse)
	if isSelected(0) {
		response.Contents = inspectJournals(ctx, disks)
	}
	inspections := map[uint32][]inspection{}
	for _, d := range disks {
		for _, item := range s.listInspections(d) {
			inspections[item.volume] = append(inspections[item.volume], item)
		}
	}
	volumes := slices.DeleteFunc(slices.Sorted(maps.Keys(inspections)), func(volume uint32) bool { return volume != 0 && !isSelected(volume) })
	for startTime := time.Now(); len(volumes) > 0 && time.Since(startTime) < searchPageTime; volumes = volumes[1:] {
		for _, item := range inspections[volumes[0]] {
			if content := item.inspect(ctx); content != nil {
				response.Contents = append(response.Contents, content)
			}
		}
	}
	if len(volumes) > 0 {
		response.NextVolume = volumes[0]
	}
	// A closed disk lists no replica, so every page ends with this check.
	for _, status := range s.config.Disks.DescribeDisks() {
		if !slices.ContainsFunc(disks, func(d *replica.Disk) bool { return d.ID() == status.Disk && d.Err() == nil }) {
			response.Contents = append(response.Contents, &protocol.DeletedContent{Obstacle: fmt.Sprintf("disk %s is out of service", status.Path)})
		}
	}
	if s.ctx.Err() != nil {
		return nil, rpc.Errorf(rpc.Unavailable, "the server is shutting down")
	}
	return response, nil
}

// inspectJournals returns the disks whose journals cannot be removed.
func inspectJournals(ctx context.Context, disks []*replica.Disk) []*protocol.DeletedContent {
	contents := make([]*protocol.DeletedContent, len(disks))
	var group sync.WaitGroup
	for index, d := range disks {
		group.Go(func() { contents[index] = inspectJournal(ctx, d) })
	}
	group.Wait()
	return slices.DeleteFunc(contents, func(content *protocol.DeletedContent) bool { return content == nil })
}
