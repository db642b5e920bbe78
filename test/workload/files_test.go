package workload

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIdentifyContentOfARange(t *testing.T) {
	f := &file{content: content{seed: 1, size: 4096}, otherContent: content{seed: 2, size: 4096}}
	original, otherContent := f.content.generateBytes(), f.otherContent.generateBytes()
	part := byteRange{offset: 100, length: 50}
	require.Equal(t, computeDigest(original), f.identifyContent(original[100:150], part))
	require.Equal(t, computeDigest(otherContent), f.identifyContent(otherContent[100:150], part))

	sharedOffset := 0
	for original[sharedOffset] != otherContent[sharedOffset] {
		sharedOffset++
	}
	require.Zero(t, f.identifyContent(otherContent[sharedOffset:][:1], byteRange{offset: sharedOffset, length: 1}))

	legalDigests := []uint64{0, computeDigest(original), computeDigest(otherContent)}
	for name, data := range map[string][]byte{
		"shifted": original[101:151:151], "short": original[100:149:149], "whole file": original,
	} {
		require.NotContains(t, legalDigests, f.identifyContent(data, part), name)
	}
}

func TestParseFileAddsTheBatchOffsetToTheKey(t *testing.T) {
	f, err := parseFile("7,0001ff030123456789abcdef_2")
	require.NoError(t, err)
	require.Equal(t, &file{id: "7,0001ff030123456789abcdef_2", volume: 7, key: 0x201}, f)
}
