package localcluster

import (
	"context"
	"fmt"
	"net/http"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/dimora/playhead/internal/launcher"
)

// ScrapeFamilies returns the metrics of node by name.
func ScrapeFamilies(ctx context.Context, node launcher.Node) (map[string]*dto.MetricFamily, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, node.MetricsURL, nil)
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, fmt.Errorf("scrape %s: %w", node.Name, err)
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	if err != nil {
		return nil, fmt.Errorf("parse the metrics of %s: %w", node.Name, err)
	}
	return families, nil
}

// ScrapeMetrics returns each metric of node, summed over its labels. The value
// of a histogram is its sample count.
func ScrapeMetrics(ctx context.Context, node launcher.Node) (map[string]float64, error) {
	families, err := ScrapeFamilies(ctx, node)
	values := map[string]float64{}
	for name, family := range families {
		for _, metric := range family.GetMetric() {
			values[name] += metric.GetCounter().GetValue() + metric.GetGauge().GetValue() +
				float64(metric.GetHistogram().GetSampleCount())
		}
	}
	return values, err
}

// SumMetric returns the sum of a metric over the nodes of role. It fails if a node lacks the metric.
func (c *Cluster) SumMetric(ctx context.Context, role, name string) (float64, error) {
	nodes, err := c.ListNodes(role)
	if err != nil {
		return 0, err
	}
	var sum float64
	for _, node := range nodes {
		values, err := ScrapeMetrics(ctx, node)
		if err != nil {
			return 0, err
		}
		value, exists := values[name]
		if !exists {
			return 0, fmt.Errorf("%s exports no metric %s", node.Name, name)
		}
		sum += value
	}
	return sum, nil
}
