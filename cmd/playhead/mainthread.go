package main

import "runtime"

// Linux delivers SIGTERM to the main thread, where it stays pending during a call to a hung mount. So
// only the main goroutine may run on that thread. It leaves the command to another goroutine.
func init() { runtime.LockOSThread() }
