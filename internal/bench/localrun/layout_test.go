package localrun

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLayoutGivesEachNodeAnAddress(t *testing.T) {
	layout, err := ParseLayout("\ufeffone a store scheduler\r\n\r\ntwo b  gateway viewers worker@3 worker@4\r\nthree c worker")
	require.NoError(t, err)
	workers := layout.listNodes("worker")
	require.Equal(t, []string{"two:7406", "two:7408", "three:7402"}, listAddresses(workers, ""))
	require.Equal(t, "worker-2", workers[2].getName())
	require.Equal(t, "4", workers[1].cores)
	require.True(t, layout[1].isRequired())
	require.False(t, layout[2].isRequired())
}

func TestLayoutErrorsNameTheCause(t *testing.T) {
	for text, expected := range map[string]string{
		"one a":                                "line 1",
		"one a store\none b worker":            "line 2",
		"one a stores":                         `"stores"`,
		"one a viewers viewers":                "viewers once",
		"one a store scheduler worker viewers": "no machine has the role gateway",
	} {
		_, err := ParseLayout(text)
		require.ErrorContains(t, err, expected)
	}
}

func TestSampleOfARestartedNodeCountsFromZero(t *testing.T) {
	running, restarted, memory := series{Owner: "a"}, series{Owner: "b"}, series{Owner: "a", Name: memoryBytes}
	increase := sample{running: 7, restarted: 2, memory: 30}.subtractSample(sample{running: 4, restarted: 9, memory: 20})
	require.Equal(t, sample{running: 3, restarted: 2, memory: 30}, increase)
}

func TestFindBoundCoversTheQuantile(t *testing.T) {
	buckets := map[float64]float64{0: 500, 0.1: 50, 1: 98, 5: 100, math.Inf(1): 100}
	require.Equal(t, []float64{0.1, 5}, []float64{findBound(buckets, 0.5), findBound(buckets, 0.99)})
}
