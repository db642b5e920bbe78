package devcluster

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"time"

	"github.com/mosaic-lens/smalti/internal/process/config"
)

const (
	volumePortOffset   = config.DefaultVolumePort - config.DefaultMetadataPort
	gatewayPortOffset  = config.DefaultGatewayPort - config.DefaultMetadataPort
	s3PortOffset       = -1000
	maxGatewayCount    = volumePortOffset - gatewayPortOffset
	addressesPerSubnet = 250
	maxMetadataCount   = 9
	minVolumeCount     = 3
)

// Layout is the shape of a cluster. It is stored in the cluster's directory, so a flag that a later run
// omits keeps its value. The zero value of a field means that the flag was omitted.
type Layout struct {
	MetadataNodes     int           `json:"metadata_nodes" placeholder:"5" help:"Number of metadata nodes."`
	VolumeServers     int           `json:"volume_servers" placeholder:"6" help:"Number of volume servers."`
	Gateways          *int          `json:"gateways" placeholder:"1" help:"Number of gateways. The first listens 47 ports above --base-port, and for S3 1,000 below it."`
	Racks             int           `json:"racks" placeholder:"N" help:"Number of racks to spread the volume servers over. Default: no racks."`
	Zones             int           `json:"zones" placeholder:"N" help:"Number of zones to spread the nodes of each role, and the racks, over. Default: no zones."`
	VolumeSize        config.Size   `json:"volume_size" placeholder:"1GiB" help:"Size at which a volume stops taking uploads. Small disks lower it."`
	DiskSize          config.Size   `json:"disk_size" placeholder:"SIZE" help:"Capacity of each volume server. Default: the file system's free space."`
	BasePort          int           `json:"base_port" placeholder:"9333" help:"Port of the first metadata node. Volume servers start 67 ports higher."`
	DistinctAddresses *bool         `json:"distinct_addresses" help:"Give each node its own loopback address, so that a firewall rule can cut any link (Linux)."`
	RepairGracePeriod time.Duration `json:"repair_grace_period" placeholder:"DURATION" help:"As for the metadata command."`
	GarbageThreshold  float64       `json:"garbage_threshold" placeholder:"FRACTION" help:"As for the metadata command."`
	FirstVolumeID     uint32        `json:"first_volume_id" placeholder:"1" help:"Id of the first volume. The lower ones are reserved for \"smalti import\"."`
	Threads           int           `json:"threads" placeholder:"N" help:"Threads of each node. Default: by the number of cores and nodes."`

	SharedBatchSignatures *bool          `json:"shared_batch_signatures" help:"As for the metadata and gateway commands."`
	ReclaimDeadline       *time.Duration `json:"reclaim_deadline" placeholder:"DURATION" help:"As for the metadata command."`
	EncodeAfter           *time.Duration `json:"encode_after" placeholder:"DURATION" help:"As for the metadata command."`
	CacheMaxAge           *time.Duration `json:"cache_max_age" placeholder:"DURATION" help:"As for the volume and gateway commands."`

	DisableIndex *bool `json:"disable_index" group:"Index" help:"Start no index nodes. S3 needs them."`
	config.IndexSettings

	ClusterID string `json:"cluster_id" kong:"-"`
}

// Node is one entry of cluster.json.
type Node struct {
	Role        string   `json:"role"`
	Index       int      `json:"index"`
	Zone        string   `json:"zone"`
	Rack        string   `json:"rack"`
	HTTPAddress string   `json:"http_address"`
	S3Address   string   `json:"s3_address,omitempty"`
	PID         int      `json:"pid"`
	DataDir     string   `json:"data_dir,omitempty"`
	Command     []string `json:"command"`
}

func (n Node) getName() string { return n.Role + "-" + strconv.Itoa(n.Index) }

// resolveLayout fills the omitted fields of flags from the stored layout, or else from the defaults.
func resolveLayout(directory string, flags Layout) (layout Layout, isNew bool, err error) {
	stored := Layout{
		MetadataNodes: 5, VolumeServers: 6, VolumeSize: 1 << 30, BasePort: config.DefaultMetadataPort,
		Gateways: new(1), DistinctAddresses: new(false), ClusterID: "dev-" + strings.ToLower(rand.Text()[:12]),
	}
	path := filepath.Join(directory, layoutFileName)
	text, err := os.ReadFile(path)
	if isNew = errors.Is(err, fs.ErrNotExist); !isNew {
		if err := cmp.Or(err, json.Unmarshal(text, &stored)); err != nil {
			return Layout{}, false, fmt.Errorf("read %s: %w", path, err)
		}
	}
	layout = Layout{
		MetadataNodes:     cmp.Or(flags.MetadataNodes, stored.MetadataNodes),
		VolumeServers:     cmp.Or(flags.VolumeServers, stored.VolumeServers),
		Gateways:          cmp.Or(flags.Gateways, stored.Gateways),
		Racks:             cmp.Or(flags.Racks, stored.Racks),
		Zones:             cmp.Or(flags.Zones, stored.Zones),
		VolumeSize:        cmp.Or(flags.VolumeSize, stored.VolumeSize),
		DiskSize:          cmp.Or(flags.DiskSize, stored.DiskSize),
		BasePort:          cmp.Or(flags.BasePort, stored.BasePort),
		DistinctAddresses: cmp.Or(flags.DistinctAddresses, stored.DistinctAddresses),
		RepairGracePeriod: cmp.Or(flags.RepairGracePeriod, stored.RepairGracePeriod),
		GarbageThreshold:  cmp.Or(flags.GarbageThreshold, stored.GarbageThreshold),
		FirstVolumeID:     cmp.Or(flags.FirstVolumeID, stored.FirstVolumeID, 1),
		Threads:           cmp.Or(flags.Threads, stored.Threads),
		ClusterID:         stored.ClusterID,

		SharedBatchSignatures: cmp.Or(flags.SharedBatchSignatures, stored.SharedBatchSignatures),
		EncodeAfter:           cmp.Or(flags.EncodeAfter, stored.EncodeAfter),
		ReclaimDeadline:       cmp.Or(flags.ReclaimDeadline, stored.ReclaimDeadline),
		CacheMaxAge:           cmp.Or(flags.CacheMaxAge, stored.CacheMaxAge),

		DisableIndex:  cmp.Or(flags.DisableIndex, stored.DisableIndex),
		IndexSettings: mergeIndexSettings(flags.IndexSettings, stored.IndexSettings),
	}
	if !isNew && layout.MetadataNodes != stored.MetadataNodes {
		return Layout{}, false, fmt.Errorf("--metadata-nodes is %d, but the cluster in %s was created with %d",
			layout.MetadataNodes, directory, stored.MetadataNodes)
	}
	if first := cmp.Or(stored.FirstVolumeID, 1); !isNew && layout.FirstVolumeID != first {
		return Layout{}, false, fmt.Errorf(`--first-volume-id is %d, but the cluster in %s was created with %d; see "smalti admin reserve"`,
			layout.FirstVolumeID, directory, first)
	}
	return layout, isNew, cmp.Or(layout.validate(), layout.CheckIndexSettings())
}

func (l Layout) validate() error {
	switch {
	case l.MetadataNodes < 1 || l.MetadataNodes > maxMetadataCount:
		return fmt.Errorf("--metadata-nodes is %d, expected 1 to %d", l.MetadataNodes, maxMetadataCount)
	case l.VolumeServers < minVolumeCount:
		return fmt.Errorf("--volume-servers is %d, but three replicas need at least %d", l.VolumeServers, minVolumeCount)
	case *l.Gateways < 0 || *l.Gateways > maxGatewayCount:
		return fmt.Errorf("--gateways is %d, expected 0 to %d", *l.Gateways, maxGatewayCount)
	case !(l.GarbageThreshold >= 0 && l.GarbageThreshold <= 1):
		return fmt.Errorf("--garbage-threshold is %v, expected 0 to 1", l.GarbageThreshold)
	case l.RepairGracePeriod < 0:
		return fmt.Errorf("--repair-grace-period is %v, expected a positive duration", l.RepairGracePeriod)
	case l.EncodeAfter != nil && *l.EncodeAfter < 0:
		return fmt.Errorf("--encode-after is %v, but must not be negative", *l.EncodeAfter)
	case l.ReclaimDeadline != nil && *l.ReclaimDeadline < time.Second:
		return fmt.Errorf("--reclaim-deadline is %v, expected at least 1s", *l.ReclaimDeadline)
	case l.Zones < 0:
		return fmt.Errorf("--zones is %d, expected a positive number", l.Zones)
	case l.Racks > 0 && l.Racks < l.Zones:
		return fmt.Errorf("--racks is %d, expected at least one for each of the %d --zones", l.Racks, l.Zones)
	case l.Racks < 0:
		return fmt.Errorf("--racks is %d, expected a positive number", l.Racks)
	case l.BasePort < 1 || l.VolumeServers > math.MaxUint16+1-volumePortOffset-l.BasePort:
		return fmt.Errorf("--base-port %d with %d volume servers needs ports outside 1 to 65535", l.BasePort, l.VolumeServers)
	case l.hasIndex() && *l.Gateways > 0 && l.BasePort+s3PortOffset < 1:
		return fmt.Errorf("--base-port is %d, but S3 listens %d ports below it", l.BasePort, -s3PortOffset)
	case l.CacheMaxAge != nil:
		return config.ReadFlags{CacheMaxAge: *l.CacheMaxAge}.CheckCacheMaxAge()
	}
	return nil
}

// planNodes returns the metadata nodes, then the volume servers.
func (l Layout) planNodes(executable, directory string) (metadata, volumes []Node) {
	var addresses []string
	for i := range l.MetadataNodes {
		addresses = append(addresses, l.formatAddress(fmt.Sprintf("127.1.0.%d", i+1), i))
	}
	newNode := func(role string, index int, address string, threadCount int, arguments ...string) Node {
		node := Node{Role: role, Index: index, HTTPAddress: address}
		node.DataDir = filepath.Join(directory, node.getName())
		node.Command = append([]string{
			executable, role, "--cluster-id", l.ClusterID, "--address", address, "--metadata", strings.Join(addresses, ","),
			"--data-dir", node.DataDir, "--threads", strconv.Itoa(threadCount),
		}, arguments...)
		return node
	}
	metadataThreadCount, volumeThreadCount := l.countThreads(runtime.GOMAXPROCS(0))
	for i, address := range addresses {
		arguments := []string{"--volume-size", l.VolumeSize.String()}
		if l.RepairGracePeriod != 0 {
			arguments = append(arguments, "--repair-grace-period="+l.RepairGracePeriod.String())
		}
		if l.GarbageThreshold != 0 {
			arguments = append(arguments, fmt.Sprint("--garbage-threshold=", l.GarbageThreshold))
		}
		arguments = appendFlag(arguments, "encode-after", l.EncodeAfter)
		arguments = appendFlag(arguments, "reclaim-deadline", l.ReclaimDeadline)
		arguments = appendFlag(arguments, "shared-batch-signatures", l.SharedBatchSignatures)
		if l.hasIndex() {
			arguments = append(arguments, "--index", strings.Join(l.listIndexAddresses(), ","))
		}
		metadata = append(metadata, l.addZone(newNode("metadata", i, address, metadataThreadCount, arguments...), i))
	}
	const sharedHeadroomMiB, sharedReadCacheMiB, defaultReadCacheMiB = 2048, 8192, 128
	headroom := config.Size(min(max(sharedHeadroomMiB/l.VolumeServers, 4), 32)) << 20
	memoryLimit := config.GetDefaultMemoryLimit(l.VolumeServers)
	for j := range l.VolumeServers {
		// With distinct addresses too, the servers share the cores of one machine.
		arguments := []string{"--host", "localhost", "--gc-headroom", headroom.String(), "--memory-limit", memoryLimit.String()}
		if cacheMiB := sharedReadCacheMiB / l.VolumeServers; cacheMiB < defaultReadCacheMiB {
			arguments = append(arguments, "--read-cache-size", (config.Size(cacheMiB) << 20).String())
		}
		if l.DiskSize != 0 {
			arguments = append(arguments, "--disk-size", l.DiskSize.String())
		}
		arguments = appendFlag(arguments, "cache-max-age", l.CacheMaxAge)
		host := fmt.Sprintf("127.2.%d.%d", j/addressesPerSubnet, j%addressesPerSubnet+1)
		volumes = append(volumes, l.addFailureDomains(newNode("volume", j, l.formatAddress(host, volumePortOffset+j), volumeThreadCount, arguments...)))
	}
	return metadata, volumes
}

func joinAddresses(nodes []Node) string {
	var addresses []string
	for _, node := range nodes {
		addresses = append(addresses, node.HTTPAddress)
	}
	return strings.Join(addresses, ",")
}

func (l Layout) planGateways(metadata []Node) (gateways []Node) {
	_, threadCount := l.countThreads(runtime.GOMAXPROCS(0))
	for i := range *l.Gateways {
		host := fmt.Sprintf("127.3.0.%d", i+1)
		address := l.formatAddress(host, gatewayPortOffset+i)
		command := []string{metadata[0].Command[0], "gateway", "--listen", address, "--metadata", joinAddresses(metadata), "--threads", strconv.Itoa(threadCount)}
		command = appendFlag(appendFlag(command, "shared-batch-signatures", l.SharedBatchSignatures), "cache-max-age", l.CacheMaxAge)
		var s3Address string
		if l.hasIndex() {
			s3Address = l.formatAddress(host, s3PortOffset+i)
			command = append(command, "--s3-listen", s3Address)
		}
		gateways = append(gateways, l.addZone(Node{Role: "gateway", Index: i, HTTPAddress: address, S3Address: s3Address, Command: command}, i))
	}
	return gateways
}

// appendFlag appends --name=value, unless value is nil.
func appendFlag[T any](arguments []string, name string, value *T) []string {
	if value == nil {
		return arguments
	}
	return append(arguments, fmt.Sprintf("--%s=%v", name, *value))
}

// countThreads divides the cores of the machine among the nodes (journal/upload-tail.md). Idle threads cost
// CPU for their wake-ups, so the metadata nodes get two fifths of the cores. A few volume servers take all uploads, and
// their syncs block threads, so each gets the share of one in busyServerCount, unless there are so many that
// the threads' memory matters. Every node has at least two, so that a system call does not stall it.
func (l Layout) countThreads(coreCount int) (metadataThreadCount, volumeThreadCount int) {
	const busyServerCount, maxServersPerCore = 12, 4
	divideCores := func(shareCount int) int { return cmp.Or(l.Threads, max((coreCount+shareCount-1)/shareCount, 2)) }
	volumeShareCount := l.VolumeServers
	if l.VolumeServers <= maxServersPerCore*coreCount {
		volumeShareCount = min(l.VolumeServers, busyServerCount)
	}
	return divideCores(5 * l.MetadataNodes / 2), divideCores(volumeShareCount)
}

func (l Layout) formatAddress(distinctHost string, portOffset int) string {
	host := "127.0.0.1"
	if *l.DistinctAddresses {
		host = distinctHost
	}
	return net.JoinHostPort(host, strconv.Itoa(l.BasePort+portOffset))
}
