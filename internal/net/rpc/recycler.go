package rpc

import (
	"sync"

	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
)

const minRecycledSize = 8 << 10

// Recycler collects the memory of responses, so that a long series of large ones produces no garbage.
// What it holds when it becomes unreachable is garbage collected. The zero value is ready to use.
type Recycler struct {
	mutex   sync.Mutex
	buffers []*bufferpool.Buffer
}

// WithRecycler returns the procedure with responses that are valid until recycler.Recycle.
func (p Procedure[Request, Response]) WithRecycler(recycler *Recycler) Procedure[Request, Response] {
	p.recycler = recycler
	return p
}

// Recycle invalidates the responses of all calls so far, including their strings.
func (r *Recycler) Recycle() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, buffer := range r.buffers {
		buffer.Release()
	}
	r.buffers = r.buffers[:0]
}

func (r *Recycler) add(buffer *bufferpool.Buffer) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.buffers = append(r.buffers, buffer)
}
