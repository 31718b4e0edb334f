package placement

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/dimora/playhead/internal/store/model"
)

func TestNodesAreLeftOutOnlyIfThatRaisesGoodput(t *testing.T) {
	for name, test := range map[string]struct {
		speeds      []float64
		isDelaying  bool
		expectedIDs []model.NodeID
	}{
		"a tenth":              {[]float64{10, 100, 100, 100, 100, 100, 100, 100, 100}, true, []model.NodeID{1}},
		"a tenth, but prompt":  {[]float64{10, 100, 100, 100, 100, 100, 100, 100, 100}, false, nil},
		"two equally slow":     {[]float64{100, 10, 10, 100, 100, 100, 100, 100, 100}, true, []model.NodeID{2, 3}},
		"evenly spread":        {[]float64{75, 85, 95, 105, 115, 125, 135, 145, 150}, true, nil},
		"a slow majority":      {[]float64{10, 10, 10, 10, 10, 100, 100, 100, 100}, true, nil},
		"only a majority left": {[]float64{1, 100, 100, 100, 100}, true, nil},
	} {
		var speeds []NodeSpeed
		for index, speed := range test.speeds {
			speeds = append(speeds, NodeSpeed{Node: model.NodeID(index + 1), BytesPerSecond: speed, IsDelaying: test.isDelaying})
		}
		slow, gain := FindSlowNodes(speeds, 4, 1.25)
		assert.Equal(t, test.expectedIDs, slow.ListIDs(), name)
		assert.Equal(t, slow != 0, gain > 1.25, name)
	}
}

func TestMinorityOfVotesLeavesNoNodeOut(t *testing.T) {
	all, isolated := model.Availability{Live: 0b1110}, model.Availability{Live: 0b0010, Slow: 0b1100}
	assert.Equal(t, all, model.CombineVotes([]model.Availability{isolated, all}))
	assert.Equal(t, isolated, model.CombineVotes([]model.Availability{isolated, isolated, all}))
}
