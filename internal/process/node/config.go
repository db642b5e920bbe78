package node

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"runtime"
	"time"

	"github.com/mosaic-lens/smalti/internal/process/ballast"
	"github.com/mosaic-lens/smalti/internal/process/config"
)

// Config has the flags that metadata nodes and volume servers share. A gateway is no member of the
// cluster, and sets only the listen addresses, the public certificate and ProcessConfig.
type Config struct {
	File      config.File `name:"config" short:"c" type:"rawpath" placeholder:"FILE" help:"TOML file whose keys are these flags."`
	ClusterID string      `required:"" placeholder:"ID" help:"Name of the cluster. A peer or a disk with another id is refused."`
	Address   string      `required:"" placeholder:"HOST[:PORT]" help:"Address at which other nodes reach this node."`
	Metadata  []string    `required:"" placeholder:"HOST[:PORT]" help:"Addresses of all metadata nodes, in the same order on each of them."`
	Listen    string      `placeholder:"[IP]:PORT" help:"Address to listen on, such as :9333 for all interfaces. Default: --address."`
	// SecondaryListen is the address of a SecondaryService, or empty.
	SecondaryListen string `kong:"-"`

	CAFile         string `group:"Security" type:"path" placeholder:"FILE" help:"Certificate authority of the cluster."`
	CertFile       string `group:"Security" type:"path" placeholder:"FILE" help:"Certificate of this node."`
	KeyFile        string `group:"Security" type:"path" placeholder:"FILE" help:"Private key of --cert-file."`
	TokenKeyFile   string `group:"Security" type:"path" placeholder:"FILE" help:"Keys that sign and verify tokens."`
	PublicCertFile string `group:"Security" type:"path" placeholder:"FILE" help:"Certificate for browsers, served under the names that --cert-file does not have."`
	PublicKeyFile  string `group:"Security" type:"path" placeholder:"FILE" help:"Private key of --public-cert-file."`
	// ServiceCredentialFiles are the files that Reloader.Reload reads. A change of one causes a reload.
	ServiceCredentialFiles []string `kong:"-"`

	ProcessConfig
}

// ProcessConfig has the flags of every server process.
type ProcessConfig struct {
	Zone string `placeholder:"NAME" help:"Zone of this node, the failure domain above the rack. With three zones, each has one replica of a volume."`

	CORSOrigins []string `group:"Security" placeholder:"ORIGIN" help:"Origins whose scripts may call this node, such as https://example.com, or * for all."`

	MaxConnections  int           `group:"Process" default:"16384" help:"Limit on open incoming connections."`
	HealthListen    string        `group:"Process" placeholder:"[IP]:PORT" help:"A further address for health checks and metrics, for a load balancer whose requests can fill the queue of --listen."`
	IdleTimeout     time.Duration `group:"Process" default:"75s" help:"How long an idle HTTP connection stays open. Keep it above the idle timeout of a load balancer."`
	ShutdownTimeout time.Duration `group:"Process" default:"150s" help:"How long requests in progress may delay a shutdown."`
	Threads         int           `group:"Process" placeholder:"N" help:"Threads that run Go code. Lower it when nodes share a machine. Default: the number of cores."`
	GCHeadroom      config.Size   `group:"Process" default:"32MiB" help:"Garbage that may accumulate between collections, in addition to the size of the live heap."`
	LogLevel        slog.Level    `group:"Process" default:"info" help:"debug, info, warn or error."`
	AccessLog       string        `group:"Process" type:"path" placeholder:"FILE" help:"File that gets one line of JSON for each HTTP request. SIGHUP reopens it."`
	AuditLog        string        `group:"Process" type:"path" placeholder:"FILE" help:"File that syncs one line of JSON before each delete and admin command. Default: standard error, without a sync."`
	LogFormat       string        `group:"Process" default:"text" enum:"text,json" help:"text or json."`
}

// Normalize completes the addresses, and refuses a configuration that is inconsistent or unsafe.
func (c *Config) Normalize(defaultPort int) error {
	var err error
	if c.Address, err = config.ParseAddress(c.Address, defaultPort); err != nil {
		return fmt.Errorf("--address: %w", err)
	}
	if c.Metadata, err = config.ParseAddresses(c.Metadata, config.DefaultMetadataPort); err != nil {
		return fmt.Errorf("--metadata: %w", err)
	}
	if c.Listen == "" {
		c.Listen = c.Address
	}
	host, _, _ := net.SplitHostPort(c.Address)
	if ip, err := netip.ParseAddr(host); err == nil && ip.IsUnspecified() {
		return fmt.Errorf("--address %s does not identify this node: pass it as --listen instead", c.Address)
	}
	switch {
	case c.ClusterID == "" || len(c.Metadata) == 0:
		return errors.New("--cluster-id and --metadata must not be empty")
	case (c.PublicCertFile == "") != (c.PublicKeyFile == ""):
		return errors.New("--public-cert-file and --public-key-file must be set together")
	case c.hasCredentials() && (c.CAFile == "" || c.CertFile == "" || c.KeyFile == "" || c.TokenKeyFile == ""):
		return errors.New("--ca-file, --cert-file, --key-file and --token-key-file must be set together; \"smalti init\" generates them")
	}
	return c.NormalizeProcess()
}

// NormalizeProcess is the part of Config.Normalize for these flags.
func (c *ProcessConfig) NormalizeProcess() error {
	var err error
	if c.Zone, err = config.ParseZone(c.Zone); err != nil {
		return fmt.Errorf("--zone: %w", err)
	}
	for i, origin := range c.CORSOrigins {
		if c.CORSOrigins[i], err = parseOrigin(origin); err != nil {
			return fmt.Errorf("--cors-origins: %w; expected * or an origin such as https://example.com", err)
		}
	}
	if c.IdleTimeout != 0 && c.IdleTimeout < minIdleTimeout {
		return fmt.Errorf("--idle-timeout is %s, expected at least %s, because peers reuse idle connections", c.IdleTimeout, minIdleTimeout)
	}
	if c.MaxConnections < 1 {
		return fmt.Errorf("--max-connections is %d, expected at least 1", c.MaxConnections)
	}
	return nil
}

// GetScheme returns the scheme of the node's own URLs.
func (c *Config) GetScheme() string {
	if c.hasCredentials() {
		return "https"
	}
	return "http"
}

func (c *Config) isMember() bool { return c.ClusterID != "" }

func (c *Config) hasCredentials() bool {
	return c.CAFile+c.CertFile+c.KeyFile+c.TokenKeyFile+c.PublicCertFile != ""
}

// NewLogger returns a logger that writes to standard error without blocking, and a function to call before the process exits.
func (c *Config) NewLogger() (logger *slog.Logger, flush func()) {
	writer, options := newLogWriter(), &slog.HandlerOptions{Level: c.LogLevel}
	logger = slog.New(slog.NewTextHandler(writer, options))
	if c.LogFormat == "json" {
		logger = slog.New(slog.NewJSONHandler(writer, options))
	}
	go writer.copyLines(os.Stderr, func(lineCount int64) {
		logger.Error("log lines were dropped, because standard error was not read", "line_count", lineCount)
	})
	return logger, writer.flush
}

// gcBallast stays reachable until the process exits. Without it, a heap of a few MiB is collected hundreds of times a second.
var gcBallast *ballast.Ballast

// TuneRuntime applies the settings that affect the whole process.
func (c *Config) TuneRuntime() {
	if c.Threads > 0 {
		runtime.GOMAXPROCS(c.Threads)
	}
	gcBallast = ballast.Allocate(int(c.GCHeadroom))
	runtime.KeepAlive(gcBallast)
	growDescriptorTable()
}
