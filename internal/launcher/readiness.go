package launcher

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/dimora/playhead/internal/wait"
)

const readinessPollInterval = 20 * time.Millisecond

// WaitUntilReady polls the node's readiness endpoint. Once ctx is done, it
// returns the last reason for which the node was not ready.
func (n Node) WaitUntilReady(ctx context.Context) error {
	client := &http.Client{Timeout: time.Second, Transport: &http.Transport{DisableKeepAlives: true}}
	for {
		err := n.checkReadiness(client)
		if err == nil {
			return nil
		}
		if wait.Sleep(ctx, readinessPollInterval) != nil {
			return fmt.Errorf("%s is not ready: %w", n.Name, err)
		}
	}
}

func (n Node) checkReadiness(client *http.Client) error {
	response, err := client.Get(strings.TrimSuffix(n.MetricsURL, "metrics") + "readyz")
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s", bytes.TrimSpace(body))
	}
	return err
}
