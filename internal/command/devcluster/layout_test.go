package devcluster

import "testing"

func TestCountThreads(t *testing.T) {
	for _, test := range []struct {
		name                             string
		layout                           Layout
		coreCount                        int
		expectedMetadata, expectedVolume int
	}{
		{"few servers", Layout{MetadataNodes: 5, VolumeServers: 3}, 32, 3, 11},
		{"more servers than cores", Layout{MetadataNodes: 5, VolumeServers: 48}, 32, 3, 3},
		{"hundreds of servers", Layout{MetadataNodes: 5, VolumeServers: 600}, 32, 3, 2},
		{"one core", Layout{MetadataNodes: 5, VolumeServers: 3}, 1, 2, 2},
		{"explicit flag", Layout{MetadataNodes: 5, VolumeServers: 6, Threads: 1}, 32, 1, 1},
	} {
		metadata, volume := test.layout.countThreads(test.coreCount)
		if metadata != test.expectedMetadata || volume != test.expectedVolume {
			t.Errorf("%s: countThreads(%d) = %d, %d, expected %d, %d",
				test.name, test.coreCount, metadata, volume, test.expectedMetadata, test.expectedVolume)
		}
	}
}
