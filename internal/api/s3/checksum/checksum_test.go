package checksum

import (
	"bytes"
	"encoding/hex"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/index/schema"
)

func computeSum(algorithm schema.Checksum_Algorithm, content []byte) []byte {
	hash := NewHash(algorithm)
	hash.Write(content)
	return hash.Sum(nil)
}

func TestAlgorithmsHaveTheirPublishedCheckValues(t *testing.T) {
	require.Len(t, algorithms, len(schema.Checksum_Algorithm_name)-1)
	for _, test := range [][3]string{
		{"crc32", "123456789", "cbf43926"}, {"crc32c", "123456789", "e3069283"}, {"crc64nvme", "123456789", "ae8b14860a799888"},
		{"xxhash64", "", "ef46db3751d8e999"}, {"xxhash3", "", "2d06800538d394c2"}, {"xxhash128", "", "99aa06d3014798d86001c324468d497f"},
	} {
		algorithm, err := ParseAlgorithm(test[0])
		require.NoError(t, err)
		require.Equal(t, test[2], hex.EncodeToString(computeSum(algorithm, []byte(test[1]))), test[0])
	}
}

func TestCombinedCRCEqualsThatOfTheWholeContent(t *testing.T) {
	content := bytes.Repeat([]byte("0123456789abc"), 300)
	for _, algorithm := range []schema.Checksum_Algorithm{schema.Checksum_CRC32, schema.Checksum_CRC32C, schema.Checksum_CRC64NVME} {
		for _, partSize := range []int{1, 7, 1024, len(content)} {
			var parts []*schema.Content
			for _, part := range append(slices.Collect(slices.Chunk(content, partSize)), nil) {
				parts = append(parts, &schema.Content{Size: uint64(len(part)), Checksum: &schema.Checksum{Value: computeSum(algorithm, part)}})
			}
			require.Equal(t, computeSum(algorithm, content), CombineParts(algorithm, false, parts).Value, "%s in parts of %d", algorithm, partSize)
		}
	}
}
