package objectstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials/ec2rolecreds"
	"github.com/aws/aws-sdk-go-v2/credentials/processcreds"
	"github.com/aws/aws-sdk-go-v2/feature/ec2/imds"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"golang.org/x/time/rate"

	"github.com/dimora/playhead/internal/problem"
)

const (
	defaultS3Endpoint = "https://s3.amazonaws.com"
	// globalRegion lets a profile without a region assume a role.
	globalRegion = "aws-global"
	// credentialRenewalMargin keeps temporary credentials from expiring during a request.
	credentialRenewalMargin = time.Minute
	credentialLogInterval   = 10 * time.Second
)

// s3Environment is what the AWS environment variables and profile files select.
type s3Environment struct {
	endpoint *url.URL
	// region is empty if the server must be asked.
	region string
	// credentials is nil for anonymous requests.
	credentials *credentials.Credentials
}

// loadS3Environment sends no request. Its credentials never come from an instance metadata service.
func loadS3Environment(ctx context.Context) (s3Environment, error) {
	loaded, err := config.LoadDefaultConfig(ctx, config.WithEC2IMDSClientEnableState(imds.ClientDisabled),
		config.WithDefaultRegion(globalRegion),
		config.WithCredentialsCacheOptions(func(cache *aws.CredentialsCacheOptions) { cache.ExpiryWindow = credentialRenewalMargin }))
	if err != nil {
		return s3Environment{}, fmt.Errorf("load the AWS configuration: %w", err)
	}
	endpoint, err := url.Parse(findS3Endpoint(ctx, loaded))
	if err != nil || (endpoint.Scheme != "http" && endpoint.Scheme != "https") || endpoint.User != nil || len(endpoint.Path) > 1 {
		return s3Environment{}, errors.New("AWS_ENDPOINT_URL or endpoint_url is not http://HOST[:PORT] or https://HOST[:PORT]")
	}
	environment := s3Environment{endpoint: endpoint, region: strings.TrimPrefix(loaded.Region, globalRegion)}
	// The instance's role is what the SDK selects if nothing else is configured.
	if aws.IsCredentialsProvider(loaded.Credentials, (*ec2rolecreds.Provider)(nil)) {
		return environment, checkAnonymousIsIntended()
	}
	adapter := &credentialAdapter{provider: loaded.Credentials, logs: rate.Sometimes{Interval: credentialLogInterval}}
	environment.credentials = credentials.New(adapter)
	return environment, nil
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

// checkAnonymousIsIntended fails on the incomplete configurations that the SDK treats as absent.
func checkAnonymousIsIntended() error {
	for _, name := range []string{"AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_PROFILE"} {
		if os.Getenv(name) != "" {
			return fmt.Errorf("%s is set, but gives no complete S3 credentials: unset it for anonymous access", name)
		}
	}
	for name, defaultPath := range map[string]string{
		"AWS_SHARED_CREDENTIALS_FILE": config.DefaultSharedCredentialsFilename(),
		"AWS_CONFIG_FILE":             config.DefaultSharedConfigFilename(),
	} {
		path := os.Getenv(name)
		if _, err := os.ReadFile(cmp.Or(path, defaultPath)); err != nil && (path != "" || !errors.Is(err, fs.ErrNotExist)) {
			return fmt.Errorf("read the S3 credentials (%s=/dev/null selects none): %w", name, err)
		}
	}
	return nil
}

// credentialAdapter is a credentials.Provider on a provider of the SDK, which does the caching.
type credentialAdapter struct {
	provider aws.CredentialsProvider
	logs     rate.Sometimes
}

func (*credentialAdapter) IsExpired() bool { return true }

func (a *credentialAdapter) Retrieve() (credentials.Value, error) {
	return a.RetrieveWithCredContext(&credentials.CredContext{})
}

// RetrieveWithCredContext logs the cause of a failure, because viewers see the error.
func (a *credentialAdapter) RetrieveWithCredContext(request *credentials.CredContext) (credentials.Value, error) {
	value, err := a.provider.Retrieve(cmp.Or(request.Context, context.Background()))
	if _, isCancelled := errors.AsType[*aws.RequestCanceledError](err); isCancelled {
		return credentials.Value{}, err
	} else if _, isProcess := errors.AsType[*processcreds.ProviderError](err); isProcess {
		err = errors.New("credential_process failed or printed no valid credentials") // The SDK's error quotes the output.
	}
	if err != nil {
		a.logs.Do(func() { slog.Error("cannot get the S3 credentials", "error", err) })
		return credentials.Value{}, problem.Errorf(problem.SourceUnavailable, "cannot get the S3 credentials: the log has the cause")
	}
	return credentials.Value{
		AccessKeyID: value.AccessKeyID, SecretAccessKey: value.SecretAccessKey, SessionToken: value.SessionToken,
		SignerType: credentials.SignatureV4,
	}, nil
}
