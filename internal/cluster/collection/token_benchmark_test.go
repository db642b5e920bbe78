package collection

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
)

func BenchmarkVerifyReadToken(b *testing.B) {
	for _, keyCount := range []int{1, 20} {
		b.Run(fmt.Sprint(keyCount, " keys"), func(b *testing.B) {
			id, now := fileid.NewSigner(7, make([]byte, fileid.SecretSize)).Sign(1, 1), time.Now()
			keys, tokens := make([]string, keyCount), make([]string, keyCount)
			for index := range keys {
				keys[index] = strings.Repeat(fmt.Sprintf("%02d", index), readKeyLength/2)
				tokens[index] = SignReadToken(keys[index], ReadClaims{ID: id, ExpiresAt: now.Add(time.Hour)})
			}
			b.ReportAllocs()
			for index := 0; b.Loop(); index++ {
				if _, err := VerifyReadToken(keys[index%keyCount], tokens[index%keyCount], now); err != nil {
					require.NoError(b, err)
				}
			}
		})
	}
}
