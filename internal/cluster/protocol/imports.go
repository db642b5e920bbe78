package protocol

import (
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// The procedures of imports, numbered 200 to 219. PersistImport is served by a volume server, the others by a metadata node.
var (
	ConfigureImports = rpc.Declare[ConfigureImportsRequest, ImportSettings](200, "ConfigureImports", rpc.RoleAdmin)
	LookupImport     = rpc.Declare[LookupImportRequest, LookupImportResponse](201, "LookupImport", rpc.RoleAdmin)
	ChangeImport     = rpc.Declare[ChangeImportRequest, ChangeImportResponse](202, "ChangeImport", rpc.RoleAdmin)
	ListImports      = rpc.Declare[ListImportsRequest, ListImportsResponse](203, "ListImports", rpc.RoleAdmin)
	// DeletePartFiles is Delete for an importer.
	DeletePartFiles = rpc.Declare[DeleteRequest, Empty](204, "DeletePartFiles", rpc.RoleAdmin)
	PersistImport   = rpc.Declare[PersistImportRequest, PersistResponse](205, "PersistImport", rpc.RoleNode)
)

// IsReserved reports whether a volume id is reserved for imports. The receiver may be nil.
func (x *ImportSettings) IsReserved(volume uint32) bool {
	first, end := x.FindReservedRange(volume)
	return first < end
}

// FindReservedRange returns the longest run of reserved ids that includes volume, or two zeros. The receiver may be nil.
func (x *ImportSettings) FindReservedRange(volume uint32) (first, end uint32) {
	first, end = x.GetFirstReserved(), x.GetEndReserved()
	if volume < first || volume >= end {
		return 0, 0
	}
	passedCount, _ := slices.BinarySearch(x.ExcludedBounds, volume+1)
	if passedCount%2 == 1 {
		return 0, 0
	}
	if passedCount > 0 {
		first = x.ExcludedBounds[passedCount-1]
	}
	if passedCount < len(x.ExcludedBounds) {
		end = x.ExcludedBounds[passedCount]
	}
	return first, end
}

// CountReservedIDs returns the number of ids for which IsReserved holds.
func (x *ImportSettings) CountReservedIDs() uint32 {
	idCount := x.GetEndReserved() - x.GetFirstReserved()
	for bounds := range slices.Chunk(x.GetExcludedBounds(), 2) {
		idCount -= bounds[1] - bounds[0]
	}
	return idCount
}

// ExcludeVolumes returns a copy of x that reserves none of ids, or x if it already reserves none.
func (x *ImportSettings) ExcludeVolumes(ids []uint32) *ImportSettings {
	bounds := slices.Clone(x.GetExcludedBounds())
	for _, id := range slices.Compact(slices.Sorted(slices.Values(ids))) {
		if x.IsReserved(id) {
			bounds = append(bounds, id, id+1)
		}
	}
	if len(bounds) == len(x.GetExcludedBounds()) {
		return x
	}
	slices.Sort(bounds)
	excluded := proto.CloneOf(x)
	excluded.ExcludedBounds = nil
	for _, bound := range bounds {
		if last := len(excluded.ExcludedBounds) - 1; last >= 0 && excluded.ExcludedBounds[last] == bound { // Two runs are adjacent.
			excluded.ExcludedBounds = excluded.ExcludedBounds[:last]
		} else {
			excluded.ExcludedBounds = append(excluded.ExcludedBounds, bound)
		}
	}
	return excluded
}

// SelectNewer returns the settings with the higher revision, or x if those are equal. Either may be nil.
func (x *ImportSettings) SelectNewer(other *ImportSettings) *ImportSettings {
	if other.GetRevision() > x.GetRevision() {
		return other
	}
	return x
}

// HasDeleted reports whether the delete of a file is recorded. The receiver may be nil.
func (x *ImportState) HasDeleted(needleKey uint64, cookie uint32) bool {
	for index, key := range x.GetDeletedKeys() {
		if key == needleKey && x.DeletedCookies[index] == cookie {
			return true
		}
	}
	return false
}

// CloneWithoutDeletes returns a copy that lacks DeletedKeys and DeletedCookies. The receiver may be nil.
func (x *ImportState) CloneWithoutDeletes() *ImportState {
	return &ImportState{
		Source: x.GetSource(), Revision: x.GetRevision(), ArchiveCount: x.GetArchiveCount(),
		Session: x.GetSession(), Owner: x.GetOwner(), RenewalCount: x.GetRenewalCount(),
		MapFile: x.GetMapFile(), MapVersion: x.GetMapVersion(), IsSwitched: x.GetIsSwitched(), Class: x.GetClass(),
	}
}

// AcceptsRestoredMap reports whether the map of a RESTORE request replaces that of x, which may be nil.
// A map that was published after the recovery is in a higher part, and stays.
func (x *ImportState) AcceptsRestoredMap(request *ChangeImportRequest) bool {
	currentPart, _ := UnpackFile(x.GetMapFile())
	part, _ := UnpackFile(request.MapFile)
	return part >= currentPart && request.MapVersion > x.GetMapVersion() && (request.Switches || !x.GetIsSwitched())
}

// RecordedMarker starts the error of a delete that the metadata has recorded, but that cannot be acknowledged.
const RecordedMarker = rpc.DeletedMarker + ", but"

// ErrPartLost describes an import volume that will not return.
var ErrPartLost = errors.New("is lost")

// CheckPartDropped takes the result of a Lookup of an import volume that is not among those of its volume. It returns
// nil only if the import volume was dropped, which proves that all its files are deleted.
func CheckPartDropped(part uint32, response *LookupResponse, err error) error {
	switch {
	case response.GetDropped():
		return nil
	case rpc.CodeOf(err) == rpc.NotFound:
		return rpc.Errorf(rpc.NotFound, "import volume %d %w", part, ErrPartLost)
	case err == nil:
		return rpc.Errorf(rpc.Unavailable, "import volume %d has just returned", part)
	}
	return rpc.Errorf(rpc.Unavailable, "look up import volume %d: %v", part, err)
}

// PartSigners sign the ids of the files in the import volumes of a volume.
type PartSigners map[uint32]fileid.Signer

// NewPartSigners returns the signers of import volumes.
func NewPartSigners(parts []*ImportPart) PartSigners {
	signers := make(PartSigners, len(parts))
	for _, part := range parts {
		signers[part.Volume] = fileid.NewSigner(part.Volume, part.Secret)
	}
	return signers
}

// Sign returns the id of a packed file, or NotFound if its import volume is dropped or absent from a recovery.
func (s PartSigners) Sign(file uint64) (fileid.ID, error) {
	part, key := UnpackFile(file)
	signer, found := s[part]
	if !found {
		return fileid.ID{}, rpc.Errorf(rpc.NotFound, "the file is deleted")
	}
	return signer.Sign(key, 1), nil
}

// HasOnlyTombstones reports whether x, a missed state of release 0.3.0, stands for the tombstones of files in its MapFile.
func (x *ImportState) HasOnlyTombstones() bool { return x.MapFile != 0 && x.MapVersion == 0 }

// HasUntranslatedTombstones reports whether the tombstones of the missed state x are for another map than the one that current serves.
func (x *ImportState) HasUntranslatedTombstones(current *ImportState) bool {
	return x.HasOnlyTombstones() && current.GetIsSwitched() && current.MapFile != x.MapFile
}
