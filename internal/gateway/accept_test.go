package gateway

import (
	"bufio"
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/credential/keyfile"
	"github.com/dimora/playhead/internal/credential/token"
	"github.com/dimora/playhead/internal/gateway/sessions"
)

// newSaturatedListener returns a listener whose table has started session "0", and has waiting sessions.
func newSaturatedListener(t *testing.T) *filteringListener {
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = inner.Close() })
	table := sessions.NewTable(nil)
	for number := range 3000 {
		table.AddDelaySample(0, time.Second)
		table.StartSession(sessions.ID{Name: strconv.Itoa(number)})
	}
	return &filteringListener{TCPListener: inner.(*net.TCPListener), table: table}
}

func sendRawRequest(t *testing.T, listener net.Listener, request string) net.Conn {
	connection, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	_, err = connection.Write([]byte(request))
	require.NoError(t, err)
	return connection
}

func formatStatement(session, headers string) string {
	return "PUT /v1/sessions/" + session + "/demand HTTP/1.1\r\n" + headers + "Content-Length: 2\r\n\r\n{}"
}

func TestSaturatedListenerPassesOnlyRequestsThatNeedAHandler(t *testing.T) {
	listener := newSaturatedListener(t)
	require.NoError(t, sendRawRequest(t, listener, "GET / HTTP/1.0\r\n\r\n").Close())
	deferred := sendRawRequest(t, listener, formatStatement("new", ""))
	var expected, actual []string
	for _, request := range []string{
		"GET /readyz HTTP/1.0\r\n\r\n", formatStatement("0", ""), formatStatement("%30", ""), formatStatement("new", "Origin: a\r\n"),
		formatStatement("new", "Playhead-Proxy: a\r\n"), strings.TrimSuffix(formatStatement("new", ""), "}"),
	} {
		expected = append(expected, sendRawRequest(t, listener, request).LocalAddr().String())
	}
	time.Sleep(2 * minAbandonedAge)
	for range expected {
		accepted, err := listener.Accept()
		require.NoError(t, err)
		actual = append(actual, accepted.RemoteAddr().String())
		require.NoError(t, accepted.Close())
	}
	require.ElementsMatch(t, expected, actual)
	response, err := http.ReadResponse(bufio.NewReader(deferred), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	var result client.DemandResult
	require.NoError(t, json.NewDecoder(response.Body).Decode(&result))
	require.GreaterOrEqual(t, result.Waiting.GetRetryDelay(), time.Second)

	require.NoError(t, listener.Close())
	_, err = listener.Accept()
	require.ErrorIs(t, err, net.ErrClosed)
}

func TestSaturatedListenerAcceptsStartedSessionsBeforeASurge(t *testing.T) {
	listener := newSaturatedListener(t)
	for range 20 {
		sendRawRequest(t, listener, "GET /0.m4s?session=new HTTP/1.1\r\n\r\n")
	}
	var expected, actual []string
	for _, request := range []string{"GET /0.m4s?token=a&session=0 HTTP/1.1\r\n\r\n", formatStatement("0", "")} {
		expected = append(expected, sendRawRequest(t, listener, request).LocalAddr().String())
	}
	acceptConnection := func() {
		accepted, err := listener.Accept()
		require.NoError(t, err)
		actual = append(actual, accepted.RemoteAddr().String())
		require.NoError(t, accepted.Close())
	}
	acceptConnection() // This starts the filters.
	require.Eventually(t, func() bool { return len(listener.passed)+len(listener.prioritized) == 21 }, time.Minute, time.Millisecond)
	acceptConnection()
	acceptConnection()
	require.Subset(t, actual, expected)
}

func TestSaturatedListenerRefusesAStatementThatArrivesAfterItsConnection(t *testing.T) {
	listener := newSaturatedListener(t)
	acceptRequest := func() {
		expected := sendRawRequest(t, listener, "GET /readyz HTTP/1.0\r\n\r\n")
		accepted, err := listener.Accept()
		require.NoError(t, err)
		require.NoError(t, accepted.Close())
		require.Equal(t, expected.LocalAddr().String(), accepted.RemoteAddr().String())
	}
	acceptRequest() // This starts the filters.
	late := sendRawRequest(t, listener, "")
	acceptRequest()
	_, err := late.Write([]byte(formatStatement("new", "")))
	require.NoError(t, err)
	require.NoError(t, late.SetReadDeadline(time.Now().Add(time.Minute)))
	response, err := http.ReadResponse(bufio.NewReader(late), nil)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusOK, response.StatusCode)
}

func TestSaturatedListenerDefersOnlyAuthorizedStatements(t *testing.T) {
	listener, keyPath := newSaturatedListener(t), filepath.Join(t.TempDir(), "token.keys")
	require.NoError(t, keyfile.Create(keyPath, token.GenerateKey()))
	var err error
	listener.tokens, err = token.NewVerifier(t.Context(), token.Config{KeysPath: keyPath}, discardLogger)
	require.NoError(t, err)
	formatHeader := func(titleID string, lifetime time.Duration) string {
		text, err := listener.tokens.Keys.Mint(token.Grant{TitleID: titleID, ExpiresAt: time.Now().Add(lifetime)})
		require.NoError(t, err)
		return "Authorization: Bearer " + text + "\r\n"
	}
	for header, isDeferred := range map[string]bool{
		"": false, "Authorization: Bearer invalid\r\n": false, formatHeader("film", -time.Hour): false,
		formatHeader("other", time.Hour): false, formatHeader("film", time.Hour): true,
	} {
		descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
		require.NoError(t, err)
		request := []byte("PUT /v1/sessions/new/demand HTTP/1.1\r\n" + header + "Content-Length: 16\r\n\r\n" + `{"title":"film"}`)
		_, err = unix.Write(descriptors[0], request)
		require.NoError(t, err)
		require.Equal(t, isDeferred, listener.deferStatement(descriptors[1], request), header)
		require.NoError(t, errors.Join(unix.Close(descriptors[0]), unix.Close(descriptors[1])))
	}
}

func FuzzFindStatingSession(f *testing.F) {
	f.Add(formatStatement("a", ""))
	f.Add(formatStatement("a/b", ""))
	f.Fuzz(func(t *testing.T, text string) {
		request, err := http.ReadRequest(bufio.NewReader(strings.NewReader(text)))
		if name := findStatingSession([]byte(text)); name != "" && err == nil {
			require.Equal(t, "PUT /v1/sessions/"+name+"/demand", request.Method+" "+request.URL.Path)
		}
	})
}
