package fileid

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNeedleSpellings(t *testing.T) {
	for text, expected := range map[string]string{
		"3,01637037d6":                   "3,01637037d6",
		"003,1637037D6":                  "3,01637037d6",
		"3,0000000000000001637037d6":     "3,01637037d6",
		"3,01637037d6_":                  "3,01637037d6",
		"3,ff637037d6_1":                 "3,0100637037d6",
		"3,01637037d6_1000000":           "3,0f4241637037d6",
		"3,12345603ffffffff637037d6_2":   "3,1234560400000001637037d6",
		"3,12345603ffffffff637037d6_256": "3,12345604000000ff637037d6",
	} {
		needle, err := ParseNeedle(text)
		require.NoError(t, err)
		require.Equal(t, expected, needle.String())
		// A gateway parses an id, and passes its text on.
		for range 2 {
			id, err := ParseAny(text)
			require.NoError(t, err)
			require.Equal(t, needle, id.Needle(), text)
			text = id.String()
		}
	}
	for _, text := range []string{"3", "3,637037d6", "3,01637037dx", "3,+1637037d6", "3,01637037d6_-1", "4294967296,01637037d6", "3,00000000000000001637037d6"} {
		_, err := ParseAny(text)
		require.ErrorContains(t, err, "malformed file id", text)
	}
}

func TestNeedleNeverHasAValidSignature(t *testing.T) {
	signer := NewSigner(3, make([]byte, SecretSize))
	id := signer.Sign(5, 1)
	require.True(t, signer.Verify(id))
	require.False(t, signer.Verify(id.Needle().toID()))
}
