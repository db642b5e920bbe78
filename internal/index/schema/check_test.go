package schema

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/log/replog"
)

func TestLargestCommandFitsTheLog(t *testing.T) {
	require.LessOrEqual(t, MaxCommandSize+8*MaxItemCount, replog.MaxCommandSize)
}

func TestCheckNamesTheInvalidField(t *testing.T) {
	expandFields := strings.NewReplacer(
		"MD5", `md5: "0123456789abcdef"`,
		"UPLOAD", `upload {id: "0123456789abcdef01234567" bucket_id: 1 name: "a"}`,
		"LONG", strings.Repeat("x", 20_000),
	).Replace
	commands := map[string]string{
		``:                                    "kind is unset",
		`batch {number: 256}`:                 "number is 256, expected 0 to 255",
		`batch {number: 1 low_water_mark: 2}`: "number is 1, expected 2 to 257",
		`report_node {node_index: 5 node_count: 5}`:              "node_index is 5, expected 0 to 4",
		`report_node {node_count: 5}`:                            "clock_ms is 0",
		`collect_uploads {upload_ids: "short"}`:                  "upload_ids[0]: upload_id has 5 bytes",
		`batch {` + strings.Repeat(`operations {} `, 1001) + `}`: "operations has 1001 items, above the limit of 1000",
	}
	for operation, expected := range map[string]string{
		``:                             "operations[0]: kind is unset",
		`delete_object {}`:             "name has 0 bytes, expected 1 to 1024",
		`delete_object {name: "LONG"}`: "name has 20000 bytes",
		`put_object {name: "a"}`:       "md5 has 0 bytes, expected 16",
		`put_object {name: "a" content {MD5 size: 1}}`:                               "file_id has 0 bytes, expected 17",
		`put_object {name: "a" content {MD5 file_id: "x"}}`:                          "the file_id of empty content has 1 bytes",
		`put_object {name: "a" content {MD5 checksum {algorithm: SHA1}}}`:            "checksum.value has 0 bytes, expected 20",
		`put_object {name: "a" content {MD5 checksum {algorithm: 99}}}`:              "checksum.algorithm 99 is unknown",
		`put_object {name: "a" content {MD5} metadata {content_type: "LONG"}}`:       "the size of metadata is 20004",
		`update_object {name: "a" checksum {}}`:                                      "checksum requires condition.version",
		`create_upload {multipart {} resumable {}}`:                                  "exactly one of multipart and resumable",
		`put_part {UPLOAD number: 10001 content {MD5}}`:                              "number is 10001, expected 1 to 10000",
		`complete_upload {UPLOAD}`:                                                   "the number of parts is 0",
		`complete_upload {UPLOAD parts {number: 2 MD5} parts {number: 2 MD5}}`:       "parts[1]: number is 2, expected 3 to 10000",
		`create_access_key {id: "a"}`:                                                "secret has 0 bytes",
		`change_settings {garbage_delay_ms: -1}`:                                     "garbage_delay_ms is -1",
		`configure_bucket {config {lifecycle_rules {abort_upload_days: 1 tags {}}}}`: "abort_upload_days cannot be combined",
	} {
		commands[`batch {operations {`+operation+`}}`] = expected
	}
	for text, expected := range commands {
		command := &Command{}
		require.NoError(t, prototext.Unmarshal([]byte(expandFields(text)), command))
		require.ErrorContains(t, command.Check(), "cluster_version is 0")
		command.ClusterVersion = BaseVersion
		require.ErrorContains(t, command.Check(), expected)
	}
	require.ErrorContains(t, checkName("\xff"), "name is not valid UTF-8")
}

func FuzzFileID(f *testing.F) {
	id := fileid.ID{Volume: 1<<32 - 1, BaseKey: fileid.KeyLimit - 255, BatchCount: 255, BatchIndex: 254, MAC: 0x0123456789abcdef}
	decoded, err := DecodeFileID(EncodeFileID(id))
	require.NoError(f, err)
	require.Equal(f, id, decoded)
	f.Add(EncodeFileID(id))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if id, err := DecodeFileID(encoded); err == nil {
			require.Equal(t, encoded, EncodeFileID(id))
		}
	})
}
