// Package setup generates and rotates the credentials and configuration files of a cluster.
// Its commands work on a directory that the operator keeps, and contact no node.
package setup

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/net/auth"
	"github.com/mosaic-lens/smalti/internal/process/config"
)

const (
	clusterIDFile    = "cluster-id"
	caFile           = "ca.crt"
	caKeyFile        = "ca.key"
	certFile         = "node.crt"
	keyFile          = "node.key"
	tokenKeyFile     = "token.key"
	hostsDirectory   = "hosts"
	gatewayDirectory = "gateway"
)

// Directory is the flag that all setup commands share.
type Directory struct {
	SetupDir string `type:"path" default:"smalti-setup" placeholder:"DIR" help:"Directory with the cluster's credentials. Default: ${default}."`
}

func (d Directory) getPath(elements ...string) string {
	return filepath.Join(append([]string{d.SetupDir}, elements...)...)
}

// InitCommand is "smalti init".
type InitCommand struct {
	Directory
	Metadata []string `required:"" placeholder:"HOST[:PORT][@ZONE]" help:"The metadata nodes. Five tolerate the loss of two."`
	Volume   []string `required:"" placeholder:"HOST[:PORT][@[ZONE/]RACK]" help:"The volume servers."`
	Index    []string `placeholder:"HOST[:PORT][@ZONE]" help:"The nodes of the name index, which S3 and tus need. Usually the hosts of --metadata."`
	DataRoot string   `default:"/var/lib/smalti" placeholder:"DIR" help:"Parent of the data directories on the hosts. Default: ${default}."`
}

// Help returns the details for --help.
func (*InitCommand) Help() string {
	return `Copy DIR/hosts/HOST to /etc/smalti on each host. Run the command again to add hosts or renew certificates and tokens: it keeps the cluster id, the certificate authority, the token keys and existing TOML files. Without --index, a new metadata node gets the list of the existing index nodes.

Examples:

    smalti init --metadata m1,m2,m3,m4,m5 --volume v1@rack1,v2@rack2,v3@rack3
    smalti init --metadata m1@a,m2@a,m3@b,m4@b,m5@c --volume v1@a/rack1,v2@b/rack1,v3@c/rack1`
}

// configFile has the keys that init writes. They are flags of the commands that read the file.
type configFile struct {
	ClusterID     string   `toml:"cluster-id,omitempty"`
	Address       string   `toml:"address,omitempty"`
	Listen        string   `toml:"listen,omitempty"`
	Zone          string   `toml:"zone,omitempty"`
	Rack          string   `toml:"rack,omitempty"`
	Metadata      []string `toml:"metadata"`
	Index         []string `toml:"index,omitempty"`
	DataDir       string   `toml:"data-dir,omitempty"`
	CAFile        string   `toml:"ca-file"`
	CertFile      string   `toml:"cert-file,omitempty"`
	KeyFile       string   `toml:"key-file,omitempty"`
	TokenKeyFile  string   `toml:"token-key-file,omitempty"`
	SecretKeyFile string   `toml:"secret-key-file,omitempty"`
	TokenFile     string   `toml:"token-file,omitempty"`
}

type plannedNode struct {
	role, address, zone, rack string
}

// Run writes the files.
func (c *InitCommand) Run() error {
	metadata, nodes, err := c.parseNodes()
	if err != nil {
		return err
	}
	if err := errors.Join(c.checkMemberCount("metadata", len(metadata)), c.checkMemberCount("index", len(c.Index))); err != nil {
		return err
	}
	indexAddresses, err := c.resolveIndexAddresses()
	if err != nil {
		return err
	}
	clusterID, ca, err := c.loadOrCreateCluster()
	if err != nil {
		return err
	}
	hasRole := make(map[[2]string]bool)
	hasHost := make(map[string]bool)
	for _, node := range nodes {
		host, port, _ := net.SplitHostPort(node.address)
		if !hasHost[host] {
			if err := c.writeHostCertificate(host, ca); err != nil {
				return err
			}
		}
		name := node.role
		if hasRole[[2]string{host, node.role}] {
			name += "-" + port
		}
		hasHost[host], hasRole[[2]string{host, node.role}] = true, true
		file := configFile{
			ClusterID: clusterID, Address: node.address, Zone: node.zone, Rack: node.rack, Metadata: metadata,
			DataDir: filepath.Join(c.DataRoot, name),
			CAFile:  caFile, CertFile: certFile, KeyFile: keyFile, TokenKeyFile: tokenKeyFile,
		}
		if node.role != "volume" {
			file.Index = indexAddresses
		}
		if node.role == "index" {
			file.SecretKeyFile = secretKeyFile
			if err := c.writeSecretKey(host); err != nil {
				return err
			}
		}
		if net.ParseIP(host) == nil {
			// Many systems resolve their own name to a loopback address.
			file.Listen = ":" + port
		}
		if err := createConfigFile(c.getPath(hostsDirectory, host, name+".toml"), file); err != nil {
			return err
		}
	}
	for _, scope := range clientScopes {
		file := configFile{Metadata: metadata, CAFile: caFile, TokenFile: getTokenFileName(scope)}
		if err := createConfigFile(c.getPath(scope.String()+".toml"), file); err != nil {
			return err
		}
	}
	gatewayConfig := configFile{Metadata: metadata, CAFile: caFile, TokenFile: getTokenFileName(auth.ScopeAPI)}
	if err := errors.Join(
		createConfigFile(c.getPath(gatewayDirectory, "gateway.toml"), gatewayConfig),
		writeSecret(c.getPath(gatewayDirectory, caFile), ca.Certificate),
	); err != nil {
		return err
	}
	keys, err := auth.ReadKeys(c.getPath(tokenKeyFile))
	if err != nil {
		return err
	}
	if err := errors.Join(c.writeKeys(keys), c.writeTokens(keys)); err != nil {
		return err
	}
	fmt.Printf("Wrote the files of cluster %s to %s. Keep that directory secret.\n", clusterID, c.SetupDir)
	fmt.Printf("  %s/HOST  goes to /etc/smalti on each host\n", hostsDirectory)
	fmt.Printf("  %s  goes to /etc/smalti on each application host\n", gatewayDirectory)
	fmt.Println("  api.toml, admin.toml, monitor.toml  are for --config of the other commands")
	return nil
}

func (c *InitCommand) parseNodes() (metadata []string, nodes []plannedNode, err error) {
	if metadata, nodes, err = parseRole("metadata", c.Metadata, config.DefaultMetadataPort); err != nil {
		return nil, nil, err
	}
	_, servers, err := parseRole("volume", c.Volume, config.DefaultVolumePort)
	if err != nil {
		return nil, nil, err
	}
	for _, server := range servers {
		if slices.Contains(metadata, server.address) {
			return nil, nil, fmt.Errorf("address %s is in both --metadata and --volume", server.address)
		}
	}
	nodes = append(nodes, servers...)
	var indexNodes []plannedNode
	if c.Index, indexNodes, err = parseRole("index", c.Index, config.DefaultIndexPort); err != nil {
		return nil, nil, err
	}
	for _, address := range c.Index {
		if slices.ContainsFunc(nodes, func(node plannedNode) bool { return node.address == address }) {
			return nil, nil, fmt.Errorf("address %s of --index is also in --metadata or --volume", address)
		}
	}
	nodes = append(nodes, indexNodes...)
	inheritZones(nodes)
	return metadata, nodes, nil
}

func (d Directory) loadOrCreateCluster() (clusterID string, ca auth.KeyPair, err error) {
	if _, err := os.Stat(d.getPath(caKeyFile)); errors.Is(err, fs.ErrNotExist) {
		if err := d.createCluster(); err != nil {
			return "", ca, err
		}
	}
	id, idErr := os.ReadFile(d.getPath(clusterIDFile))
	certificate, certificateErr := os.ReadFile(d.getPath(caFile))
	key, keyErr := os.ReadFile(d.getPath(caKeyFile))
	return strings.TrimSpace(string(id)), auth.KeyPair{Certificate: certificate, PrivateKey: key}, errors.Join(idErr, certificateErr, keyErr)
}

func (d Directory) createCluster() error {
	// A directory from which only the CA key was moved away must not get a second identity.
	if entries, _ := os.ReadDir(d.SetupDir); len(entries) > 0 {
		return fmt.Errorf("%s is not empty and has no %s", d.SetupDir, caKeyFile)
	}
	clusterID := strings.ToLower(rand.Text()[:16])
	ca, err := auth.GenerateCA(clusterID)
	if err != nil {
		return err
	}
	return errors.Join(
		writeSecret(d.getPath(clusterIDFile), []byte(clusterID+"\n")),
		writeSecret(d.getPath(tokenKeyFile), auth.EncodeKeys([]*auth.Key{auth.GenerateKey()})),
		writeSecret(d.getPath(caFile), ca.Certificate),
		writeSecret(d.getPath(caKeyFile), ca.PrivateKey),
	)
}

func (d Directory) writeHostCertificate(host string, ca auth.KeyPair) error {
	pair, err := auth.IssueNodeCertificate(ca, host)
	if err != nil {
		return err
	}
	return errors.Join(
		writeSecret(d.getPath(hostsDirectory, host, caFile), ca.Certificate),
		writeSecret(d.getPath(hostsDirectory, host, certFile), pair.Certificate),
		writeSecret(d.getPath(hostsDirectory, host, keyFile), pair.PrivateKey),
	)
}

// createConfigFile keeps an existing file, which the operator may have edited.
func createConfigFile(path string, file configFile) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	text, err := toml.Marshal(file)
	if err != nil {
		return err
	}
	return writeSecret(path, text)
}

// writeSecret replaces a file atomically and durably. Only its owner can read it.
func writeSecret(path string, content []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := os.CreateTemp(filepath.Dir(path), ".new-*")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = file.Write(content)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	return vfs.OS{}.SyncDir(filepath.Dir(path))
}
