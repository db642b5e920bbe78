package metaserver

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// checkAnonymousDrops precedes the finalize and the first declaration of loss, which ends the search for such drops. Volume servers keep those of other disks only in memory.
func (s *Server) checkAnonymousDrops(ctx context.Context, servers []*metadata.Server) error {
	err := s.checkReturnedDisks(ctx, servers, protocol.CheckAnonymousDrops)
	if err != nil && s.state.GetMigrationPhase() != metadata.MigrationComplete {
		return fmt.Errorf("%w\nA migration refuses deletes and moves. To resolve a drop, rebuild the metadata with every server: smalti admin recover", err)
	}
	return err
}

// checkReturnedDisks returns nil if check succeeds at each of servers that has a disk in service, or the metadata was never rebuilt.
func (s *Server) checkReturnedDisks(ctx context.Context, servers []*metadata.Server, check rpc.Procedure[protocol.Empty, protocol.Empty]) error {
	if s.log.History().GetPosition().GetRecoveryCount() == 0 {
		return nil
	}
	failures := checkNodes(ctx, metadata.ListAddressesInService(servers), func(ctx context.Context, address string) error {
		switch _, err := check.Call(ctx, s.environment.Peers.Client(address), new(protocol.Empty)); {
		case err == nil:
			return nil
		case rpc.CodeOf(err) == rpc.Conflict:
			return fmt.Errorf("%s: %w", address, err)
		default:
			return fmt.Errorf(`%s was not checked; start or upgrade it, or run "smalti admin recover --declare-loss" if it is lost: %w`, address, err)
		}
	})
	if len(failures) == 0 {
		return nil
	}
	return rpc.Errorf(rpc.Conflict, "nothing was changed, since %d servers may have deletes that the metadata lacks:\n%v",
		len(failures), errors.Join(failures[:min(len(failures), maxListedNodeCount)]...))
}

// checkNodes calls check for all addresses at once, and returns its errors.
func checkNodes(ctx context.Context, addresses []string, check func(ctx context.Context, address string) error) []error {
	ctx, cancel := context.WithTimeout(ctx, versionCheckTimeout)
	defer cancel()
	failures := make([]error, len(addresses))
	var calls sync.WaitGroup
	for index, address := range addresses {
		calls.Go(func() { failures[index] = check(ctx, address) })
	}
	calls.Wait()
	return slices.DeleteFunc(failures, func(err error) bool { return err == nil })
}
