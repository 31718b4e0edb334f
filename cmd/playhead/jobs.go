package main

import (
	"fmt"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/dimora/playhead/client"
)

func newJobsCommand() *cobra.Command {
	var options jobOptions
	withClient := func(run func(*cobra.Command, *client.Client, []string) error) func(*cobra.Command, []string) error {
		return func(command *cobra.Command, arguments []string) error {
			gateway, err := options.newClient()
			if err != nil {
				return err
			}
			return run(command, gateway, arguments)
		}
	}
	command := &cobra.Command{
		Use: "jobs", Short: "List index and warm jobs, wait for one, or cancel it", Args: cobra.NoArgs,
		RunE: withClient(func(command *cobra.Command, gateway *client.Client, _ []string) error {
			list, err := gateway.ListJobs(command.Context())
			if err != nil {
				return err
			}
			return printDocument(command.OutOrStdout(), list, options.isJSON, func(text *report, list *client.JobList) {
				text.addRow("ID", "KIND", "STATE", "CREATED", "RESULTS", "TITLES", "FIRST TITLE")
				for _, job := range list.Jobs {
					text.addRow(job.ID, job.Kind, job.State, humanize.Time(job.CreatedAt), job.ResultCount, job.TitleCount, job.FirstTitle)
				}
			})
		}),
	}
	wait := &cobra.Command{
		Use: "wait ID", Short: "Report a job as index or warm does. An interrupt leaves it running", Args: cobra.ExactArgs(1),
		RunE: withClient(func(command *cobra.Command, gateway *client.Client, arguments []string) error {
			return options.followJob(command, gateway, arguments[0])
		}),
	}
	var shouldErase bool
	cancel := &cobra.Command{
		Use: "cancel ID", Short: "Stop a job", Args: cobra.ExactArgs(1),
		RunE: withClient(func(command *cobra.Command, gateway *client.Client, arguments []string) error {
			endJob := gateway.CancelJob
			if shouldErase {
				endJob = gateway.EraseJob
			}
			job, err := endJob(command.Context(), arguments[0])
			if err == nil {
				fmt.Fprintf(command.OutOrStdout(), "Job %s is %s. %s\n", job.ID, job.State, summarizeJob(job))
			}
			return err
		}),
	}
	cancel.Flags().BoolVar(&shouldErase, "erase", false, "also delete the job with its results")
	for _, each := range []*cobra.Command{command, wait, cancel} {
		options.addFlags(each.Flags())
	}
	command.Flags().BoolVar(&options.isJSON, "json", false, "print the document of GET /v1/jobs")
	wait.Flags().BoolVar(&options.isJSON, "json", false, resultJSONUsage)
	command.AddCommand(wait, cancel)
	return command
}
