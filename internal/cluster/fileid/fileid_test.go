package fileid

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestParse(t *testing.T) {
	expected := ID{Volume: 17, BaseKey: 42, BatchCount: 3, MAC: 0xc4f1e9a07b3d5528}
	for _, text := range []string{"17,00002a03c4f1e9a07b3d5528", "17,00002A03C4F1E9A07B3D5528", "17,00002a03c4f1e9a07b3d5528_0", "17,2a03c4f1e9a07b3d5528"} {
		id, err := Parse(text)
		require.NoError(t, err)
		require.Equal(t, expected, id)
		require.Equal(t, "17,00002a03c4f1e9a07b3d5528", id.String())
	}
	id, err := Parse("17,00002a03c4f1e9a07b3d5528_2")
	require.NoError(t, err)
	require.EqualValues(t, 44, id.Key())
}

func TestParseNamesTheCause(t *testing.T) {
	for text, cause := range map[string]string{
		"":                                    "expected <volume id>",
		"-1,00002a03c4f1e9a07b3d5528":         "volume id is not",
		"4294967296,00002a03c4f1e9a07b3d5528": "volume id is not",
		"17,00002a03c4f1e9a07b3d552":          "24 hex digits",
		"17,2a":                               "24 hex digits",
		"17,00002a03c4f1e9a07b3d552g":         "only hex digits",
		"17,00002a00c4f1e9a07b3d5528":         "batch count 0",
		"17,00002a03c4f1e9a07b3d5528_3":       "batch index 3",
		"17,00002a03c4f1e9a07b3d5528_256":     "batch index 256",
		"17,00002a03c4f1e9a07b3d5528_":        "batch index after _",
		"17,ffffff02c4f1e9a07b3d5528":         "key limit",
	} {
		_, err := Parse(text)
		require.ErrorContains(t, err, cause, text)
	}
}

func TestVerifyCoversEveryField(t *testing.T) {
	secret := bytes.Repeat([]byte{1}, SecretSize)
	signer := NewSigner(7, secret)
	id := signer.Sign(100, 2)
	require.True(t, signer.Verify(id))
	for name, alter := range map[string]func(*ID){
		"volume": func(id *ID) { id.Volume++ },
		"key":    func(id *ID) { id.BaseKey++ },
		"count":  func(id *ID) { id.BatchCount++ },
		"index":  func(id *ID) { id.BatchIndex = 2 },
		"MAC":    func(id *ID) { id.MAC++ },
	} {
		altered := id
		alter(&altered)
		require.False(t, NewSigner(altered.Volume, secret).Verify(altered), name)
	}
	require.False(t, NewSigner(7, bytes.Repeat([]byte{2}, SecretSize)).Verify(id))
}

func FuzzParse(f *testing.F) {
	f.Add("17,00002a03c4f1e9a07b3d5528_2")
	f.Fuzz(func(t *testing.T, text string) {
		id, err := Parse(text)
		if err != nil {
			return
		}
		require.Less(t, id.Key(), uint32(KeyLimit))
		reparsed, err := Parse(id.String())
		require.NoError(t, err)
		require.Equal(t, id, reparsed)
	})
}
