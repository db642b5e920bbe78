package needlemap

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryKeyIsFoundInItsPage(t *testing.T) {
	for _, entryCount := range []uint64{0, 1, entriesPerPage, entriesPerPage + 1, 1000} {
		entries := make([]Entry, entryCount)
		for index := range entryCount {
			entries[index] = Entry{Key: 2*index + 1, Cookie: uint32(index), File: index << 32, Superseded: index, ChunkList: 3 * index, Stamp: Stamp{23: byte(index)}}
		}
		encoded := Encode(entries, []byte("progress"))
		decoded, progress, err := Decode(encoded)
		require.NoError(t, err)
		require.Equal(t, entries, decoded)
		require.Equal(t, "progress", string(progress))
		_, _, err = Decode(encoded[:len(encoded)-1])
		require.Error(t, err)

		read := func(offset, length int64) ([]byte, error) { return encoded[offset : offset+length], nil }
		index, err := ReadIndex(read, int64(len(encoded)))
		require.NoError(t, err)
		for key := range 2*entryCount + 1 {
			entry, found, err := index.Find(read, key)
			require.NoError(t, err)
			if require.Equal(t, key%2 == 1, found); found {
				entry.Stamp = entries[key/2].Stamp
				require.Equal(t, entries[key/2], entry)
			}
		}
	}
}

func TestFormatIsStable(t *testing.T) {
	const expected = "SMALTIM1\x01\x00\x00\x00\x01\x00\x00\x00" + "\x01\x00\x00\x00\x00\x00\x00\x00" +
		"\x01\x00\x00\x00\x00\x00\x00\x00\x02\x00\x00\x00\x03\x00\x00\x00\x04\x00\x00\x00\x05\x00\x00\x00\x06\x00\x00\x00\x07\x00\x00\x00\x08\x00\x00\x00" +
		"a stamp of 24 characters" + "p"
	entry := Entry{Key: 1, Cookie: 2, File: 4<<32 | 3, Superseded: 6<<32 | 5, ChunkList: 8<<32 | 7, Stamp: Stamp([]byte("a stamp of 24 characters"))}
	require.Equal(t, expected, string(Encode([]Entry{entry}, []byte("p"))))
}
