package metadata

import (
	"iter"
	"slices"
	"sync/atomic"
)

const tablePageSize = 1024

// table maps ids that come from a counter to values. Readers take no lock; the
// caller serializes writers. A page is freed with its last value, so ids that
// are no longer in use cost 8 bytes per page.
type table[T any] struct {
	directory atomic.Pointer[[]atomic.Pointer[tablePage[T]]]
}

type tablePage[T any] struct {
	values     [tablePageSize]atomic.Pointer[T]
	valueCount int
}

func (t *table[T]) getPages() []atomic.Pointer[tablePage[T]] {
	if pages := t.directory.Load(); pages != nil {
		return *pages
	}
	return nil
}

// get returns nil if id has no value.
func (t *table[T]) get(id uint32) *T {
	if pages := t.getPages(); int(id/tablePageSize) < len(pages) {
		if page := pages[id/tablePageSize].Load(); page != nil {
			return page.values[id%tablePageSize].Load()
		}
	}
	return nil
}

// set stores value, which must not be nil.
func (t *table[T]) set(id uint32, value *T) {
	pages, pageIndex := t.getPages(), int(id/tablePageSize)
	if pageIndex >= len(pages) {
		grown := slices.Grow(pages, pageIndex+1-len(pages))[:pageIndex+1]
		t.directory.Store(&grown)
		pages = grown
	}
	page := pages[pageIndex].Load()
	if page == nil {
		page = new(tablePage[T])
		pages[pageIndex].Store(page)
	}
	if page.values[id%tablePageSize].Swap(value) == nil {
		page.valueCount++
	}
}

func (t *table[T]) delete(id uint32) {
	if t.get(id) == nil {
		return
	}
	pointer := &t.getPages()[id/tablePageSize]
	page := pointer.Load()
	page.values[id%tablePageSize].Store(nil)
	page.valueCount--
	if page.valueCount == 0 {
		pointer.Store(nil)
	}
}

// all yields the ids and values in ascending order of id.
func (t *table[T]) all() iter.Seq2[uint32, *T] { return t.from(0) }

// from is all, without the ids below firstID.
func (t *table[T]) from(firstID uint32) iter.Seq2[uint32, *T] {
	return func(yield func(uint32, *T) bool) {
		pages := t.getPages()
		for pageIndex := int(firstID / tablePageSize); pageIndex < len(pages); pageIndex++ {
			page := pages[pageIndex].Load()
			if page == nil {
				continue
			}
			for offset := range page.values {
				id, value := uint32(pageIndex*tablePageSize+offset), page.values[offset].Load()
				if value != nil && id >= firstID && !yield(id, value) {
					return
				}
			}
		}
	}
}
