package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/time/rate"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/wait"
)

const (
	jobHelp = `TITLE is an ID or a path within the source. DIRECTORY selects every media file below
it, and "." the whole source. The cluster runs the job, also through restarts.
An interrupt cancels it. With --detach, "playhead jobs" follows or cancels it.`
	resultJSONUsage = "print a JSON line for each title"
	jobPollInterval = 250 * time.Millisecond
	// jobRetryTimeout is the time for which a command waits for a gateway that has stopped answering.
	jobRetryTimeout = 5 * time.Minute
	cancelTimeout   = 5 * time.Second
)

// jobOptions holds the flags of the commands that create or follow a job.
type jobOptions struct {
	gatewayClientOptions
	parser               titleParser
	request              client.JobRequest
	isJSON, shouldDetach bool
	// hasAnswered is false until a gateway responds. Before that its URL may be wrong, so no call is retried.
	hasAnswered bool
	notices     rate.Sometimes
}

func (o *jobOptions) addSubmissionFlags(flags *pflag.FlagSet) {
	o.addFlags(flags)
	o.parser.addFlags(flags)
	flags.StringArrayVar(&o.request.Exclude, "exclude", nil,
		"path or pattern within the source that a directory omits, such as an empty directory; repeatable")
	flags.BoolVar(&o.isJSON, "json", false, resultJSONUsage)
	flags.BoolVar(&o.shouldDetach, "detach", false, "print the job's ID and exit at once")
}

// runJob creates the job for arguments, and follows it.
func (o *jobOptions) runJob(command *cobra.Command, arguments []string) error {
	ctx := command.Context()
	gateway, err := o.newClient()
	if err != nil {
		return err
	}
	isRoot := func(argument string) bool { return argument == "." || argument == "./" }
	named := slices.DeleteFunc(slices.Clone(arguments), isRoot)
	if o.request.Titles, err = o.parser.parseTitles(named, newSourceLookup(ctx, gateway)); err != nil {
		return err
	} else if len(named) < len(arguments) {
		o.request.Titles = append(o.request.Titles, client.RootDirectory)
	}
	if o.request.Kind == client.JobWarm {
		if err := requireTitles(ctx, gateway, o.request.Titles); err != nil {
			return err
		}
	}
	o.request.ID = client.GenerateJobID()
	job, err := retryJobCall(command, o, func() (*client.Job, error) { return gateway.CreateJob(ctx, o.request) })
	switch {
	case err == nil && o.shouldDetach && o.isJSON:
		return json.NewEncoder(command.OutOrStdout()).Encode(job)
	case err == nil && o.shouldDetach:
		_, err = fmt.Fprintln(command.OutOrStdout(), job.ID)
		return err
	case err == nil:
		command.PrintErrf("Job %s\n", job.ID)
		err = o.followJob(command, gateway, job.ID)
	}
	if err != nil && ctx.Err() != nil {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cancelTimeout)
		defer cancel()
		if _, cancelErr := gateway.CancelJob(ctx, o.request.ID); cancelErr != nil {
			return fmt.Errorf("job %s may still run, so repeat `playhead jobs cancel %[1]s`: %w", o.request.ID, cancelErr)
		}
	}
	return err
}

// retryJobCall waits for a busy cluster, and for a gateway's restart.
func retryJobCall[Result any](command *cobra.Command, o *jobOptions, call func() (Result, error)) (Result, error) {
	for startedAt := time.Now(); ; {
		result, err := call()
		refusal, isRefusal := errors.AsType[*client.Problem](err)
		o.hasAnswered = o.hasAnswered || err == nil || isRefusal
		if err == nil || !o.hasAnswered || isRefusal && !refusal.IsRetryable() || time.Since(startedAt) > jobRetryTimeout ||
			wait.Sleep(command.Context(), jobPollInterval) != nil {
			return result, err
		}
		o.notices.Interval = logProgressInterval
		o.notices.Do(func() { command.PrintErrln("retrying:", err) })
	}
}

// followJob prints the progress and all results of job id. It succeeds only if the job finishes with a success for every title.
func (o *jobOptions) followJob(command *cobra.Command, gateway *client.Client, id string) error {
	ctx, bar := command.Context(), (*progressbar.ProgressBar)(nil)
	for cursor, printedCount, successCount := "", 0, 0; ; {
		page, err := retryJobCall(command, o, func() (*client.JobPage, error) { return gateway.GetJob(ctx, id, cursor) })
		if err != nil && bar == nil {
			return err
		} else if err != nil {
			return closeProgressBar(bar, fmt.Errorf("%w; `playhead jobs wait %s` reports the job again", err, id))
		}
		bar = updateJobBar(bar, &page.Job)
		for _, result := range page.Results {
			if printedCount++; result.IsSuccess() {
				successCount++
			}
			if err := o.printResult(command, bar, result); err != nil {
				return closeProgressBar(bar, err)
			}
		}
		if cursor = page.NextCursor; cursor == "" {
			defer command.PrintErrln(summarizeJob(&page.Job))
			return closeProgressBar(bar, checkJob(&page.Job, successCount))
		} else if printedCount >= page.ResultCount {
			_ = wait.Sleep(ctx, jobPollInterval) // The next call reports an interrupt.
		}
	}
}

// checkJob takes an ended job, of whose results successCount were successes.
func checkJob(job *client.Job, successCount int) error {
	// A restore of the store reorders the results, so the job's own count must agree.
	successCount = min(successCount, job.StatusCounts[client.ResultOK]+job.StatusCounts[client.ResultSkipped])
	switch {
	case job.State != client.JobFinished:
		return fmt.Errorf("job %s is %s", job.ID, job.State)
	case successCount != job.TitleCount:
		return fmt.Errorf("%d of %d titles are not ok", job.TitleCount-successCount, job.TitleCount)
	case successCount == 0:
		return errors.New("the directories hold no title that --exclude leaves")
	}
	return nil
}

func (o *jobOptions) printResult(command *cobra.Command, bar *progressbar.ProgressBar, result client.JobResult) (err error) {
	if o.isJSON {
		_ = bar.Clear()
		err = json.NewEncoder(command.OutOrStdout()).Encode(result)
	} else if !result.IsSuccess() {
		_ = bar.Clear()
		command.PrintErrf("%q: %s: %s\n", result.Name, result.Status, strings.Map(replaceControl, result.Detail))
	}
	return err
}

// replaceControl keeps the text of a source from controlling a terminal.
func replaceControl(char rune) rune {
	if unicode.IsControl(char) {
		return ' '
	}
	return char
}

// updateJobBar creates bar if it is nil. That of a warm job counts the segments of the titles started so far.
func updateJobBar(bar *progressbar.ProgressBar, job *client.Job) *progressbar.ProgressBar {
	description, unit, count, total := "indexing", "titles", job.ResultCount, job.TitleCount
	if job.Kind == client.JobWarm {
		description, unit = fmt.Sprintf("warming, %d of %d titles done", count, total), "segments"
		count, total = job.ReadySegmentCount, job.SegmentCount
	}
	if job.Detail != "" {
		description = "waiting: " + job.Detail
	} else if !job.IsListed {
		description += ", still listing"
	}
	// A bar that has reached its maximum shows no further change.
	if job.State == client.JobRunning || total == 0 {
		total = max(total, count+1)
	}
	if bar == nil {
		bar = newProgressBar(int64(total), description, progressbar.OptionSetItsString(unit))
	} else if bar.GetMax() != total {
		bar.ChangeMax(total)
	}
	bar.Describe(description)
	_ = bar.Set(count)
	return bar
}

func summarizeJob(job *client.Job) string {
	counts := []string{fmt.Sprintf("%d ok", job.StatusCounts[client.ResultOK])}
	for _, status := range []string{client.ResultSkipped, client.ResultDamaged, client.ResultUnsupported, client.ResultFailed} {
		if count := job.StatusCounts[status]; count > 0 {
			counts = append(counts, fmt.Sprintf("%d %s", count, status))
		}
	}
	return "Titles: " + strings.Join(counts, ", ") + "."
}
