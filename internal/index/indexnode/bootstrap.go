package indexnode

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/internal/index/archive"
	"github.com/mosaic-lens/smalti/internal/index/indexrpc"
	"github.com/mosaic-lens/smalti/internal/log/replog"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const bootstrapCheckTimeout = 3 * time.Second

// Bootstrap initializes config.Directory as a founding node of a new index. A node that replaces another must not use it.
func Bootstrap(ctx context.Context, config Config) error {
	config = config.withDefaults()
	lock, err := config.lockDirectory()
	if err != nil {
		return err
	}
	defer lock.Close()
	if generation, err := config.selectGeneration(0); err != nil {
		return err
	} else if generation > 0 {
		return fmt.Errorf("%w: %s", replog.ErrBootstrapped, config.Directory)
	}
	if entries, err := config.FS.ReadDir(config.Directory); err != nil {
		return err
	} else if slices.Contains(entries, logDirectoryName) {
		return fmt.Errorf("%w: %s", replog.ErrBootstrapped, config.Directory)
	}
	if config.StartsEmpty || config.RestorePoint != (archive.Point{}) {
		err = config.writeWaiver(ctx)
	} else {
		err = config.removeWaiver()
	}
	if err != nil {
		return err
	}
	logConfig := config.newLogConfig(nil)
	if config.RestorePoint != (archive.Point{}) {
		if logConfig.InitialState, err = config.restoreState(ctx); err != nil {
			return err
		}
	}
	return replog.Bootstrap(logConfig)
}

// CheckBootstrap fails if a running peer knows the node of config as a member. A peer that
// does not answer permits the bootstrap, because the peers of a new index do not run yet.
func CheckBootstrap(ctx context.Context, config Config) error {
	ctx, cancel := context.WithTimeout(ctx, bootstrapCheckTimeout)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	for _, address := range config.Addresses {
		group.Go(func() error {
			if _, err := indexrpc.CheckBootstrap.Call(ctx, config.Peers.Client(address), config.newRequester()); rpc.CodeOf(err) == rpc.Conflict {
				return fmt.Errorf("%s refuses the bootstrap: %w", address, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func (r *replica) checkBootstrap(_ context.Context, requester *indexrpc.Requester) (*rpc.Bytes, error) {
	if requester.ClusterId != r.node.config.formatIndexID() {
		return nil, rpc.Errorf(rpc.Conflict, "it runs with another --restore-point; stop every index node before a restore")
	}
	if r.log.History().HasMember(int(requester.NodeIndex)) {
		return nil, rpc.Errorf(rpc.Conflict, `index node %d is a member of the running index; start "smalti index" on an empty directory instead, and it recovers from its peers`, requester.NodeIndex)
	}
	return new(rpc.Bytes), nil
}
