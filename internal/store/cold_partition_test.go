package store_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/store/model"
)

func TestCutLinkBetweenFollowersStopsNoColdMoveOrDeletion(t *testing.T) {
	const titleCount = 16
	c, directory := startColdCluster(t)
	links := c.controlPeerLinks()
	var entries []model.Entry
	for index := range titleCount {
		entries = append(entries, c.publishTitle(fmt.Sprint(index), 1)...)
	}
	followers := c.listLeaderFirst()[1:]
	links.cutLinks(followers[0], followers[1])
	links.cutLinks(followers[1], followers[0])
	c.moveEntries(entries)
	c.requireReadable(entries)
	for index := range titleCount {
		c.retireTitle(fmt.Sprint(index))
	}
	require.NoError(t, c.client.WaitReclaimed(c.ctx, func(error) {}))
	require.Empty(t, listPackFiles(directory))
}
