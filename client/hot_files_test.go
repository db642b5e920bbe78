package client

import (
	"testing"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
)

func TestHotFileIsFoundAmongColdOnes(t *testing.T) {
	var files hotFiles
	hotCount := 0
	for index := range uint32(100_000) {
		if files.recordRequest(fileid.ID{Volume: 1 + index%300, BaseKey: index / 300}) {
			t.Fatalf("cold file %d is hot", index)
		}
		if index%1000 == 0 && files.recordRequest(fileid.ID{Volume: 7, BaseKey: 5000}) {
			hotCount++
		}
	}
	if hotCount < 80 {
		t.Errorf("a file with 0.1%% of the requests is hot in %d of its 100", hotCount)
	}
}
