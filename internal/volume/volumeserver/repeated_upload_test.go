package volumeserver

import (
	"net/http"
	"testing"
)

func TestRepeatedUploadWithoutAQuorumReportsTheStoredAttributes(t *testing.T) {
	forEachSize(t, func(t *testing.T, size int) {
		c := startCluster(t)
		id, content := c.assign(), makeContent(1, size)
		c.a.put(id, content, "Content-Type", "image/png", "Content-Disposition", `inline; filename="first.png"`).expect(http.StatusCreated, "")
		c.waitForHolders(id, len(c.replicas))
		c.b.stop()
		c.c.stop()
		c.a.put(id, content, "Content-Type", "image/gif", "Content-Disposition", `inline; filename="second.gif"`).
			expect(http.StatusCreated, `"first.png"`).expect(http.StatusCreated, `"image/png"`)
	})
}
