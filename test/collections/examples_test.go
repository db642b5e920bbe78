package collections

import (
	"flag"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var runsExamples = flag.Bool("examples", false, "run the examples of docs/collections.md, which need python3 and node")

func TestDocumentedSigners(t *testing.T) {
	if !*runsExamples {
		t.Skip("run with: make test-token-examples")
	}
	page, err := os.ReadFile("../../docs/collections.md")
	require.NoError(t, err)
	s := startSite(t)
	s.runCollectionCommand("create", "albums", "--private")
	key, id := s.runCollectionCommand("key", "albums"), s.uploadFile(s.metadata, "collection=albums", secretText)
	for _, example := range []struct{ language, command, call string }{
		{"python", "python3 -", "print(sign_read_token(%q, %q, 600))"},
		{"js", "node --input-type=module", "console.log(signReadToken(%q, %q, 600))"},
	} {
		arguments := strings.Fields(example.command)
		command := exec.Command(arguments[0], arguments[1:]...)
		source := regexp.MustCompile("(?s)```" + example.language + "\n(.*?)```").FindSubmatch(page)[1]
		command.Stdin = strings.NewReader(string(source) + fmt.Sprintf(example.call, key, id))
		token, err := command.CombinedOutput()
		require.NoError(t, err, "%s", token)
		s.requireOnAllPaths(id, strings.TrimSpace(string(token)), secretText, http.StatusOK)
	}
}
