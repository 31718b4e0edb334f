package e2e

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/bench/objectserver"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source/s3test"
)

func TestBlockDigestsOutlastARestartDetectAReplacedChunkAndArePurged(t *testing.T) {
	if delegateToProcess(t) {
		return
	}
	archive := sampleArchive{directory: t.TempDir(), identityFile: filepath.Join(t.TempDir(), "source.key")}
	runProgram(t, playheadPath, "keygen", archive.identityFile)
	// Each of the 20 segments has 1.25 MB, so the chunks start in segments 0, 6 and 13.
	runProgram(t, "ffmpeg", append(strings.Fields("-v error -f lavfi -i testsrc2=s=160x96:r=10:d=40 -c:v libx264 -preset ultrafast "+
		"-x264-params keyint=20:nal-hrd=cbr:bitrate=5000:vbv-maxrate=5000:vbv-bufsize=1000"), archive.getPath("clear.mp4"))...)
	runProgram(t, playheadPath, "manifest", "--identity", archive.identityFile,
		"--aes-keys", writeGCMChunksOfSize(t, archive, "film", 8<<20), archive.getPath("film.playhead"))
	// Its ETags do not depend on the content, so only authentication can detect the replacement.
	server := httptest.NewServer(objectserver.NewHandler(
		objectserver.Config{Directory: archive.directory, RequestBytesPerSecond: 1e10, TotalBytesPerSecond: 1e10}))
	t.Cleanup(server.Close)
	s3test.SetEnvironment(t, server.URL)
	countReadBytes := func() int64 {
		var statistics objectserver.Statistics
		require.NoError(t, json.Unmarshal(sendRequest(t, http.MethodGet, server.URL+"/statistics", nil).Body, &statistics))
		return statistics.ByteCount
	}

	const name = "1/film.playhead"
	tier := filepath.Join(t.TempDir(), "tier")
	arguments := []string{"s3://archive", "--identity", archive.identityFile, "--cold-tier", tier}
	cluster := startCluster(t, arguments...)
	runProgram(t, playheadPath, "index", "--data-dir", cluster.DataDirectory, name)
	require.NoError(t, cluster.Stop())
	cluster = startClusterIn(t, cluster.DataDirectory, append(arguments, "--capacity", "1KB")...)
	waitUntilAllMoved(t, playheadPath, cluster.DataDirectory, name)
	require.NoError(t, cluster.Stop())

	gateway := &client.Client{BaseURL: startClusterIn(t, cluster.DataDirectory, arguments...).Gateways[0]}
	initialBytes, servedBytes := countReadBytes(), 0
	title, err := gateway.GetTitle(t.Context(), segment.EncodeTitleID(name))
	require.NoError(t, err)
	for index := 17; index < title.Original.SegmentCount; index++ { // No segment can be read ahead at the end.
		response := sendRequest(t, http.MethodGet, gateway.BaseURL+title.Original.FormatSegmentURL(index), nil)
		require.Equal(t, http.StatusOK, response.Status)
		servedBytes += len(response.Body)
	}
	require.LessOrEqual(t, float64(countReadBytes()-initialBytes)/float64(servedBytes), 1.2)

	require.NoError(t, os.Remove(archive.getPath("film/part1")))
	require.NoError(t, os.Link(archive.getPath("film/part0"), archive.getPath("film/part1")))
	_, err = gateway.GetSegment(t.Context(), client.SegmentRequest{URL: title.Original.FormatSegmentURL(9)})
	requireProblemCode(t, "source_damaged", err)
	require.ErrorContains(t, err, "is swapped")

	requirePurgeEmptiesColdTier(t, cluster.DataDirectory, tier, name)
}
