package cli

import (
	"context"
	"errors"
	"regexp"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/process/config"
	"github.com/mosaic-lens/smalti/internal/seaweed/importclient"
)

var (
	// truncatedIDPattern matches, at the end of a column, an id that has its leading zeros but not 24 digits.
	// Outside a URL, the spelling with a slash can be a numbered path.
	truncatedIDPattern = regexp.MustCompile(`(://\S+?)?((\d+)[,/]00[[:xdigit:]]{6,21})(?:\t|$)`)
	// idPrefixPattern matches the start of an id at the end of a line.
	idPrefixPattern = regexp.MustCompile(`(\d+)` + idSeparatorSyntax + `([[:xdigit:]]{1,23})$`)
	// idContextPattern matches the text before such a start if that is in the first column, or in a URL.
	idContextPattern = regexp.MustCompile(`^\s*$|://\S+/$`)
)

func checkTruncatedIDs(line string, settings *protocol.ImportSettings) error {
	for _, match := range truncatedIDPattern.FindAllStringSubmatch(line, -1) {
		isPath := match[1] == "" && !strings.Contains(match[2], ",")
		if volume, err := strconv.ParseUint(match[3], 10, 32); err == nil && !isPath && !settings.IsReserved(uint32(volume)) {
			return rpc.Errorf(rpc.InvalidArgument, "%s is a truncated file id: expected 24 hex digits", match[2])
		}
	}
	return nil
}

// checkUnterminatedLine is for a last line without a line break, which may have been cut off inside an id of any column.
func (s *fileSet) checkUnterminatedLine(line string) error {
	match := idPrefixPattern.FindStringSubmatch(line)
	if match == nil {
		return nil
	}
	mayBeNumber := len(match[2]) < 3 || match[2][0] != '0' && strings.Trim(match[2], "0123456789") == "" // Such as a day or a size.
	if mayBeNumber && !idContextPattern.MatchString(strings.TrimSuffix(line, match[0])) {
		return nil
	}
	id, err := fileid.ParseAny(match[1] + "," + match[2])
	if err != nil {
		return rpc.Errorf(rpc.InvalidArgument, "the list ends in %s, which may be a truncated file id; end a complete list with a line break", match[0])
	}
	s.shortLastIDs = append(s.shortLastIDs, id)
	return nil
}

// verifyIDs refuses truncated ids. An id may lack its leading zeros, so a truncated one can be the valid spelling of another key.
func (s *fileSet) verifyIDs(ctx context.Context, connection *config.Connection, imports []*protocol.ImportSummary) error {
	store, err := openClient(connection)
	if err != nil {
		return err
	}
	defer store.Close()
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(concurrentMapCount)
	cluster := importclient.New(store)
	for _, summary := range imports {
		if summary.IsSwitched && len(s.needleKeys[summary.Volume]) > 0 {
			group.Go(func() error { return s.verifyCookies(groupCtx, cluster, summary.Volume) })
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for _, id := range s.shortLastIDs {
		if _, err := store.Lookup(ctx, id.String()); errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrInvalid) {
			return rpc.Errorf(rpc.InvalidArgument, "--except: the last id of a list, %s, names no saved file and may be truncated", id)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// verifyCookies fails if the list has the key of a live file with another cookie.
func (s *fileSet) verifyCookies(ctx context.Context, cluster *importclient.Cluster, volume uint32) error {
	snapshot, err := cluster.Load(ctx, volume)
	if err != nil {
		return err
	}
	cookies := map[uint64]uint32{}
	for entry := range snapshot.Entries() {
		if entry.State == importclient.Live {
			cookies[entry.Key] = entry.Cookie
		}
	}
	for index, key := range s.needleKeys[volume] {
		listed := fileid.Needle{Volume: volume, Key: key, Cookie: s.needleCookies[volume][index]}
		if cookie, isLive := cookies[key]; isLive && cookie != listed.Cookie {
			return rpc.Errorf(rpc.InvalidArgument, "--except: the id %s has a wrong cookie, and may be truncated", listed)
		}
	}
	return nil
}
