package imports

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/seaweed/importclient"
	"github.com/mosaic-lens/smalti/test/cluster"
)

func TestForwardedFilesStayPrivateAfterTheLossOfTheirImportVolume(t *testing.T) {
	t.Parallel()
	for name, isRebuilt := range map[string]bool{"dropped": false, "unknown after a rebuild": true} {
		t.Run(name, func(t *testing.T) {
			s := startSiteWithServers(t, 6, "--racks=3")
			private, deleted, public := newNeedle(1, 1), newNeedle(1, 2), newNeedle(2, 1)
			s.RunCommand("admin", "collection", "create", "passports", "--private")
			s.startForwarding(private, deleted, public)
			session, err := s.importer.Open(t.Context(), 1, importclient.Options{Owner: "test", Collection: "passports"})
			require.NoError(t, err)
			s.save(session, private, "content")
			s.commit(session, false)
			require.NoError(t, session.Close())
			s.RunCommand("admin", "collection", "create", "passports", "--private")
			s.sealParts(1)
			part, absent := s.lookUpImport(1).Parts[0].Volume, s.VolumeServers[:3]
			s.movePart(part, absent)
			if cluster.Stop(absent...); isRebuilt {
				s.rebuildMetadata()
			}
			if s.declareLoss(); !isRebuilt {
				s.acceptLoss(part)
			}
			s.resumeImport()
			s.requireContent(public, "content")
			s.requireStatus(http.StatusUnauthorized, http.MethodGet, "/"+private.String())
			s.RunCommand("rm", deleted.String()) // Its record creates an import volume.
			s.requireStatus(http.StatusUnauthorized, http.MethodGet, "/"+private.String())
			require.Equal(t, "content", string(s.RunCommand("get", private.String())))
		})
	}
}

func TestVolumeWhoseMapIsLostCanBeImportedAgainAfterTheWaiver(t *testing.T) {
	t.Parallel()
	for name, isRebuilt := range map[string]bool{"dropped": false, "unknown after a rebuild": true} {
		t.Run(name, func(t *testing.T) {
			s := startSiteWithServers(t, 6, "--racks=3")
			absent, present := s.VolumeServers[:3], s.VolumeServers[3:]
			kept, deleted := newNeedle(1, 1), newNeedle(1, 2)
			for index, servers := range [][]*cluster.Node{present, absent} {
				s.importFiles(1, map[fileid.Needle]string{newNeedle(1, uint64(index+1)): "content"})
				s.sealParts(1)
				s.movePart(s.lookUpImport(1).Parts[index].Volume, servers)
			}
			s.requireContent(kept, "content")
			mapPart := s.lookUpImport(1).Parts[1].Volume
			if cluster.Stop(absent...); isRebuilt {
				s.rebuildMetadata()
				s.requireRefusal(http.MethodGet, kept, "--declare-loss")
			}
			if s.declareLoss(); !isRebuilt {
				s.acceptLoss(mapPart)
			} else {
				s.waiveUnconfirmedVolumes()
			}
			s.requireRefusal(http.MethodGet, kept, "accept-loss --imports")
			s.RunCommand("rm", deleted.String())
			s.startForwarding(kept, deleted)
			s.resumeImport()
			s.requireContent(kept, "content")
			s.requireAbsent(deleted)

			s.importFiles(1, map[fileid.Needle]string{kept: "again"})
			s.requireContent(kept, "again")
			s.rebuildMetadata()
			s.declareLoss() // Other volumes still name the three lost servers.
			s.waiveUnconfirmedVolumes()
			s.requireContent(kept, "again")
			s.requireAbsent(deleted)
		})
	}
}
