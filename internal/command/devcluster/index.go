package devcluster

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/process/config"
)

const (
	indexPortOffset   = config.DefaultIndexPort - config.DefaultMetadataPort
	secretKeyFileName = "index.key"
	accessKeyFileName = "access-key.json"
)

func mergeIndexSettings(flags, stored config.IndexSettings) config.IndexSettings {
	return config.IndexSettings{
		GarbageDelay: cmp.Or(flags.GarbageDelay, stored.GarbageDelay), PartRetention: cmp.Or(flags.PartRetention, stored.PartRetention),
		UploadExpiry: cmp.Or(flags.UploadExpiry, stored.UploadExpiry), LifecycleDay: cmp.Or(flags.LifecycleDay, stored.LifecycleDay),
	}
}

func (l Layout) hasIndex() bool { return l.DisableIndex == nil || !*l.DisableIndex }

func (l Layout) listIndexAddresses() (addresses []string) {
	for i := 0; i < l.MetadataNodes && l.hasIndex(); i++ {
		addresses = append(addresses, l.formatAddress(fmt.Sprintf("127.4.0.%d", i+1), indexPortOffset+i))
	}
	return addresses
}

// planIndexNodes returns one index node beside each metadata node.
func (l Layout) planIndexNodes(metadata []Node, directory string) (nodes []Node) {
	addresses := l.listIndexAddresses()
	threadCount, _ := l.countThreads(runtime.GOMAXPROCS(0))
	for i, address := range addresses {
		node := Node{Role: "index", Index: i, HTTPAddress: address}
		node.DataDir = filepath.Join(directory, node.getName())
		node.Command = []string{
			metadata[0].Command[0], "index", "--cluster-id", l.ClusterID, "--address", address, "--metadata", joinAddresses(metadata),
			"--data-dir", node.DataDir, "--threads", strconv.Itoa(threadCount),
			"--index", strings.Join(addresses, ","), "--secret-key-file", filepath.Join(directory, secretKeyFileName),
		}
		appendDuration := func(name string, value time.Duration) {
			if value != 0 {
				node.Command = appendFlag(node.Command, name, &value)
			}
		}
		appendDuration("garbage-delay", l.GarbageDelay)
		appendDuration("part-retention", l.PartRetention)
		appendDuration("upload-expiry", l.UploadExpiry)
		appendDuration("lifecycle-day", l.LifecycleDay)
		nodes = append(nodes, l.addZone(node, i))
	}
	return nodes
}

// bootstrapIndex adds the index to a cluster that has never had one. The key file marks the end of that.
func bootstrapIndex(ctx context.Context, nodes []Node, directory string) error {
	keyPath := filepath.Join(directory, secretKeyFileName)
	if _, err := os.Stat(keyPath); len(nodes) == 0 || err == nil {
		return nil
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := bootstrapNodes(ctx, nodes); err != nil {
		return err
	}
	return vfs.WriteFileAtomic(vfs.OS{}, keyPath, config.GenerateSecretKey())
}

// accessKey is the output of "smalti admin access-key create --json".
type accessKey struct {
	ID     string `json:"accessKey"`
	Secret string `json:"secretKey"`
}

// loadAccessKey returns the cluster's key for S3, which it creates in the first run.
func loadAccessKey(ctx context.Context, metadata []Node, directory string) (key accessKey, err error) {
	path := filepath.Join(directory, accessKeyFileName)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		text, err = runCommand(ctx, metadata[0].Command[0], "admin", "access-key", "create", "--json", "--description", "smalti dev", "--metadata", joinAddresses(metadata))
		if err == nil {
			err = vfs.WriteFileAtomic(vfs.OS{}, path, text)
		}
	}
	if err := cmp.Or(err, json.Unmarshal(text, &key)); err != nil {
		return key, fmt.Errorf("access key in %s: %w", path, err)
	}
	return key, nil
}
