package replog

import (
	"encoding/binary"
	"iter"

	"github.com/mosaic-lens/smalti/internal/log/consensus"
)

// The data of a batch is a sequence of commands:
//
//	| uvarint: size<<1 | class | command |

func appendCommand(data []byte, class Class, command []byte) []byte {
	return append(binary.AppendUvarint(data, uint64(len(command))<<1|uint64(class)), command...)
}

// iterateCommands yields the commands of one class with their positions in batch. Invalid framing
// ends the batch, at the same command on every node.
func iterateCommands(batch *consensus.Batch, class Class) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		data := batch.Data
		for position := 0; ; position++ {
			header, headerSize := binary.Uvarint(data)
			if headerSize <= 0 || header>>1 > uint64(len(data)-headerSize) {
				return
			}
			end := headerSize + int(header>>1)
			if Class(header&1) == class && !yield(position, data[headerSize:end:end]) {
				return
			}
			data = data[end:]
		}
	}
}
