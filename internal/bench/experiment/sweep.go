package experiment

import (
	"context"
	"fmt"
	"image/color"
	"io"
	"slices"
	"strconv"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
	"gonum.org/v1/plot/vg/vgsvg"

	"github.com/dimora/playhead/internal/bench/policy"
	"github.com/dimora/playhead/internal/demand"
)

const plotWidth, plotHeight, legendWidth, plotMargin = 7 * vg.Inch, 5 * vg.Inch, 2.6 * vg.Inch, vg.Inch / 5

var sweepPeakLoads = []float64{0.3, 0.4, 0.5, 0.6, 0.7, 0.8, 0.9, 1, 1.1, 1.2, 1.3}

// curveColors is the Okabe-Ito palette, which colour-blind readers can tell apart.
var curveColors = []color.RGBA{
	{0, 114, 178, 255}, {86, 180, 233, 255}, {213, 94, 0, 255}, {230, 159, 0, 255},
	{0, 158, 115, 255}, {204, 121, 167, 255}, {0, 0, 0, 255},
}

// curve identifies one line of the plot.
type curve struct {
	policy  string
	isTuned bool
}

// WriteSweep plots the p99 cold must wait of every policy against the load of a workload, as SVG.
func (r Runner) WriteSweep(ctx context.Context, output io.Writer, workloadName string) error {
	points := map[curve]plotter.XYs{}
	addPoint := func(added *result, isTuned bool) {
		key := curve{added.policy, isTuned}
		points[key] = append(points[key], plotter.XY{X: 100 * added.load, Y: getColdWaitP99(added)})
	}
	for _, peakLoad := range sweepPeakLoads {
		mustOnly := scenario{workload: workloadName, peakLoad: peakLoad, policy: policy.MustOnly}
		scenarios := addBaselines(scenario{workload: workloadName, peakLoad: peakLoad})
		results, err := r.runScenarios(ctx, slices.Insert(scenarios, 0, mustOnly))
		if err != nil {
			return err
		}
		addPoint(results[0], false)
		addPoint(results[1], false)
		for _, baseline := range selectBaselines(results[1:], getColdWaitP99) {
			addPoint(baseline.shipped, false)
			addPoint(baseline.tuned, true)
		}
	}
	chart := newChart(fmt.Sprintf("%s, %d workers, encode cost 1 s", workloadName, r.WorkerCount))
	if err := addCurves(chart, points); err != nil {
		return err
	}
	image := vgsvg.New(plotWidth+legendWidth, plotHeight)
	canvas := draw.New(image)
	canvas.SetColor(color.White)
	canvas.Fill(canvas.Path())
	chart.Draw(draw.Crop(canvas, plotMargin, -legendWidth, plotMargin, -plotMargin))
	_, err := image.WriteTo(output)
	return err
}

func newChart(title string) *plot.Plot {
	chart := plot.New()
	chart.Title.Text, chart.X.Label.Text, chart.Y.Label.Text = title, "Mean load (%)", "Cold must wait, p99 (s)"
	chart.Legend.Top, chart.Legend.Left = true, true
	chart.Legend.XOffs, chart.Legend.Padding = plotWidth-2*plotMargin, plotMargin/3
	var waitTicks, loadTicks plot.ConstantTicks
	for _, seconds := range []int{2, 3, 5, 10, 20, 50} {
		waitTicks = append(waitTicks, plot.Tick{Value: float64(seconds), Label: strconv.Itoa(seconds)})
	}
	for percent := 10; percent <= 130; percent += 10 {
		loadTicks = append(loadTicks, plot.Tick{Value: float64(percent), Label: strconv.Itoa(percent)})
	}
	chart.X.Tick.Marker, chart.Y.Tick.Marker = loadTicks, waitTicks
	chart.Y.Scale, chart.Y.Min, chart.Y.Max = plot.LogScale{}, 1.7, 20
	limit := plotter.NewFunction(func(float64) float64 { return demand.MustDeadline.Seconds() })
	limit.Dashes = []vg.Length{1, 3}
	chart.Add(limit)
	chart.Legend.Add("promised limit", limit)
	return chart
}

func addCurves(chart *plot.Plot, points map[curve]plotter.XYs) error {
	for index, name := range policy.ListNames() {
		for _, key := range []curve{{name, false}, {name, true}} {
			if points[key] == nil {
				continue
			}
			line, err := plotter.NewLine(points[key])
			if err != nil {
				return fmt.Errorf("plot policy %s: %w", name, err)
			}
			label := name
			line.Color, line.Width = curveColors[index%len(curveColors)], 1.5
			if name == policy.Deadline {
				line.Width = 4
			}
			if key.isTuned {
				label, line.Dashes = name+", best look-ahead", []vg.Length{5, 3}
			}
			chart.Add(line)
			chart.Legend.Add(label, line)
		}
	}
	return nil
}
