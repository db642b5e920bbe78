package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"time"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/api/gateway"
	"github.com/mosaic-lens/smalti/internal/command/cli"
	"github.com/mosaic-lens/smalti/internal/process/config"
	"github.com/mosaic-lens/smalti/internal/process/node"
)

const (
	minGatewayMemory        = config.Size(4 << 20)
	maxDefaultGatewayMemory = config.Size(1 << 30)
)

type gatewayCommand struct {
	config.Connection
	Listen        string        `default:"127.0.0.1:9380" placeholder:"[IP]:PORT" help:"Address to listen on. One beyond loopback needs --public-cert-file. Default: ${default}."`
	PublicAddress string        `placeholder:"HOST[:PORT]" help:"Address or URL for browsers, returned as publicUrl. Default: the request's Host."`
	RetryTimeout  time.Duration `default:"10s" help:"How long after its first failure a request is retried."`
	MemoryLimit   *config.Size  `placeholder:"SIZE" help:"Limit on file content in memory. Requests past it get 503. Default: a third of the machine's or the cgroup's memory, at most 1GiB."`
	SpoolLimit    config.Size   `default:"16GiB" help:"Limit on the files in $$TMPDIR from which long uploads are sent again if their server fails. 0 keeps none."`

	LendToken      bool   `group:"Security" help:"Use the gateway's token for local requests that have none. Never set it if a proxy or a tunnel can reach the gateway."`
	RequireToken   bool   `group:"Security" help:"Override --lend-token. A safeguard for a gateway behind a proxy."`
	PublicCertFile string `group:"Security" type:"path" placeholder:"FILE" help:"Certificate to serve HTTPS with."`
	PublicKeyFile  string `group:"Security" type:"path" placeholder:"FILE" help:"Private key of --public-cert-file."`

	S3 s3Flags `embed:"" prefix:"s3-" group:"S3"`
	config.AssignFlags
	config.ReadFlags
	node.ProcessConfig
}

func (*gatewayCommand) Help() string {
	return `Run one on each application host, and send all requests to it. It hedges and retries them, so the failure of a node is not an error. SIGTERM shuts it down gracefully. It reloads its token and its certificates when their files change, and at SIGHUP.

Example:

    smalti gateway --config /etc/smalti/gateway.toml`
}

func (c *gatewayCommand) newServerConfig() (serverConfig gateway.Config, err error) {
	memoryLimit := *cmp.Or(c.MemoryLimit, new(config.FitToMemory(maxDefaultGatewayMemory, 3)))
	address, err := net.ResolveTCPAddr("tcp", c.Listen)
	switch {
	case err != nil:
		return serverConfig, fmt.Errorf("--listen: %w", err)
	case (c.PublicCertFile == "") != (c.PublicKeyFile == ""):
		return serverConfig, errors.New("--public-cert-file and --public-key-file must be set together")
	case !address.IP.IsLoopback() && (c.CAFile == "" || c.PublicCertFile == ""):
		return serverConfig, fmt.Errorf("refusing to listen on %s without --ca-file and --public-cert-file, because other machines can reach it", c.Listen)
	case memoryLimit < minGatewayMemory:
		return serverConfig, fmt.Errorf("--memory-limit is %s, expected at least %s", memoryLimit, minGatewayMemory)
	case c.RetryTimeout <= 0:
		return serverConfig, fmt.Errorf("--retry-timeout is %s, expected a positive duration", c.RetryTimeout)
	}
	serverConfig = gateway.Config{
		Address: address.String(), LendToken: c.LendToken && !c.RequireToken, MemoryLimit: int64(memoryLimit),
		SharesBatchSignatures: c.SharedBatchSignatures, CacheMaxAge: c.CacheMaxAge,
		ReadClient: func() (client.Config, error) { return cli.NewClientConfig(&c.Connection) },
	}
	if c.PublicAddress != "" {
		publicAddress, err := config.ParsePublicAddress(c.PublicAddress, address.Port, "")
		if err != nil {
			return serverConfig, fmt.Errorf("--public-address: %w", err)
		}
		serverConfig.PublicAddress = strings.TrimPrefix(strings.TrimPrefix(publicAddress, "https://"), "http://")
		serverConfig.TusAddress = publicAddress
	}
	serverConfig.Client, err = serverConfig.ReadClient()
	serverConfig.Client.RetryTimeout, serverConfig.Client.SpoolLimit = c.RetryTimeout, cmp.Or(int64(c.SpoolLimit), -1)
	return serverConfig, err
}

func (c *gatewayCommand) Run(ctx context.Context) error {
	serverConfig, err := c.newServerConfig()
	if err := cmp.Or(err, c.NormalizeProcess(), c.CheckCacheMaxAge(), c.S3.normalizeFlags(serverConfig.Client, c.PublicCertFile != "")); err != nil {
		return cli.MarkUsageError(err)
	}
	nodeConfig := &node.Config{Listen: serverConfig.Address, PublicCertFile: c.PublicCertFile, PublicKeyFile: c.PublicKeyFile, ProcessConfig: c.ProcessConfig}
	nodeConfig.SecondaryListen = c.S3.Listen
	if c.CAFile != "" {
		nodeConfig.ServiceCredentialFiles = []string{c.CAFile, c.TokenFile}
	}
	return runNode(ctx, nodeConfig, func(environment node.Environment) (node.Service, error) {
		return c.S3.newService(serverConfig, environment)
	})
}
