//go:build libav

package main

// While a goroutine is in long library calls, the runtime's monitor thread sleeps for 20 µs at a time, and
// on one core each wake-up interrupts the encode. That thread inherits the timer slack that is set before the runtime starts.

// #include <sys/prctl.h>
// __attribute__((constructor)) static void set_timer_slack(void) { prctl(PR_SET_TIMERSLACK, 50 * 1000 * 1000L); }
import "C"
