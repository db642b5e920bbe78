package async

// handlerFrameSize makes the stack 8 KiB, which a read or a delete does not exceed.
const handlerFrameSize = 6 << 10

// StartHandler runs handle in a goroutine whose stack has grown once, while it was empty. Growing
// it on demand adjusts every frame of a deep call (journal/restart-backlog.md).
func StartHandler(handle func()) {
	go func() {
		growStack(0)
		handle()
	}()
}

// growStack takes index only to keep the compiler from removing its frame.
//
//go:noinline
func growStack(index int) byte {
	var frame [handlerFrameSize]byte
	frame[index] = 1
	return frame[handlerFrameSize-1-index]
}
