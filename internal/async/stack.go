package async

// handlerFrameSize makes the stack as large as a request handler of a volume server needs.
const handlerFrameSize = 6 << 10

// Go runs handle in a goroutine whose stack has grown once, while it was empty. Growing
// it on demand adjusts every frame of a deep call (journal/restart-backlog.md).
func Go(handle func()) {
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
