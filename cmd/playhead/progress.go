package main

import (
	"fmt"
	"os"
	"time"

	"github.com/schollz/progressbar/v3"
)

func newProgressBar(total int64, description string, unit progressbar.Option) *progressbar.ProgressBar {
	return progressbar.NewOptions64(total, unit, progressbar.OptionSetDescription(description),
		progressbar.OptionSetWriter(os.Stderr), progressbar.OptionThrottle(250*time.Millisecond),
		progressbar.OptionSetWidth(20), progressbar.OptionShowCount())
}

// closeProgressBar completes bar only if the operation's result is nil, and returns that result.
func closeProgressBar(bar *progressbar.ProgressBar, result error) error {
	if result == nil {
		_ = bar.Finish()
	}
	_ = bar.Exit()
	fmt.Fprintln(os.Stderr)
	return result
}
