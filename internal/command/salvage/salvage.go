// Package salvage reads the files and the tombstones of volume servers' disks, without a cluster and without changing the disks.
package salvage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/disk/catalog"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	volumereplica "github.com/mosaic-lens/smalti/internal/volume/replica"
)

// State is what the disks prove about a Record.
type State string

// The states of a Record.
const (
	// Saved is the committed content of a file.
	Saved State = "saved"
	// Unproven is intact content that may be that of a failed upload.
	Unproven State = "unproven"
	// Unconfirmed is content whose deletes, expiry or id the disks lack, so it may be that of a deleted file.
	Unconfirmed State = "unconfirmed"
	// Internal is content that no client reads by its id: of a reserved collection, or of an import volume whose map does not name it.
	Internal State = "internal"
	// Expired is a file past its expiry. It is not exported.
	Expired State = "expired"
	// Damaged is a file without an intact copy.
	Damaged State = "damaged"
	// Incomplete is a disk or a replica that may have had files which no record names, or a stripe without its tombstones.
	Incomplete State = "incomplete"
	// Deleted is an id that a client deleted. It is not exported.
	Deleted State = "deleted"
	// Tombstoned has a tombstone that may not be a client's. Outside the reserved collections, it is exported if its content remains.
	Tombstoned State = "tombstoned"
	// Dropped is a volume of which every file was deleted.
	Dropped State = "dropped"
)

// Record describes a file, a tombstone or a dropped volume.
type Record struct {
	State State `json:"state"`
	// ID is that of SeaweedFS for an imported file. It is empty if the disks lack the volume's secret, or the map of its import.
	ID     string `json:"fid,omitempty"`
	Volume uint32 `json:"volume"`
	Key    uint32 `json:"key"`
	// Path is that of the exported content.
	Path        string `json:"path,omitempty"`
	Name        string `json:"name,omitempty"`
	ContentType string `json:"contentType,omitempty"`
	Size        int64  `json:"size"`
	// ModifiedAt is in Unix seconds.
	ModifiedAt int64 `json:"modifiedAt,omitempty"`
	// Collection is empty if no catalog describes the volume, whose files may then be private or expired.
	Collection string `json:"collection,omitempty"`
	IsPrivate  bool   `json:"isPrivate,omitempty"`
	// ExpiresAt is in Unix seconds, or 0 for a file without an expiry. TTLSeconds is the ttl of its assign, or 0 if it was imported.
	ExpiresAt  int64  `json:"expiresAt,omitempty"`
	TTLSeconds uint32 `json:"ttlSeconds,omitempty"`
	// Secret verifies the ids of a dropped volume, whose keys the disks no longer have.
	Secret []byte `json:"secret,omitempty"`
	Error  string `json:"error,omitempty"`
}

// Config holds the parameters of Run.
type Config struct {
	Source      vfs.Source
	Directories []string
	// ClusterID is as in storage.OpenDiskReadOnly.
	ClusterID string
	// OutputDirectory gets the contents. If it is empty, only the headers of the files are read.
	OutputDirectory string
	Logger          *slog.Logger
	// Report is called for one record at a time, after its content is durable.
	Report func(Record) error
}

type disk struct {
	*storage.Disk
	catalog  *catalog.Catalog
	evidence map[storage.ReplicaID]storage.ReplicaEvidence
	// isShutDown is false after a crash, and for the disks of releases before 0.4.1.
	isShutDown bool
}

// Run reports damage in records and continues. It fails if a directory cannot be opened, or the output cannot be written.
func Run(ctx context.Context, config Config) (err error) {
	var reportMutex sync.Mutex
	report := func(record Record) error {
		reportMutex.Lock()
		defer reportMutex.Unlock()
		return config.Report(record)
	}
	var disks []disk
	for _, directory := range config.Directories {
		opened, evidence, err := storage.OpenDiskReadOnly(config.Source, directory, config.ClusterID, config.Logger)
		if err != nil {
			return err
		}
		defer opened.Close()
		entries, _, catalogErr := catalog.Open(opened.Guard(), directory)
		d := disk{opened, entries, evidence, volumereplica.HasRecordedShutdown(opened)}
		if damage := errors.Join(catalogErr, d.checkCatalog(), opened.CheckJournalsReplayed()); damage != nil {
			if err := report(Record{State: Incomplete, Error: fmt.Sprintf("%s: %v", directory, damage)}); err != nil {
				return err
			}
		}
		disks = append(disks, d)
	}
	stripes, gaps := findStripes(disks)
	for _, gap := range gaps {
		if err := report(Record{State: Incomplete, Error: gap}); err != nil {
			return err
		}
	}
	volumes := groupVolumes(disks, stripes)
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(len(disks))
	output := destination{outputDirectory: config.OutputDirectory, report: report}
	partsBySource := groupImportVolumes(volumes)
	for _, v := range volumes {
		if state := v.newest.GetImport(); state == nil {
			workers.Go(func() error { return (&exporter{volume: v, destination: output}).exportVolume(ctx) })
		} else if parts := partsBySource[state.Source]; parts[0] == v {
			workers.Go(func() error { return output.exportImport(ctx, parts, volumes) })
		}
	}
	return workers.Wait()
}

// volumeIdentity tells apart the volumes to which diverged histories gave one id. Without a secret, nothing shows that two disks have the same volume.
type volumeIdentity struct {
	id               uint32
	secret           string
	disk             uint64 // 0 unless the catalog has lost the secret.
	precedesCatalogs bool
}

// groupVolumes merges what disks have of each volume, and sorts the result by id.
func groupVolumes(disks []disk, stripes []*storedStripe) []*volume {
	volumes := map[volumeIdentity]*volume{}
	ensureVolume := func(identity volumeIdentity) *volume {
		if volumes[identity] == nil {
			volumes[identity] = &volume{volumeIdentity: identity}
		}
		return volumes[identity]
	}
	for _, d := range disks {
		findVolume := func(id uint32) *volume {
			identity := volumeIdentity{id: id, secret: string(d.catalog.GetVolume(id).GetSecret())}
			// Cluster version 1 had no catalogs, and neither rebuilds nor imports.
			identity.precedesCatalogs = identity.secret == "" && d.HasFirstFormat()
			if identity.secret == "" && !identity.precedesCatalogs {
				identity.disk = d.ID()
			}
			return ensureVolume(identity)
		}
		for _, entry := range d.catalog.ListEntries() {
			v := findVolume(entry.Volume.Id)
			v.addEntry(entry)
			v.addCatalogEvidence(d, entry)
		}
		for id, evidence := range d.evidence {
			findVolume(id.Volume).addIndexEvidence(d, evidence)
		}
		for _, store := range d.ListReplicas() {
			v := findVolume(store.ID().Volume)
			v.replicas = append(v.replicas, replica{store, d.catalog})
		}
	}
	for _, found := range stripes {
		ensureVolume(volumeIdentity{id: found.Volume.Id, secret: string(found.Volume.Secret)}).addStripe(found)
	}
	for _, v := range volumes {
		if err := v.checkTombstoneSources(disks); err != nil {
			v.gaps, v.lacksDeletes = append(v.gaps, err.Error()), true
		}
		v.mergeKeys()
	}
	return slices.SortedFunc(maps.Values(volumes), func(a, b *volume) int {
		return cmp.Or(cmp.Compare(a.id, b.id), strings.Compare(a.secret, b.secret), cmp.Compare(a.disk, b.disk))
	})
}
