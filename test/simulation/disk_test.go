package simulation

import (
	"encoding/binary"
	"fmt"
	"path"
	"strings"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/erasure/shard"
	"github.com/mosaic-lens/smalti/test/simulation/harness"
)

// disk is a slot of a machine. Its faults outlast a restart and a change of its device.
type disk struct {
	// device may be replaced while the machine is stopped.
	device               *vfs.Memory
	syncLatency          time.Duration
	fullCount, wipeCount int

	hookMutex sync.Mutex
	hooks     []*vfs.Hook
	// instantFailureCount operations have failed at failureTime.
	failureTime         time.Time
	instantFailureCount int
}

const deviceCapacityBytes = 1 << 40

func (s *simulation) newDisk() *disk {
	d := &disk{device: s.newDevice()}
	if harness.IsDeterministic {
		d.syncLatency = 100*time.Microsecond + s.drawDuration(8*time.Millisecond)
	}
	return d
}

func (s *simulation) newDevice() *vfs.Memory { return vfs.NewMemory(s.random.Uint64()) }

func (s *simulation) wipeDisk(d *disk) {
	d.device = s.newDevice()
	d.wipeCount++
}

func (d *disk) copyDevice(mode vfs.CrashMode) *vfs.Memory {
	copied := d.device.Clone()
	copied.Crash(mode)
	return copied
}

func (d *disk) attach(events *monitor, owner *machine) {
	d.addFullCount(0)
	d.device.SetHook(func(operation vfs.Operation, name string) error {
		wasAwaited := events.emitEvent(getDiskEventKind(operation), owner)
		if wasAwaited || operation == vfs.OperationSync || operation == vfs.OperationSyncDir {
			time.Sleep(d.syncLatency)
		}
		d.hookMutex.Lock()
		hooks := d.hooks
		d.hookMutex.Unlock()
		for _, hook := range hooks {
			if err := (*hook)(operation, name); err != nil {
				if owner.role == indexRole && path.Ext(name) == ".sst" {
					d.delayRepeatedFailure()
				}
				return err
			}
		}
		return nil
	})
}

// maxInstantFailureCount is the number of operations that may fail without any simulated time passing.
const maxInstantFailureCount = 10_000

// delayRepeatedFailure lets the time advance while a caller retries without a delay, as Pebble does for the statistics of a table.
func (d *disk) delayRepeatedFailure() {
	d.hookMutex.Lock()
	if now := time.Now(); !now.Equal(d.failureTime) {
		d.failureTime, d.instantFailureCount = now, 0
	}
	d.instantFailureCount++
	isRepeated := d.instantFailureCount > maxInstantFailureCount
	d.hookMutex.Unlock()
	if isRepeated {
		time.Sleep(10 * time.Millisecond)
	}
}

// addHook runs hook on the node's goroutines, without simulation.mutex.
func (d *disk) addHook(hook vfs.Hook) (remove func()) {
	d.hookMutex.Lock()
	defer d.hookMutex.Unlock()
	d.hooks = append(d.hooks, &hook)
	return func() {
		d.hookMutex.Lock()
		defer d.hookMutex.Unlock()
		d.hooks = filterElements(d.hooks, func(other *vfs.Hook) bool { return other != &hook })
	}
}

func (d *disk) addFullCount(delta int) {
	if d.fullCount += delta; d.fullCount > 0 {
		d.device.SetCapacity(0)
	} else {
		d.device.SetCapacity(deviceCapacityBytes)
	}
}

// readShardSerial returns the serial number of the marker at markerOffset of a shard, skipping the checksums
// at the end of a block. It returns 0, which no content has, if the marker continues in the next shard.
func readShardSerial(data []byte, markerOffset int) (serial uint64) {
	offset := markerOffset + len(markerPrefix)
	for range markerLength - len(markerPrefix) {
		if offset%shard.BlockSize == shard.PayloadSize {
			if offset += shard.BlockSize - shard.PayloadSize; offset+shard.BlockSize > len(data) {
				return 0
			}
		}
		serial, offset = serial<<8|uint64(data[offset]), offset+1
	}
	return serial
}

// storedCopy is an occurrence of a content's marker on a disk.
type storedCopy struct {
	server *machine
	disk   *disk
	path   string
	offset int64
	// precedingBytes has up to maxRecordHeaderLength bytes from before the marker.
	precedingBytes string
}

const maxRecordHeaderLength = 512

// isRecordOf reports whether c is in a replica of the volume of id, after a record header with the key of id and the length of body.
func (c storedCopy) isRecordOf(id fileKey, body *content) bool {
	fields := binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(nil, id.key), uint32(body.size))
	return c.getVolumeID() == id.volume && strings.Contains(c.precedingBytes, string(fields))
}

func (c storedCopy) String() string { return c.server.address + c.path }

// getVolumeID returns 0 for a copy outside a replica, as in a journal or a shard.
func (c storedCopy) getVolumeID() (volume uint32) {
	if _, err := fmt.Sscanf(c.path, "/data/%d-", &volume); err != nil {
		return 0
	}
	return volume
}

// scanDisks returns the copies on the volume servers' disks, by content.serial.
func (s *simulation) scanDisks() map[uint64][]storedCopy {
	copies := map[uint64][]storedCopy{}
	for _, server := range s.listMachines(volumeRole) {
		for _, d := range server.disks {
			device := d.device.Clone()
			names, _ := device.ReadDir("/data") // A new disk has no directory.
			for _, name := range names {
				data, _ := vfs.ReadFile(device, "/data/"+name)
				for offset, serial := range findMarkers(data) {
					if strings.HasSuffix(name, ".shard") {
						serial = readShardSerial(data, offset)
					}
					precedingBytes := string(data[max(0, offset-maxRecordHeaderLength):offset])
					copies[serial] = append(copies[serial], storedCopy{server, d, "/data/" + name, int64(offset), precedingBytes})
				}
			}
		}
	}
	return copies
}
