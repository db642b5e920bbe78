package storage

import (
	"encoding/binary"
	"hash/crc32"
)

// BlockChecksums computes the checksums of a record's payload. A caller that writes content to it
// as that arrives, while it is in the processor's cache, spares StartAppend a slower pass over it.
type BlockChecksums struct {
	length   int64
	checksum uint32
	// encoded has the checksums of the complete blocks.
	encoded []byte
}

// Write implements io.Writer, and never fails. Content that is too long for a record gets no block checksums.
func (c *BlockChecksums) Write(content []byte) (int, error) {
	if c.length+int64(len(content)) > MaxAppendSize {
		c.length, c.checksum = c.length+int64(len(content)), crc32.Update(c.checksum, castagnoli, content)
	} else {
		c.addContent(content)
	}
	return len(content), nil
}

// Sum32 returns the CRC-32C of all content so far.
func (c *BlockChecksums) Sum32() uint32 { return c.checksum }

func (c *BlockChecksums) addContent(content []byte) {
	for len(content) > 0 {
		count := min(len(content), blockSize-int(c.length%blockSize))
		c.checksum = crc32.Update(c.checksum, castagnoli, content[:count])
		content, c.length = content[count:], c.length+int64(count)
		if c.length%blockSize == 0 {
			c.encoded = binary.LittleEndian.AppendUint32(c.encoded, c.checksum)
		}
	}
}

// appendTo appends the checksum of each block, including an incomplete last one.
func (c *BlockChecksums) appendTo(output []byte) []byte {
	output = append(output, c.encoded...)
	if c.length%blockSize == 0 {
		return output
	}
	return binary.LittleEndian.AppendUint32(output, c.checksum)
}
