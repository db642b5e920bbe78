package archive

// restorePath has the files that lead to one state.
type restorePath struct {
	base     *checkpoint
	segments []pathSegment
}

// pathSegment contributes its commands up to endSequence.
type pathSegment struct {
	segment
	endSequence uint64
}

func (p *restorePath) getLastSequence() uint64 {
	if len(p.segments) == 0 {
		return p.base.sequence
	}
	return p.segments[len(p.segments)-1].endSequence
}

// findPath returns the path to the last state up to maxSequence that follows the last checkpoint, or nil if there is none.
func (h *History) findPath(maxSequence uint64) *restorePath {
	if base := h.findCheckpoint(maxSequence); base != nil {
		return h.extendPath(&restorePath{base: base}, maxSequence)
	}
	for _, s := range h.segments {
		if s.parent == nil || s.firstSequence > maxSequence {
			continue
		}
		if inherited := s.parent.findExactPath(s.firstSequence - 1); inherited != nil {
			return h.extendPath(inherited, maxSequence)
		}
	}
	return nil
}

// findExactPath returns nil unless the archive has all files for sequence.
func (h *History) findExactPath(sequence uint64) *restorePath {
	if path := h.findPath(sequence); path != nil && path.getLastSequence() == sequence {
		return path
	}
	return nil
}

// extendPath appends the segments that continue path without a gap, up to maxSequence.
func (h *History) extendPath(path *restorePath, maxSequence uint64) *restorePath {
	for _, s := range h.segments {
		sequence, endSequence := path.getLastSequence(), min(s.lastSequence, maxSequence)
		if s.firstSequence <= sequence+1 && endSequence > sequence {
			path.segments = append(path.segments, pathSegment{s, endSequence})
		}
	}
	return path
}

// HasPoint reports whether point can be restored.
func (c Catalog) HasPoint(point Point) bool {
	return c.GetHistory(point.HistoryID).findExactPath(point.Sequence) != nil
}
