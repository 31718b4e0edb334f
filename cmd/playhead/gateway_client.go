package main

import (
	"cmp"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/cli"
	"github.com/dimora/playhead/internal/credential/keyfile"
	"github.com/dimora/playhead/internal/launcher"
)

const (
	defaultGatewayURL = "http://" + defaultGatewayAddress
	tokenVariable     = cli.EnvironmentPrefix + "TOKEN"
	// gatewayRequestTimeout exceeds the 8 s within which a gateway answers or refuses.
	gatewayRequestTimeout = 15 * time.Second
)

var clockPattern = regexp.MustCompile(`^\d{1,9}(:[0-5]\d){0,2}(\.\d+)?$`)

// gatewayClientOptions holds the flags of the operator commands that call a gateway.
type gatewayClientOptions struct {
	gatewayURL, dataDirectory, tokenFile string
}

func (o *gatewayClientOptions) addFlags(flags *pflag.FlagSet) {
	flags.StringVar(&o.gatewayURL, "gateway", "", "URL of any gateway (default "+defaultGatewayURL+")")
	flags.StringVar(&o.dataDirectory, "data-dir", "", "data directory of a running local cluster, instead of --gateway")
	cli.MarkAlternative(flags, "data-dir", "gateway")
	flags.StringVar(&o.tokenFile, "token-file", "", "file that holds an operator token (default: the value of "+tokenVariable+")")
}

func (o *gatewayClientOptions) newClient() (*client.Client, error) {
	if o.gatewayURL == "" && o.dataDirectory != "" {
		cluster, err := launcher.ReadClusterFile(o.dataDirectory)
		if err != nil {
			return nil, err
		}
		o.gatewayURL = cluster.Gateways[0]
	}
	o.gatewayURL = cmp.Or(o.gatewayURL, defaultGatewayURL)
	if parsed, err := url.Parse(o.gatewayURL); err != nil || parsed.Host == "" {
		return nil, fmt.Errorf("--gateway is %q, expected a URL such as %s", o.gatewayURL, defaultGatewayURL)
	}
	operatorToken := strings.TrimSpace(os.Getenv(tokenVariable))
	if o.tokenFile != "" {
		lines, err := keyfile.Parse(o.tokenFile, func(line string) (string, error) { return line, nil })
		if err != nil {
			return nil, fmt.Errorf("--token-file: %w", err)
		}
		operatorToken = lines[0]
	}
	return &client.Client{BaseURL: o.gatewayURL, Token: operatorToken, HTTPClient: &http.Client{Timeout: gatewayRequestTimeout}}, nil
}

// parsePosition parses a media time in seconds, as [H:]M:SS, or as a Go duration.
func parsePosition(text string) (seconds float64, err error) {
	if duration, err := time.ParseDuration(text); err == nil && duration >= 0 {
		return duration.Seconds(), nil
	}
	if !clockPattern.MatchString(text) {
		return 0, fmt.Errorf("position %.40q is not a time such as 612.4, 10:12 or 10m12s", text)
	}
	for field := range strings.SplitSeq(text, ":") {
		value, _ := strconv.ParseFloat(field, 64)
		seconds = 60*seconds + value
	}
	return seconds, nil
}
