package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInventoryIsReadAsUsersSaveIt(t *testing.T) {
	for name, text := range map[string]string{
		"lines":         "v1:8080\n10.0.0.2:8080\n[fd00::3]:8080\n",
		"Windows":       "\uFEFFv1:8080\r\n\r\n10.0.0.2:8080 \r\n[fd00::3]:8080",
		"bare CR":       "v1:8080\r10.0.0.2:8080\r[fd00::3]:8080\r",
		"one line":      "v1:8080, 10.0.0.2:8080;[fd00::3]:8080",
		"YAML":          "servers: [v1:8080, 10.0.0.2:8080, [fd00::3]:8080]",
		"comments":      "# rack 1\nv1:8080 # replaces v0:8080\n10.0.0.2:8080\n[fd00::3]:8080\n",
		"URLs":          "https://v1:8080/\nhttp://10.0.0.2:8080\nhttp://[fd00::3]:8080\n",
		"JSON":          "[\n\"v1:8080\",\n\"10.0.0.2:8080\",\n\"[fd00::3]:8080\"\n]\n",
		"a spreadsheet": "Site 1\nRack;Address;Checked\nr1;\"v1:8080\";12:30\nr2;10.0.0.2:8080;2027-01-09T12:30\n;;\nr3;[fd00::3]:8080;\n",
	} {
		addresses, err := parseInventory(strings.NewReader(text))
		require.NoError(t, err, name)
		require.Equal(t, []string{"v1:8080", "10.0.0.2:8080", "[fd00::3]:8080"}, addresses, name)
	}
}

func TestHostNameMayStartWithDigits(t *testing.T) {
	require.Equal(t, []string{"10-0-0-2.pod:8080"}, extractServerAddresses("10-0-0-2.pod:8080"))
}

func TestInventoryThatMayOmitAServerIsRefused(t *testing.T) {
	for text, expected := range map[string]string{
		"": "empty", "address\n": "empty", "v1\nv2:8080\n": "line 1", "server-1\nv2:8080\n": "line 1", "v1:8080\nv2 8080\n": "line 2",
		strings.Repeat("\n", maxInventoryBytes) + "v1:8080": "exceeds",
	} {
		_, err := parseInventory(strings.NewReader(text))
		require.ErrorContains(t, err, expected)
	}
}

func FuzzParseInventory(f *testing.F) {
	f.Add("address,rack\nv1:8080,r1\nhttp://[::1]:80/ # comment\n")
	f.Fuzz(func(t *testing.T, text string) {
		addresses, err := parseInventory(strings.NewReader(text))
		if err != nil {
			return
		}
		repeated, err := parseInventory(strings.NewReader(strings.Join(addresses, "\n")))
		require.NoError(t, err)
		require.Equal(t, addresses, repeated)
	})
}
