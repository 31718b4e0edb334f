package objectstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials/ec2rolecreds"
	"github.com/aws/aws-sdk-go-v2/credentials/processcreds"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"golang.org/x/time/rate"

	"github.com/dimora/playhead/internal/problem"
)

const (
	credentialLogInterval                       = 10 * time.Second
	credentialsFileVariable, configFileVariable = "AWS_SHARED_CREDENTIALS_FILE", "AWS_CONFIG_FILE"
	// A request reads the profile files only within this rate and burst, because that takes 15% of the CPU time of a small one.
	profileReadsPerSecond, profileReadBurst = 10, 16
)

// selectCredentialProvider returns nil for anonymous requests.
func selectCredentialProvider(loaded aws.Config) (aws.CredentialsProvider, error) {
	// The instance's role is what the SDK selects if nothing else is configured.
	if !aws.IsCredentialsProvider(loaded.Credentials, (*ec2rolecreds.Provider)(nil)) {
		return loaded.Credentials, nil
	} else if err := checkAbsenceIsIntended(); err != nil || !usesInstanceRole() {
		return nil, err
	}
	return loaded.Credentials, nil
}

// listProfileFiles returns the default path of each profile file, by the variable that overrides it.
func listProfileFiles() map[string]string {
	return map[string]string{
		credentialsFileVariable: config.DefaultSharedCredentialsFilename(),
		configFileVariable:      config.DefaultSharedConfigFilename(),
	}
}

// readProfileFiles returns the text of each profile file. An unreadable one counts as empty.
func readProfileFiles() map[string]string {
	texts := listProfileFiles()
	for variable, defaultPath := range texts {
		text, _ := os.ReadFile(cmp.Or(os.Getenv(variable), defaultPath))
		texts[variable] = string(text)
	}
	return texts
}

// checkAbsenceIsIntended fails on the incomplete configurations that the SDK treats as absent.
func checkAbsenceIsIntended() error {
	for _, name := range []string{"AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_PROFILE"} {
		if os.Getenv(name) != "" {
			return fmt.Errorf("%s is set, but gives no complete S3 credentials: unset it for anonymous access", name)
		}
	}
	for name, defaultPath := range listProfileFiles() {
		path := os.Getenv(name)
		if _, err := os.ReadFile(cmp.Or(path, defaultPath)); err != nil && (path != "" || !errors.Is(err, fs.ErrNotExist)) {
			return fmt.Errorf("read the S3 credentials (%s=/dev/null selects none): %w", name, err)
		}
	}
	return nil
}

// credentialAdapter holds a provider of the SDK, which does the caching, and the endpoint for which it is configured.
type credentialAdapter struct {
	logs         rate.Sometimes
	profileReads *rate.Limiter

	mutex sync.Mutex
	// provider is nil for anonymous requests.
	provider     aws.CredentialsProvider
	endpoint     s3Endpoint
	profileTexts map[string]string
}

// refreshProvider loads the configuration again if a profile file has changed, because the SDK reads them only once.
// It keeps the previous one while the files give no credentials or have been emptied, as during a rewrite.
func (a *credentialAdapter) refreshProvider() (aws.CredentialsProvider, s3Endpoint) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if !a.profileReads.Allow() {
		return a.provider, a.endpoint
	}
	texts := readProfileFiles()
	if maps.Equal(texts, a.profileTexts) || texts[configFileVariable] == "" && a.profileTexts[configFileVariable] != "" &&
		texts[credentialsFileVariable] == a.profileTexts[credentialsFileVariable] {
		return a.provider, a.endpoint
	}
	a.profileTexts = texts
	if err := a.reloadLocked(context.Background()); err != nil {
		slog.Warn("the changed AWS profile files are unusable, so the previous settings stay in use", "error", err)
	}
	return a.provider, a.endpoint
}

func (a *credentialAdapter) reloadLocked(ctx context.Context) error {
	loaded, err := loadAWSConfig(ctx)
	if err != nil {
		return fmt.Errorf("load the AWS configuration: %w", err)
	}
	endpoint, endpointErr := parseS3Endpoint(ctx, loaded)
	provider, err := selectCredentialProvider(loaded)
	if err := cmp.Or(endpointErr, err); err != nil {
		return err
	} else if provider == nil && a.provider != nil {
		return errors.New("they give no credentials")
	}
	a.provider, a.endpoint = provider, endpoint
	return nil
}

func (a *credentialAdapter) getEndpoint() s3Endpoint {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.endpoint
}

func (a *credentialAdapter) isAnonymous() bool {
	provider, _ := a.refreshProvider()
	return provider == nil
}

// endpointCredentials is the credentials.Provider of the clients of one endpoint.
type endpointCredentials struct {
	*credentialAdapter
	clientEndpoint s3Endpoint
}

func (endpointCredentials) IsExpired() bool { return true }

func (a endpointCredentials) Retrieve() (credentials.Value, error) {
	return a.RetrieveWithCredContext(&credentials.CredContext{})
}

// RetrieveWithCredContext logs the cause of a failure, because viewers see the error.
func (a endpointCredentials) RetrieveWithCredContext(request *credentials.CredContext) (credentials.Value, error) {
	provider, endpoint := a.refreshProvider()
	if endpoint != a.clientEndpoint {
		return credentials.Value{}, errors.New("the endpoint of the AWS profile has changed") // The next attempt uses the new one.
	}
	if provider == nil {
		return credentials.Value{SignerType: credentials.SignatureAnonymous}, nil
	}
	value, err := provider.Retrieve(cmp.Or(request.Context, context.Background()))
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
