package metaserver

import (
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/index/schema"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// Any command may be repeated, and any copy may arrive late. These tables say why each one then undoes nothing.
// A new command needs a guard, or an entry.

var metadataCommandGuards = map[string]string{
	"commit_files":            "only sets bits",
	"delete_files":            "only sets bits",
	"report_held":             "only sets bits",
	"heartbeats":              "the highest registration and sequence win",
	"register_server":         "observed_index and process_id",
	"configure_server":        "an operator's is in a guarded_command; the end of a maintenance names its time",
	"create_volumes":          "expected_next_volume",
	"grant_key_ranges":        "a copy only skips keys",
	"change_volumes":          "the volume's epoch; an operator's move or waiver is also in a guarded_command",
	"configure_cluster":       "an operator's is in a guarded_command; a controller only ends a rebalance that has no move",
	"raise_version":           "only raises",
	"record_restart":          "only drains volumes, and has expected_next_volume",
	"configure_imports":       "in a guarded_command",
	"change_import":           "the session and the map version; a lease that a late OPEN takes expires unused",
	"declare_loss":            "the loss epoch and checked_index",
	"settle_membership":       "the cursor of each server",
	"lower_outage_read_lease": "last_registration",
	"configure_collection":    "in a guarded_command, or creates a collection that must not exist",
	"finish_stripe":           "the id of the pending stripe",
	"change_groups":           "the group's epoch",
	"record_backup":           "only raises",
	"change_restore":          "the restore id; no step undoes another",
	"guarded_command":         "an id and a base revision",
}

var indexCommandGuards = map[string]string{
	"batch":           "the lease and the batch number",
	"open_lease":      "a second lease expires unused",
	"close_lease":     "the lease id and the nonce",
	"report_node":     "the log time never decreases, and the node reports again",
	"raise_version":   "only raises",
	"collect_lease":   "the applier checks that it is due",
	"collect_uploads": "the applier checks that they are due",
	"apply_lifecycle": "the version of each object, and the current rules",
	"remove_garbage":  "a deleted file never returns",
	"mark_owned_keys": "it only sets bits, and no id is assigned twice on purpose",
	"record_restore":  "a restore writes it once, before the log starts",
}

// unfencedOperationGuards has the kinds for which schema.Operation.HasFence is false. A batch applies each at most once.
var unfencedOperationGuards = map[string]string{
	"claim_files":   "a release waits for the low-water mark",
	"release_files": "only affects files that are still claimed",
	"create_upload": "creates a new upload",
	"abort_upload":  "an upload never reopens",
	"append_part":   "the offset",
	"finish_upload": "an upload finishes once",
	"acquire_hold":  "creates a new hold, which expires",
	"renew_hold":    "the id of a hold that has not lapsed",
	"release_hold":  "a hold never returns",
	"load_rows":     "the load id",
}

// unguardedProcedureGuards has the admin procedures that change something, and whose request has no protocol.CommandGuard.
var unguardedProcedureGuards = map[string]string{
	"SealVolume":        "a volume never reopens",
	"Compact":           "changes no file, and each target names its last grant",
	"EncodeVolumes":     "only requests an encoding, which a pause still holds",
	"Finalize":          "see raise_version",
	"ApplyLoss":         "expected_disks; it is not repeated",
	"ApplyRecovery":     "names its plan; it is not repeated",
	"RecordBackup":      "see record_backup",
	"ChangeRestore":     "see change_restore",
	"ChangeImport":      "see change_import",
	"DeletePartFiles":   "see delete_files",
	"IssueRestoreToken": "changes no state",
}

var (
	adminProcedurePattern = regexp.MustCompile(`rpc\.Declare\[(\w+), \w+\]\((\d+), "(\w+)", rpc\.RoleAdmin\)`)
	queryNamePattern      = regexp.MustCompile(`^(Get|List|Lookup|Check|Plan|Find|Describe|Export)`)
)

// listKinds returns the fields of the oneof "kind" for which isSelected holds of a message with only that field.
func listKinds(template proto.Message, isSelected func(proto.Message) bool) (names []string) {
	fields := template.ProtoReflect().Descriptor().Oneofs().ByName("kind").Fields()
	for index := range fields.Len() {
		message := template.ProtoReflect().New()
		if message.Mutable(fields.Get(index)); isSelected(message.Interface()) {
			names = append(names, string(fields.Get(index).Name()))
		}
	}
	return names
}

func TestEveryCommandOfBothLogsHasAGuard(t *testing.T) {
	isAny := func(proto.Message) bool { return true }
	lacksFence := func(operation proto.Message) bool { return !operation.(*schema.Operation).HasFence() }
	require.ElementsMatch(t, slices.Collect(maps.Keys(metadataCommandGuards)), listKinds(new(metadata.Command), isAny))
	require.ElementsMatch(t, slices.Collect(maps.Keys(indexCommandGuards)), listKinds(new(schema.Command), isAny))
	require.ElementsMatch(t, slices.Collect(maps.Keys(unfencedOperationGuards)), listKinds(new(schema.Operation), lacksFence))
}

func TestEveryAdminProcedureHasAGuard(t *testing.T) {
	c := startTestCluster(t, 0)
	paths, err := filepath.Glob("../../cluster/protocol/*.go")
	require.NoError(t, err)
	var unguarded []string
	for _, path := range paths {
		source, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, match := range adminProcedurePattern.FindAllStringSubmatch(string(source), -1) {
			requestType, err := protoregistry.GlobalTypes.FindMessageByName(protoreflect.FullName("smalti.protocol." + match[1]))
			require.NoError(t, err)
			if request, hasGuard := requestType.New().Interface().(protocol.GuardedRequest); hasGuard {
				requireGuardIsChecked(c, match[2], match[3], request)
			} else if !queryNamePattern.MatchString(match[3]) {
				unguarded = append(unguarded, match[3])
			}
		}
	}
	require.ElementsMatch(t, slices.Collect(maps.Keys(unguardedProcedureGuards)), unguarded)
}

// requireGuardIsChecked sends request with a base revision that the log never has.
func requireGuardIsChecked(c *testCluster, numberText, name string, request protocol.GuardedRequest) {
	number, err := strconv.ParseUint(numberText, 10, 16)
	require.NoError(c.t, err)
	if waiver, isWaiver := request.(*protocol.AcceptLossRequest); isWaiver {
		waiver.IsConfirmed = true
	}
	require.NoError(c.t, protocol.CallGuarded(c.t.Context(), request, 0, func() error { return nil }))
	encoded, err := proto.Marshal(request)
	require.NoError(c.t, err)
	_, err = sendCopy(c, 0, rpc.Declare[rpc.Bytes, rpc.Bytes](uint16(number), name, rpc.RoleAdmin), (*rpc.Bytes)(&encoded))
	require.ErrorContains(c.t, err, "has not taken effect", name)
}
