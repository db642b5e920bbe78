package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// source is a volume server or a metadata node.
type source struct {
	*protocol.RecoverySource
	client *rpc.Client
	// nextVolume is the lowest id that the source may know and has not listed, or 0.
	nextVolume uint32
	// pendingDeletes has RecoverySource.PendingDeletes by volume, until the source has listed that volume.
	pendingDeletes map[uint32]bitmap.Bitmap
	// divergedSources have seen commands that this metadata node's history lacks.
	divergedSources map[*source]bool
}

func (s *source) listDiskIDs() (ids []uint64) {
	for _, status := range s.Disks {
		ids = append(ids, status.Disk)
	}
	return ids
}

// callSources calls all sources at once. An error names its source.
func callSources(ctx context.Context, sources []*source, call func(context.Context, *source) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, target := range sources {
		group.Go(func() error {
			if err := call(ctx, target); err != nil {
				return fmt.Errorf("%s: %w", target.client.Address(), err)
			}
			return nil
		})
	}
	return group.Wait()
}

func describeSources(ctx context.Context, peers *rpc.Pool, addresses []string) ([]*source, error) {
	sources := make([]*source, len(addresses))
	for index, address := range addresses {
		sources[index] = &source{client: peers.BulkClient(address), nextVolume: 1}
	}
	return sources, callSources(ctx, sources, func(ctx context.Context, target *source) (err error) {
		target.RecoverySource, err = protocol.DescribeSource.Call(ctx, target.client, new(protocol.Empty))
		if err == nil && version.DecodeCluster(target.MaxClusterVersion) < version.MaxCluster {
			return fmt.Errorf("its release does not support cluster version %d, which every rebuild yields; upgrade it", version.MaxCluster)
		}
		return err
	})
}

// describeStoppedNodes returns the metadata nodes, if they can acknowledge no command.
func (s *Service) describeStoppedNodes(ctx context.Context) ([]*source, error) {
	var addresses, damaged []string
	for _, member := range s.log.Status().Members {
		addresses = append(addresses, member.Address)
	}
	nodes, err := describeSources(ctx, s.peers, addresses)
	if err != nil {
		return nil, fmt.Errorf("every metadata node must run this release, on an empty directory if its disk is lost: %w", err)
	}
	for _, member := range nodes {
		if !member.IsIntact {
			damaged = append(damaged, member.client.Address())
		}
	}
	switch {
	case len(damaged) == 0:
		return nil, errors.New("every metadata node has an intact disk, so there is nothing to recover. " +
			"To rebuild anyway, as for a server that missed the last rebuild, restart a majority of them on empty directories")
	case len(damaged) <= len(nodes)/2:
		return nil, fmt.Errorf("a majority of the metadata nodes has an intact disk; %s can recover from it, on an empty directory", strings.Join(damaged, " and "))
	}
	return nodes, nil
}

// coordinate runs one step of a recovery. Its error has a code that keeps the caller at this node.
func (s *Service) coordinate(step func() error) error {
	s.coordinatorMutex.Lock()
	defer s.coordinatorMutex.Unlock()
	if err := step(); err != nil {
		return rpc.Errorf(rpc.Conflict, "%w", err)
	}
	return nil
}

func (s *Service) planRecovery(ctx context.Context, request *protocol.PlanRecoveryRequest) (summary *protocol.RecoveryPlan, err error) {
	err = s.coordinate(func() error {
		s.plan.Store(nil)
		if _, err := s.describeStoppedNodes(ctx); err != nil {
			return err
		}
		async.Sleep(ctx, discoveryTime)
		nodes, err := s.describeStoppedNodes(ctx)
		if err != nil {
			return err
		}
		// A server whose list of metadata nodes is outdated reaches only some.
		var addresses []string
		for _, member := range nodes {
			addresses = append(addresses, member.AnnouncedServers...)
		}
		slices.Sort(addresses)
		servers, err := describeSources(ctx, s.peers, slices.Compact(addresses))
		if err != nil {
			return err
		}
		if len(servers) == 0 {
			return errors.New("no volume server is calling a metadata node; start them. A cluster whose upgrade from 0.1.0 was not finalized cannot be recovered")
		}
		built, err := buildPlan(ctx, request, nodes, servers)
		if err != nil {
			return err
		}
		s.plan.Store(built)
		summary = built.summary
		return nil
	})
	return summary, err
}

func (s *Service) findPlan(id uint64) (*plan, error) {
	if current := s.plan.Load(); current != nil && current.summary.Id == id {
		return current, nil
	}
	return nil, rpc.Errorf(rpc.Conflict, "plan %016x is not this node's latest", id)
}

func (s *Service) readPage(_ context.Context, request *protocol.ReadRecoveryPageRequest) (*protocol.RecoveryPage, error) {
	current, err := s.findPlan(request.Plan)
	if err != nil || int(request.Page) >= len(current.pages) {
		return new(protocol.RecoveryPage), err
	}
	return current.pages[request.Page], nil
}

// applyRecovery may be interrupted at any point. Nodes that miss the activation recover from a
// majority that got it. Without such a majority, the next plan takes the activated nodes as survivors.
func (s *Service) applyRecovery(ctx context.Context, request *protocol.ApplyRecoveryRequest) (*protocol.Empty, error) {
	return new(protocol.Empty), s.coordinate(func() error {
		current, err := s.findPlan(request.Plan)
		if err != nil {
			return err
		}
		if refusal := current.summary.Refusal; refusal != "" {
			return errors.New(refusal)
		}
		if err := s.installAtAllNodes(ctx, current, false); err != nil {
			return err
		}
		if err := endPeerReads(ctx, current.allServers); err != nil {
			return fmt.Errorf("nothing was changed; repeat the command, since a volume server has stopped answering: %w", err)
		}
		if _, err := s.describeStoppedNodes(ctx); err != nil {
			return err
		}
		return s.installAtAllNodes(ctx, current, true)
	})
}

// endPeerReads keeps servers from answering from the replaced log until they learn of the rebuild.
func endPeerReads(ctx context.Context, servers []*source) error {
	return callSources(ctx, servers, func(ctx context.Context, target *source) error {
		_, err := protocol.EndPeerReads.Call(ctx, target.client, new(protocol.Empty))
		return err
	})
}

func (s *Service) installAtAllNodes(ctx context.Context, current *plan, activate bool) error {
	status := s.log.Status()
	return callSources(ctx, current.allNodes, func(ctx context.Context, target *source) error {
		_, err := protocol.InstallRecovery.Call(ctx, target.client, &protocol.InstallRecoveryRequest{
			Plan: current.summary.Id, Process: target.Process, Coordinator: status.Members[status.NodeIndex].Address,
			RecoveryCount: current.recoveryCount, Predecessors: current.predecessors, Activate: activate,
		})
		return err
	})
}
