package store_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/storeclient"
)

func TestConditionalPublishCommitsOnlyWhileTheOtherKeyIsAbsent(t *testing.T) {
	c := startCluster(t, 3)
	// A node coordinates the small publish, and the client the large one.
	for title, size := range map[string]int{"small": 100, "large": 200_000} {
		absentKey := newKey(title, 1000)
		content := storeclient.Content{Data: newRandomBytes(size), AbsentKey: &absentKey}
		_, isWinner, err := c.client.PublishContent(c.ctx, newKey(title, 0), content)
		require.NoError(t, err)
		require.True(t, isWinner)
		_, _, err = c.client.Publish(c.ctx, absentKey, []byte("record"), false)
		require.NoError(t, err)
		_, _, err = c.client.PublishContent(c.ctx, newKey(title, 1), content)
		require.ErrorIs(t, err, model.ErrConditionFailed)
		_, err = c.client.Get(c.ctx, newKey(title, 1))
		require.ErrorIs(t, err, model.ErrNotFound)
	}
}
