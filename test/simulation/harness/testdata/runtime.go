// BuildDeterministic adds this file to the runtime, and inserts the calls of its functions. It needs GOMAXPROCS=1.

package runtime

import (
	"internal/runtime/math"
	"unsafe"
)

var (
	bubbleRandomState uint64
	channelCount      uintptr
)

// SeedBubble decides the order of goroutines, timers, select cases and maps, and the values of math/rand.
func SeedBubble(seed uint64) { bubbleRandomState = seed * 0x9e3779b97f4a7c15 }

func drawInBubble() uint64 {
	bubbleRandomState += 0xa0761d6478bd642f
	high, low := math.Mul64(bubbleRandomState, bubbleRandomState^0xe7037ed1a0b428db)
	return high ^ low
}

// bubbleQueue has the runnable goroutines of the bubble. None of them starts until current has blocked durably,
// so the collector and the goroutines outside the bubble, which follow real time, cannot change their order.
var bubbleQueue struct {
	current    guintptr
	head, tail uint32
	ring       [bubbleQueueSize]guintptr
}

const bubbleQueueSize = 1 << 18

func recordBubbleStatus(gp *g, status uint32, isRunning bool) {
	if status == _Grunning {
		bubbleQueue.current.set(gp)
	} else if !isRunning && bubbleQueue.current.ptr() == gp {
		bubbleQueue.current = 0
	}
}

func enqueueInBubble(gp *g) bool {
	queue := &bubbleQueue
	if gp.bubble == nil || queue.current.ptr() == gp {
		return false
	}
	if queue.tail-queue.head == bubbleQueueSize {
		throw("the bubble has more than bubbleQueueSize runnable goroutines")
	}
	queue.ring[queue.tail%bubbleQueueSize].set(gp)
	queue.tail++
	return true
}

// dequeueInBubble returns the oldest runnable goroutine or, one time in eight, a random one.
func dequeueInBubble() *g {
	for queue := &bubbleQueue; queue.current == 0 && queue.head != queue.tail; {
		first := &queue.ring[queue.head%bubbleQueueSize]
		// The root goroutine also wakes, alone, for stopped timers. Their number depends on addresses, so that must draw nothing.
		if length := queue.tail - queue.head; length > 1 && drawInBubble()%8 == 0 {
			other := &queue.ring[(queue.head+uint32(drawInBubble())%length)%bubbleQueueSize]
			*first, *other = *other, *first
		}
		gp := first.ptr()
		if queue.head++; queue.head == queue.tail {
			queue.head, queue.tail = 0, 0
		}
		if gp.process == nil || !gp.process.isPaused {
			return gp
		}
		gp.process.suspended.pushBack(gp)
		gp.bubble.incActive()
		gp.bubble.running--
		gp.bubble.decActive()
	}
	return nil
}

func yieldInBubble(gp *g) {
	casgstatus(gp, _Grunning, _Grunnable)
	dropg()
	bubbleQueue.current = 0
	enqueueInBubble(gp)
	schedule()
}

// SimulatedProcess is harness.Process.
type SimulatedProcess struct {
	isPaused                    bool
	suspended                   gQueue // Runnable, but not counted in synctestBubble.running.
	wallOffset, monotonicOffset int64
}

func NewSimulatedProcess() *SimulatedProcess {
	return &SimulatedProcess{monotonicOffset: int64(drawInBubble() % 60e9)}
}

func (p *SimulatedProcess) Enter() { getg().process = p }

func (p *SimulatedProcess) SetClockOffset(nanoseconds int64) { p.wallOffset = nanoseconds }

func (p *SimulatedProcess) ShiftMonotonicClock(nanoseconds int64) { p.monotonicOffset += nanoseconds }

func (p *SimulatedProcess) SetPaused(isPaused bool) {
	p.isPaused = isPaused
	for !isPaused && !p.suspended.empty() {
		gp := p.suspended.pop()
		gp.bubble.running++
		enqueueInBubble(gp)
	}
}

// readClocks has a monotonic reading, unlike synctest's clock, so that a step of the wall clock changes no duration.
func (p *SimulatedProcess) readClocks(now int64) (seconds int64, nanoseconds int32, monotonic int64) {
	wall, monotonic := now, now
	if p != nil {
		wall, monotonic = now+p.wallOffset, now+p.monotonicOffset
	}
	return wall / 1e9, int32(wall % 1e9), monotonic
}

func GetBubbleUnixNano() int64 { return getg().bubble.now }

// Addresses vary between runs, and would decide the order of a map whose keys are pointers, such as a
// context's children. So a heap object is hashed by a random identity, which it gets at its first use as a key.
type objectIdentity struct{ address, identity uintptr }

// identityTableBits bounds the objects that become keys between two collections. One seed in about 1,500 exceeded 18.
const identityTableBits = 20

var (
	identityTables      [2][1 << identityTableBits]objectIdentity
	activeIdentityTable int
	identityCount       int
)

func findIdentity(address uintptr) *objectIdentity {
	table := &identityTables[activeIdentityTable]
	index := address * 0x9e3779b97f4a7c15 >> (64 - identityTableBits)
	for table[index].address != 0 && table[index].address != address {
		index = (index + 1) % uintptr(len(table))
	}
	return &table[index]
}

func replaceAddress(value uintptr) uintptr {
	if spanOfHeap(value) == nil {
		return value
	}
	entry := findIdentity(value)
	if entry.address == 0 {
		if identityCount++; identityCount == 1<<identityTableBits {
			throw("more pointers are map keys than identityTableBits allows")
		}
		*entry = objectIdentity{value, uintptr(rand())}
	}
	return entry.identity
}

// removeDeadIdentities runs between the mark and the sweep of a collection, before any address is reused.
func removeDeadIdentities() {
	previous := &identityTables[activeIdentityTable]
	activeIdentityTable, identityCount = 1-activeIdentityTable, 0
	for _, entry := range previous {
		if entry.address != 0 && spanOfHeap(entry.address) != nil && markBitsForAddr(entry.address).isMarked() {
			*findIdentity(entry.address) = entry
			identityCount++
		}
	}
	clear(previous[:])
}

func readHashedWord(pointer unsafe.Pointer) uintptr {
	thread := acquirem() // A collection would switch the tables.
	word := replaceAddress(r8(pointer))
	releasem(thread)
	return word
}
