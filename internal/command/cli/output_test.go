package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestQuoteMessageEscapesOnlyUnprintableText(t *testing.T) {
	for message, expected := range map[string]string{
		`run "smalti admin finalize"`: `run "smalti admin finalize"`,
		"two\nlines":                  `"two\nlines"`,
		"\x1b[2J":                     `"\x1b[2J"`,
		"\x9b2J":                      `"\x9b2J"`,
	} {
		require.Equal(t, expected, quoteMessage(message))
	}
}
