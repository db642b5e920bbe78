package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

func TestReplacedContentDoesNotReturnWithoutItsReplacement(t *testing.T) {
	saved := makeContent(2, 10_000)
	for name, damage := range map[string]func(*testing.T, *vfs.Memory){
		"truncated log": func(t *testing.T, memory *vfs.Memory) {
			editFile(t, memory, testSegmentPath, func(content []byte) []byte { return content[:len(content)-100] })
		},
		"flipped header bit and lost index": func(t *testing.T, memory *vfs.Memory) {
			flipByte(t, memory, testSegmentPath, saved, -20)
			require.NoError(t, memory.Remove(testIndexPath))
		},
	} {
		t.Run(name, func(t *testing.T) {
			memory := vfs.NewMemory(1)
			r := openReplica(t, memory)
			files := map[uint32][]byte{0: mustStore(t, r, 0, 100)}
			require.NoError(t, r.checkpoint())
			openJournal(t, r.Disk())
			mustStore(t, r, 1, 10_000)
			_, err := storeFile(r, Upload{Key: 1, Mode: Replace}, saved)
			require.NoError(t, err)
			requireFiles(t, openReplica(t, crashClone(memory, vfs.DropUnsynced)), map[uint32][]byte{1: saved})

			crashed := crashClone(memory, vfs.DropUnsynced)
			require.NoError(t, openReplica(t, crashed).Disk().Close()) // This replays the journal.
			damage(t, crashed)
			recovered := openReplica(t, crashed)
			requireReadError(t, recovered, 1, ErrNotFound)
			requireFiles(t, recovered, files)
		})
	}
}
