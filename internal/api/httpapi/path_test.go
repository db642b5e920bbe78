package httpapi

import (
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCleanPath(t *testing.T) {
	for text, expected := range map[string]string{
		"/": "/", "//": "/", "/../..": "/", "//dir//assign/": "/dir/assign", "/a/.././17,2a": "/17,2a", "//17//2a/": "/17/2a",
		"//17/2a/../../18,2b": "/17/2a/../../18,2b", "/17,2a.x%2F..%2F18,2b": "/17,2a.x%2F..%2F18,2b", "//17/2a/a%2F%2Fb": "/17/2a/a%2F%2Fb",
	} {
		target, err := url.ParseRequestURI(text)
		require.NoError(t, err)
		CleanPath(target)
		require.Equal(t, expected, target.RequestURI(), text)
	}
}

func FuzzCleanPath(f *testing.F) {
	f.Add("//17/00002a01c4f1e9a07b3d5528/../a%2Fb.jpg/")
	f.Fuzz(func(t *testing.T, text string) {
		target, err := url.ParseRequestURI("/" + text)
		if err != nil {
			return
		}
		expectedID, expectedName, parseErr := ParseFilePath(target.Path)
		hasEscapedSlash := strings.Contains(strings.ToUpper(text), "%2F")
		CleanPath(target)
		require.False(t, strings.HasPrefix(target.EscapedPath(), "//"))
		if parseErr == nil && !hasEscapedSlash && !strings.Contains(text, ",") {
			id, name, err := ParseFilePath(target.Path)
			require.NoError(t, err)
			require.Equal(t, expectedID, id)
			require.Equal(t, expectedName, name)
		}
	})
}
