//go:build programs

package frontdoor

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/mosaic-lens/smalti/test/cluster"
)

func (d *deployment) startSeaweedFS(t *testing.T) caller {
	port := cluster.ReservePorts(t, 4)
	master := fmt.Sprint("127.0.0.1:", port)
	for index, arguments := range [][]string{
		{"master", "-mdir=" + t.TempDir(), "-telemetry=false", "-volumeSizeLimitMB=16"}, {"volume", "-dir=" + t.TempDir(), fmt.Sprint("-master=", master, ".", port+2), "-max=50"},
	} {
		arguments = append(arguments, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", fmt.Sprint("-port=", port+index), fmt.Sprint("-port.grpc=", port+2+index))
		startProgram(t, master, "weed", arguments...)
	}
	c := d.connect(t, "http://"+master)
	cluster.WaitUntil(t, waitTimeout, "SeaweedFS assigns", func() bool {
		c.send("GET", "/dir/assign", "") // Once it has a volume, a new master refuses assigns for some seconds.
		return c.send("GET", "/dir/assign", "").StatusCode == http.StatusOK
	})
	return c
}

// TestDifferencesFromSeaweedFS checks both columns of the table in docs/http-api.md.
func TestDifferencesFromSeaweedFS(t *testing.T) {
	cluster.RequireNamespaces(t) // SeaweedFS must reach no other host.
	d := newDeployment(t).start(t)
	seaweedFS := d.startSeaweedFS(t)
	getStatus := func(path string) func(caller) any {
		return func(c caller) any { return c.send("GET", path, "", bearer(d.Token)...).StatusCode }
	}
	getReadStatus := func(headers ...string) func(caller) any {
		return func(c caller) any { return c.save("0123456789abcdefghij").get(headers...).StatusCode }
	}
	getFormStatus := func(form string) func(caller) any {
		return func(c caller) any {
			f := c.assign("")
			return c.send("POST", f.getURL(), strings.Replace(form, "--BOUNDARY--\r\n", form, 1), bearer(f.Auth, formHeaders...)...).StatusCode
		}
	}
	saveAndDelete := func(c caller) file {
		f := c.save("x")
		f.delete(d.Token).expect(202, "")
		return f
	}
	for name, row := range map[string]struct {
		seaweedFS, smalti any
		observe           func(caller) any
	}{
		"same content again": {204, 201, func(c caller) any { return c.save("x").put("x").StatusCode }},
		"other content":      {201, 409, func(c caller) any { return c.save("x").put("y").StatusCode }},
		"deleted id":         {201, 410, func(c caller) any { return saveAndDelete(c).put("x").StatusCode }},
		"unassigned id": {201, 400, func(c caller) any {
			f := c.assign("")
			return f.withID(f.FID + "_1000").put("x").StatusCode
		}},
		"two files":         {201, 400, getFormStatus(formatForm("a.jpg", "x"))},
		"two unnamed parts": {201, 400, getFormStatus(formatForm(`""`, "x"))},
		"form in a PUT":     {formatForm("a", "x"), "x", func(c caller) any { return c.save(formatForm("a", "x"), formHeaders...).get().body }},
		"gzip": {"gzip", "", func(c caller) any {
			return c.save(compress("x"), "Content-Encoding", "gzip").get("Accept-Encoding", "gzip").Header.Get("Content-Encoding")
		}},
		"future ts is kept": {true, false, func(c caller) any {
			f := c.assign("")
			f.withID(f.FID+"?ts=4102444800").put("x").expect(201, "")
			return strings.Contains(f.get().Header.Get("Last-Modified"), "2100")
		}},
		"large count":           {200, 400, getStatus("/dir/assign?count=256")},
		"negative count":        {200, 400, getStatus("/dir/assign?count=-1")},
		"malformed count":       {200, 400, getStatus("/dir/assign?count=abc")},
		"collection":            {200, 400, getStatus("/dir/assign?collection=a")},
		"one copy":              {200, 400, getStatus("/dir/assign?replication=000")},
		"second delete":         {404, 202, func(c caller) any { return saveAndDelete(c).delete(d.Token).StatusCode }},
		"delete of unsaved id":  {404, 202, func(c caller) any { return c.assign("").delete(d.Token).StatusCode }},
		"delete has exact size": {false, true, func(c caller) any { return strings.Contains(c.save("x").delete(d.Token).body, `"size":1}`) }},
		"lookup of unsaved id":  {200, 404, func(c caller) any { return getStatus("/dir/lookup?fileId=" + c.assign("").FID)(c) }},
		"range at the end":      {206, 416, getReadStatus("Range", "bytes=20-")},
		"empty suffix range":    {206, 416, getReadStatus("Range", "bytes=-0")},
		"If-Match":              {200, 412, getReadStatus("If-Match", `"0"`)},
		"If-Range":              {206, 200, getReadStatus("If-Range", `"0"`, "Range", "bytes=1-")},
		"If-None-Match list":    {200, 304, getReadStatus("If-None-Match", `"0", "c40ad636"`)},
		"read error is JSON":    {false, true, func(c caller) any { return json.Valid([]byte(c.assign("").get().body)) }},
		"volume endpoints":      {200, 404, getStatus("/vol/status")},
	} {
		assert.Equal(t, row.seaweedFS, row.observe(seaweedFS), "%s, in SeaweedFS", name)
		assert.Equal(t, row.smalti, row.observe(d.connectDirectly(t)), "%s, directly", name)
		assert.Equal(t, row.smalti, row.observe(d.connectToGateway(t)), "%s, through the gateway", name)
	}
	for expected, c := range map[int]caller{308: seaweedFS, 307: d.connectDirectly(t), 200: d.connectToGateway(t)} {
		assert.Equal(t, expected, getStatus("/"+c.save("x").FID)(c))
	}
}
