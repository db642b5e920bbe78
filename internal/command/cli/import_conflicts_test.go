package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/seaweed/format"
	"github.com/mosaic-lens/smalti/internal/seaweed/importer"
)

func TestLiveIDsAreReadAsUsersSaveThem(t *testing.T) {
	expected := importer.LiveIDs{3: {{Volume: 3, Key: 1, Cookie: 0x637037d6}, {Volume: 3, Key: 2, Cookie: 0x637037d6}}}
	for _, list := range []string{
		"3,01637037d6\n3,02637037d6\n4,03637037d6\n",
		"\uFEFF3,01637037d6\r\n\r\n3,01637037d6_1\r\n",
		"\"3,01637037d6\",a.jpg\nhttp://s1:8080/3,02637037d6.jpg\n",
		"3,01637037d6\t3,02637037d6\n",
	} {
		ids, err := readLiveIDs(strings.NewReader(list), []format.Location{{VolumeID: 3}})
		require.NoError(t, err, list)
		require.Equal(t, expected, ids, list)
	}
	for list, cause := range map[string]string{"": "no file id", "3,01637037d6\n3,02637037d": "line 2", "ERROR: timeout\n": "line 1"} {
		_, err := readLiveIDs(strings.NewReader(list), nil)
		require.ErrorContains(t, err, cause)
	}
}

func TestReplicaPatterns(t *testing.T) {
	patterns, err := parseReplicaPatterns([]string{"s1", " s2:/mnt//disk1/"})
	require.NoError(t, err)
	require.Equal(t, []string{"s1:/", "s2:/mnt/disk1"}, patterns)
	for _, value := range []string{"", "s1:8080", "/mnt/disk1", "http://s1"} {
		_, err := parseReplicaPatterns([]string{value})
		require.Error(t, err, value)
	}
}
