package main

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/dimora/playhead/internal/credential/token"
	"github.com/dimora/playhead/internal/gateway"
	"github.com/dimora/playhead/internal/gateway/health"
	"github.com/dimora/playhead/internal/memory"
	"github.com/dimora/playhead/internal/node"
	"github.com/dimora/playhead/internal/worker/workerclient"
)

const (
	// cacheLimitDivisor is the memory limit over the largest default size of a cache.
	cacheLimitDivisor = 4
)

func newGatewayCommand() *cobra.Command {
	var content contentFlags
	var encryptsDelivery bool
	config := gateway.Config{Monitor: &health.Monitor{}}
	command := &cobra.Command{
		Use: "gateway", Short: "Run a node that serves playlists, segments and the demand API", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := content.validate(); err != nil {
				return err
			} else if config.WorkerSubsetSize == 0 {
				return errors.New("--worker-subset-size is 0, expected at least 1; 65535 selects all workers")
			}
			config.Schedulers, config.Profile = content.schedulers, content.encoder.Profile()
			return node.Run(command.Context(), "gateway", content.node, func(ctx context.Context, self *node.Node) (err error) {
				if config.Catalog, err = content.openCatalog(self); err != nil {
					return err
				}
				if config.Store, err = content.openStore(self); err != nil {
					return err
				}
				defer config.Store.Close()
				if content.segmentKeys != nil {
					config.Unsealer, config.Sealer = content.segmentKeys, content.segmentKeys
				}
				if encryptsDelivery && content.segmentKeys == nil {
					return errors.New("--encrypt-delivery requires --segment-keys")
				} else if encryptsDelivery {
					config.DeliveryKeys = content.segmentKeys
				}
				return content.runDuringKeyCheck(ctx, config.Store, config.Monitor.SetLostKeys, func(ctx context.Context) error {
					return gateway.Run(ctx, self, config)
				})
			})
		},
	}
	flags := command.Flags()
	content.addFlags(flags)
	flags.StringVar(&config.Listen, "listen", defaultGatewayAddress, "address of the viewer API and the web pages")
	flags.Uint64Var(&config.CacheBytes, "cache-bytes", computeDefaultCacheBytes(1),
		"size of a gateway's segment cache; the default is a quarter of the memory limit or of the machine's memory")
	flags.BoolVar(&config.SharesCache, "share-cache", true, "read ready segments through the caches of the other gateways")
	flags.StringVar(&config.PeerListen, "peer-listen", "", "address for the other gateways (default: a free port)")
	flags.Uint16Var(&config.WorkerSubsetSize, "worker-subset-size", workerclient.DefaultSubsetSize,
		"least number of workers to which this gateway sends remuxes; set it equally on all gateways")
	flags.StringVar(&config.Tokens.KeysPath, "token-keys", "", "file of the keys that verify tokens; makes tokens required")
	flags.StringVar(&config.Tokens.Provider.KeySetURL, "token-jwks", "", "URL of an identity provider's keys; makes tokens required")
	flags.StringVar(&config.Tokens.Provider.Issuer, "token-issuer", "", `"iss" claim of that provider's tokens`)
	flags.StringVar(&config.Tokens.Provider.Audience, "token-audience", token.Audience, `"aud" claim of that provider's tokens`)
	flags.StringVar(&config.Tokens.RevocationsPath, "revoked-tokens", "", `file of "sub VALUE" and "jti VALUE" lines to refuse`)
	flags.StringSliceVar(&config.Tokens.PublicDirectories, "public-directories", nil, "directories whose titles need no token")
	// It lets any CDN hold protected titles. It is off because it costs CPU time for each byte: see journal/encrypted-delivery.md.
	flags.BoolVar(&encryptsDelivery, "encrypt-delivery", false, "serve HLS AES-128, whose segments any shared cache may hold")
	flags.StringSliceVar(&config.CORSOrigins, "cors-origins", nil, "other origins whose pages may call the API, or * for all")
	flags.StringSliceVar(&config.TrustedProxies, "trusted-proxies", nil,
		"addresses or networks of the proxies whose X-Forwarded-For header names the client")
	flags.BoolVar(&config.RequiresIndex, "require-index", false, "index a title at its first play, and make its viewers wait")
	flags.StringVar(&config.AccessLogPath, "access-log", "", "file that gets a JSON line for each request, or - for standard output")
	cobra.CheckErr(cobra.MarkFlagFilename(flags, "access-log"))
	cobra.CheckErr(cobra.MarkFlagFilename(flags, "token-keys"))
	cobra.CheckErr(cobra.MarkFlagFilename(flags, "revoked-tokens"))
	return command
}

// computeDefaultCacheBytes returns the cache size of a gateway that is one of nodeCount nodes under one memory limit.
func computeDefaultCacheBytes(nodeCount int) uint64 {
	return max(memory.ReadCapacity()/cacheLimitDivisor/uint64(nodeCount), gateway.MinCacheBytes)
}
