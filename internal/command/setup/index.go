package setup

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"slices"

	"github.com/mosaic-lens/smalti/internal/process/config"
)

const secretKeyFile = "index.key"

// resolveIndexAddresses returns --index or, without it, the list in the config files of the existing index nodes.
func (c *InitCommand) resolveIndexAddresses() ([]string, error) {
	if len(c.Index) > 0 {
		return c.Index, nil
	}
	lists, err := c.readMemberLists("index")
	if err != nil || len(lists) == 0 {
		return nil, err
	}
	for _, list := range lists[1:] {
		if !slices.Equal(list.members, lists[0].members) && c.addsMetadataNode() {
			return nil, fmt.Errorf("%s and %s list different index nodes; pass the current ones as --index", lists[0].path, list.path)
		}
	}
	return lists[0].members, nil
}

// addsMetadataNode reports whether a host of --metadata has no config file of that role yet.
func (c *InitCommand) addsMetadataNode() bool {
	addresses, _, _ := parseRole("metadata", c.Metadata, config.DefaultMetadataPort) // Run has checked them.
	return slices.ContainsFunc(addresses, func(address string) bool {
		host, _, _ := net.SplitHostPort(address)
		_, err := os.Stat(c.getPath(hostsDirectory, host, "metadata.toml"))
		return err != nil
	})
}

// writeSecretKey copies the index's key to the files of host. It creates the key once.
func (d Directory) writeSecretKey(host string) error {
	key, err := os.ReadFile(d.getPath(secretKeyFile))
	if errors.Is(err, fs.ErrNotExist) {
		key = config.GenerateSecretKey()
		err = writeSecret(d.getPath(secretKeyFile), key)
	}
	if err != nil {
		return err
	}
	return writeSecret(d.getPath(hostsDirectory, host, secretKeyFile), key)
}
