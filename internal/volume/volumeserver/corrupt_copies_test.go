package volumeserver

import (
	"testing"
)

func TestCopiesWithDifferentCorruptBlocksRepairEachOther(t *testing.T) {
	c := startCluster(t)
	content := makeContent(1, largeSize)
	id := c.save(content)
	c.a.corrupt(content, 300_000)
	c.b.corrupt(content, 400_000)
	c.c.corrupt(content, 400_000)
	c.a.get(id).expectContent(content)
	c.waitUntil("the repair", func() bool { return c.a.hasIntactCopy(id, largeSize) })
}
