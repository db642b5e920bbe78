//go:build programs

package frontdoor

import (
	"encoding/json"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/cluster"
)

func TestBrowser(t *testing.T) {
	cluster.RequireNamespaces(t) // The browser must reach no other host.
	d := newDeployment(t).start(t)
	d.runOnBothRoutes(t, "chromium", func(c caller) {
		media, pages := map[string]string{}, map[string]string{}
		for contentType, name := range map[string]string{
			"video/webm;codecs=vp8": "video.webm", "video/webm;codecs=vp8,opus": "video.webm",
			"video/x-matroska": "video.mkv", "video/3gpp": "video.3gp", "audio/flac": "audio.flac",
		} {
			content := readFile(c.t, "testdata/"+name)
			media[contentType], media[name+" without a type"] = c.save(content, "Content-Type", contentType).getURL(), c.save(content).getURL()
		}
		const script = `<script>document.documentElement.setAttribute("ran", "")</script>`
		const html, svg = `<html xmlns="http://www.w3.org/1999/xhtml">` + script + `</html>`, `<svg xmlns="http://www.w3.org/2000/svg">` + script + `</svg>`
		for contentType, content := range map[string]string{
			"": html, "text/html": html, "application/xhtml+xml": html, "image/png;a=b,text/html": html, "image/svg+xml": svg, "text/xml": svg,
		} {
			pages[contentType] = c.save(content, "Content-Type", contentType).getURL()
		}
		unsaved := d.connectToGateway(c.t).assign("")
		inputs, err := json.Marshal(map[string]any{"media": media, "pages": pages, "unsavedURL": unsaved.getURL()})
		require.NoError(c.t, err)
		command := exec.CommandContext(t.Context(), "node", "--test", "programs/browser.test.js")
		command.Env, command.Stdout, command.Stderr = append(os.Environ(), "INPUTS="+string(inputs)), c.t.Output(), c.t.Output()
		require.NoError(c.t, command.Run())
		unsaved.get().expect(404, "")
	})
}
