// Smalti is an object store whose metadata runs on a leaderless replicated log.
// This one binary runs every kind of node, and is the client and the administration tool.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"

	"github.com/alecthomas/kong"

	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/command/bench"
	"github.com/mosaic-lens/smalti/internal/command/cli"
	"github.com/mosaic-lens/smalti/internal/command/devcluster"
	"github.com/mosaic-lens/smalti/internal/command/setup"
	"github.com/mosaic-lens/smalti/internal/process/config"
)

type commands struct {
	Dev      devcluster.Command `cmd:"" group:"Run" help:"Start a whole cluster on this machine."`
	Metadata metadataCommand    `cmd:"" group:"Run" help:"Run a metadata node."`
	Volume   volumeCommand      `cmd:"" group:"Run" help:"Run a volume server."`
	Index    indexCommand       `cmd:"" group:"Run" help:"Run a node of the name index, which S3 needs."`
	Gateway  gatewayCommand     `cmd:"" group:"Run" help:"Serve the HTTP API to applications, with failover."`

	Put  cli.PutCommand    `cmd:"" group:"Files" help:"Save files or directories."`
	Get  cli.GetCommand    `cmd:"" group:"Files" help:"Read files."`
	Rm   cli.RemoveCommand `cmd:"" group:"Files" help:"Delete files."`
	Stat cli.StatCommand   `cmd:"" group:"Files" help:"Describe a file."`
	Ls   cli.ListCommand   `cmd:"" group:"Files" help:"Print the ids of all live files."`

	Status  cli.StatusCommand  `cmd:"" group:"Operate" help:"Show the health of the cluster."`
	Admin   cli.AdminCommand   `cmd:"" group:"Operate" help:"Move, drain, rebalance and compact."`
	Import  cli.ImportCommand  `cmd:"" group:"Operate" help:"Import SeaweedFS volumes under their ids."`
	Backup  cli.BackupCommand  `cmd:"" group:"Operate" help:"Back the cluster up to a directory or an S3 bucket, or verify a backup."`
	Restore cli.RestoreCommand `cmd:"" group:"Operate" help:"Fill a new cluster from a backup, or save deleted files again."`
	Salvage cli.SalvageCommand `cmd:"" group:"Operate" help:"Export the files of disks that cannot rejoin the cluster."`
	Bench   benchCommand       `cmd:"" group:"Operate" help:"Generate load and verify every answer."`

	Init      setup.InitCommand      `cmd:"" group:"Set up" help:"Generate the keys, certificates and config files of a cluster."`
	Bootstrap bootstrapCommand       `cmd:"" group:"Set up" help:"Initialize a founding metadata node or index node of a new cluster."`
	Token     setup.TokenCommand     `cmd:"" group:"Set up" help:"Issue a token."`
	RotateKey setup.RotateKeyCommand `cmd:"" group:"Set up" help:"Replace the key that signs tokens."`

	Version     versionCommand   `cmd:"" help:"Print the version."`
	VersionFlag kong.VersionFlag `name:"version" hidden:"" env:"-"`
}

type benchCommand struct {
	bench.Command
	config.Connection
}

func (c *benchCommand) Run(ctx context.Context) error {
	clientConfig, err := cli.NewClientConfig(&c.Connection)
	if err != nil {
		return err
	}
	return c.Execute(ctx, clientConfig, os.Stdout)
}

type versionCommand struct{}

func (versionCommand) Run(ctx *kong.Context) error {
	fmt.Println(ctx.Model.Vars()["version"])
	return nil
}

func newParser(ctx context.Context) *kong.Kong {
	return kong.Must(&commands{},
		kong.Name("smalti"),
		kong.Description("An object store whose metadata runs on a leaderless replicated log."),
		kong.Vars{"version": "smalti " + version.Get()},
		config.NameVariables("SMALTI"),
		kong.DefaultEnvars("SMALTI"),
		kong.OptionFunc(config.RegisterPathTypes),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true, WrapUpperBound: 120}),
		kong.BindTo(ctx, (*context.Context)(nil)),
	)
}

// flagsWithEmptyValues may be empty, because that widens no selection, and changes neither privacy nor expiry.
var flagsWithEmptyValues = []string{"name", "content-type", "description", "absent", "unused", "keep-volumes", "restore-point", "delete-orphans"}

// nodeCommands take the last value of a repeated flag, so that a service's added arguments can override its standard ones.
// "bootstrap" gets the arguments of its node.
var nodeCommands = []string{"dev", "metadata", "volume", "index", "gateway", "bootstrap"}

func parseArguments(parser *kong.Kong, arguments []string) (*kong.Context, error) {
	command, err := parser.Parse(arguments)
	if err != nil {
		return nil, err
	}
	if !slices.Contains(nodeCommands, strings.Fields(command.Command())[0]) {
		if err := config.CheckRepeatedFlags(command); err != nil {
			return nil, err
		}
	}
	return command, config.CheckEmptyValues(command, flagsWithEmptyValues...)
}

func main() {
	config.LimitHeapToCgroup()
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // A second signal ends the process at once.
	parser := newParser(ctx)
	arguments := os.Args[1:]
	if len(arguments) == 0 {
		arguments = []string{"--help"}
	}
	command, err := parseArguments(parser, arguments)
	if err != nil {
		parser.Errorf("%s (see --help)", err)
		os.Exit(cli.ExitUsage)
	}
	if err := command.Run(); err != nil {
		parser.Errorf("%s", err)
		os.Exit(cli.GetExitCode(err))
	}
}
