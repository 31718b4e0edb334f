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

const credentialLogInterval = 10 * time.Second

// selectCredentialProvider returns nil for anonymous requests.
func selectCredentialProvider(loaded aws.Config) (aws.CredentialsProvider, error) {
	// The instance's role is what the SDK selects if nothing else is configured.
	if aws.IsCredentialsProvider(loaded.Credentials, (*ec2rolecreds.Provider)(nil)) {
		return nil, checkAnonymousIsIntended()
	}
	return loaded.Credentials, nil
}

// listProfileFiles returns the default path of each profile file, by the variable that overrides it.
func listProfileFiles() map[string]string {
	return map[string]string{
		"AWS_SHARED_CREDENTIALS_FILE": config.DefaultSharedCredentialsFilename(),
		"AWS_CONFIG_FILE":             config.DefaultSharedConfigFilename(),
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

// checkAnonymousIsIntended fails on the incomplete configurations that the SDK treats as absent.
func checkAnonymousIsIntended() error {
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

// credentialAdapter is a credentials.Provider on a provider of the SDK, which does the caching.
type credentialAdapter struct {
	logs rate.Sometimes

	mutex sync.Mutex
	// provider is nil for anonymous requests.
	provider     aws.CredentialsProvider
	profileTexts map[string]string
}

// refreshProvider loads the configuration again if a profile file has changed, because the SDK reads them only once.
// It keeps the previous provider while the files give no credentials, as they do during a rewrite.
func (a *credentialAdapter) refreshProvider() aws.CredentialsProvider {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	texts := readProfileFiles()
	if maps.Equal(texts, a.profileTexts) {
		return a.provider
	}
	a.profileTexts = texts
	var provider aws.CredentialsProvider
	loaded, err := loadAWSConfig(context.Background())
	if err == nil {
		provider, err = selectCredentialProvider(loaded)
	}
	if provider != nil {
		a.provider = provider
	} else {
		slog.Warn("the changed AWS profile files give no credentials, so the previous ones stay in use", "error", err)
	}
	return a.provider
}

func (a *credentialAdapter) isAnonymous() bool { return a.refreshProvider() == nil }

func (*credentialAdapter) IsExpired() bool { return true }

func (a *credentialAdapter) Retrieve() (credentials.Value, error) {
	return a.RetrieveWithCredContext(&credentials.CredContext{})
}

// RetrieveWithCredContext logs the cause of a failure, because viewers see the error.
func (a *credentialAdapter) RetrieveWithCredContext(request *credentials.CredContext) (credentials.Value, error) {
	provider := a.refreshProvider()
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
