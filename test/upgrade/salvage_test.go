package upgrade

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/command/salvage"
	"github.com/mosaic-lens/smalti/test/cluster"
)

func TestSalvagesTheDisksOfEachRelease(t *testing.T) {
	archives, err := filepath.Glob("testdata/*.tar.gz")
	require.NoError(t, err)
	require.NotEmpty(t, archives)
	for _, archive := range archives {
		t.Run(filepath.Base(archive), func(t *testing.T) {
			directory, outputDirectory := t.TempDir(), t.TempDir()
			extractArchive(t, archive, directory)
			disks, err := filepath.Glob(filepath.Join(directory, "volume-?"))
			require.NoError(t, err)
			output, err := exec.Command(cluster.BuildBinary(t), append([]string{"salvage", "--output", outputDirectory}, disks...)...).CombinedOutput()
			// Each cluster was killed before the first checkpoint of a replica.
			require.Error(t, err)
			require.Contains(t, string(output), "damaged or missing files: 0;")

			manifest, err := os.ReadFile(filepath.Join(outputDirectory, "manifest.jsonl"))
			require.NoError(t, err)
			records := map[[2]uint32]salvage.Record{}
			for line := range strings.Lines(string(manifest)) {
				var record salvage.Record
				require.NoError(t, json.Unmarshal([]byte(line), &record))
				if record.State == salvage.Incomplete {
					causes := `\.index: file does not exist|no record of a clean shutdown`
					if strings.Contains(archive, "0.1.0") {
						causes += `|release 0\.1\.0 has no catalog`
					}
					require.Regexp(t, causes, record.Error)
				} else {
					records[[2]uint32{record.Volume, record.Key}] = record
				}
			}
			table, err := os.ReadFile(filepath.Join(directory, "files.tsv"))
			require.NoError(t, err)
			require.NotEmpty(t, table)
			for line := range strings.Lines(string(table)) {
				var id, state string
				var size int
				_, err := fmt.Sscan(line, &id, &size, &state)
				require.NoError(t, err)
				parsed, err := fileid.Parse(id)
				require.NoError(t, err)
				record := records[[2]uint32{parsed.Volume, parsed.Key()}]
				if state == "deleted" {
					require.Empty(t, record.Path, id)
					continue
				}
				if hasSecrets := !strings.Contains(archive, "0.1.0"); hasSecrets {
					require.Equal(t, id, record.ID)
				}
				require.Equal(t, salvage.Saved, record.State, id)
				content, err := os.ReadFile(record.Path)
				require.NoError(t, err, id)
				isEqual := string(content) == generateContent(size)
				require.True(t, isEqual, "content of %s", id)
			}
		})
	}
}
