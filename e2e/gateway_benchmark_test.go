package e2e

import (
	"bufio"
	"bytes"
	"cmp"
	"fmt"
	"io"
	"net"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/credential/token"
	"github.com/dimora/playhead/internal/encoder/fake"
	"github.com/dimora/playhead/internal/localcluster"
)

const (
	// serverCoreCount leaves most of a large machine to the client, so that the server is the limit.
	serverCoreCount          = "4"
	benchmarkConnectionCount = 128
)

func startBenchmarkGateway(b *testing.B, segmentBytes int, arguments ...string) *client.Client {
	b.Setenv("GOMAXPROCS", serverCoreCount)
	cluster, err := localcluster.Start(b.Context(), playheadPath, b.TempDir(), append([]string{
		"--encoder", "fake", "--workers", "2", "--fake-cost", "0", "--fake-segment-bytes", strconv.Itoa(segmentBytes),
	}, arguments...)...)
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, cluster.Stop()) })
	return &client.Client{BaseURL: cluster.Gateways[0]}
}

func findSegmentPath(t testing.TB, gateway *client.Client, titleNumber, index int) string {
	title, err := gateway.GetTitle(t.Context(), fake.FormatTitleID(titleNumber))
	require.NoError(t, err)
	return title.Renditions[1].FormatSegmentURL(index)
}

func startBareServer(b *testing.B, body []byte) (address string) {
	path := filepath.Join(b.TempDir(), "bareserver")
	require.NoError(b, exec.Command("go", "build", "-o", path, "./testdata/bareserver").Run())
	command := exec.CommandContext(b.Context(), path)
	command.Stdin = bytes.NewReader(body)
	output, err := command.StdoutPipe()
	require.NoError(b, cmp.Or(err, command.Start()))
	b.Cleanup(func() { _ = command.Wait() })
	_, err = fmt.Fscanln(output, &address)
	require.NoError(b, err)
	return address
}

// measureRequestRate sends b.N requests over raw connections, which cost the client less than net/http's transport.
func measureRequestRate(b *testing.B, address string, formatRequest func(number int) string) {
	var sentCount atomic.Int64
	var group errgroup.Group
	for range benchmarkConnectionCount {
		connection, err := net.Dial("tcp", strings.TrimPrefix(address, "http://"))
		require.NoError(b, err)
		group.Go(func() (err error) {
			defer connection.Close()
			reader := bufio.NewReaderSize(connection, 256<<10)
			for number := int(sentCount.Add(1)); number <= b.N && err == nil; number = int(sentCount.Add(1)) {
				err = exchangeRequest(connection, reader, formatRequest(number))
			}
			return err
		})
	}
	require.NoError(b, group.Wait())
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "requests/s")
}

func exchangeRequest(writer io.Writer, reader *bufio.Reader, request string) error {
	if _, err := io.WriteString(writer, request); err != nil {
		return err
	}
	response, err := http.ReadResponse(reader, nil)
	if err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("status is %s, expected 200", response.Status)
	}
	return response.Body.Close() // Close reads the rest of the body.
}

func BenchmarkGatewayCachedSegment(b *testing.B) {
	for _, segmentBytes := range []int{4096, 750_000} {
		b.Run(strconv.Itoa(segmentBytes), func(b *testing.B) {
			keysPath := filepath.Join(b.TempDir(), "token.keys")
			runProgram(b, playheadPath, "keygen", "--kind", "token", keysPath)
			keys, err := token.Load(keysPath)
			require.NoError(b, err)
			playbackToken, err := keys.Mint(token.Grant{TitleID: fake.FormatTitleID(0), ExpiresAt: time.Now().Add(time.Hour)})
			require.NoError(b, err)
			open, protected := startBenchmarkGateway(b, segmentBytes), startBenchmarkGateway(b, segmentBytes, "--token-keys", keysPath)
			path := findSegmentPath(b, open, 0, 0)
			for _, server := range []struct{ name, address, query string }{
				{"bare", startBareServer(b, make([]byte, segmentBytes)), ""},
				{"gateway", open.BaseURL, ""},
				{"tokens", protected.BaseURL, "&token=" + playbackToken},
			} {
				b.Run(server.name, func(b *testing.B) {
					measureRequestRate(b, server.address, func(number int) string {
						return fmt.Sprintf("GET %s?session=%d%s HTTP/1.1\r\nHost: gateway\r\n\r\n", path, number%10_000, server.query)
					})
				})
			}
		})
	}
}

// BenchmarkGatewayDemand restates the demand of 10,000 viewers of different titles, while the workers are busy.
func BenchmarkGatewayDemand(b *testing.B) {
	gateway := startBenchmarkGateway(b, 4096, "--fake-cost", "1s")
	b.Run("gateway", func(b *testing.B) {
		measureRequestRate(b, gateway.BaseURL, func(number int) string {
			body := fmt.Sprintf(`{"title":"synthetic-%d","rendition":"720p","position_s":612.4,"rate":1}`, number%10_000)
			return fmt.Sprintf("PUT /v1/sessions/%d/demand HTTP/1.1\r\nHost: gateway\r\nContent-Length: %d\r\n\r\n%s",
				number%10_000, len(body), body)
		})
	})
}

// BenchmarkGatewayColdOverhead measures the wait for a segment whose encode costs nothing, on an idle cluster.
func BenchmarkGatewayColdOverhead(b *testing.B) {
	for _, segmentBytes := range []int{4096, 750_000} {
		b.Run(strconv.Itoa(segmentBytes), func(b *testing.B) {
			gateway := startBenchmarkGateway(b, segmentBytes)
			var waits []time.Duration
			for b.Loop() {
				// The title is new, so its look-up and subscriptions are part of the wait.
				startedAt := time.Now()
				_, err := gateway.GetSegment(b.Context(), client.SegmentRequest{URL: findSegmentPath(b, gateway, len(waits), 100)})
				require.NoError(b, err)
				waits = append(waits, time.Since(startedAt))
			}
			reportWaits(b, waits)
		})
	}
}

func reportWaits(b *testing.B, waits []time.Duration) {
	slices.Sort(waits)
	for _, percentile := range []int{0, 50, 99, 100} {
		b.ReportMetric(1000*waits[(len(waits)-1)*percentile/100].Seconds(), fmt.Sprintf("p%d-ms", percentile))
	}
}

// BenchmarkGatewayStorm has 15,000 connected viewers seek to one cold segment at
// the same instant. Each wait runs from the first viewer's response to its own.
func BenchmarkGatewayStorm(b *testing.B) {
	gateway := startBenchmarkGateway(b, 4096, "--fake-cost", "1s")
	connections := make([]net.Conn, 15_000)
	for number := range connections {
		connection, err := net.Dial("tcp", strings.TrimPrefix(gateway.BaseURL, "http://"))
		require.NoError(b, err)
		b.Cleanup(func() { _ = connection.Close() })
		connections[number] = connection
	}
	var waits []time.Duration
	for titleNumber := 0; b.Loop(); titleNumber++ {
		path := findSegmentPath(b, gateway, titleNumber, 100)
		startedAt, responseTimes := time.Now(), make([]time.Duration, len(connections))
		var group errgroup.Group
		for number, connection := range connections {
			group.Go(func() error {
				defer func() { responseTimes[number] = time.Since(startedAt) }()
				request := fmt.Sprintf("GET %s?session=%d HTTP/1.1\r\nHost: gateway\r\n\r\n", path, number)
				return exchangeRequest(connection, bufio.NewReader(connection), request)
			})
		}
		require.NoError(b, group.Wait())
		firstResponseTime := slices.Min(responseTimes)
		for _, responseTime := range responseTimes {
			waits = append(waits, responseTime-firstResponseTime)
		}
		b.ReportMetric(firstResponseTime.Seconds(), "first-response-s")
	}
	reportWaits(b, waits)
}
