// Package devcluster runs a whole cluster on one machine, each node in its own process.
package devcluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

const (
	layoutFileName  = "layout.json"
	clusterFileName = "cluster.json"

	startTimeout       = 2 * time.Minute
	pollInterval       = 50 * time.Millisecond
	finalizeRetryDelay = 500 * time.Millisecond
	maxProbeCount      = 32
	maxProbeReply      = 1 << 10
	requestTimeout     = 2 * time.Second
)

// Command is "smalti dev".
type Command struct {
	Dir     string `type:"path" default:"smalti-data" help:"Directory of the cluster. An existing cluster is resumed."`
	Migrate bool   `help:"Migrate and finalize a cluster of release 0.1.0 or 0.2.0."`
	Layout
}

// Help returns the details for --help.
func (*Command) Help() string {
	return `The nodes have their production durability and timeouts, listen on loopback and need no credentials. A node that dies is not restarted: its command is in DIR/cluster.json, and its log is in DIR/logs.

Examples:

    smalti dev
    smalti dev --dir /tmp/large --volume-servers 600 --disk-size 64MiB`
}

// Run starts the cluster, and stops it when ctx is canceled.
func (c *Command) Run(ctx context.Context) error {
	if strings.Contains(c.Dir, ",") {
		return fmt.Errorf("--dir %q contains a comma, which separates the data directories of a volume server", c.Dir)
	}
	logDirectory := filepath.Join(c.Dir, "logs")
	if err := (vfs.OS{}).MkdirAll(logDirectory); err != nil {
		return err
	}
	lock, err := vfs.OS{}.Lock(filepath.Join(c.Dir, "lock"))
	if err != nil {
		return fmt.Errorf("another \"smalti dev\" uses %s: %w", c.Dir, err)
	}
	defer lock.Close()
	clusterFile := filepath.Join(c.Dir, clusterFileName)
	if err := os.Remove(clusterFile); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	defer os.Remove(clusterFile)

	formerAddresses := listStoredVolumeAddresses(c.Dir)
	metadataNodes, volumeNodes, err := c.prepareNodes(ctx)
	if err != nil {
		return err
	}
	if c.Migrate {
		metadataNodes[0].Command = append(metadataNodes[0].Command, "--migrate")
	}
	startTime := time.Now()
	// Volume servers stop first, because their graceful shutdown needs the metadata nodes.
	metadata, err := startProcesses(metadataNodes, logDirectory)
	defer stopProcesses(metadata)
	if err != nil {
		return err
	}
	volumes, err := startProcesses(volumeNodes, logDirectory)
	defer stopProcesses(volumes)
	if err != nil {
		return err
	}
	index, err := startProcesses(c.planIndexNodes(metadataNodes, c.Dir), logDirectory)
	defer stopProcesses(index)
	if err != nil {
		return err
	}
	gateways, err := startProcesses(c.planGateways(metadataNodes), logDirectory)
	defer stopProcesses(gateways)
	if err != nil {
		return err
	}
	processes := slices.Concat(metadata, volumes, index, gateways)
	if err := c.waitUntilServing(ctx, processes, metadata); err != nil {
		if ctx.Err() != nil {
			return nil
		}
		return err
	}
	if err := confirmRelocation(ctx, formerAddresses, metadataNodes, volumeNodes); err != nil && ctx.Err() == nil {
		return err
	}
	var nodes []Node
	for _, p := range processes {
		nodes = append(nodes, p.node)
		go p.reportExit(ctx)
	}
	memberCount := len(metadata) + len(volumes) + len(index)
	manifest := map[string]any{"nodes": nodes[:memberCount], "gateways": nodes[memberCount:]}
	var key accessKey
	if c.hasIndex() {
		if key, err = loadAccessKey(context.WithoutCancel(ctx), metadataNodes, c.Dir); err != nil {
			return err
		}
		manifest["s3_access_key"], manifest["s3_secret_key"] = key.ID, key.Secret
	}
	if err := writeJSON(clusterFile, manifest); err != nil {
		return err
	}
	fmt.Printf("%d metadata nodes and %d volume servers are ready after %s.\n",
		len(metadata), len(volumes), time.Since(startTime).Round(10*time.Millisecond))
	for _, gateway := range gateways {
		fmt.Printf("  Gateway              http://%s/\n", gateway.node.HTTPAddress)
		if gateway.node.S3Address != "" {
			fmt.Printf("  S3 endpoint          http://%s\n", gateway.node.S3Address)
		}
	}
	if c.hasIndex() {
		fmt.Printf("  S3 credentials       AWS_ACCESS_KEY_ID=%s AWS_SECRET_ACCESS_KEY=%s\n", key.ID, key.Secret)
	}
	fmt.Printf("  API and status page  http://%s/\n  Nodes                %s\nPress Ctrl-C to stop.\n", nodes[0].HTTPAddress, clusterFile)
	<-ctx.Done()
	return nil
}

// prepareNodes completes and stores the layout, plans the nodes, and bootstraps them if the cluster is new.
func (c *Command) prepareNodes(ctx context.Context) (metadata, volumes []Node, err error) {
	layout, isNew, err := resolveLayout(c.Dir, c.Layout)
	if err != nil {
		return nil, nil, err
	}
	c.Layout = layout
	executable, err := os.Executable()
	if err != nil {
		return nil, nil, err
	}
	metadata, volumes = layout.planNodes(executable, c.Dir)
	indexNodes := layout.planIndexNodes(metadata, c.Dir)
	// Without this check, the readiness probes could be answered by another cluster.
	for _, node := range slices.Concat(metadata, volumes, indexNodes, layout.planGateways(metadata)) {
		for _, address := range []string{node.HTTPAddress, node.S3Address} {
			if address == "" {
				continue
			}
			listener, err := net.Listen("tcp", address)
			if err != nil {
				return nil, nil, fmt.Errorf("%s: %w (choose other ports with --base-port)", node.getName(), err)
			}
			_ = listener.Close()
		}
	}
	if isNew {
		if err := bootstrapNodes(ctx, metadata, fmt.Sprint("--first-volume-id=", layout.FirstVolumeID)); err != nil {
			return nil, nil, err
		}
	}
	if err := writeJSON(filepath.Join(c.Dir, layoutFileName), layout); err != nil {
		return nil, nil, err
	}
	return metadata, volumes, bootstrapIndex(ctx, indexNodes, c.Dir)
}

// bootstrapNodes ignores the end of ctx, since a bootstrap that stopped halfway would leave directories that no later run can use.
func bootstrapNodes(ctx context.Context, nodes []Node, flags ...string) error {
	for _, node := range nodes {
		if _, err := runCommand(context.WithoutCancel(ctx), node.Command[0], slices.Concat([]string{"bootstrap"}, flags, node.Command[2:])...); err != nil {
			return fmt.Errorf("bootstrap %s: %w", node.getName(), err)
		}
	}
	return nil
}

// runCommand returns the standard output of a command, which does not get the terminal's signals.
func runCommand(ctx context.Context, executable string, arguments ...string) ([]byte, error) {
	var diagnostics strings.Builder
	command := exec.CommandContext(ctx, executable, arguments...)
	command.Env, command.SysProcAttr, command.Stderr = getChildEnvironment(), &syscall.SysProcAttr{Setpgid: true}, &diagnostics
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("%w: %s", err, &diagnostics)
	}
	return output, nil
}

func writeJSON(path string, value any) error {
	text, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return vfs.WriteFileAtomic(vfs.OS{}, path, append(text, '\n'))
}

// waitUntilServing returns when every node is ready and every metadata node assigns file ids.
func (c *Command) waitUntilServing(ctx context.Context, processes, metadata []*process) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for {
		err := probeProcesses(ctx, processes, "/readyz")
		if err == nil {
			err = probeProcesses(ctx, metadata, "/dir/assign")
		}
		if !protocol.IsMigrationError(err) {
			return err
		}
		if !c.Migrate {
			return fmt.Errorf(`the cluster in %s needs a migration from cluster version 1 or 2; run "smalti dev --migrate"`, c.Dir)
		}
		first := metadata[0].node
		finalize := exec.CommandContext(ctx, first.Command[0], "admin", "finalize", "--metadata", first.HTTPAddress)
		finalize.Env = getChildEnvironment()
		// It fails until the migration has started and every volume server has registered.
		if output, err := finalize.CombinedOutput(); err != nil && !async.Sleep(ctx, finalizeRetryDelay) {
			return fmt.Errorf("finalize the migration: %w: %s", err, output)
		}
	}
}

// probeProcesses waits until each process has answered GET path with 200, or with 507, since a full cluster serves reads and deletes.
func probeProcesses(ctx context.Context, processes []*process, path string) error {
	client := &http.Client{Timeout: requestTimeout, Transport: &http.Transport{DisableKeepAlives: true}}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxProbeCount)
	for _, p := range processes {
		group.Go(func() error {
			for {
				err := probeURL(client, "http://"+p.node.HTTPAddress+path)
				if err == nil || protocol.IsMigrationError(err) {
					return err
				}
				select {
				case <-p.exited:
					return fmt.Errorf("%s: %s", p.describeExit(), p.readLogTail())
				case <-ctx.Done():
					return fmt.Errorf("%s is not ready after %s (log: %s): %w", p.node.getName(), startTimeout, p.logPath, err)
				case <-time.After(pollInterval):
				}
			}
		})
	}
	return group.Wait()
}

func probeURL(client *http.Client, url string) error {
	response, err := client.Get(url)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK || response.StatusCode == http.StatusInsufficientStorage {
		return nil
	}
	body, _ := io.ReadAll(io.LimitReader(response.Body, maxProbeReply))
	return fmt.Errorf("GET %s: %s: %s", url, response.Status, strings.TrimSpace(string(body)))
}
