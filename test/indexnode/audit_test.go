package indexnode

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/index/indexrpc"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

func (f objectFiles) VisitFiles(_ context.Context, visit func(fileid.ID)) (isComplete bool, _ error) {
	faults := f.storage.getFaults()
	for _, key := range faults.orphanKeys {
		visit(fileid.ID{Volume: 2, BaseKey: key, BatchCount: 1, MAC: 1})
	}
	return !faults.isListingIncomplete, nil
}

func (objectFiles) VisitUnreadableFiles(context.Context, func(fileid.ID)) (isFinal bool, _ error) {
	return true, nil
}

func TestAuditDeletesOnlyTheReportedOrphans(t *testing.T) {
	runArchivedSimulation(t, func(t *testing.T, s *archivedSimulation) {
		loader := s.client.openSession(t)
		runAudit := func(faults storageFaults, confirmation string) (*indexrpc.AuditResponse, error) {
			s.storage.setFaults(faults)
			return callWithRetries(t.Context(), s.client.selectNode(0), indexrpc.Audit, &indexrpc.AuditRequest{OrphanConfirmation: confirmation})
		}
		loadRows := func(isLast bool) {
			_, err := loader.submitBatch(t.Context(), &schema.Operation{Kind: &schema.Operation_LoadRows{LoadRows: &schema.LoadRows{LoadId: 1, IsLast: isLast}}})
			require.NoError(t, err)
		}
		reported := storageFaults{orphanKeys: []uint32{1, 2}}
		report, err := runAudit(reported, "")
		require.NoError(t, err)

		_, err = runAudit(storageFaults{orphanKeys: []uint32{1, 3}}, report.OrphanConfirmation)
		require.ErrorContains(t, err, "nothing was deleted")
		_, err = runAudit(storageFaults{orphanKeys: reported.orphanKeys, isListingIncomplete: true}, report.OrphanConfirmation)
		require.ErrorContains(t, err, "nothing was deleted")
		loadRows(false)
		_, err = runAudit(reported, report.OrphanConfirmation)
		require.ErrorContains(t, err, "has not loaded all names")
		require.Zero(t, s.storage.countDeletedFiles())

		loadRows(true)
		_, err = runAudit(reported, report.OrphanConfirmation)
		require.NoError(t, err)
		require.Equal(t, 2, s.storage.countDeletedFiles())
	})
}
