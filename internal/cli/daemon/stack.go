package daemon

// handlerStackBytes is about the stack that a call of the API uses.
const handlerStackBytes = 12 << 10

// growStack gives its goroutine a stack of handlerStackBytes while that has few frames. The runtime otherwise copies and
// adjusts the deep stack of each call several times. index must be 0; it keeps the compiler from removing the frame.
// See journal/one-writer.md.
//
//go:noinline
func growStack(index int) byte {
	var frame [handlerStackBytes]byte
	return frame[index]
}
