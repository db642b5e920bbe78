package config

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"unicode"

	textunicode "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/mosaic-lens/smalti/internal/net/auth"
)

// Connection has the flags of every command that talks to a cluster.
type Connection struct {
	File      File     `group:"Connection" name:"config" short:"c" type:"rawpath" placeholder:"FILE" help:"TOML file whose keys are these flags."`
	Metadata  []string `group:"Connection" default:"127.0.0.1:9333" placeholder:"HOST[:PORT]" help:"Addresses of one or more metadata nodes. Default: ${default}."`
	CAFile    string   `group:"Connection" type:"path" placeholder:"FILE" help:"Certificate authority of the cluster. Enables TLS."`
	TokenFile string   `group:"Connection" type:"path" placeholder:"FILE" help:"File that contains the token."`
	Token     string   `group:"Connection" help:"The token itself; overrides --token-file. Other users can read a command line, so prefer the environment."`
	// LocalAddress, unless nil, is the source address of connections.
	LocalAddress net.Addr `kong:"-"`
}

// Resolve returns the addresses of the metadata nodes, the token or "", and the TLS configuration or nil.
func (c *Connection) Resolve() (addresses []string, token string, tlsConfig *tls.Config, err error) {
	if addresses, err = ParseAddresses(c.Metadata, DefaultMetadataPort); err != nil {
		return nil, "", nil, fmt.Errorf("--metadata: %w", err)
	}
	if len(addresses) == 0 {
		return nil, "", nil, errors.New("--metadata is empty")
	}
	if token = c.Token; token == "" && c.TokenFile != "" {
		text, err := os.ReadFile(c.TokenFile)
		if err == nil {
			text, _, err = transform.Bytes(textunicode.BOMOverride(transform.Nop), text)
		}
		if err != nil {
			return nil, "", nil, fmt.Errorf("--token-file: %w", err)
		}
		token = string(text)
	}
	if token = strings.TrimSpace(token); strings.ContainsFunc(token, unicode.IsControl) {
		return nil, "", nil, errors.New("the token of --token or --token-file has a control character; expected one line of text")
	}
	if c.CAFile != "" {
		tlsConfig = &tls.Config{}
		if tlsConfig.RootCAs, err = auth.ReadCertificatePool(c.CAFile); err != nil {
			return nil, "", nil, fmt.Errorf("--ca-file: %w", err)
		}
	} else if strings.Contains(strings.ToLower(strings.Join(c.Metadata, ",")), "https://") {
		return nil, "", nil, errors.New("--metadata has an https address, which needs --ca-file")
	}
	return addresses, token, tlsConfig, nil
}
