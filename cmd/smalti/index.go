package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/command/cli"
	"github.com/mosaic-lens/smalti/internal/index/archive"
	"github.com/mosaic-lens/smalti/internal/index/clusterfiles"
	"github.com/mosaic-lens/smalti/internal/index/indexnode"
	"github.com/mosaic-lens/smalti/internal/index/indexserver"
	"github.com/mosaic-lens/smalti/internal/index/schema"
	"github.com/mosaic-lens/smalti/internal/process/config"
	"github.com/mosaic-lens/smalti/internal/process/node"
)

// indexAddresses is a flag of both metadata nodes and index nodes.
type indexAddresses struct {
	Index []string `placeholder:"HOST[:PORT]" help:"Addresses of all index nodes, in the same order on each of them. Gateways learn them from the metadata nodes."`
}

func (a *indexAddresses) normalizeIndex() (err error) {
	if a.Index, err = config.ParseAddresses(a.Index, config.DefaultIndexPort); err != nil {
		return fmt.Errorf("--index: %w", err)
	}
	return nil
}

// indexFlags are those that a metadata node lacks.
type indexFlags struct {
	SecretKeyFile string      `group:"Index" type:"path" placeholder:"FILE" help:"64 hex digits that encrypt the secrets of access keys. Required, and the same on each index node."`
	CacheSize     config.Size `group:"Index" default:"256MiB" help:"Memory for blocks of the store."`
	RestorePoint  string      `group:"Index" placeholder:"POINT" help:"State in the archive from which the index was restored. It stays in the config of every index node."`
	config.IndexSettings
}

func (f *indexFlags) newNodeConfig(process *node.Config, addresses indexAddresses, directory string) (indexnode.Config, error) {
	if err := cmp.Or(process.Normalize(config.DefaultIndexPort), addresses.normalizeIndex(), f.CheckIndexSettings()); err != nil {
		return indexnode.Config{}, err
	}
	nodeIndex := slices.Index(addresses.Index, process.Address)
	switch {
	case nodeIndex < 0:
		return indexnode.Config{}, fmt.Errorf("--address %s is not in --index %v", process.Address, addresses.Index)
	case slices.Contains(process.Metadata, process.Address):
		return indexnode.Config{}, fmt.Errorf("--address %s is in both --metadata and --index", process.Address)
	case f.SecretKeyFile == "":
		return indexnode.Config{}, errors.New(`--secret-key-file is required; "smalti init --index" generates it`)
	}
	var restorePoint archive.Point
	if text := strings.TrimSpace(f.RestorePoint); text != "" {
		var err error
		if restorePoint, err = archive.ParsePoint(text); err != nil {
			return indexnode.Config{}, fmt.Errorf("--restore-point: %w", err)
		}
	}
	return indexnode.Config{
		ClusterID: process.ClusterID, Directory: directory, Addresses: addresses.Index, NodeIndex: nodeIndex, RestorePoint: restorePoint,
		Limits: indexnode.Limits{CacheBytes: int64(f.CacheSize)}, Zone: process.Zone,
		Settings: &schema.Settings{
			LifecycleDayMs: f.LifecycleDay.Milliseconds(), GarbageDelayMs: f.GarbageDelay.Milliseconds(),
			PartRetentionMs: f.PartRetention.Milliseconds(), ResumableExpiryMs: f.UploadExpiry.Milliseconds(),
		},
	}, nil
}

type indexCommand struct {
	node.Config
	Addresses indexAddresses `embed:""`
	DataDir   string         `required:"" type:"path" placeholder:"DIR" help:"Directory for the log and the store."`
	Flags     indexFlags     `embed:""`
}

func (*indexCommand) Help() string {
	return `The name index holds the buckets, object names and access keys of S3, and unfinished uploads. SIGTERM shuts the node down gracefully. SIGHUP reloads its certificates and token keys.

Example:

    smalti index --config /etc/smalti/index.toml`
}

func (c *indexCommand) Run(ctx context.Context) error {
	nodeConfig, err := c.Flags.newNodeConfig(&c.Config, c.Addresses, c.DataDir)
	if err != nil {
		return cli.MarkUsageError(err)
	}
	if nodeConfig.SecretKey, err = config.ReadSecretKey(c.Flags.SecretKeyFile); err != nil {
		return fmt.Errorf("--secret-key-file: %w", err)
	}
	return runNode(ctx, &c.Config, func(environment node.Environment) (node.Service, error) {
		return indexserver.New(nodeConfig, c.Metadata, environment)
	})
}

func (c *bootstrapCommand) bootstrapIndexNode(ctx context.Context) error {
	nodeConfig, err := c.IndexFlags.newNodeConfig(&c.Flags.Config, c.Flags.IndexAddresses, c.Flags.DataDir)
	if err != nil {
		return cli.MarkUsageError(err)
	}
	nodeConfig.StartsEmpty = c.StartEmpty
	if err := c.checkAcceptedLoss(nodeConfig.RestorePoint != archive.Point{}); err != nil {
		return cli.MarkUsageError(err)
	}
	if nodeConfig.Peers, err = c.Flags.NewPeerPool(); err != nil {
		return err
	}
	defer nodeConfig.Peers.Close()
	if err := cmp.Or(indexnode.CheckBootstrap(ctx, nodeConfig), ctx.Err()); err != nil {
		return err
	}
	tlsConfig, err := c.Flags.LoadClientTLS()
	if err != nil {
		return err
	}
	files, err := client.New(client.Config{Addresses: c.Flags.Metadata, TLS: tlsConfig})
	if err != nil {
		return err
	}
	defer files.Close()
	nodeConfig.Archive = clusterfiles.NewArchiveStorage(files)
	return indexnode.Bootstrap(ctx, nodeConfig)
}

func (c *bootstrapCommand) checkAcceptedLoss(hasRestorePoint bool) error {
	switch {
	case hasRestorePoint && c.StartEmpty:
		return errors.New("--start-empty and --restore-point exclude each other")
	case hasRestorePoint && !c.AcceptLoss:
		return errors.New("a restore undoes the S3 writes, deletes and key revocations after --restore-point; pass --accept-loss")
	case c.StartEmpty && !c.AcceptLoss:
		return errors.New("--start-empty gives up every bucket, object and access key; pass --accept-loss")
	case c.AcceptLoss && !hasRestorePoint && !c.StartEmpty:
		return errors.New(`--accept-loss needs a --restore-point from "smalti admin index restore-points", but that is empty`)
	}
	return nil
}
