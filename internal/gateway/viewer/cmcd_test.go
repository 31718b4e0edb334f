package viewer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/demand"
)

var hintByCMCD = map[string]Hint{
	``:                          {},
	`br=3000,ot=v,bl=-1,pr=NaN`: {},
	`bl=1e99,su=?0`:             {},
	`cid="a\",bl=5",sid="x,y"`:  {SessionID: "x,y"},
	`su`:                        {HasBufferLength: true},
	`bl=21300, bs`:              {BufferLength: 21300 * time.Millisecond, HasBufferLength: true},
	`bl=(2100;v 3200;a),v=2`:    {BufferLength: 2100 * time.Millisecond, HasBufferLength: true},
	`dl=5000,pr=2`:              {BufferLength: 10 * time.Second, HasBufferLength: true, Rate: 2, HasRate: true},
}

func TestParseCMCD(t *testing.T) {
	for list, expected := range hintByCMCD {
		require.Equal(t, expected, ParseCMCD(list), list)
	}
}

func FuzzParseCMCD(f *testing.F) {
	for list := range hintByCMCD {
		f.Add(list)
	}
	f.Fuzz(func(t *testing.T, list string) {
		fixture := newFixture()
		fixture.requestMissing(1000, list)
		require.Contains(t, fixture.listIndexes(demand.Soon), uint32(1000))
		require.LessOrEqual(t, len(fixture.listIndexes(demand.Must)), 9)
	})
}
