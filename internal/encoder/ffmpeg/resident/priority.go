package resident

import "syscall"

// Priority is a niceness from 0 to 19.
type Priority int

// Apply lowers the priority of a thread and of those that it then starts. threadID 0 is the calling thread.
func (p Priority) Apply(threadID int) {
	_ = syscall.Setpriority(syscall.PRIO_PROCESS, threadID, int(p)) // Fails if the priority is already lower.
}
