package setup

import (
	"errors"
	"io/fs"
	"os"

	"github.com/mosaic-lens/smalti/internal/process/config"
)

const secretKeyFile = "index.key"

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
