package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
)

func TestStoreWithAColdTierIsNotCalledStatic(t *testing.T) {
	store := &client.StoreStatus{ColdTier: &client.ColdTierStatus{IsWritable: true}}
	require.Equal(t, "bounded by the cold tier", formatForecast(store))
	store.ColdTier.IsWritable = false
	require.Equal(t, "not growing", formatForecast(store))
}
