package model

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStateDecodesWithAndWithoutRemovedAddresses(t *testing.T) {
	expected := &State{AppliedIndex: 9, Members: []Member{{ID: 3, Address: "c"}}, RemovedNodes: NewNodeSet(1) | NewNodeSet(2)}
	format3 := []byte{9, 0, 0, 0, 0, 0, 3, 1, 'c', 0, 0, 0, 0, 0, byte(expected.RemovedNodes), 0, 0}
	actual, err := DecodeState(format3)
	require.NoError(t, err)
	require.Equal(t, expected, actual)

	expected.RemovedAddresses[2] = "b:7000"
	actual, err = DecodeState(expected.AppendTo(nil))
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}
