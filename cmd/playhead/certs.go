package main

import (
	"fmt"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/dimora/playhead/internal/credential/pki"
)

const maxCertificateDays = 3650

func newCertsCommand() *cobra.Command {
	var lifetimeDays uint16
	command := &cobra.Command{
		Use:   "certs DIR [NAME...]",
		Short: "Set up or renew mutual TLS between nodes",
		Long: `Create a certificate authority in DIR, unless it has one, and issue a certificate
in DIR/NAME for each NAME (default "node"). Copy DIR/NAME to any number of
machines and pass it as --tls-dir. Keep DIR/ca.key off those machines.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if lifetimeDays < 1 || lifetimeDays > maxCertificateDays {
				return fmt.Errorf("--days is %d, expected 1 to %d", lifetimeDays, maxCertificateDays)
			}
			directory, names := arguments[0], arguments[1:]
			if len(names) == 0 {
				names = []string{"node"}
			}
			lifetime := time.Duration(lifetimeDays) * 24 * time.Hour
			for _, name := range names {
				if err := pki.Issue(command.Context(), directory, name, lifetime); err != nil {
					return err
				}
				_, _ = fmt.Fprintf(command.OutOrStdout(), "--tls-dir %s is valid until %s\n",
					filepath.Join(directory, name), time.Now().Add(lifetime).Format(time.DateOnly))
				if added, _ := pki.ListAddedAuthorities(directory, name); len(added) > 0 { // Issue has just read the same files.
					command.PrintErrf("%s also trusts another authority, until you remove it from that file.\n",
						filepath.Join(directory, name, "ca.crt"))
				}
			}
			return nil
		},
	}
	command.Flags().Uint16Var(&lifetimeDays, "days", 1825, "lifetime of the node certificates")
	return command
}
