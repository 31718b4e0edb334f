package objectstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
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

// s3Environment is what the AWS environment variables and profile files select.
type s3Environment struct {
	endpoint *url.URL
	// region is empty if the server must be asked.
	region      string
	credentials *credentialAdapter
}

// loadAWSConfig sends no request. Its credentials never come from an instance metadata service.
func loadAWSConfig(ctx context.Context) (aws.Config, error) {
	return config.LoadDefaultConfig(ctx, config.WithEC2IMDSClientEnableState(imds.ClientDisabled),
		config.WithDefaultRegion(globalRegion),
		config.WithCredentialsCacheOptions(func(cache *aws.CredentialsCacheOptions) { cache.ExpiryWindow = credentialRenewalMargin }))
}

func loadS3Environment(ctx context.Context) (s3Environment, error) {
	adapter := &credentialAdapter{profileTexts: readProfileFiles(), logs: rate.Sometimes{Interval: credentialLogInterval}}
	loaded, err := loadAWSConfig(ctx)
	if err != nil {
		return s3Environment{}, fmt.Errorf("load the AWS configuration: %w", err)
	}
	endpoint, err := url.Parse(findS3Endpoint(ctx, loaded))
	if err != nil || (endpoint.Scheme != "http" && endpoint.Scheme != "https") || endpoint.User != nil || len(endpoint.Path) > 1 {
		return s3Environment{}, errors.New("AWS_ENDPOINT_URL or endpoint_url is not http://HOST[:PORT] or https://HOST[:PORT]")
	}
	adapter.provider, err = selectCredentialProvider(loaded)
	return s3Environment{endpoint: endpoint, region: strings.TrimPrefix(loaded.Region, globalRegion), credentials: adapter}, err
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
