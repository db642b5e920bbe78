package blobapi

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
)

func TestFormFieldForExpiryIsRefused(t *testing.T) {
	const file = "--xx\r\nContent-Disposition: form-data; name=file; filename=a.jpg\r\n\r\ncontent\r\n"
	encodeField := func(name, value string) string {
		return "--xx\r\nContent-Disposition: form-data; name=" + name + "\r\n\r\n" + value + "\r\n"
	}
	readForm := func(parts string) error {
		form, err := newFormReader(strings.NewReader(parts+"--xx--\r\n"), "multipart/form-data; boundary=xx", &reservation{budget: bufferpool.NewBudget(64 << 20)})
		require.NoError(t, err)
		if _, err := form.findFile(); err != nil {
			return err
		}
		return form.checkEnd()
	}
	require.ErrorContains(t, readForm(encodeField("ttl", "3m")+file), "belongs in /dir/assign")
	require.ErrorContains(t, readForm(file+encodeField("ttl", "3m")), "belongs in /dir/assign")
	require.NoError(t, readForm(encodeField("ttl", "")+encodeField("type", "avatar")+file+encodeField("ttl", "0")))
}
