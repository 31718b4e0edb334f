package objectstore

import (
	"cmp"
	"context"
	"errors"
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/feature/ec2/imds"
	"golang.org/x/time/rate"
)

const (
	defaultS3Endpoint = "https://s3.amazonaws.com"
	// globalRegion lets a profile without a region assume a role.
	globalRegion = "aws-global"
	// credentialRenewalMargin keeps temporary credentials from expiring during a request.
	credentialRenewalMargin = time.Minute
)

// s3Endpoint is the server that the AWS environment variables and profile files select.
type s3Endpoint struct {
	host     string
	isSecure bool
	// region is empty if the server must be asked.
	region string
}

// usesInstanceRole reports whether the operator has allowed requests to the instance metadata service. It is off because every
// node without credentials would otherwise send them. Turn it on to use the role of an EC2 instance. See journal/s3-client.md.
func usesInstanceRole() bool {
	return strings.EqualFold(os.Getenv("AWS_EC2_METADATA_DISABLED"), "false")
}

// loadAWSConfig sends no request.
func loadAWSConfig(ctx context.Context) (aws.Config, error) {
	metadataState := imds.ClientDisabled
	if usesInstanceRole() {
		metadataState = imds.ClientEnabled
	}
	return config.LoadDefaultConfig(ctx, config.WithEC2IMDSClientEnableState(metadataState),
		config.WithDefaultRegion(globalRegion),
		config.WithCredentialsCacheOptions(func(cache *aws.CredentialsCacheOptions) { cache.ExpiryWindow = credentialRenewalMargin }))
}

func loadS3Environment(ctx context.Context) (*credentialAdapter, error) {
	adapter := &credentialAdapter{
		profileTexts: readProfileFiles(), logs: rate.Sometimes{Interval: credentialLogInterval},
		profileReads: rate.NewLimiter(profileReadsPerSecond, profileReadBurst),
	}
	return adapter, adapter.reloadLocked(ctx)
}

func parseS3Endpoint(ctx context.Context, loaded aws.Config) (s3Endpoint, error) {
	parsed, err := url.Parse(findS3Endpoint(ctx, loaded))
	if err != nil || (parsed.Scheme != "http" && parsed.Scheme != "https") || parsed.User != nil || len(parsed.Path) > 1 {
		return s3Endpoint{}, errors.New("AWS_ENDPOINT_URL or endpoint_url is not http://HOST[:PORT] or https://HOST[:PORT]")
	}
	region := strings.TrimPrefix(loaded.Region, globalRegion)
	return s3Endpoint{host: parsed.Host, isSecure: parsed.Scheme == "https", region: region}, nil
}

func findS3Endpoint(ctx context.Context, loaded aws.Config) string {
	var profileEndpoint string
	for _, source := range loaded.ConfigSources {
		if profile, isProfile := source.(config.SharedConfig); isProfile {
			profileEndpoint, _, _ = profile.GetServiceBaseEndpoint(ctx, "S3")
		}
	}
	return cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), profileEndpoint,
		aws.ToString(loaded.BaseEndpoint), defaultS3Endpoint)
}
